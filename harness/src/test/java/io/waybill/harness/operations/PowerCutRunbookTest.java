package io.waybill.harness.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.cli.ClusterPlan;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.NodeClient;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runbook in docs/operating/failures.md for a voter that vouched, and does not return after a power cut. */
class PowerCutRunbookTest {
    private static final String SECRET = "s".repeat(32);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private List<String> login = List.of();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoOfThreeSayWhyTheyWaitAndGoOnAfterOneCommand(boolean secured) {
        ClusterPlan plan = LocalCluster.in(dir).brief().config("raft.mark-every-commit", "false");
        if (secured) {
            plan = plan.config("auth.admin-secret", SECRET);
            login = List.of("--credential=admin:" + SECRET);
        }
        try (LocalCluster cluster = plan.start()) {
            List<LocalService> returning = cluster.nodes().subList(0, 2);
            LocalService first = returning.getFirst();
            createNamespace(first, "before");
            cutThePowerWhileVouching(cluster, returning);

            cluster.blob().start().awaitReady();
            returning.forEach(LocalService::start);
            await().untilAsserted(() -> assertThat(returning)
                    .allSatisfy(node -> assertThat(node.process().log())
                            .content()
                            .contains("trust-disk --help`. It waits to compare logs with [n3]")));
            // The ledger says that before its node listens for HTTP.
            returning.forEach(node -> await().ignoreExceptions()
                    .untilAsserted(
                            () -> new Socket(node.uri().getHost(), node.uri().getPort()).close()));
            assertThat(returning).noneMatch(LocalService::isReady);

            assertThat(run(first, "cluster", "trust-disk").output()).contains("empty or old goes on waiting");

            returning.forEach(LocalService::awaitReady);
            assertThat(client(first).get("/v1/namespaces").toString()).contains("before");
            assertThat(run(first, "cluster", "trust-disk").error()).contains("does not wait");
        }
    }

    /** Storage is frozen before the last look, so that no closing mark can land after it. */
    private void cutThePowerWhileVouching(LocalCluster cluster, List<LocalService> nodes) {
        await().until(() -> {
            createNamespace(nodes.getFirst(), UUID.randomUUID().toString());
            cluster.blob().pause();
            boolean vouching = nodes.stream()
                    .allMatch(node -> client(node)
                            .get("/v1/admin/status")
                            .path("vouching")
                            .asBoolean());
            if (!vouching) {
                cluster.blob().resume();
            }
            return vouching;
        });
        cluster.nodes().forEach(LocalService::kill);
        cluster.blob().kill();
    }

    private void createNamespace(LocalService node, String name) {
        client(node).post("/v1/namespaces", Map.of("namespace", List.of(name)));
    }

    private NodeClient client(LocalService node) {
        NodeClient client = new NodeClient(List.of(node.uri()), Duration.ofMinutes(2));
        return login.isEmpty() ? client : client.withToken(client.logIn("admin:" + SECRET));
    }

    private Operator.Result run(LocalService node, String... words) {
        return new Operator(node.uri())
                .run(Stream.concat(Stream.of(words), login.stream()).toArray());
    }

    private static ConditionFactory await() {
        return Awaitility.await().atMost(Duration.ofMinutes(2));
    }
}
