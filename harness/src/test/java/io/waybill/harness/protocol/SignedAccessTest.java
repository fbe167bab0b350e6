package io.waybill.harness.protocol;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.operations.Operator;
import io.waybill.storage.Storage;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the signer that a reply names will sign, once names, grants or directories have changed. */
class SignedAccessTest {
    private static final String SECRET = "s+/%=".repeat(8);

    private static LocalCluster cluster;
    private static Rest admin;

    private final String team = "team" + UUID.randomUUID().toString().substring(0, 8);
    private final String tables = "/v1/namespaces/" + team + "/tables";
    private Rest writer;

    SignedAccessTest() {
        succeed(admin.post("/v1/namespaces", "{\"namespace\": [\"%s\"]}".formatted(team)));
        writer = logIn(waybill("principal", "add", team).get("credential").asText());
        waybill("grant", "set", team, "write", "--namespace", team);
    }

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = LocalCluster.in(dir)
                .nodes(1)
                .brief()
                .config("auth.admin-secret", SECRET)
                .config("credentials.mode", "signing")
                .start();
        admin = logIn("admin:" + SECRET);
        await("the cluster's format")
                .atMost(Duration.ofMinutes(1))
                .until(() -> admin.post("/v1/admin/groups/first/members", "{\"member\": \"oidc:first\"}")
                                .status()
                        == 204);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aReplayedCreateGetsItsOutcomeAfterARevocation() {
        Rest keyed = writer.keyed(Rest.newKey());
        create(keyed);
        waybill("grant", "set", team, "none", "--namespace", team);

        assertThat(keyed.post(tables, Bodies.createTable("t", 1)).status()).isEqualTo(200);
    }

    @Test
    void aReplayedCreateOpensNoOtherTable() {
        Rest keyed = writer.keyed(Rest.newKey());
        create(keyed);
        JsonNode successor = swap();

        assertThat(signs(create(keyed), fileIn(successor))).isFalse();
    }

    @Test
    void aQueryReadsOnAfterItsTableIsRenamed() {
        JsonNode loaded = create(writer);
        checkState(signs(loaded, fileIn(loaded)));

        swap();

        assertThat(signs(loaded, fileIn(loaded))).isTrue();
    }

    @Test
    void aQueryUnderATablesOwnGrantReadsOnAfterASwap() {
        JsonNode loaded = create(writer);
        waybill("grant", "set", team, "read", "--table", team + ".t");
        waybill("grant", "set", team, "none", "--namespace", team);
        succeed(admin.post(tables, Bodies.createTable("rebuilt", 1)));
        checkState(signs(loaded, fileIn(loaded)));

        rename("t", team, "old");
        assertThat(signs(loaded, fileIn(loaded))).as("between the renames").isTrue();
        waybill("grant", "set", team, "read", "--table", team + ".t");
        rename("rebuilt", team, "t");

        assertThat(signs(loaded, fileIn(loaded))).isTrue();
        waybill("grant", "set", team, "write", "--table", team + ".t");
        assertThat(signs("PUT", loaded, fileIn(loaded))).isFalse();
        waybill("grant", "set", team, "read", "--table", team + ".other");
        waybill("grant", "set", team, "none", "--table", team + ".t");
        assertThat(signs(loaded, fileIn(loaded))).isFalse();
    }

    @Test
    void aGrantAfterASwapDoesNotOpenTheRetiredTable() {
        JsonNode loaded = create(writer);
        waybill("grant", "set", team, "none", "--namespace", team);
        swap();

        waybill("grant", "set", team, "read", "--table", team + ".t");

        assertThat(signs(loaded, fileIn(loaded))).isFalse();
    }

    @Test
    void norDoesThatOfALaterPrincipalOfTheSameName() {
        JsonNode loaded = create(writer);
        waybill("grant", "set", team, "read", "--table", team + ".t");
        succeed(admin.post(tables, Bodies.createTable("rebuilt", 1)));
        rename("t", team, "old");
        rename("rebuilt", team, "t");
        succeed(admin.send("DELETE", "/v1/admin/principals/" + team, ""));

        Rest.Answer added = succeed(admin.post("/v1/admin/principals", "{\"name\": \"%s\"}".formatted(team)));
        writer = logIn(added.json().path("credential").asText());
        waybill("grant", "set", team, "read", "--table", team + ".t");

        succeed(writer.get(tables + "/t"));
        assertThat(signs(loaded, fileIn(loaded))).isFalse();
    }

    @Test
    void aTablesOwnGrantDoesNotFollowItIntoAnotherNamespace() {
        JsonNode loaded = create(writer);
        waybill("grant", "set", team, "read", "--table", team + ".t");
        succeed(admin.post("/v1/namespaces", "{\"namespace\": [\"vault\"]}"));

        rename("t", "vault", "t");

        assertThat(signs(loaded, fileIn(loaded))).isFalse();
    }

