package io.waybill.harness.bench.workload;

import java.util.Map;

/**
 * How a workload is driven, beyond what its file says.
 *
 * @param defaults whether the tables say nothing of rebase, and stock workers send their engines' summaries
 * @param closedLoop if above 0, how many operations are kept under way in place of the open loop
 * @param oneEach whether a worker skips what falls due while it has an operation under way
 * @param realStock whether every stock worker is Iceberg's own client, where otherwise a sample is
 * @param rewriteMillis how long each attempt at a compaction takes, between its last load and its commit
 * @param tableProperties set on every table, over the generator's own
 */
public record Mode(
        boolean strict,
        boolean defaults,
        int closedLoop,
        boolean oneEach,
        boolean realStock,
        long rewriteMillis,
        Map<String, String> tableProperties) {
    public static Mode plain(boolean strict) {
        return new Mode(strict, false, 0, false, false, 0, Map.of());
    }

    /** The same clients on the same kind of table, at a pace that the rehearsal sets itself. */
    public Mode forRehearsal() {
        return new Mode(strict, defaults, 0, false, realStock, 0, tableProperties);
    }
}
