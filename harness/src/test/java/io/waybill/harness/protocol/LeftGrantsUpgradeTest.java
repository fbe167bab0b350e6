package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;

/** The grants that 60f72f1d left on a name which it freed. */
class LeftGrantsUpgradeTest extends UpgradeScenario {
    private static final String TABLES = "/v1/namespaces/db/tables";

    @Test
    void theyOpenOnlyWhatTheyWereFor() throws Exception {
        fillOn(Release.at("60f72f1d"));
        String credential = addTeam();
        grant("private", null);
        grant("db", "v1");
        grant("db", "v2");
        grant("db", "v3");
        for (String path : List.of("/v1/namespaces/private", TABLES + "/v1", TABLES + "/v2")) {
            assertThat(admin().send("DELETE", path, "").status()).isEqualTo(204);
        }
        cluster.close();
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

        Rest team = logIn(credential);
        assertThat(team.get("/v1/namespaces/private").status()).isEqualTo(403);
        assertThat(Stream.of("v1", "v2", "v3", "coming")
                        .map(name -> team.get(TABLES + "/" + name).status()))
                .containsExactly(403, 200, 200, 200);
    }

    @Test
    void oneThatAnOldNodeSetsAheadDuringTheUpgradeOpensItsNamespace() throws Exception {
        fillOn(Release.at(Release.LAST));
        String credential = addTeam();
        cluster.node("n3").restart();

        grant("sales", null);
        succeed(adminAt(cluster.node("n3")).post("/v1/namespaces", "{\"namespace\": [\"sales\"]}"));

        assertThat(logIn(credential).get("/v1/namespaces/sales").status()).isEqualTo(200);
    }

    private String addTeam() {
        return succeed(admin().post("/v1/admin/principals", "{\"name\": \"team\"}"))
                .path("credential")
                .asText();
    }

    private Rest logIn(String credential) {
        return Rest.at(cluster.uris().getFirst())
                .with("Authorization", "Bearer " + cluster.admin().logIn(credential));
    }

    private void grant(String namespace, String table) {
        ObjectNode grant = JsonUtil.mapper()
                .createObjectNode()
                .put("principal", "team")
                .put("level", "read")
                .put("table", table);
        grant.putArray("namespace").add(namespace);
        assertThat(admin().post("/v1/admin/grants", grant.toString()).status()).isLessThan(300);
    }
}
