package io.waybill.server.metrics;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.waybill.protocol.Ownership;
import io.waybill.protocol.WarehouseId;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A writer that has lost several races in a row at one table, and has not committed to it since.
 *
 * @param prefix its table's warehouse's. A node of 0.5.0 sends none
 * @param waitedMs since the first of those attempts began
 * @param silentMs since the last of them ended
 */
record StarvingWriter(
        String prefix,
        List<String> namespace,
        String name,
        String writer,
        long conflicts,
        long waitedMs,
        long silentMs) {
    private static final int KEPT = 50;

    StarvingWriter {
        prefix = nullToEmpty(prefix);
    }

    /** By which its table is assigned to a node. */
    TableIdentifier route() {
        return Ownership.routeOf(
                requireNonNull(WarehouseId.ofPrefix(prefix)),
                TableIdentifier.of(Namespace.of(namespace.toArray(String[]::new)), name));
    }

    /** Those that kept trying for longest come first, so that many which gave up at once do not crowd them out. */
    static List<StarvingWriter> worst(Stream<StarvingWriter> all) {
        return all.sorted(comparingLong(it -> it.silentMs - it.waitedMs))
                .limit(KEPT)
                .toList();
    }
}
