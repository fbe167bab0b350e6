package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What the protocol allows lands, and what would leave a table that engines cannot use is refused. */
class DefinitionsTest extends OnOneTable {
    private static final String ID = "{'id': 1, 'name': 'id', 'required': true, 'type': 'long'}";
    private static final String PART = "{'id': 2, 'name': 'part', 'required': true, 'type': 'int'}";
    private static final String BY_ID = "{'source-id': 1, 'name': 'b', 'transform': 'bucket[4]', 'field-id': null}";
    private static final String BY_PART = "{'source-id': 2, 'name': 'part', 'transform': 'identity'}";
    private static final String ASCENDING =
            "{'source-id': 1, 'transform': 'identity', 'direction': 'asc', 'null-order': 'nulls-first'}";

    @Test
    void aTableCanReturnToAnEarlierSchemaSpecAndOrder() {
        TableMetadata first = define(schema(ID, PART), spec(BY_ID), order(ASCENDING));
        TableMetadata second = define(schema(ID, PART, column("'long'")), spec(BY_PART), order());
        TableMetadata third = define(schema(ID, PART), spec(BY_ID), order(ASCENDING));

        assertThat(second.currentSchemaId()).isNotEqualTo(first.currentSchemaId());
        assertThat(third.currentSchemaId()).isEqualTo(first.currentSchemaId());
        assertThat(third.spec()).isEqualTo(first.spec());
        assertThat(third.sortOrder()).isEqualTo(first.sortOrder());
    }

    @Test
    void partitionFieldsWithoutIdsKeepTheOnesTheyHadAndNeverTakeAnothers() {
        define(spec(BY_ID));

        assertThat(define(spec(BY_PART, BY_ID)).spec().fields())
                .extracting(PartitionField::fieldId)
                .containsExactly(1001, 1000);
    }

    @ParameterizedTest
    @CsvSource({
        "set-current-schema, schema-id, remove-schemas, schema",
        "set-default-spec, spec-id, remove-partition-specs, partition spec",
        "set-default-sort-order, sort-order-id, , sort order"
    })
    void aDefaultThatIsUnknownOrJustRemovedIsRefusedByName(String action, String field, String removal, String kind) {
        define(schema(ID, PART, column("'long'")), spec(BY_ID), order(ASCENDING));
        String set = "{'action': '%s', '%s': %%d}".formatted(action, field);

        assertRefused(update(set.formatted(7)), "unknown " + kind + ": 7");
        if (removal != null) {
            String remove = "{'action': '%s', '%ss': [0]}, ".formatted(removal, field);
            assertRefused(update(remove + set.formatted(0)), "unknown " + kind + ": 0");
        }
        assertThat(update(set.formatted(0)).status()).isEqualTo(200);
    }

    @Test
    void aTransactionMayWriteWithASpecAndASchemaAndThenCleanThemUp() {
        DataFile kept = Lake.file(table);
        Prepared transaction = Prepared.of(table, draft -> {
            draft.updateSchema().addColumn("x", Types.LongType.get()).commit();
            draft.updateSpec().addField("part").commit();
            DataFile passing = Lake.describe(draft).withPartitionPath("part=1").build();
            draft.newFastAppend().appendFile(passing).commit();
            draft.updateSpec().removeField("part").commit();
            draft.updateSchema().deleteColumn("x").commit();
            draft.newDelete().deleteFile(passing).commit();
            draft.newAppend().appendFile(kept).commit();
            draft.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .cleanExpiredMetadata(true)
                    .deleteWith(_ -> {})
                    .commit();
        });

        land(transaction);

        assertThat(table.specs()).containsOnlyKeys(0);
        assertThat(table.schemas()).containsOnlyKeys(0);
        Lake.assertHolds(table, kept);
    }

    @Test
    void aTransactionCannotRemoveASpecThatOneOfItsSnapshotsUses() {
        land(Prepared.append(table, Lake.file(table)));
        ObjectNode request = Prepared.of(table, draft -> {
                    draft.updateSpec().addField("part").commit();
                    DataFile passing =
                            Lake.describe(draft).withPartitionPath("part=1").build();
                    draft.newFastAppend().appendFile(passing).commit();
                    draft.updateSpec().removeField("part").commit();
                    draft.newDelete().deleteFile(passing).commit();
                    draft.newAppend().appendFile(Lake.file(draft)).commit();
                })
                .request();
        request.withArray("updates")
                .add(TestCatalog.json(json("{'action': 'remove-partition-specs', 'spec-ids': [1]}")));

        assertRefused(call(Operation.COMMIT_TABLE, request), "Cannot remove spec 1");
    }

