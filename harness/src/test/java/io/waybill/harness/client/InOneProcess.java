package io.waybill.harness.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Catalog;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.Settings;
import io.waybill.client.transport.Answer;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.protocol.Keys;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** One catalog over a ledger and files in memory, with an empty table that allows rebase, as the riskier setting. */
@Timeout(300)
abstract class InOneProcess {
    static final TableIdentifier NAME = TableIdentifier.of("freight", "scans");

    final AtomicLong clockSkewMillis = new AtomicLong();
    final FileIO io = new InMemoryFileIO();
    private final MemoryLedger ledger = new MemoryLedger(() -> System.currentTimeMillis() + clockSkewMillis.get());
    Catalog catalog;
    Table table;

    @BeforeEach
    void createTable() {
        failOver();
        assertThat(call(Operation.CREATE_NAMESPACE, "{\"namespace\":[\"freight\"]}")
                        .status())
                .isEqualTo(200);
        recreate(2);
    }

    /** Another node takes over, with nothing cached. */
    void failOver() {
        var settings = new Settings(List.of("s3://lake"), true, 64 << 20, 1000);
        catalog = new Catalog(ledger, io, settings, Platform.system(), request -> catalog.handle(request));
    }

    void recreate(int formatVersion) {
        call(Operation.DROP_TABLE, "");
        String body = """
                {"name":"scans","schema":%s,"properties":{"format-version":"%d","waybill.rebase.enabled":"true"}}""".formatted(SchemaParser.toJson(Lake.SCHEMA), formatVersion);
        assertThat(call(Operation.CREATE_TABLE, body).status()).isEqualTo(200);
        table = stockTable();
    }

    /** The table, for a writer of its own that commits, retries and cleans up as Iceberg's REST client does. */
    Table stockTable() {
        String writer = UUID.randomUUID().toString();
        return new BaseTable(
                new Operations(metadataOf(call(Operation.LOAD_TABLE, "")), io) {
                    @Override
                    public TableMetadata refresh() {
                        var loaded = metadataOf(call(Operation.LOAD_TABLE, Map.of(), "", caller(writer, null, null)));
                        if (!loaded.metadataFileLocation().equals(current.metadataFileLocation())) {
                            current = loaded;
                        }
                        return current;
                    }

                    @Override
                    public void commit(TableMetadata base, TableMetadata changed) {
                        Caller caller = caller(writer, newKey(), null);
                        current = metadataOf(
                                call(Operation.COMMIT_TABLE, Map.of(), Draft.request(base, changed), caller));
                    }
                },
                "scans");
    }

    /** Sends a standard commit under a new key. */
    Answer commit(Draft draft) {
        return call(Operation.COMMIT_TABLE, draft.request());
    }

    /** Commits it, and brings {@link #table} up to date. */
    Draft land(Draft draft) {
        Answer answer = commit(draft);
        assertThat(answer.status()).as(answer::text).isEqualTo(200);
        table.refresh();
        return draft;
    }

    Answer call(Operation operation, Object body) {
        return call(operation, Map.of(), body, caller(newKey(), null));
    }

    Answer call(Operation operation, Map<String, String> query, Object body, Caller caller) {
        byte[] bytes = body.toString().getBytes(UTF_8);
        Reply reply = catalog.handle(new Request(operation, NAME.namespace(), NAME.name(), query, bytes, caller));
        Map<String, String> headers = new HashMap<>(reply.gzipped() ? Map.of("content-encoding", "gzip") : Map.of());
        reply.headers().forEach((name, value) -> headers.put(name.toLowerCase(Locale.ROOT), value));
        return new Answer(reply.status(), headers, reply.body());
    }

    /** A body for the append endpoint. */
    ObjectNode appendOf(DataFile file) {
        JsonNode entry = JsonUtil.parse(ContentFileParser.toJson(file, table.spec()), node -> node);
        ObjectNode body = JsonUtil.mapper().createObjectNode();
        body.putArray("data-files").add(entry);
        return body;
    }

    UUID newKey() {
        return Keys.mint(ledger.now(), ThreadLocalRandom.current());
    }

    Caller caller(UUID key, Boolean rebase) {
        return caller(UUID.randomUUID().toString(), key, rebase);
    }

    static TableMetadata metadataOf(Answer answer) {
        return LoadTableResponseParser.fromJson(
                        answer.orThrow(ErrorHandlers.tableCommitHandler()).text())
                .tableMetadata();
    }

    /** The snapshot inside a standard commit's body, for editing. */
    static ObjectNode snapshotIn(ObjectNode request) {
        return (ObjectNode) request.findValue("snapshot");
    }

    /** Its assertion of a branch's head, for editing. */
    static ObjectNode baseIn(ObjectNode request) {
        return (ObjectNode) request.get("requirements").findParent("ref");
    }

    private Caller caller(String writer, UUID key, Boolean rebase) {
        return new Caller("", writer, key == null ? null : key.toString(), newKey(), rebase);
    }
}
