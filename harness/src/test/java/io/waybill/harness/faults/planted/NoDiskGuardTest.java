package io.waybill.harness.faults.planted;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.cli.LocalService;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.node.PlantedBug;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class NoDiskGuardTest extends PlantedBugScenario {
    @Test
    void aCommitThatItsOnlyWitnessForgetsIsCaughtAsLost() throws Exception {
        start(PlantedBug.NO_DISK_GUARD, 3);
        LocalService lagging = cluster.node("n1");
        LocalService witness = cluster.node("n2");
        LocalService other = cluster.node("n3");
        witness.stop();
        Path oldDisk = dir.resolve("old-disk");
        assertThat(new ProcessBuilder("cp", "-R", witness.data().toString(), oldDisk.toString())
                        .start()
                        .waitFor())
                .isZero();
        witness.start().awaitReady();

        lagging.kill();
        append(witness);
        other.kill();
        witness.wipe();
        Files.move(oldDisk, witness.data());
        witness.start();
        lagging.start().awaitReady();

        assertTheCheckerReports(Promise.DURABLE);
    }
}
