package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
        String credential = succeed(admin().post("/v1/admin/principals", "{\"name\": \"team\"}"))
                .path("credential")
                .asText();
        grant("private", null);
        grant("db", "v1");
        grant("db", "v2");
        grant("db", "v3");
        for (String path : List.of("/v1/namespaces/private", TABLES + "/v1", TABLES + "/v2")) {
            assertThat(admin().send("DELETE", path, "").status()).isEqualTo(204);
        }
        cluster.close();
        cluster.start();

        succeed(admin().post("/v1/namespaces", "{\"namespace\": [\"private\"]}"));
        succeed(admin().post(TABLES, Bodies.createTable("v1", 1)));
        assertThat(admin().post(TABLES + "/v2/undrop", "").status()).isEqualTo(204);
        grant("db", "coming");
        succeed(admin().post(TABLES, Bodies.createTable("coming", 1)));

        Rest team = Rest.at(cluster.uris().getFirst())
                .with("Authorization", "Bearer " + cluster.admin().logIn(credential));
        assertThat(team.get("/v1/namespaces/private").status()).isEqualTo(403);
        assertThat(Stream.of("v1", "v2", "v3", "coming")
                        .map(name -> team.get(TABLES + "/" + name).status()))
                .containsExactly(403, 200, 200, 200);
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
