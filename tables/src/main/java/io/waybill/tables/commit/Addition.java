package io.waybill.tables.commit;

import io.waybill.tables.state.Lineage;
import java.util.List;
import org.apache.iceberg.SnapshotRef;

/** The files that a request means to add to a branch, whether or not it can. */
public record Addition(String branch, List<String> files) {
    /** Refuses with a 422 if the branch already has the rows of any of them. */
    public void requireNew(Lineage table) {
        Long head = table.headOf(branch);
        FileGuard.requireNew(table, head != null ? head : table.headOf(SnapshotRef.MAIN_BRANCH), files);
    }
}
