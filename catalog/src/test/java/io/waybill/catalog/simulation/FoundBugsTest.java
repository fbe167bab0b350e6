package io.waybill.catalog.simulation;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.simulation.Run.Kind;
import java.time.Duration;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;

/** The shortest stories of what random runs found, since a seed replays only on one commit. The usual checks judge each step. */
class FoundBugsTest {
    @Test
    void aCheckpointThatALowerOneFollowedLandsOnceThroughARegister() {
        Simulation.direct(identity(), script -> {
            Run lower = script.plan(Kind.FLINK, 1);
            Run higher = script.plan(Kind.FLINK, 1);
            Snapshot landed = script.make(higher, "main");
            Snapshot last = script.make(lower, "main");
            script.compactAll();
            script.expire(landed.snapshotId(), last.snapshotId());
            script.skip(Duration.ofHours(26));
            script.tables().unregisterAndRegister(Script.TABLE);

            script.make(higher, "main");
        });
    }

    @Test
    void aRegisteredRunIsNotDoneIfOnlyItsLastSnapshotWasPicked() {
        Simulation.direct(identity(), script -> {
            script.append();
            Run run = script.plan(Kind.WRITER, 2);
            Snapshot last = script.make(run, null);
            script.expire(last.parentId());
            script.tables().unregisterAndRegister(Script.TABLE);
            script.pick(last);

            script.make(run, "main");
        });
    }

    @Test
    void aRolledBackRunLandsAgainThoughPartOfALaterOneHasExpired() {
        Simulation.direct(identity(), script -> {
            Snapshot start = script.append();
            Run run = script.plan(Kind.WRITER, 1);
            script.make(run, "main");
            script.rollBackTo(start);
            script.expire(script.make(script.plan(Kind.WRITER, 2), "main").parentId());

            script.make(run, "main");

            assertThat(run.goal.landings).hasSize(2);
        });
    }

    @Test
    void aBrokenSnapshotThatNoBranchHasGoesThoughASinkCommittedBeforeIt() {
        Simulation.direct(identity(), script -> {
            script.make(script.plan(Kind.FLINK, 1), "main");
            Snapshot staged = script.make(script.plan(Kind.WRITER, 1), null);
            script.tables().drop(Script.TABLE, true);
            script.world().lake.lose(staged.manifestListLocation());
            script.tables().undrop(Script.TABLE);

            script.load();
        });
    }
}