    @Test
    void aTableThatAnotherDroppedOrTheCatalogIsToPurgeIsClosedAtOnce() {
        JsonNode dropped = create(writer);
        succeed(admin.send("DELETE", tables + "/t", ""));
        JsonNode purged = create(writer);
        succeed(writer.send("DELETE", tables + "/t?purgeRequested=true", ""));

        assertThat(signs(dropped, fileIn(dropped))).isFalse();
        assertThat(signs(purged, fileIn(purged))).isFalse();
    }

    @Test
    void aDroppedTableThatIsRegisteredElsewhereIsClosedToItsDropper() {
        JsonNode loaded = create(writer);
        succeed(writer.send("DELETE", tables + "/t", ""));
        assertThat(signs("DELETE", loaded, fileIn(loaded))).isTrue();

        succeed(admin.post("/v1/namespaces", "{\"namespace\": [\"heir\"]}"));
        succeed(admin.post(
                "/v1/namespaces/heir/register",
                "{\"name\": \"t\", \"metadata-location\": %s}".formatted(loaded.get("metadata-location"))));

        assertThat(signs("DELETE", loaded, fileIn(loaded))).isFalse();
    }

    /** Spark's PURGE sends a plain drop, and then reads the table's manifests to find its files. */
    @Test
    void theEngineThatDropsATableCanStillReadItToPurgeIt() {
        JsonNode loaded = create(writer);
        checkState(signs(loaded, fileIn(loaded)));

        succeed(writer.send("DELETE", tables + "/t", ""));

        assertThat(signs(loaded, fileIn(loaded))).isTrue();
    }

    @Test
    void aPurgeGoesOnOnceAnotherTableHasTheName() {
        JsonNode dropped = create(writer);
        succeed(writer.send("DELETE", tables + "/t", ""));

        create(admin);

        assertThat(signs("DELETE", dropped, fileIn(dropped))).isTrue();
    }

    @Test
    void aDroppedTableThatItsNamespaceManagedKeepsItsFilesWhenThatGoes() {
        String namespace = "/v1/namespaces/" + team;
        succeed(admin.post(namespace + "/properties", "{\"updates\": {\"waybill.managed\": \"true\"}}"));
        JsonNode dropped = create(writer);
        succeed(writer.send("DELETE", tables + "/t", ""));

        succeed(admin.send("DELETE", namespace, ""));

        assertThat(signs("DELETE", dropped, fileIn(dropped))).isFalse();
    }

    @Test
    void aRenameIntoAClosedNamespaceEndsAQueryAndShowsItNoName() {
        JsonNode loaded = create(writer);
        succeed(admin.post("/v1/namespaces", "{\"namespace\": [\"closed\"]}"));
        rename("t", "closed", "t");

        Rest.Answer refusal =
                writer.post("/" + loaded.at("/config/signer.endpoint").asText(), "{}");

        assertThat(refusal.status()).isEqualTo(403);
        assertThat(refusal.text()).doesNotContain("closed");
    }

    @Test
    void aLoadOpensADirectoryThatWasJustAdded() throws IOException {
        String file = cluster.warehouse() + "/uploads-" + team + "/1.parquet";
        try (FileIO io = Storage.open(file, cluster.storageProperties());
                OutputStream out = io.newOutputFile(file).createOrOverwrite()) {
            out.write(0);
        }
        create(writer);
        PartitionSpec spec = PartitionSpec.unpartitioned();
        DataFile upload = DataFiles.builder(spec)
                .withPath(file)
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
        succeed(admin.keyed(Rest.newKey())
                .post(
                        tables + "/t/append",
                        "{\"data-files\": [%s]}".formatted(ContentFileParser.toJson(upload, spec))));

        assertThat(signs(succeed(writer.get(tables + "/t")).json(), file)).isTrue();
    }

    @Test
    void aGrantOnOneNamespaceDoesNotOpenTheMetrics() {
        assertThat(writer.get("/metrics").status()).isEqualTo(403);
    }

    /** From 1.13 on Iceberg posts to the plain endpoint, and only echoes the properties that it was given. */
    @Test
    void echoedPropertiesNameAStagedRenamedOrDroppedTable() {
        ObjectNode stage = (ObjectNode) JsonUtil.parse(Bodies.createTable("staged", 1), json -> json);
        JsonNode staged = succeed(
                        writer.post(tables, stage.put("stage-create", true).toString()))
                .json();
        assertThat(signPlainly(writer, "staged", staged, "PUT", fileIn(staged)).status())
                .isEqualTo(200);

        JsonNode renamed = create(writer);
        rename("t", team, "old");
        assertThat(signPlainly(writer, "t", renamed, "GET", fileIn(renamed)).status())
                .isEqualTo(200);

        JsonNode dropped = create(writer);
        succeed(writer.send("DELETE", tables + "/t", ""));
        assertThat(signPlainly(writer, "t", dropped, "DELETE", fileIn(dropped)).status())
                .isEqualTo(200);
        assertThat(signPlainly(writer, "t", dropped, "DELETE", fileIn(renamed)).status())
                .isEqualTo(403);
    }

