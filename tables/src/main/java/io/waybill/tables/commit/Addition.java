package io.waybill.tables.commit;

import io.waybill.tables.Refusal;
import io.waybill.tables.state.Lineage;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.SnapshotRef;

/** The files that a request means to add to a branch, whether or not it can. */
public record Addition(String branch, List<String> files, Map<String, String> summary) {
    /** Refuses with a 422 if the branch already has the rows of any of them. */
    public void requireNew(Lineage table, Refusal otherwise) {
        // A streaming sink deletes no data when it loses a race, and needs the 409 to find its earlier commit.
        if (otherwise.isLostRace() && StreamMarks.areIn(summary)) {
            return;
        }
        Long head = table.headOf(branch);
        FileGuard.requireNew(table, head != null ? head : table.headOf(SnapshotRef.MAIN_BRANCH), files);
    }
}
