package io.waybill.harness.protocol;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.harness.protocol.SecureCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three secured nodes. Each test has a namespace with the table {@code t}, and a reader of that table alone. */
class LeftGrantsTest {
    private static SecureCluster cluster;
    private static RESTCatalog admin;

    private final String team = "team" + UUID.randomUUID().toString().substring(0, 8);
    private final String reader = addPrincipal(team, "read", "--table", team + ".t");
    private final String file;

    LeftGrantsTest() {
        admin.createNamespace(Namespace.of(team));
        file = create("t");
    }

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = new SecureCluster(dir, 3, Map.of());
        admin = cluster.open(new RESTCatalog(), "credential", ADMIN);
        await("the cluster's format")
                .atMost(Duration.ofMinutes(1))
                .until(() -> asAdmin()
                                .post("/v1/admin/groups/first/members", "{\"member\": \"oidc:first\"}")
                                .status()
                        == 204);
    }

    @AfterAll
    static void stop() throws IOException {
        admin.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "rename, create",
        "rename, stage",
        "rename, register",
        "drop, create",
        "unregister, create",
        "purge, view"
    })
    void theyOpenNoLaterTableOnAnyNode(String departure, String arrival) {
        free(departure);
        // Each node now has a fresh copy of the grant.
        assertThat(loads("tables")).containsOnly(404);

        switch (arrival) {
            case "stage" ->
                admin.newCreateTableTransaction(name("t"), Commit.SCHEMA).commitTransaction();
            case "register" -> admin.registerTable(name("t"), createAndDrop("other"));
            case "view" -> createView("t");
            default -> create("t");
        }

        String kind = arrival.equals("view") ? "views" : "tables";
        assertThat(loads(kind)).containsOnly(403);
        grantAgain();
        assertThat(loads(kind)).containsOnly(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"swap", "drop", "rename"})
    void aViewsOpenNoLaterView(String departure) {
        free("drop");
        grantAgain();
        createView("t");
        assertThat(loads("views")).containsOnly(200);

        if (departure.equals("swap")) {
            createView("rebuilt");
            admin.renameView(name("t"), name("old"));
            admin.renameView(name("rebuilt"), name("t"));
        } else if (departure.equals("drop")) {
            admin.dropView(name("t"));
            createView("t");
        } else {
            admin.renameView(name("t"), name("old"));
            createView("t");
        }

        assertThat(loads("views")).containsOnly(403);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rename", "drop", "purge"})
    void theyOpenNoTableThatIsSwappedIn(String departure) {
        create("unrelated");
        free(departure);

        admin.renameTable(name("unrelated"), name("t"));

        assertThat(loads("tables")).containsOnly(403);
    }

    @Test
    void aGrantThatIsSetBetweenTheRenamesOpensTheRebuiltTable() {
        create("rebuilt");
        free("rename");
        grantAgain();

        admin.renameTable(name("rebuilt"), name("t"));

        assertThat(loads("tables")).containsOnly(200);
    }

    @Test
    void aRegisterOverwritesTheirTableOnlyWithItself() {
        assertThat(overwriteWith(createAndDrop("other")).error()).startsWith("400");

        assertThat(overwriteWith(file).status()).isEqualTo(200);
        assertThat(loads("tables")).containsOnly(200);

        cluster.waybill("grant", "revoke", team, "--table", team + ".t");
        assertThat(overwriteWith(createAndDrop("another")).status()).isEqualTo(200);
    }

    @Test
    void anotherPrincipalsRenameIsNoSwap() throws IOException {
        create("other");
        free("rename");

        try (RESTCatalog other = open(addPrincipal(team + "-other", "admin", "--namespace", team))) {
            other.renameTable(name("other"), name("t"));
        }

        assertThat(loads("tables")).containsOnly(403);
    }

    @Test
    void theyOpenTheirOwnTableWhenItComesBack() {
        free("drop");
        assertThat(asAdmin().post(path("tables") + "/undrop", "").status()).isBetween(200, 204);
        assertThat(loads("tables")).containsOnly(200);

        free("drop");
        admin.registerTable(name("t"), file);
        assertThat(loads("tables")).containsOnly(200);
    }

    @Test
    void aGrantOnAFreeNameIsForTheNextTable() {
        free("rename");
        grantAgain();
        create("t");

        assertThat(loads("tables")).containsOnly(200);
    }

    @Test
    void aRefusedCreateEndsNone() throws IOException {
        free("rename");
        try (RESTCatalog own = open(addPrincipal(team + "-other", "read", "--namespace", team))) {
            assertThatThrownBy(() -> own.createTable(name("t"), Commit.SCHEMA)).isInstanceOf(ForbiddenException.class);
        }
        admin.renameTable(name("old"), name("t"));

        assertThat(loads("tables")).containsOnly(200);
    }

    @Test
    void aJobThatDropsAndCreatesItsTableKeepsTheGrantThatLetsIt() throws IOException {
        cluster.waybill("group", "add", team, team);
        cluster.waybill("grant", "set", "group:" + team, "admin", "--table", team + ".t");

        try (RESTCatalog job = open(reader)) {
            for (int night = 0; night < 2; night++) {
                assertThat(job.dropTable(name("t"), false)).isTrue();
                job.createTable(name("t"), Commit.SCHEMA);
            }
        }
    }

    @Test
    void aDroppedNamespacesGrantsOpenNoLaterNamespace() {
        Namespace project = Namespace.of(team + "project");
        admin.createNamespace(project);
        cluster.waybill("grant", "set", team, "read", "--namespace", project.toString());
        checkState(admin.dropNamespace(project));

        admin.createNamespace(project);
        admin.createTable(TableIdentifier.of(project, "t"), Commit.SCHEMA);

        Rest.Answer load = cluster.withToken(reader, 0).get("/v1/namespaces/" + project + "/tables/t");
        assertThat(load.status()).isEqualTo(403);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDroppedParentThatComesBackWithAChildIsOpenOnlyIfGrantedSince(boolean isGrantedSince) {
        Namespace parent = Namespace.of(team + "parent");
        admin.createNamespace(parent);
        cluster.waybill("grant", "set", team, "read", "--namespace", parent.toString());
        checkState(admin.dropNamespace(parent));
        if (isGrantedSince) {
            cluster.waybill("grant", "set", team, "read", "--namespace", parent.toString());
        }

        admin.createNamespace(Namespace.of(parent.toString(), "child"));

        assertThat(cluster.withToken(reader, 1).get("/v1/namespaces/" + parent).status())
                .isEqualTo(isGrantedSince ? 200 : 403);
    }

    @Test
    void aMoveFromAnotherNamespaceIsNoSwap() {
        TableIdentifier unrelated = TableIdentifier.of(team + "closed", "t");
        admin.createNamespace(unrelated.namespace());
        admin.createTable(unrelated, Commit.SCHEMA);
        free("purge");

        admin.renameTable(unrelated, name("t"));

        assertThat(loads("tables")).containsOnly(403);
    }

    @Test
    void aRefusedTransactionEndsNone() {
        create("z");
        free("drop");
        String creation = Bodies.stagedCreate(cluster.dir.resolve("warehouse").toString());
        String transaction = """
                {"table-changes": [
                  {"identifier": {"namespace": ["%1$s"], "name": "t"}, %2$s,
                  {"identifier": {"namespace": ["%1$s"], "name": "z"}, "updates": [],
                   "requirements": [{"type": "assert-current-schema-id", "current-schema-id": 7}]}]}""".formatted(team, creation.substring(1));

        Rest.Answer refusal = asAdmin().post("/v1/transactions/commit", transaction);
        checkState(refusal.status() == 409, refusal.text());
        checkState(asAdmin().post(path("tables") + "/undrop", "").status() < 300);

        assertThat(loads("tables")).containsOnly(200);
    }

    private void free(String how) {
        switch (how) {
            case "rename" -> admin.renameTable(name("t"), name("old"));
            case "unregister" ->
                assertThat(asAdmin().post(path("tables") + "/unregister", "").status())
                        .isEqualTo(200);
            default -> admin.dropTable(name("t"), how.equals("purge"));
        }
    }

    private Rest.Answer overwriteWith(String metadata) {
        return asAdmin().post("/v1/namespaces/" + team + "/register", """
                {"name": "t", "metadata-location": "%s", "overwrite": true}""".formatted(metadata));
    }

    private String create(String name) {
        return TableUtil.metadataFileLocation(admin.createTable(name(name), Commit.SCHEMA));
    }

    private String createAndDrop(String name) {
        String last = create(name);
        admin.dropTable(name(name), false);
        return last;
    }

    private void createView(String name) {
        admin.buildView(name(name))
                .withSchema(Commit.SCHEMA)
                .withDefaultNamespace(Namespace.of(team))
                .withQuery("spark", "select 1")
                .create();
    }

    private void grantAgain() {
        cluster.waybill("grant", "set", team, "read", "--table", team + ".t");
    }

    private List<Integer> loads(String kind) {
        return Stream.of(0, 1, 2)
                .map(node -> cluster.withToken(reader, node).get(path(kind)).status())
                .toList();
    }

    private TableIdentifier name(String name) {
        return TableIdentifier.of(team, name);
    }

    private String path(String kind) {
        return "/v1/namespaces/" + team + "/" + kind + "/t";
    }

    private static String addPrincipal(String name, String... grant) {
        String credential =
                cluster.waybill("principal", "add", name).get("credential").asText();
        cluster.waybill(
                Stream.concat(Stream.of("grant", "set", name), Stream.of(grant)).toArray(String[]::new));
        return cluster.token(credential);
    }

    private static RESTCatalog open(String bearer) {
        return cluster.open(new RESTCatalog(), "token", bearer);
    }

    private static Rest asAdmin() {
        return cluster.withToken(cluster.token(ADMIN), 0);
    }
}
