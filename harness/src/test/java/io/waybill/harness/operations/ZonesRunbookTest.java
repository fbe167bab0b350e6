package io.waybill.harness.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.demo.Traffic;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/operating/zones.md, while stock clients write. Zone z1 has the voter n1 and the non-voter n4. */
class ZonesRunbookTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    void onceADeadVoterIsReplacedFromItsZoneAnotherZoneCanBeLost() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.in(dir).brief().nodes(4).zones(3).start()) {
            Operator operator = new Operator(cluster.node("n2").uri());
            eventually(() -> assertZonesAreListed(operator));
            eventually(() -> assertThat(operator.run("cluster", "status").err()).isEmpty());

            cluster.node("n1").kill();
            cluster.node("n2").restart();
            assertZonesAreListed(operator);

            try (Traffic traffic = new Traffic(operator.node(), dir)) {
                eventually(() -> assertThat(operator.json("member", "list")
                                .path(3)
                                .path("live")
                                .asBoolean())
                        .isTrue());
                assertThat(operator.run("member", "replace", "n1").output()).contains("Replaced n1 with n4");
                assertThat(operator.run("cluster", "status").err()).doesNotContain("Warning");

                cluster.zoneAround(cluster.node("n3")).forEach(LocalService::kill);
                traffic.awaitCommits();
                traffic.assertFlawlessAt(operator.node());
            }

            operator.run("member", "remove", "n3").output();
            assertThat(operator.run("cluster", "status").err())
                    .contains("Warning: The loss of zone z1 would leave 1 of 2 voters");
        }
    }

    private static void assertZonesAreListed(Operator operator) {
        assertThat(operator.json("member", "list").findValuesAsText("zone")).containsExactly("z1", "z2", "z3", "z1");
    }

    private static void eventually(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(2)).untilAsserted(assertion);
    }
}
