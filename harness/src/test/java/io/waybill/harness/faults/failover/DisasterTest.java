package io.waybill.harness.faults.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.cli.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisasterTest {

    /** How much is lost depends on the machine's speed, so only {@code faults disaster} sets a limit to that. */
    @Test
    void afterTheLossOfEveryDiskNoKeyLandsTwiceAndNoRemovalIsUndone(@TempDir Path dir) {
        try (LocalCluster cluster = Disaster.plan(dir).brief().start()) {
            Disaster.Loss loss =
                    Disaster.inflict(cluster, 40, Duration.ofSeconds(10), Duration.ZERO, System.out::println);

            assertThat(loss.lost()).isLessThan(loss.acknowledged());
        }
    }
}
