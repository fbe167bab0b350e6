package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.blob.BlobService;
import io.waybill.harness.operations.Operator;
import io.waybill.storage.s3.LeanS3FileIO;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;

/** A new warehouse in a store of its own, with an admin of its own. It has the namespace {@code db}. */
final class Team {
    static final TableIdentifier TABLE = TableIdentifier.of("db", "t");

    final String name = "team" + UUID.randomUUID().toString().substring(0, 8);
    final String location = "s3://" + name + "/lake";
    final String secret = "secret-" + UUID.randomUUID();
    final String prefix;
    final String credential;
    final RESTCatalog catalog;

    private final SecureCluster cluster;
    private final BlobService store;
    private final String token;

    /** @param more settings, as {@code key=value} */
    Team(SecureCluster cluster, BlobService store, String... more) {
        this.cluster = cluster;
        this.store = store;
        List<String> words = new ArrayList<>(List.of("warehouse", "create", name, "--location", location));
        storage().forEach((key, value) -> words.add("--set=storage." + key + "=" + value));
        List.of(more).forEach(setting -> words.add("--set=" + setting));
        cluster.waybill(words.toArray(String[]::new));
        credential = cluster.waybill("principal", "add", "boss", "--warehouse", name)
                .get("credential")
                .asText();
        cluster.waybill("grant", "set", name + "/boss", "admin", "--catalog", "--warehouse", name);
        token = cluster.token(credential);
        prefix = rest(0).get("/v1/config?warehouse=" + name)
                .json()
                .at("/overrides/prefix")
                .asText();
        catalog = open(new RESTCatalog(), credential);
        catalog.createNamespace(Namespace.of("db"));
    }

    Map<String, String> storage() {
        Map<String, String> properties = new HashMap<>(BlobService.clientProperties(store.uri()));
        properties.put("s3.access-key-id", name);
        properties.put("s3.secret-access-key", secret);
        return properties;
    }

    <C extends RESTCatalog> C open(C client, String login) {
        Map<String, String> properties = storage();
        properties.putAll(Map.of(
                "warehouse",
                name,
                "io-impl",
                LeanS3FileIO.class.getName(),
                "header.X-Iceberg-Access-Delegation",
                "none"));
        return cluster.open(client, "credential", login, properties);
    }

    Table createTable() {
        return catalog.createTable(TABLE, Commit.SCHEMA);
    }

    /** As its admin. */
    Rest rest(int node) {
        return cluster.withToken(token, node);
    }

    /** @param endpoint what follows the prefix */
    String path(String endpoint) {
        return "/v1/" + prefix + "/" + endpoint;
    }

    JsonNode get(String endpoint) {
        Rest.Answer answer = rest(0).get(path(endpoint));
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        return answer.json();
    }

    /** Runs the command line as its admin. */
    Operator.Result waybill(String... arguments) {
        List<String> words = new ArrayList<>(List.of(arguments));
        words.addAll(List.of(
                "--warehouse=" + name,
                "--credential=" + credential,
                "--ca=" + cluster.authority(),
                "--uri=" + cluster.uri(1)));
        return Operator.waybill(words.toArray());
    }

    /** Returns the credential of a new principal with a grant on {@code db}. */
    String addJob(String job, String level) {
        String added = waybill("principal", "add", job).output().strip().replaceFirst("credential +", "");
        waybill("grant", "set", name + "/" + job, level, "--namespace", "db").output();
        return added;
    }
}
