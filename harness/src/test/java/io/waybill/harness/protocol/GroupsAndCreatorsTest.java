package io.waybill.harness.protocol;

import static io.waybill.harness.protocol.SecureCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import io.waybill.catalog.Lake;
import io.waybill.harness.protocol.Rest.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.rest.RESTCatalog;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three secured nodes. Each test has a namespace, a principal and a group of the same name, and no grant yet. */
class GroupsAndCreatorsTest {
    private static MockProvider provider;
    private static SecureCluster cluster;
    private static RESTCatalog admin;

    private final String team = "team" + UUID.randomUUID().toString().substring(0, 8);
    private final String token = addPrincipal(team);
    private final Table table;

    GroupsAndCreatorsTest() {
        admin.createNamespace(Namespace.of(team));
        table = admin.createTable(name("t"), Commit.SCHEMA);
        cluster.waybill("group", "add", team, team);
    }

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        provider = new MockProvider();
        cluster = new SecureCluster(dir, 3, provider.settings());
        admin = cluster.open(new RESTCatalog(), "credential", ADMIN);
        await("the cluster's format")
                .atMost(Duration.ofMinutes(1))
                .until(() -> join("first", "oidc:first").status() == 204);
    }

    @AfterAll
    static void stop() throws IOException {
        admin.close();
        cluster.close();
        provider.close();
    }

    @Test
    void aMemberHasItsGroupsGrantsOnEveryNodeUntilItLeavesOrTheGroupIsRemoved() {
        grant("group:" + team, "read");
        assertThat(loads(token)).containsOnly(200);
        assertThat(cluster.withToken(token, 1).get("/v1/admin/grants").json().findValuesAsText("principal"))
                .containsExactly("group:" + team);

        cluster.waybill("group", "remove", team, team);
        assertThat(loads(token)).containsOnly(403);
        cluster.waybill("group", "add", team, team);
        assertThat(loads(token)).containsOnly(200);

        cluster.waybill("principal", "remove", "group:" + team);
        assertThat(cluster.waybill("group", "list").findValuesAsText("group")).doesNotContain(team);
        cluster.waybill("group", "add", team, team);
        assertThat(loads(token)).containsOnly(403);
    }

    @Test
    void aListingShowsWhatThePrincipalAndItsGroupsMaySeeTogether() throws IOException {
        admin.createTable(name("own"), Commit.SCHEMA);
        admin.createTable(name("hidden"), Commit.SCHEMA);
        cluster.waybill("grant", "set", team, "read", "--table", team + ".own");
        cluster.waybill("grant", "set", "group:" + team, "read", "--table", team + ".t");

        try (RESTCatalog member = open(token)) {
            assertThat(member.listTables(Namespace.of(team))).containsExactly(name("own"), name("t"));
        }
    }

    @Test
    void aProvidersGroupsCountApartFromTheCatalogsAndTheirKeysCanBeFound() throws JOSEException {
        String ana = claiming(List.of(7, team, "group:" + team));
        grant("group:" + team, "read");
        assertThat(loads(ana)).containsOnly(403);

        grant("oidc-group:" + team, "write");
        assertThat(loads(claiming(team))).containsOnly(200);
        assertThat(loads(claiming(List.of("others")))).containsOnly(403);
        String key = Rest.newKey();
        assertThat(cluster.withToken(ana, 1)
                        .keyed(key)
                        .post(path("t"), Commit.appendTo(table).body())
                        .status())
                .isEqualTo(200);
        assertThat(asAdmin().get("/v1/keys/" + key).json().get("principal").asText())
                .isEqualTo("oidc:" + team);
    }

    @Test
    void aCreatorRenamesAndDropsItsOwnTablesAndViewsAndNoOthers() throws IOException {
        grant("group:" + team, "write");
        String colleague = addPrincipal(team + "2");
        cluster.waybill("group", "add", team, team + "2");

        try (RESTCatalog creator = open(token);
                RESTCatalog other = open(colleague)) {
            creator.createTable(name("plain"), Commit.SCHEMA);
            creator.newCreateTableTransaction(name("staged"), Commit.SCHEMA).commitTransaction();
            creator.buildView(name("v"))
                    .withSchema(Commit.SCHEMA)
                    .withDefaultNamespace(Namespace.of(team))
                    .withQuery("spark", "SELECT 1")
                    .create();

            assertNotCreator(() -> creator.dropTable(name("t")));
            assertNotCreator(() -> other.renameTable(name("plain"), name("taken")));
            assertNotCreator(() -> other.renameView(name("v"), name("taken")));
            assertNotCreator(() -> other.dropView(name("v")));
            assertThatThrownBy(() -> creator.renameTable(name("plain"), TableIdentifier.of("elsewhere", "t")))
                    .isInstanceOf(ForbiddenException.class);

            creator.renameTable(name("plain"), name("moved"));
            creator.renameView(name("v"), name("w"));
            admin.renameTable(name("t"), name("plain"));
            assertNotCreator(() -> creator.dropTable(name("plain")));
            assertThat(List.of(
                            creator.dropTable(name("moved")),
                            creator.dropTable(name("staged")),
                            creator.dropView(name("w"))))
                    .containsOnly(true);
            assertThat(creator.dropTable(name("moved"))).isFalse();
        }
    }

    @Test
    void aCreatorsRightEndsWithItsGrantAndPassesToNoNamesake() throws IOException {
        grant(team, "write");
        try (RESTCatalog creator = open(token)) {
            creator.createTable(name("own"), Commit.SCHEMA);
            grant(team, "append");
            assertThatThrownBy(() -> creator.dropTable(name("own"))).isInstanceOf(ForbiddenException.class);
        }

        grant("group:" + team, "admin");
        cluster.waybill("principal", "remove", team);
        String namesake = addPrincipal(team);
        grant(team, "write");
        try (RESTCatalog later = open(namesake)) {
            assertNotCreator(() -> later.dropTable(name("own")));
        }
    }

    @Test
    void onlyAnAdminOfATableEndsItsProtectionThroughAnyNode() throws IOException {
        String elsewhere = team + "_plain";
        admin.createNamespace(Namespace.of(elsewhere));
        admin.setProperties(Namespace.of(team), new HashMap<>(Map.of("waybill.managed", "true")));
        grant(team, "write");
        cluster.waybill("grant", "set", team, "write", "--namespace", elsewhere);
        // An escape in its name must not get it past the check.
        String optOut = """
                {"requirements": [], "updates": [{"action": "set-\\u0070roperties", "updates": {"waybill.managed": "false"}}]}""";

        for (int node = 0; node < 3; node++) {
            assertThat(cluster.withToken(token, node).post(path("t"), optOut).status())
                    .isEqualTo(403);
        }
        try (RESTCatalog writer = open(token)) {
            assertThatThrownBy(() -> writer.buildTable(name("out"), Commit.SCHEMA)
                            .withProperty("waybill.managed", "false")
                            .create())
                    .isInstanceOf(ForbiddenException.class);
            writer.createTable(name("own"), Commit.SCHEMA);
            assertThatThrownBy(() -> writer.renameTable(name("own"), TableIdentifier.of(elsewhere, "own")))
                    .hasMessageContaining("let clients delete its files");
            writer.buildTable(TableIdentifier.of(elsewhere, "out"), Commit.SCHEMA)
                    .withProperty("waybill.managed", "false")
                    .create();
            assertThatThrownBy(() -> writer.renameTable(TableIdentifier.of(elsewhere, "out"), name("out")))
                    .hasMessageContaining("let clients delete its files");

            cluster.waybill("grant", "set", team, "admin", "--table", team + ".t");
            writer.loadTable(name("t"))
                    .updateProperties()
                    .set("waybill.managed", "false")
                    .commit();
        }
    }

    @Test
    void anAppendersLimitHoldsThroughEveryNodeAndForEachTableOfATransaction() {
        admin.createTable(name("free"), Commit.SCHEMA);
        grant("group:" + team, "append");
        cluster.waybill("grant", "set", team, "write", "--table", team + ".free");
        String setting =
                "{\"requirements\": [], \"updates\": [{\"action\": \"set-properties\", \"updates\": {\"a\": \"b\"}}]}";

        for (int node = 0; node < 3; node++) {
            Rest rest = cluster.withToken(token, node);
            assertThat(rest.post(path("t"), setting).text()).contains("The grant 'append' does not allow");
            assertThat(rest.post("/v1/namespaces/" + team + "/tables", Bodies.createTable("new", 1))
                            .status())
                    .isEqualTo(403);
            assertThat(transaction(rest, setting, setting).status()).isEqualTo(403);
            table.refresh();
            assertThat(transaction(
                                    rest,
                                    Commit.appendTo(table, Lake.fileWithColumns(table))
                                            .body(),
                                    setting)
                            .status())
                    .isEqualTo(204);
        }
        assertThat(Commit.historyOf(table)).hasSize(3);

        grant(team, "write");
        for (int node = 0; node < 3; node++) {
            assertThat(cluster.withToken(token, node).post(path("t"), setting).status())
                    .isEqualTo(200);
        }
    }

    @Test
    void mistakesAreRefusedWithTheirReason() {
        assertThat(join("a:b", team).text()).contains("400", "A group's name is");
        assertThat(join(team, "nobody").text()).contains("400", "There is no principal 'nobody'");
        assertThat(join(team, "group:first").text()).contains("400", "cannot be a member");
        assertThat(join(team, "oidc:" + "x".repeat(2000)).text()).contains("400", "A name must be");
        assertThat(asAdmin()
                        .send("DELETE", "/v1/admin/groups/first/members/" + team, "")
                        .text())
                .contains("400", "is not in group:first");
        assertThat(asAdmin()
                        .post(
                                "/v1/admin/grants",
                                "{\"principal\": \"group:typo\", \"level\": \"read\", \"namespace\": []}")
                        .text())
                .contains("400", "There is no group:typo");
        assertThat(asAdmin().post("/v1/admin/principals/group:first/secret", "").text())
                .contains("400", "has no secret");
        assertThat(asAdmin().get("/v1/admin/groups?pageSize=0").text()).contains("400", "pageSize");
        assertThat(asAdmin().get("/v1/admin/groups?pageToken=x").text()).contains("400", "pageToken");
    }

    @Test
    void pagesListEachRuleOnce() {
        IntStream.range(0, 5).forEach(n -> join(team, "oidc:" + "x".repeat(900) + n));

        List<String> members = new ArrayList<>();
        for (String next = ""; next != null; ) {
            JsonNode page = asAdmin()
                    .get("/v1/admin/groups?pageSize=2&pageToken=" + next)
                    .json();
            assertThat(page.get("memberships")).hasSizeBetween(1, 2);
            members.addAll(page.findValuesAsText("member"));
            next = page.get("next-page-token").textValue();
        }
        assertThat(members)
                .hasSizeGreaterThan(6)
                .isEqualTo(cluster.waybill("group", "list").findValuesAsText("member"));
    }

    private Answer transaction(Rest rest, String ofLimited, String ofFree) {
        String change = "{\"identifier\": {\"namespace\": [\"" + team + "\"], \"name\": \"%s\"}, %s";
        return rest.post(
                "/v1/transactions/commit",
                "{\"table-changes\": [%s, %s]}"
                        .formatted(
                                change.formatted("free", ofFree.substring(1)),
                                change.formatted("t", ofLimited.substring(1))));
    }

    private List<Integer> loads(String bearer) {
        return Stream.of(0, 1, 2)
                .map(node -> cluster.withToken(bearer, node).get(path("t")).status())
                .toList();
    }

    private String claiming(Object groups) throws JOSEException {
        return provider.sign(provider.claims(team, Duration.ofHours(1)).claim("groups", groups));
    }

    private void grant(String holder, String level) {
        cluster.waybill("grant", "set", holder, level, "--namespace", team);
    }

    private TableIdentifier name(String name) {
        return TableIdentifier.of(team, name);
    }

    private String path(String name) {
        return "/v1/namespaces/" + team + "/tables/" + name;
    }

    private static void assertNotCreator(ThrowingCallable change) {
        assertThatThrownBy(change).isInstanceOf(ForbiddenException.class).hasMessageContaining("its creator");
    }

    private static String addPrincipal(String name) {
        return cluster.token(
                cluster.waybill("principal", "add", name).get("credential").asText());
    }

    private static Answer join(String group, String member) {
        return asAdmin().post("/v1/admin/groups/" + group + "/members", "{\"member\": \"" + member + "\"}");
    }

    private static RESTCatalog open(String bearer) {
        return cluster.open(new RESTCatalog(), "token", bearer);
    }

    private static Rest asAdmin() {
        return cluster.withToken(cluster.token(ADMIN), 0);
    }
}
