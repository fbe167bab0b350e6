package io.waybill.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.cli.ClusterPlan;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Violation;
import io.waybill.harness.faults.nemesis.Fault;
import io.waybill.harness.faults.node.PlantedBug;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultsTest {
    /** Light enough for two cores. */
    private static final int RATE = 40;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"true", "false"})
    void aShortRunKeepsEveryPromise(String markEveryCommit) {
        Report report = run(
                FaultRun.plan(dir, PlantedBug.NONE).config("raft.mark-every-commit", markEveryCommit),
                List.of(
                        Fault.LOST_REPLIES,
                        Fault.PARTITION,
                        Fault.CRASH_BEFORE_REPLY,
                        Fault.FREEZE,
                        Fault.WITNESS_OLD_LIVE_DISK,
                        Fault.KILL_ALL));

        assertThat(report.violations()).as("%s", report).isEmpty();
    }

    @ParameterizedTest
    @EnabledIfSystemProperty(named = "planted", matches = "true", disabledReason = "takes minutes: run with -Dplanted")
    @CsvSource({
        "KEY_APART, CRASH_BEFORE_REPLY, 8, SAME_OUTCOME",
        "STALE_READS, PARTITION, 4, LINEARIZABLE",
        "UNRECORDED_REFUSAL, LOST_REPLIES, 4, REFUSAL_IS_FINAL",
        "EARLY_EXPIRY, LOST_REPLIES, 4, SAME_OUTCOME",
        "NO_DISK_GUARD, WITNESS_OLD_DISK, 2, DURABLE"
    })
    void aPlantedBugIsCaught(PlantedBug bug, Fault fault, int times, Promise broken) {
        Report report = run(FaultRun.plan(dir, bug), Collections.nCopies(times, fault));

        assertThat(report.violations())
                .as("%s", report)
                .extracting(Violation::promise)
                .contains(broken);
    }

    static Report run(ClusterPlan plan, List<Fault> faults) {
        try (LocalCluster cluster = plan.start()) {
            return new FaultRun(1, RATE, new PrintWriter(System.out, true, System.out.charset()))
                    .inflict(cluster, faults);
        }
    }
}
