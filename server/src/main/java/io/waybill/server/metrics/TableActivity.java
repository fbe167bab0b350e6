package io.waybill.server.metrics;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.stream.Stream;

/**
 * The commits to one table, in all and by writer.
 *
 * @param prefix its warehouse's. A node of 0.5.0 sends none
 */
record TableActivity(String prefix, List<String> namespace, String name, Tally tally, List<Writer> writers) {
    private static final int TABLES_KEPT = 20;
    private static final int WRITERS_KEPT = 50;
    private static final int QUIET_TABLES_KEPT = 10;
    private static final int LONG_WAIT_MS = 1000;

    TableActivity {
        prefix = nullToEmpty(prefix);
    }

    record Writer(String name, Tally tally) {}

    /**
     * Adds up parts, from different moments or nodes. Keeps the busiest tables, then the others with the longest of long
     * waits, and the longest-waiting writers of each.
     */
    static List<TableActivity> busiest(Stream<TableActivity> parts) {
        List<TableActivity> all =
                parts.collect(groupingBy(part -> List.of(part.prefix, part.namespace, part.name))).values().stream()
                        .map(TableActivity::sum)
                        .sorted(comparingLong(table -> -table.tally.attempts()))
                        .toList();
        Stream<TableActivity> quiet = all.stream()
                .skip(TABLES_KEPT)
                .filter(table -> table.tally.longestWaitMs() >= LONG_WAIT_MS)
                .sorted(comparingLong(table -> -table.tally.longestWaitMs()))
                .limit(QUIET_TABLES_KEPT);
        return Stream.concat(all.stream().limit(TABLES_KEPT), quiet).toList();
    }

    private static TableActivity sum(List<TableActivity> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        List<Writer> writers =
                parts.stream()
                        .flatMap(part -> part.writers.stream())
                        .collect(groupingBy(Writer::name))
                        .entrySet()
                        .stream()
                        .map(writer -> new Writer(
                                writer.getKey(),
                                total(writer.getValue().stream().map(Writer::tally))))
                        .sorted(comparingLong(writer -> -writer.tally.longestWaitMs()))
                        .limit(WRITERS_KEPT)
                        .toList();
        TableActivity first = parts.getFirst();
        return new TableActivity(
                first.prefix, first.namespace, first.name, total(parts.stream().map(TableActivity::tally)), writers);
    }

    private static Tally total(Stream<Tally> tallies) {
        return tallies.reduce(Tally.NONE, Tally::plus);
    }
}
