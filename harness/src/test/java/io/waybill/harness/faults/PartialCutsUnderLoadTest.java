package io.waybill.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.harness.faults.nemesis.Fault;
import io.waybill.harness.faults.node.PlantedBug;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class PartialCutsUnderLoadTest {
    @Test
    void theOthersServeMeanwhileAndEveryPromiseHolds(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        Report report = FaultsTest.run(
                FaultRun.plan(dir, PlantedBug.NONE),
                List.of(Fault.FIREWALLED_LEADER, Fault.WRONG_MTU, Fault.FOLLOWERS_APART));

        assertThat(report.violations()).as("%s", report).isEmpty();
    }
}
