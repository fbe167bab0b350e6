package io.waybill.harness.protocol;

import static io.waybill.harness.protocol.SecureCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Lake;
import io.waybill.client.WaybillCatalog;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ranking of tables and the search for them over HTTP, on a node with authentication. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HealthAccessTest {
    private static final List<String> WORST_FIRST =
            List.of("pay.salaries", "depot.north.scans", "pay.rates", "depot.bays");

    private SecureCluster cluster;
    private Rest admin;

    @BeforeAll
    void start(@TempDir Path dir) throws Exception {
        cluster = new SecureCluster(dir, 1, Map.of());
        admin = cluster.withToken(cluster.token(ADMIN), 0);
        try (WaybillCatalog catalog = cluster.open(new WaybillCatalog(), "credential", ADMIN)) {
            List.of(Namespace.of("pay"), Namespace.of("depot"), Namespace.of("depot", "north"))
                    .forEach(catalog::createNamespace);
            for (String name : WORST_FIRST) {
                Table table = catalog.createTable(TableIdentifier.parse(name), Lake.SCHEMA);
                AppendFiles append = table.newAppend();
                Lake.files(table, 110 - WORST_FIRST.indexOf(name)).forEach(append::appendFile);
                append.commit();
            }
        }
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void neitherNamesNorTotalsCoverATableThatTheCallerMayNotRead() {
        String credential = admin.post("/v1/admin/principals", "{\"name\": \"clerk\"}")
                .json()
                .get("credential")
                .asText();
        String grant = "{\"principal\": \"clerk\", \"level\": \"read\", \"namespace\": %s}";
        admin.post("/v1/admin/grants", grant.formatted("[\"depot\", \"north\"]"));
        admin.post("/v1/admin/grants", grant.formatted("[\"pay\"], \"table\": \"rates\""));
        Rest clerk = cluster.withToken(cluster.token(credential), 0);

        JsonNode health = clerk.get("/v1/table-health").json();

        assertThat(health.findValuesAsText("name")).containsExactly("scans", "rates");
        assertThat(health.at("/tables").asInt()).isEqualTo(2);
        assertThat(health.at("/findings/small-files").asInt()).isEqualTo(2);

        JsonNode found = clerk.get("/v1/table-search").json();
        assertThat(found.findValuesAsText("name")).containsExactly("scans", "rates");
        assertThat(found.at("/matches").asInt()).isEqualTo(2);
        assertThat(clerk.get("/v1/table-search?q=" + uuidOfSalaries()).json())
                .hasToString("{\"matches\":0,\"tables\":[]}");
    }

    @Test
    void aSearchGoesByWordsOrUuidOrExactNameAndIsPaged() {
        assertThat(found("")).containsExactly("bays", "scans", "rates", "salaries");
        assertThat(found("offset=1&limit=2")).containsExactly("scans", "rates");
        assertThat(found("q=SCAN%20depot.n")).containsExactly("scans");
        assertThat(found("q=.*")).isEmpty();
        assertThat(found("q=" + uuidOfSalaries())).containsExactly("salaries");
        assertThat(found("namespace=depot%1Fnorth&name=scans")).containsExactly("scans");
        assertThat(found("namespace=depot&name=scans")).isEmpty();
        assertThat(admin.get("/v1/table-search?q=" + "x".repeat(201)).status()).isEqualTo(400);
    }

    @Test
    void theRankingCanBeNarrowedAndPaged() {
        assertThat(names("")).containsExactly("salaries", "scans", "rates", "bays");
        assertThat(names("namespace=depot")).containsExactly("scans", "bays");
        assertThat(names("namespace=depot%1Fnorth")).containsExactly("scans");
        assertThat(names("namespace=absent")).isEmpty();
        assertThat(names("finding=history")).isEmpty();
        assertThat(names("finding=history,small-files&offset=1&limit=2")).containsExactly("scans", "rates");
    }

    @ParameterizedTest
    @ValueSource(strings = {"limit=1001", "limit=x", "offset=-1", "finding=gout", "namespace=%00"})
    void aBadParameterIsRefused(String query) {
        assertThat(admin.get("/v1/table-health?" + query).status()).isEqualTo(400);
    }

    private String uuidOfSalaries() {
        return admin.get("/v1/namespaces/pay/tables/salaries")
                .json()
                .requiredAt("/metadata/table-uuid")
                .asText();
    }

    private List<String> found(String query) {
        return admin.get("/v1/table-search?" + query).json().required("tables").findValuesAsText("name");
    }

    private List<String> names(String query) {
        return admin.get("/v1/table-health?" + query).json().required("ranking").findValuesAsText("name");
    }
}
