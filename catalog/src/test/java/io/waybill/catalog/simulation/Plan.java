package io.waybill.catalog.simulation;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;

/** One snapshot that a job wants, which it may build on one base after another, and what that means for the rows. */
final class Plan {
    final long snapshotId;
    final String operation;

    /** Null if the snapshot is only staged. */
    final String branch;

    final Map<String, String> summary = new TreeMap<>();
    List<ContentFile<?>> added = List.of();
    List<String> removed = List.of();

    /** The sequence number of the added data files, or null if they inherit their snapshot's. */
    Long dataSequence;

    /** Whether its job deletes the added files when it is refused. */
    boolean ownsFiles = true;

    /** The job's own validation, before it builds on a newer version. */
    Predicate<Version> isValidOn = _ -> true;

    List<Row> inserts = List.of();
    Predicate<Row> deletes = _ -> false;

    /** Whether its request first moves the branch to {@link #start}, or empties it as {@code REPLACE TABLE} does if that is null. */
    boolean restarts;

    Snapshot start;

    /** The part of a run that it makes or cherry-picks, or null. */
    Run.Step step;

    /** What it cherry-picks, or null. */
    Snapshot source;

    Plan(long snapshotId, String operation, String branch) {
        this.snapshotId = snapshotId;
        this.operation = operation;
        this.branch = branch;
    }

    Snapshot parentOn(Version table) {
        return restarts ? start : table.head(branch);
    }

    boolean isAppend() {
        return operation.equals(DataOperations.APPEND);
    }

    List<String> addedPaths() {
        return added.stream().map(ContentFile::location).toList();
    }
}
