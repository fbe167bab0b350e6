package io.waybill.client;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.metrics.MetricsReport;
import org.apache.iceberg.metrics.MetricsReporter;
import org.apache.iceberg.metrics.ScanReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pauses a table's upkeep while a MERGE, UPDATE or DELETE runs, since a compaction of one of its files would make it fail. No
 * engine says when one begins, but only its scan asks for each row's file and position. Its commit names the snapshot that
 * it scanned, and ends the pause. See journal/yielding.md.
 */
final class StatementPauses {
    /** It lapses after this if the statement fails before its commit. */
    private static final Duration LONGEST_STATEMENT = Duration.ofMinutes(15);

    private static final String UPKEEP = "waybill.upkeep";
    private static final List<String> ROW_ADDRESS =
            List.of(MetadataColumns.FILE_PATH.name(), MetadataColumns.ROW_POSITION.name());
    private static final Logger LOG = LoggerFactory.getLogger(StatementPauses.class);

    private final RemoteTable table;
    private final Lazy<UUID> id = new Lazy<>(UUID::randomUUID);
    private final Set<Long> scanned = ConcurrentHashMap.newKeySet();

    StatementPauses(RemoteTable table) {
        this.table = table;
    }

    /** A reporter that also watches the table's scans. */
    MetricsReporter watching(MetricsReporter reporter) {
        return reporter instanceof Watcher ? reporter : new Watcher(this, reporter);
    }

    private record Watcher(StatementPauses pauses, MetricsReporter next) implements MetricsReporter {
        @Override
        public void report(MetricsReport report) {
            if (report instanceof ScanReport scan && scan.projectedFieldNames().containsAll(ROW_ADDRESS)) {
                pauses.begin(scan.snapshotId());
            }
            next.report(report);
        }
    }

    /** Call it when a commit that was validated from a snapshot is over, whatever became of it. */
    void end(long snapshotId) {
        if (scanned.remove(snapshotId)) {
            set(snapshotId, Duration.ZERO);
            // Upkeep may commit now, and the next statement must begin on what it leaves.
            table.changed();
        }
    }

    private void begin(long snapshotId) {
        if (Boolean.parseBoolean(table.definition().properties().get(UPKEEP))) {
            scanned.add(snapshotId);
            set(snapshotId, LONGEST_STATEMENT);
        }
    }

    /** Without its pause a statement is only as likely to land as a stock client's. A reader may not pause at all. */
    private void set(long snapshotId, Duration length) {
        try {
            new TableUpkeep(table.sender, table.paths, table.name)
                    .pauseForStatement(id.get() + "/" + snapshotId, length);
        } catch (RuntimeException e) {
            LOG.info("The upkeep of {} was not paused or resumed. {}", table.name, e.getMessage());
        }
    }
}
