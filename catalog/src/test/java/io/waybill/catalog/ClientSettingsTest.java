package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.protocol.ClientSettings;
import io.waybill.tables.state.RowKind;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A property that would configure a reader's client reaches it only if an admin of the catalog set it. */
class ClientSettingsTest extends OnOneTable {
    private static final String SIGNER = "s3.signer.uri";
    private static final String WITHHELD = "waybill.unchecked." + SIGNER;
    private static final String SCHEMA = SchemaParser.toJson(TestCatalog.SCHEMA);
    private static final String COMMIT = """
            {"requirements": [], "updates": [{"action": "set-properties", "updates": {"KEY": "x"}}]}""";
    private static final String NEW_VIEW = """
            {"name": "v", "schema": %s, "properties": {"KEY": "x"}, "view-version": {
              "version-id": 1, "timestamp-ms": 1, "schema-id": 0, "summary": {}, "default-namespace": ["db"],
              "representations": [{"type": "sql", "sql": "select 1", "dialect": "spark"}]}}""".formatted(SCHEMA);

    enum Holder {
        TABLE,
        VIEW,
        NAMESPACE
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SIGNER,
                "uri",
                "header.Host",
                "py-io-impl",
                "client.role-arn",
                "gcs.service.host",
                "adls.account-host",
                "hdfs.host",
                "hf.endpoint",
                "DEFAULT_NETLOC",
                "fs.s3a.endpoint",
                "parquet.crypto.factory.class",
                "write.location-provider.impl",
                "write.py-location-provider.impl"
            })
    void aWriterSetsNoneByAnyRoute(String key) {
        for (boolean staged : List.of(true, false)) {
            assertRefused(asWriter(Operation.CREATE_TABLE, "", key, """
                    {"name": "t", "schema": %s, "stage-create": %s, "properties": {"KEY": "x"}}""".formatted(SCHEMA, staged)));
        }
        assertRefused(asWriter(Operation.CREATE_VIEW, "", key, NEW_VIEW));
        assertRefused(asWriter(Operation.CREATE_NAMESPACE, "", key, """
                {"namespace": ["other"], "properties": {"KEY": "x"}}"""));
        assertRefused(asWriter(Operation.COMMIT_TRANSACTION, "", key, """
                {"table-changes": [{"identifier": {"namespace": ["db"], "name": "scans"}, %s]}""".formatted(COMMIT.substring(1))));
        assertRefused(commitConfined(Prepared.append(table, Lake.file(table))
                .then(draft -> draft.updateProperties().set(key, "x").commit())));
        createView();
        for (Holder holder : Holder.values()) {
            assertRefused(set(holder, key, true));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"write.metadata.metrics.column.impl", "write.parquet.bloom-filter-enabled.column.impl"})
    void aColumnsNameMakesNoSetting(String key) {
        assertThat(ClientSettings.include(key)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {" hadoop.security.key.provider.path", "parquet.crypto.factory.class "})
    void spacesHideNoSetting(String key) {
        assertThat(ClientSettings.include(key)).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void anAdminsSettingOutlastsAWritersChange(Holder holder) {
        secure();
        createView();

        assertThat(set(holder, SIGNER, false).status()).isEqualTo(200);
        assertThat(set(holder, SIGNER, true).status()).isEqualTo(200);
        assertThat(set(holder, "comment", true).status()).isEqualTo(200);

        catalog.failOver();
        assertThat(shown(holder).path(SIGNER).asText()).isEqualTo("x");
    }

    @ParameterizedTest
    @EnumSource
    void whatAnEarlierReleaseStoredIsWithheldUntilAnAdminSetsIt(Holder holder) {
        secure();
        storeAsAnEarlierRelease(holder);

        assertWithheld(shown(holder));
        assertRefused(set(holder, SIGNER, true));
        assertThat(set(holder, "comment", true).status()).isEqualTo(200);
        assertWithheld(shown(holder));

        assertThat(set(holder, SIGNER, false).status()).isEqualTo(200);
        assertThat(shown(holder).path(SIGNER).asText()).isEqualTo("x");
    }

    @ParameterizedTest
    @EnumSource
    void withoutAuthenticationNothingIsWithheld(Holder holder) {
        storeAsAnEarlierRelease(holder);

        assertThat(shown(holder).path(SIGNER).asText()).isEqualTo("x");
    }

    @Test
    void whatARegisteredFileHoldsIsWithheld() {
        secure();
        createView();
        set(Holder.TABLE, SIGNER, false);
        String view =
                json(set(Holder.VIEW, SIGNER, false)).get("metadata-location").asText();
        String file = json(call(Operation.UNREGISTER_TABLE, ""))
                .get("metadata-location")
                .asText();
        String body = "{\"name\": \"%s\", \"metadata-location\": \"%s\"}";

        for (Request register : List.of(
                catalog.request(Operation.REGISTER_TABLE, "", body.formatted("t", file)),
                catalog.request(Operation.REGISTER_VIEW, "", body.formatted("w", view)))) {
            assertWithheld(json(catalog.owner.handle(register)).at("/metadata/properties"));
            catalog.failOver();
            assertWithheld(json(catalog.owner.handle(register)).at("/metadata/properties"));
        }
    }

    private void storeAsAnEarlierRelease(Holder holder) {
        switch (holder) {
            case TABLE -> {
                long id = requireNonNull(Names.tableId(catalog.ledger.rows().get(Names.key(NAME))));
                byte[] key = RowKind.DEFINITION.of(id).pack();
                put(
                        key,
                        withSigner(
                                new String(requireNonNull(catalog.ledger.rows().get(key)), UTF_8), "/properties"));
            }
            case VIEW ->
                put(
                        Names.key(TableIdentifier.of("db", "v")),
                        new Packer()
                                .tag(Names.Kind.VIEW.ordinal())
                                .bytes(withSigner(text(createView()), "/metadata/properties"))
                                .pack());
            case NAMESPACE -> put(Names.key(TestCatalog.NAMESPACE), withSigner("{}", ""));
        }
        catalog.failOver();
    }

    private static byte[] withSigner(String stored, String properties) {
        JsonNode changed = json(stored);
        changed.withObject(JsonPointer.compile(properties)).put(SIGNER, "x");
        return changed.toString().getBytes(UTF_8);
    }

    private void secure() {
        put(new Packer().tag('A').tag('s').pack(), new byte[0]);
    }

    private void put(byte[] key, byte[] row) {
        var _ = catalog.ledger
                .propose(new Command(null, List.of(), List.of(new Edit.Put(key, row))))
                .join();
    }

    private Reply createView() {
        return catalog.send(Operation.CREATE_VIEW, "", NEW_VIEW);
    }

    private JsonNode shown(Holder holder) {
        return json(switch (holder) {
                    case TABLE -> catalog.get(catalog.owner, Operation.LOAD_TABLE, NAME.name(), Map.of());
                    case VIEW -> catalog.get(catalog.owner, Operation.LOAD_VIEW, "v", Map.of());
                    case NAMESPACE -> catalog.get(catalog.owner, Operation.LOAD_NAMESPACE, "", Map.of());
                })
                .findValue("properties");
    }

    private Reply set(Holder holder, String key, boolean confined) {
        return switch (holder) {
            case TABLE -> send(Operation.COMMIT_TABLE, NAME.name(), key, COMMIT, confined);
            case VIEW -> send(Operation.REPLACE_VIEW, "v", key, COMMIT, confined);
            case NAMESPACE -> send(Operation.UPDATE_NAMESPACE, "", key, "{\"updates\": {\"KEY\": \"x\"}}", confined);
        };
    }

    private Reply asWriter(Operation operation, String name, String key, String body) {
        return send(operation, name, key, body, true);
    }

    private Reply send(Operation operation, String name, String key, String body, boolean confined) {
        Caller caller = catalog.caller("writer", catalog.newKey(), null)
                .with(new Clearance(List.of(), confined, null, true, null));
        return catalog.owner.handle(catalog.request(operation, name, body.replace("KEY", key), caller));
    }

    private static void assertRefused(Reply reply) {
        assertThat(reply.status()).isEqualTo(403);
        assertThat(text(reply)).contains("configures");
    }

    private static void assertWithheld(JsonNode properties) {
        assertThat(properties.has(SIGNER)).as("%s", properties).isFalse();
        assertThat(properties.path(WITHHELD).asText()).isEqualTo("x");
    }
}
