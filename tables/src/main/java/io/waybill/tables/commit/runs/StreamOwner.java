package io.waybill.tables.commit.runs;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.commit.AppendOnly;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.Run;
import java.util.List;
import java.util.stream.Stream;

/**
 * A commit's sender, as the owner of the streams that it names. Anyone can write a summary, so a principal that may only
 * append must not make another's job take its own work for done.
 *
 * @param id the principal's, or empty on an open cluster
 */
record StreamOwner(String id, boolean appendsOnly) {
    private static final long BY_AN_APPENDER = Snapshots.sourceOf("appender");

    /** A sink skips its commits up to the last checkpoint that it finds, whoever wrote that. */
    void requireOwnStreams(Draft draft, List<Addition> additions) {
        if (appendsOnly
                && additions.stream()
                        .flatMap(addition -> SinkCheckpoints.claimedBy(addition.summary(), draft.lineage()))
                        .anyMatch(last -> !last.isBy(draft.committer(), id))) {
            throw AppendOnly.refusal("sets the checkpoint of what may be another principal's stream");
        }
    }

    /** Adds to the extras of a run's origin which appender made it, if one did. */
    List<Long> signed(List<Long> extras) {
        return appendsOnly
                ? Stream.concat(extras.stream(), Stream.of(BY_AN_APPENDER, signature()))
                        .toList()
                : extras;
    }

    /**
     * Refuses to call an epoch done on another appender's word. A writer's run is kept by principal, and Flink's is known
     * by its files, so only Spark's can be claimed.
     *
     * @param first where the run landed. That lapses after its snapshot, and the stream's last commit then stands in
     */
    void requireNoOthersClaim(Lineage table, Addition rerun, Run run, Origin first) {
        if (run.kind() != Run.Kind.SPARK) {
            return;
        }

        boolean isOthers = new RunFiles(first.extras()).areRecorded()
                ? first.extras().contains(BY_AN_APPENDER) && !first.extras().contains(signature())
                : SinkCheckpoints.claimedBy(rerun.summary(), table)
                        .anyMatch(last -> !last.principalId().isEmpty()
                                && !last.principalId().equals(id));
        if (isOthers) {
            throw Refusal.cannotTell(
                    run.describe() + " was committed by another principal, perhaps with other rows. Nothing was"
                            + " changed. Run the query as that principal, or under a new id");
        }
    }

    private long signature() {
        return Snapshots.sourceOf("appender " + id);
    }
}