    @ParameterizedTest
    @CsvSource({"/iceberg, /iceberg", "/a/b/, /a/b", "'', ''", "@elsewhere.test, ''", "/a?b, ''"})
    void aBulkDeletionIsSentBackThroughAProxysPrefix(String stated, String prefix) {
        JsonNode table = create(writer);
        String bucket = "s3://" + URI.create(fileIn(table)).getHost();

        Rest.Answer signed =
                signPlainly(writer.with("X-Forwarded-Prefix", stated), "t", table, "POST", bucket + "?delete");

        URI sentTo = URI.create(succeed(signed).json().path("uri").asText());
        assertThat(sentTo.getAuthority()).isEqualTo(cluster.uris().getFirst().getAuthority());
        assertThat(sentTo.getPath()).startsWith(prefix + tables + "/t/sign/delete/");
    }

    /** OAuth2 has clients form-encode both parts, and Iceberg's own do not. */
    @Test
    void aBasicLoginMayBeEncodedOrNot() {
        String credential =
                waybill("principal", "add", "etl@" + team).get("credential").asText();

        assertThat(basicLogin(credential)).isEqualTo(200);
        assertThat(basicLogin(credential.replace("@", "%40"))).isEqualTo(200);
        assertThat(basicLogin("admin:" + SECRET)).isEqualTo(200);
        assertThat(basicLogin("admin:" + URLEncoder.encode(SECRET, UTF_8))).isEqualTo(200);
        assertThat(basicLogin("admin:" + URLEncoder.encode(SECRET + "x", UTF_8)))
                .isEqualTo(401);
        assertThat(basicLogin("%:%")).isEqualTo(401);
    }

    private static int basicLogin(String credential) {
        return Rest.at(cluster.uris().getFirst())
                .with("Authorization", "Basic " + Base64.getEncoder().encodeToString(credential.getBytes(UTF_8)))
                .post("/v1/oauth/tokens", "grant_type=client_credentials")
                .status();
    }

    private Rest.Answer signPlainly(Rest sender, String name, JsonNode reply, String method, String file) {
        ObjectNode request = JsonUtil.mapper()
                .createObjectNode()
                .put("method", method)
                .put("uri", file.replace("s3://", cluster.storageProperties().get("s3.endpoint") + "/"))
                .putPOJO(
                        "properties",
                        LoadTableResponseParser.fromJson(reply)
                                .remoteSigningConfig()
                                .properties());
        request.putObject("headers");
        return sender.post(tables + "/" + name + "/sign", request.toString());
    }

    private JsonNode create(Rest creator) {
        return succeed(creator.post(tables, Bodies.createTable("t", 1))).json();
    }

    /** Gives the name to a new table, and returns that. */
    private JsonNode swap() {
        rename("t", team, "old");
        return create(admin);
    }

    private void rename(String from, String namespace, String to) {
        String rename = """
        {"source": {"namespace": ["%s"], "name": "%s"}, "destination": {"namespace": ["%s"], "name": "%s"}}""".formatted(team, from, namespace, to);
        succeed(admin.post("/v1/tables/rename", rename));
    }

    private boolean signs(JsonNode reply, String file) {
        return signs("GET", reply, file);
    }

    private boolean signs(String method, JsonNode reply, String file) {
        String endpoint = reply.at("/config/signer.endpoint").asText();
        String uri = file.replace("s3://", cluster.storageProperties().get("s3.endpoint") + "/");
        String request = "{\"region\": \"us-east-1\", \"method\": \"%s\", \"uri\": \"%s\", \"headers\": {}}"
                .formatted(method, uri);
        return !endpoint.isEmpty() && writer.post("/" + endpoint, request).status() == 200;
    }

    private static String fileIn(JsonNode reply) {
        return reply.at("/metadata/location").asText() + "/data/1.parquet";
    }

    private static Rest.Answer succeed(Rest.Answer answer) {
        checkState(answer.status() < 300, answer.text());
        return answer;
    }

    private static Rest logIn(String credential) {
        return Rest.at(cluster.uris().getFirst())
                .with("Authorization", "Bearer " + cluster.admin().logIn(credential))
                .with("X-Iceberg-Access-Delegation", "remote-signing");
    }

    private static JsonNode waybill(String... words) {
        return new Operator(cluster.uris().getFirst())
                .json(Stream.concat(Stream.of(words), Stream.of("--credential=admin:" + SECRET))
                        .toArray());
    }
}