    private static void assertRefused(Reply reply, String reason) {
        assertThat(TestCatalog.text(reply)).contains(reason);
        assertThat(reply.status()).isEqualTo(400);
    }

    @Test
    void aWholeNumberIsADefaultForADouble() {
        recreate(3);

        TableMetadata after = define(schema(ID, PART, column("'double', 'write-default': 1")));

        assertThat(after.schema().findField("x").writeDefault()).isEqualTo(1.0);
    }

    @ParameterizedTest
    @CsvSource({
        "commit.retry.num-retries, ten",
        "commit.retry.num-retries, 3000000000",
        "read.split.target-size, 0",
        "history.expire.max-snapshot-age-ms, 90 days",
        "write.format.default, csv",
        "write.data.path, data",
        "write.parquet.row-group-limit, many",
        "write.parquet.bloom-filter-fpp.column.id, 2",
        "write.metadata.metrics.column.id, some",
        "write.object-storage.enabled, perhaps",
        "waybill.expire.enabled, yes",
        "schema.name-mapping.default, {"
    })
    void aPropertyThatEnginesCannotParseIsRefusedByName(String name, String value) {
        Reply reply = update("{'action': 'set-properties', 'updates': {'%s': '%s'}}".formatted(name, value));

        assertThat(reply.status()).isEqualTo(400);
        assertThat(TestCatalog.text(reply)).contains(name);
    }

    @ParameterizedTest
    @CsvSource({
        "write.parquet.compression-codec, ''",
        "write.parquet.compression-codec, UNCOMPRESSED",
        "write.avro.compression-codec, null",
        "write.avro.compression-codec, bzip2",
        "write.object-storage.enabled, True",
        "gc.enabled, 0"
    })
    void aPropertyThatSomeEngineSetsIsTaken(String name, String value) {
        assertThat(define("{'action': 'set-properties', 'updates': {'%s': '%s'}}".formatted(name, value))
                        .properties())
                .containsEntry(name, value);
    }

    @Test
    void aTableWithAnOddPastCanBeRegisteredWrittenAndChanged() {
        String byId = BY_ID.replace("null", "1000");
        String byPart = BY_PART.replace("}", ", 'field-id': 1000}");
        ObjectNode file = (ObjectNode) TestCatalog.json(TableMetadataParser.toJson(catalog.load(NAME.name())));
        file.setAll((ObjectNode) TestCatalog.json(json("""
                {'partition-specs': [{'spec-id': 0, 'fields': [%s]}, {'spec-id': 1, 'fields': [%s]}],
                 'default-spec-id': 0, 'last-partition-id': 1000, 'default-sort-order-id': 1,
                 'sort-orders': [{'order-id': 1, 'fields': [
                   {'source-id': 1, 'transform': 'zorder', 'direction': 'asc', 'null-order': 'nulls-first'}]}],
                 'properties': {'history.expire.max-snapshot-age-ms': '90 days', 'waybill.expire.enabled': 'true',
                                'waybill.rebase.enabled': 'yes', 'write.merge.mode': 'mor'}}""".formatted(byPart, byId))));
        file.withArrayProperty("metadata-log")
                .addObject()
                .put("metadata-file", catalog.load(NAME.name()).metadataFileLocation())
                .set("timestamp-ms", file.get("last-updated-ms"));
        file.put("last-updated-ms", file.get("last-updated-ms").asLong() + 1);
        String location = catalog.warehouse + "/past.metadata.json";
        catalog.io.addFile(location, file.toString().getBytes(UTF_8));
        String register =
                "{'name': '%s', 'metadata-location': '%s', 'overwrite': true}".formatted(NAME.name(), location);

        TestCatalog.metadata(catalog.send(Operation.REGISTER_TABLE, "", json(register)));
        catalog.append(NAME.name());
        catalog.append(NAME.name());
        catalog.advance(Duration.ofDays(30));
        catalog.owner.sweep(_ -> true);

        TableMetadata after = define(spec(byPart, BY_ID.replace("null", "1001")));
        assertThat(after.spec().fields()).hasSize(2);
        assertThat(after.snapshots()).hasSize(2);
    }

    static Stream<String> spoilers() {
        String nested = "{'type': 'list', 'element-id': 1%02d, 'element-required': true, 'element': ";
        return Stream.of(
                schema(ID, column("'decimal(2,5)'")),
                schema(ID, column("'fixed[0]'")),
                schema(ID, column("'long'").replace("3", "2147483647")),
                schema(ID, column("'long'").replace("'x'", "''")),
                schema(
                        ID,
                        column(Stream.iterate(0, i -> i + 1)
                                        .limit(50)
                                        .map(nested::formatted)
                                        .reduce("", String::concat) + "'long'" + "}".repeat(50))),
                spec(BY_PART.replace("identity", "zigzag")),
                spec(BY_PART.replace("}", ", 'field-id': 3}")),
                spec(BY_PART) + ", {'action': 'remove-partition-specs', 'spec-ids': [0]}",
                schema(ID) + ", {'action': 'remove-schemas', 'schema-ids': [0]}",
                spec(BY_ID) + ", " + spec(BY_PART.replace("}", ", 'field-id': 1000}")),
                "{'action': 'set-snapshot-ref', 'ref-name': 'b', 'type': 'branch', 'snapshot-id': 7}");
    }

