package io.waybill.harness.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.Ports;
import io.waybill.harness.faults.node.FaultyNode;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.faults.node.Slowdown;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes notice real slowness. How soon they do is tested on a model, in the server's {@code ShareTest}. */
class SlowNodeTest {
    private static final Duration IN_THE_END = Duration.ofMinutes(3);

    @AutoClose
    private static final Courier COURIER = new Courier(Duration.ofMinutes(1));

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = FaultyNode.plan(dir, PlantedBug.NONE).brief().start();
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_STORAGE", "SLOW_DISK"})
    void aSlowLeaderGivesUpItsTablesAndItsLeadershipButStaysReadyAndReturns(Slowdown how) {
        LocalService slow = cluster.leader();
        Runnable heal = how.begin(cluster, slow);

        await().atMost(IN_THE_END).untilAsserted(() -> {
            LocalService leader = cluster.leader();
            assertThat(leader).isNotEqualTo(slow);
            assertThat(get(leader, "/v1/nodes").json().path("nodes"))
                    .anyMatch(node -> node.path("id").asText().equals(slow.id())
                            && !node.path("live").asBoolean());
            assertThat(get(slow, "/readyz?min-weight=1").text()).contains("slow");
            assertThat(get(slow, "/readyz").status()).isEqualTo(200);
        });

        heal.run();
        await().atMost(IN_THE_END).until(() -> get(slow, "/readyz?min-weight=2").status() == 200);
    }

    @Test
    void aNodeThatThawsNeverClaimsTheWeightThatItHadBefore() throws Exception {
        LocalService node = cluster.leader();
        // While the nodes are new, all keep their weights. One that has lost its weight for being slow shows that to be
        // over.
        Runnable heal = Slowdown.SLOW_STORAGE.begin(cluster, node);
        await().atMost(IN_THE_END)
                .until(() -> Files.readString(node.process().log()).contains("gives up its tables"));
        heal.run();
        await().atMost(IN_THE_END)
                .until(() -> get(node, "/readyz?min-weight=50").status() == 200);

        try (Socket check =
                new Socket(InetAddress.ofLiteral(Ports.HOST), node.uri().getPort())) {
            node.pause();
            try {
                check.getOutputStream().write("GET /readyz?min-weight=50 HTTP/1.0\r\n\r\n".getBytes(UTF_8));
                Thread.sleep(Duration.ofSeconds(3));
            } finally {
                node.resume();
            }
            assertThat(check.getInputStream()).asString(UTF_8).startsWith("HTTP/1.0 503");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"half", "-1", "101", ""})
    void aLeastWeightThatIsNoWeightIsRefused(String weight) throws Exception {
        assertThat(get(cluster.leader(), "/readyz?min-weight=" + weight).status())
                .isEqualTo(400);
    }

    private static Answer get(LocalService node, String path) throws IOException, InterruptedException {
        return COURIER.send(node.uri(), Message.of("GET", path));
    }
}
