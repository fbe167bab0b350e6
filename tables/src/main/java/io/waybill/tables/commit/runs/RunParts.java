package io.waybill.tables.commit.runs;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.Runs;
import io.waybill.tables.state.SnapshotInfo;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/**
 * A rollback into a writer's run of several snapshots leaves a part that the rerun would write again. So the first
 * snapshot that does more than delete is recorded as a run of its own, and is known for as long as any other.
 */
final class RunParts {
    /** The NUL keeps it apart from the names that writers choose. */
    private static final String SUFFIX = "\0 (in part)";

    private RunParts() {}

    /** Whether a snapshot that names the run, and is not its last, must not be made twice. */
    static boolean counts(Run run, Addition addition) {
        return run.kind() == Run.Kind.WRITER
                && !DataOperations.DELETE.equals(addition.summary().get(SnapshotInfo.OPERATION));
    }

    static Run of(Run run) {
        return new Run(run.kind(), run.principal(), run.name() + SUFFIX, run.number());
    }

    /** For a run that is about to land on this snapshot, which lacks the whole of it. */
    static void requireNone(Lineage table, Run run, @Nullable Long baseId) {
        if (run.kind() == Run.Kind.WRITER && new Runs(table).receiptOf(of(run), baseId) != null) {
            throw Refusal.alreadyCommitted(
                    run.describe() + " is partly on the branch. Roll back the rest of it, or write what is missing"
                            + " under a new number",
                    null);
        }
    }
}
