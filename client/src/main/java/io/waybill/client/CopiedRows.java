package io.waybill.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.BaseOverwriteFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Completes Iceberg's validation of a copy-on-write statement. That looks only for new deletes of the rows that the statement's
 * filter matches. But the statement copies all rows of its files, and would bring back any other that was deleted meanwhile.
 */
final class CopiedRows {
    private final List<DataFile> removed = new ArrayList<>();
    private String branch = SnapshotRef.MAIN_BRANCH;
    private @Nullable Long startId;
    private boolean addsRows;
    private boolean mindsDeletes;
    private boolean hasFilter;

    /** Learns from a call to the update. */
    synchronized void note(String method, Object[] arguments) {
        switch (method) {
            case "deleteFile", "removeRows" -> remove(arguments[0]);
            case "deleteFiles" -> ((Set<?>) arguments[0]).forEach(this::remove);
            case "addFile", "addRows" -> addsRows = true;
            case "validateNoConflictingDeletes", "validateNoConflictingDeleteFiles" -> mindsDeletes = true;
            case "conflictDetectionFilter" -> hasFilter = true;
            case "validateFromSnapshot" -> startId = (Long) arguments[0];
            case "toBranch" -> branch = (String) arguments[0];
            default -> {}
        }
    }

    /** A step that starts from an earlier one of its transaction has seen just what the transaction began with. */
    synchronized void beginIn(TableMetadata begun, List<Long> earlierSteps) {
        if (startId != null && earlierSteps.contains(startId)) {
            Snapshot head = SnapshotUtil.latestSnapshot(begun, branch);
            startId = head == null ? null : head.snapshotId();
        }
    }

    /** Throws as Iceberg's own validation on this base would, if it looked at all new deletes. */
    synchronized void validate(TableOperations ops, TableMetadata base) {
        if (mindsDeletes && hasFilter && addsRows && !removed.isEmpty()) {
            new Unfiltered(ops).validateOn(base);
        }
    }

    private void remove(Object file) {
        if (file instanceof DataFile data) {
            removed.add(data);
        }
    }

    /** Iceberg offers the check only to its subclasses. */
    private final class Unfiltered extends BaseOverwriteFiles {
        Unfiltered(TableOperations ops) {
            super("", ops);
        }

        void validateOn(TableMetadata base) {
            validateNoNewDeletesForDataFiles(base, startId, removed, SnapshotUtil.latestSnapshot(base, branch));
        }
    }
}