    @ParameterizedTest
    @MethodSource("spoilers")
    void aDefinitionThatWouldSpoilTheTableIsRefused(String updates) {
        catalog.send(Operation.APPEND, NAME.name(), appendOf(Lake.file(table)).toString());

        assertThat(update(updates).status()).isEqualTo(400);
    }

    @Test
    void aSnapshotThatWouldSpoilTheTableIsRefused() {
        Map<String, Consumer<ObjectNode>> edits = Map.of(
                "operation", it -> it.withObjectProperty("summary").put("operation", "APPEND"),
                "total-records", it -> it.withObjectProperty("summary").put("total-records", "many"),
                "self", it -> it.withObjectProperty("summary").put("self", "1"),
                "leap", it -> it.put("sequence-number", 1L << 62));
        edits.forEach((cause, edit) -> {
            ObjectNode request = Prepared.append(table, Lake.file(table)).request();
            edit.accept(snapshotIn(request));

            Reply reply = call(Operation.COMMIT_TABLE, request);

            assertThat(reply.status()).isEqualTo(400);
            assertThat(TestCatalog.text(reply)).contains(cause);
        });
    }

    @Test
    void aViewCanBeReplacedWithWhatItHasBeenBefore() {
        String version = """
                {'version-id': 2, 'timestamp-ms': 1, 'schema-id': %d, 'summary': {}, 'default-namespace': ['db'],
                 'representations': [{'type': 'sql', 'sql': '%s', 'dialect': 'spark'}]}""";
        String struct = "{'type': 'struct', 'schema-id': 1, 'fields': [%s]}";
        catalog.send(
                Operation.CREATE_VIEW,
                "",
                json("{'name': 'v', 'properties': {}, 'schema': %s, 'view-version': %s}"
                        .formatted(struct.formatted(ID), version.formatted(0, "first"))));

        for (int schemaId : new int[] {-1, 1}) {
            for (String column : new String[] {PART, ID, ID, column("'date'"), PART}) {
                String sql = "select " + column.length();
                Reply reply = catalog.send(Operation.REPLACE_VIEW, "v", json("""
                        {'updates': [{'action': 'add-schema', 'schema': %s}, {'action': 'add-view-version', 'view-version': %s},
                                     {'action': 'set-current-view-version', 'view-version-id': -1}]}""".formatted(
                                struct.formatted(column), version.formatted(schemaId, sql))));

                assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
                JsonNode view = TestCatalog.json(reply).get("metadata");
                JsonNode current = find(view.get("versions"), "version-id", view.get("current-version-id"));
                assertThat(current.findValue("sql").asText()).isEqualTo(sql);
                assertThat(find(view.get("schemas"), "schema-id", current.get("schema-id"))
                                .at("/fields/0"))
                        .isEqualTo(TestCatalog.json(json(column)));
            }
        }
    }

    private static JsonNode find(JsonNode list, String field, JsonNode value) {
        return list.valueStream()
                .filter(it -> it.get(field).equals(value))
                .findFirst()
                .orElseThrow();
    }

    private TableMetadata define(String... updates) {
        return TestCatalog.metadata(update(String.join(", ", updates)));
    }

    private Reply update(String updates) {
        return call(Operation.COMMIT_TABLE, json("{'requirements': [], 'updates': [" + updates + "]}"));
    }

    private static String column(String type) {
        return "{'id': 3, 'name': 'x', 'required': false, 'type': " + type + "}";
    }

    private static String schema(String... columns) {
        return "{'action': 'add-schema', 'schema': {'type': 'struct', 'fields': [" + String.join(", ", columns)
                + "]}}, {'action': 'set-current-schema', 'schema-id': -1}";
    }

    private static String spec(String... fields) {
        return "{'action': 'add-spec', 'spec': {'fields': [" + String.join(", ", fields)
                + "]}}, {'action': 'set-default-spec', 'spec-id': -1}";
    }

    private static String order(String... fields) {
        return "{'action': 'add-sort-order', 'sort-order': {'fields': [" + String.join(", ", fields)
                + "]}}, {'action': 'set-default-sort-order', 'sort-order-id': -1}";
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }
}
