package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The grants that 0.4.0 left on a name which it freed. */
class LeftGrantsUpgradeTest extends UpgradeScenario {
    private static final String TABLES = "/v1/namespaces/db/tables";

    @Override
    void finishAndStop() {
        addPrincipal("team");
        grant("private", null);
        grant("db", "v1");
        grant("db", "v2");
        grant("db", "v3");
        for (String path : List.of("/v1/namespaces/private", TABLES + "/v1", TABLES + "/v2")) {
            assertThat(admin().send("DELETE", path, "").status()).isEqualTo(204);
        }
        cluster.close();
    }

    @Test
    @Fixture.From(Fixture.LEFT_GRANTS)
    void theyOpenOnlyWhatTheyWereFor() {
        cluster.start();
        Path log = cluster.node("n1").process().log();
        await().atMost(PATIENCE)
                .untilAsserted(
                        () -> assertThat(Files.readString(log)).containsPattern("The cluster writes format [3-9]"));

        succeed(admin().post("/v1/namespaces", "{\"namespace\": [\"private\"]}"));
        succeed(admin().post(TABLES, Bodies.createTable("v1", 1)));
        assertThat(admin().post(TABLES + "/v2/undrop", "").status()).isEqualTo(204);
        grant("db", "coming");
        succeed(admin().post(TABLES, Bodies.createTable("coming", 1)));

        Rest team = principal("team");
        assertThat(team.get("/v1/namespaces/private").status()).isEqualTo(403);
        assertThat(Stream.of("v1", "v2", "v3", "coming")
                        .map(name -> team.get(TABLES + "/" + name).status()))
                .containsExactly(403, 200, 200, 200);
    }

    @Test
    void oneThatAnOldNodeSetsAheadDuringTheUpgradeOpensItsNamespace() throws Exception {
        fillOn(Release.last());
        addPrincipal("team");
        cluster.node("n3").restart();

        grant("sales", null);
        succeed(adminAt(cluster.node("n3")).post("/v1/namespaces", "{\"namespace\": [\"sales\"]}"));

        assertThat(principal("team").get("/v1/namespaces/sales").status()).isEqualTo(200);
    }

    private void grant(String namespace, String table) {
        grant("team", "read", namespace, table);
    }
}
