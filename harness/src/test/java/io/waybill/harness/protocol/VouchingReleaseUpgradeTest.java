package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalService;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The voters of 0.4.0 vouch by default, and this version's do not. */
class VouchingReleaseUpgradeTest extends UpgradeScenario {
    /** The old notes must still be read, and must then be closed, so that the next power cut needs no third voter. */
    @Test
    @Fixture.From(Fixture.VOUCHING)
    void votersThatCrashedWhileTheyVouchedWaitForEachOtherOnceMore() throws Exception {
        List<LocalService> two = cluster.nodes().subList(0, 2);
        cluster.blob().start().awaitReady();
        two.forEach(LocalService::start);
        for (LocalService node : two) {
            await().atMost(PATIENCE)
                    .until(() -> Files.readString(node.process().log())
                            .contains("trust-disk --help`. It waits to compare logs with [n3]"));
        }
        assertThat(two).noneMatch(LocalService::isReady);
        cluster.start();
        Rest admin = admin();
        await().atMost(PATIENCE).during(Duration.ofSeconds(5)).until(() -> {
            commit(admin);
            return !vouches(admin);
        });

        cluster.nodes().parallelStream().forEach(LocalService::kill);
        two.forEach(LocalService::start);
        two.forEach(LocalService::awaitReady);
        told.namespaces.forEach(name -> succeed(admin.get("/v1/namespaces/" + name)));
        told.namespaces.forEach(name -> admin.send("DELETE", "/v1/namespaces/" + name, ""));
        cluster.start();
        assertWhole();
    }

    /** Cuts the power while they vouch. Storage is frozen before the last look, so that no closing mark can land after it. */
    @Override
    void finishAndStop() {
        List<Rest> nodes = cluster.nodes().stream().map(this::adminAt).toList();
        await().atMost(PATIENCE).until(() -> {
            cluster.blob().resume();
            commit(nodes.getFirst());
            cluster.blob().pause();
            return nodes.stream().allMatch(VouchingReleaseUpgradeTest::vouches);
        });
        cluster.close();
    }

    private void commit(Rest node) {
        String name = "busy" + told.namespaces.size();
        succeed(node.post("/v1/namespaces", "{\"namespace\": [\"%s\"]}".formatted(name)));
        told.namespaces.add(name);
    }

    private static boolean vouches(Rest node) {
        return succeed(node.get("/v1/admin/status")).path("vouching").asBoolean();
    }
}
