package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.iceberg.view.SQLViewRepresentation;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is stored is what was sent, or the request is refused. */
class ViewsAndTextTest extends OnOneTable {
    @Test
    void eachViewVersionKeepsItsSchemaWhenARivalHasTakenTheNumber() {
        assertThat(createView("{}").status()).isEqualTo(200);
        replaceView(addSchema(1, "rival"), addVersion(2, -1, "rival"), makeCurrent(-1));

        Reply reply = replaceView(
                addSchema(1, "b"), addSchema(2, "c"), addVersion(2, 1, "b"), addVersion(3, 2, "c"), makeCurrent(3));

        ViewMetadata view = ViewMetadataParser.fromJson(json(reply).get("metadata"));
        assertThat(view.versions())
                .hasSize(4)
                .allSatisfy(version -> assertThat(((SQLViewRepresentation)
                                        version.representations().getFirst())
                                .sql())
                        .isEqualTo(view.schemasById().get(version.schemaId()).findColumnName(1)));
    }

    @Test
    void aViewKeepsOnlyTheSchemasOfItsVersions() {
        createView("{\"version.history.num-entries\": \"2\"}");
        for (String column : List.of("b", "c", "d", "c")) {
            replaceView(addSchema(9, column), addVersion(2, -1, "again " + column), makeCurrent(-1));
        }

        Reply reply = replaceView(addSchema(9, "a"), addVersion(2, -1, "a"), makeCurrent(-1));

        ViewMetadata view = ViewMetadataParser.fromJson(json(reply).get("metadata"));
        assertThat(view.schemasById()).containsOnlyKeys(3, 4);
        assertThat(view.schema().findColumnName(1)).isEqualTo("a");
    }

    @Test
    void aVersionOfASchemaThatHasGoneMeanwhileMayBeSentAgain() {
        createView("{\"version.history.num-entries\": \"1\"}");
        replaceView(addSchema(1, "rival"), addVersion(2, -1, "rival"), makeCurrent(-1));

        Reply reply = catalog.send(
                Operation.REPLACE_VIEW,
                "v",
                "{\"requirements\": [], \"updates\": [%s, %s]}".formatted(addVersion(2, 0, "b"), makeCurrent(-1)));

        assertThat(reply.status()).isEqualTo(409);
    }

    @Test
    void theLogOfAViewThatSwitchesAmongItsVersionsIsBounded() {
        createView("{}");
        Reply reply = replaceView(addVersion(2, 0, "b"), makeCurrent(-1));

        for (int i = 0; i < 120; i++) {
            reply = replaceView(makeCurrent(1 + i % 2));
        }

        ViewMetadata view = ViewMetadataParser.fromJson(json(reply).get("metadata"));
        assertThat(view.history()).hasSize(102);
        assertThat(view.history().getLast().versionId()).isEqualTo(view.currentVersionId());
    }

    @Test
    void aViewWithAnEmptyDirectoryIsRefused() {
        assertThat(createView("{\"write.metadata.path\": \"\"}").status()).isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"note\": \"cut \\ud83d\"}", "{\"\\uDE00\": \"a\"}"})
    void halfACharacterIsRefused(String properties) {
        Reply reply = setProperties(properties);

        assertThat(reply.status()).isEqualTo(400);
        assertThat(text(reply)).contains("surrogate");
    }

    @Test
    void aWholeOneIsKept() {
        assertThat(TestCatalog.metadata(setProperties("{\"note\": \"\\ud83d\\ude00\"}"))
                        .property("note", ""))
                .isEqualTo(Character.toString(0x1F600));
    }

    private Reply setProperties(String properties) {
        return call(
                Operation.COMMIT_TABLE,
                "{\"requirements\": [], \"updates\": [{\"action\": \"set-properties\", \"updates\": %s}]}"
                        .formatted(properties));
    }

    private Reply createView(String properties) {
        return catalog.send(
                Operation.CREATE_VIEW,
                "",
                "{\"name\": \"v\", \"schema\": %s, \"view-version\": %s, \"properties\": %s}"
                        .formatted(schema(0, "a"), version(1, 0, "a"), properties));
    }

    private Reply replaceView(String... updates) {
        Reply reply = catalog.send(
                Operation.REPLACE_VIEW,
                "v",
                "{\"requirements\": [], \"updates\": [%s]}".formatted(String.join(",", updates)));
        assertThat(reply.status()).as(() -> text(reply)).isEqualTo(200);
        return reply;
    }

    private static String addSchema(int id, String column) {
        return "{\"action\": \"add-schema\", \"schema\": %s}".formatted(schema(id, column));
    }

    private static String addVersion(int id, int schemaId, String sql) {
        return "{\"action\": \"add-view-version\", \"view-version\": %s}".formatted(version(id, schemaId, sql));
    }

    private static String makeCurrent(int id) {
        return "{\"action\": \"set-current-view-version\", \"view-version-id\": %d}".formatted(id);
    }

    private static String schema(int id, String column) {
        return """
                {"type": "struct", "schema-id": %d, "fields": [{"id": 1, "name": "%s", "required": false, "type": "long"}]}""".formatted(id, column);
    }

    private static String version(int id, int schemaId, String sql) {
        return """
                {"version-id": %d, "schema-id": %d, "timestamp-ms": 1, "summary": {}, "default-namespace": ["db"],
                 "representations": [{"type": "sql", "sql": "%s", "dialect": "spark"}]}""".formatted(id, schemaId, sql);
    }
}
