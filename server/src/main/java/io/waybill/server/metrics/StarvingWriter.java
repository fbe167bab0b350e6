package io.waybill.server.metrics;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.stream.Stream;

/**
 * A writer that has lost several races in a row at one table, and has not committed to it since.
 *
 * @param waitedMs since the first of those attempts began
 * @param silentMs since the last of them ended
 */
record StarvingWriter(
        List<String> namespace, String name, String writer, long conflicts, long waitedMs, long silentMs) {
    private static final int KEPT = 50;

    /** Those that kept trying for longest come first, so that many which gave up at once do not crowd them out. */
    static List<StarvingWriter> worst(Stream<StarvingWriter> all) {
        return all.sorted(comparingLong(it -> it.silentMs - it.waitedMs))
                .limit(KEPT)
                .toList();
    }
}
