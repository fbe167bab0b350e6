package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that has lost both its disk and its secret cannot tell by itself that its cluster has authentication. */
class MissingSecretTest {
    private static final String SECRET = "s".repeat(32);

    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster =
                LocalCluster.in(dir).brief().config("auth.admin-secret", SECRET).start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aNodeWithoutItsSecretServesNobodyAndHaltsOnceItHasCaughtUp() throws IOException {
        LocalService node = cluster.node("n3");
        List<LocalService> peers = cluster.nodes().subList(0, 2);
        peers.forEach(LocalService::pause);
        Rest anyone = restartBare(node);
        List<CompletableFuture<Rest.Answer>> alone = ask(anyone);
        assertThat(alone)
                .allSatisfy(answer -> assertThat(answer.join().status()).isEqualTo(503));

        List<CompletableFuture<Rest.Answer>> joining = ask(anyone);
        peers.forEach(LocalService::resume);
        await().atMost(Duration.ofMinutes(2)).until(() -> !node.isRunning());
        assertThat(joining)
                .noneMatch(answer -> answer.handle((it, cut) -> cut == null && it.status() != 503)
                        .join());
        assertThat(node.process().log()).content().contains("has no 'auth.admin-secret'");
    }

    @Test
    void aNodeThatIsNoMemberYetShowsNoneOfTheClustersTables() throws IOException {
        Rest anyone = restartBare(cluster.startOutsider());
        Rest first = Rest.at(cluster.uris().getFirst());
        String login = "grant_type=client_credentials&client_id=admin&client_secret=" + SECRET;
        Rest admin = first.with(
                "Authorization",
                "Bearer "
                        + first.post("/v1/oauth/tokens", login)
                                .json()
                                .get("access_token")
                                .asText());
        await().atMost(Duration.ofMinutes(2)).until(() -> {
            admin.post("/v1/namespaces", "{\"namespace\": [\"hidden\"]}");
            admin.post("/v1/namespaces/hidden/tables", Bodies.createTable("t", 1));
            admin.post("/v1/namespaces/hidden/tables/t", Bodies.commit(Bodies.setProperty(1)));
            return admin.get("/v1/admin/overview").text().contains("hidden");
        });

        assertThat(anyone.get("/v1/admin/overview").text()).contains("nodes").doesNotContain("hidden");
    }

    private static Rest restartBare(LocalService node) throws IOException {
        node.kill();
        node.wipe();
        Path config = Path.of(node.data() + ".properties");
        Files.writeString(config, Files.readString(config).replaceAll("auth.admin-secret=.*", ""));
        Rest anyone = Rest.at(node.start().uri());
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() -> anyone.get("/livez").status() == 200);
        return anyone;
    }

    private static List<CompletableFuture<Rest.Answer>> ask(Rest node) {
        return List.of(
                node.start("GET", "/v1/config", ""),
                node.start("GET", "/v1/namespaces", ""),
                node.start("GET", "/v1/namespaces/db/tables/t", ""),
                node.start("POST", "/v1/namespaces", "{\"namespace\": [\"db\"]}"),
                node.start("POST", "/v1/admin/leader", "{\"id\": \"n2\"}"));
    }
}
