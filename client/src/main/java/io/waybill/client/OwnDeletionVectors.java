package io.waybill.client;

import java.util.HashSet;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Knows a row delta whose deletion vectors are all for files that it adds, as a Flink upsert's are. No earlier commit
 * can conflict with those, yet Iceberg searches history back to its start, and fails if any of it has expired.
 */
final class OwnDeletionVectors {
    private final Set<String> added = new HashSet<>();
    private final Set<String> referenced = new HashSet<>();
    private String branch = SnapshotRef.MAIN_BRANCH;
    private boolean validatesHistory;

    /** Learns from a call to the row delta. */
    synchronized void note(String method, Object[] arguments) {
        validatesHistory |= method.startsWith("validate") && !method.equals("validateWith");
        if (method.equals("toBranch")) {
            branch = (String) arguments[0];
        } else if (method.equals("addRows") && arguments[0] instanceof DataFile file) {
            added.add(file.location());
        } else if (method.equals("addDeletes")
                && arguments[0] instanceof DeleteFile file
                && file.format() == FileFormat.PUFFIN) {
            referenced.add(file.referencedDataFile());
        }
    }

    /** Has a transaction's step search no history behind the table as it now stands. */
    synchronized void skipHistory(RowDelta step, TableMetadata table) {
        Snapshot head = SnapshotUtil.latestSnapshot(table, branch);
        if (head != null) {
            step.validateFromSnapshot(head.snapshotId());
        }
    }

    synchronized boolean areAllThatIsValidated() {
        return !validatesHistory && !referenced.isEmpty() && added.containsAll(referenced);
    }
}
