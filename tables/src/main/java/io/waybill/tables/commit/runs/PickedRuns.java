package io.waybill.tables.commit.runs;

import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.Runs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges the runs that a cherry-pick brings to a branch. */
final class PickedRuns {
    private PickedRuns() {}

    /** Refuses them unless the branch surely lacks them all. */
    static void requireNew(Lineage table, List<Run> picked, String sender, @Nullable Long headId) {
        Runs runs = new Runs(table);
        for (Run run : picked) {
            String owner = ownerOf(run, picked, sender);
            for (Run known : List.of(run.of(owner), run.of(""))) {
                Receipt receipt = runs.receiptOf(known, headId);
                if (receipt != null) {
                    throw Refusal.alreadyCommitted(run.describe() + " is on the branch already", receipt);
                }
                if (!runs.surelyLacks(known, owner, headId)
                        && (run.kind() == Run.Kind.FLINK || !UnrecordedRuns.endBefore(table, headId, known))) {
                    throw Refusal.alreadyCommitted(
                            run.describe() + " is refused: the branch's history cannot show that it lacks it", null);
                }
            }
        }
    }

    /** A writer's run that was recorded under nobody's name may be the sender's, unless its source says whose it is. */
    private static String ownerOf(Run run, List<Run> picked, String sender) {
        boolean isUnclaimed = run.kind() == Run.Kind.WRITER
                && picked.stream()
                        .noneMatch(it -> !it.principal().isEmpty() && it.of("").equals(run));
        return run.principal().isEmpty() && isUnclaimed ? sender : run.principal();
    }
}
