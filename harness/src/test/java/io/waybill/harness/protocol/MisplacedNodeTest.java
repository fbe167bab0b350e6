package io.waybill.harness.protocol;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that restarts without a volume or a setting that it had. */
class MisplacedNodeTest {
    private static final String TABLE = "/v1/namespaces/db/tables/t";

    @TempDir
    Path dir;

    private LocalCluster cluster;
    private LocalService node;
    private Rest rest;

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .brief()
                .config(
                        "archive.location",
                        Files.createDirectory(dir.resolve("archive")).toString())
                .config("http.allowed-hosts", "balancer.test")
                .start();
        node = cluster.node("n1");
        rest = Rest.at(node.uri());
        rest.post("/v1/namespaces", "{\"namespace\": [\"db\"]}");
        checkState(rest.post("/v1/namespaces/db/tables", Bodies.createTable("t", 1))
                        .status()
                == 200);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void noDropIsConfirmedWhileTheArchiveIsNotMounted() throws IOException {
        rest.post("/v1/namespaces/db/tables", Bodies.createTable("archived", 1));
        Rest first = rest.keyed(Rest.newKey());
        await().atMost(Duration.ofMinutes(2))
                .until(() -> first.send("DELETE", "/v1/namespaces/db/tables/archived", "")
                                .status()
                        == 204);
        node.stop();
        Files.move(dir.resolve("archive"), dir.resolve("volume"));
        Files.createDirectory(dir.resolve("archive"));

        node.start();
        await().atMost(Duration.ofMinutes(2)).until(() -> !node.isRunning() || node.isReady());

        Rest drop = rest.keyed(Rest.newKey());
        for (int sending = 0; sending < 10 && node.isRunning(); sending++) {
            assertThat(drop.send("DELETE", TABLE, "").status()).isEqualTo(503);
        }
    }

    @Test
    void theResendOfALandedCommitInvitesNoCleanUp() throws IOException {
        String key = Rest.newKey();
        checkState(commitThroughBalancer(key) == 200);
        node.stop();
        Path config = Path.of(node.data() + ".properties");
        Files.writeString(config, Files.readString(config).replaceAll("http.allowed-hosts=.*", ""));
        node.start().awaitReady();

        assertThat(commitThroughBalancer(key)).isEqualTo(504);
    }

    /** Java's HTTP client does not let its caller set the host. */
    private int commitThroughBalancer(String key) throws IOException {
        String body = Bodies.commit(Bodies.setProperty(1));
        String request =
                "POST %s HTTP/1.1\r\nHost: balancer.test\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(TABLE, key, body.length(), body);
        try (Socket socket = new Socket(node.uri().getHost(), node.uri().getPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
        }
    }
}
