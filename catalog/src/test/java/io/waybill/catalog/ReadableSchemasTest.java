package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A snapshot's schema reads every file under it, and the table's reads every branch. */
class ReadableSchemasTest extends OnOneTable {
    private static final String MISREAD = "which cannot be read as";

    @ParameterizedTest
    @CsvSource({
        "widen, rebased",
        "widen, appended",
        "widen, sent",
        "rename, rebased",
        "make optional, rebased",
        "drop a required one, appended",
        "drop and add, rebased"
    })
    void aSnapshotNamesNoSchemaThatMisreadsItsParentsRows(String change, String path) {
        land(Prepared.append(table, file(table)));
        Prepared slow = Prepared.append(table, file(table));
        UpdateSchema update = table.updateSchema();
        (switch (change) {
                    case "widen" -> update.updateColumn("part", Types.LongType.get());
                    case "rename" -> update.renameColumn("part", "lot");
                    case "make optional" -> update.makeColumnOptional("part");
                    case "drop and add" -> update.deleteColumn("part").addColumn("note", Types.StringType.get());
                    default -> update.deleteColumn("part");
                })
                .commit();
        land(Prepared.append(table, file(table)));
        ObjectNode mislabelled = Prepared.append(table, file(table)).request();
        snapshotIn(mislabelled).put("schema-id", 0);

        assertLands(
                switch (path) {
                    case "rebased" -> commit(slow);
                    case "appended" ->
                        call(Operation.APPEND, appendOf(file(table)).put("schema-id", 0));
                    default -> call(Operation.COMMIT_TABLE, mislabelled);
                });

        assertThat(table.currentSnapshot().schemaId()).isEqualTo(table.schema().schemaId());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | decimal(5,2) | decimal(9,4) | false
            2 | decimal(9,2) | decimal(5,2) | false
            2 | binary       | string       | false
            2 | string       | binary       | false
            2 | long         | int          | false
            2 | timestamp    | timestamptz  | false
            2 | list long    | list int     | false
            2 | long         | list long    | false
            2 | date         | timestamp    | false
            3 | date         | timestamptz  | false
            3 | date         | timestamp    | false
            3 | unknown      | string       | true
            2 | decimal(5,2) | decimal(9,2) | true
            1 | int          | long         | true
            2 | list float   | list double  | true
            """)
    void onlyAPromotionChangesATypeOverRows(int format, String from, String to, boolean isPromotion) {
        recreate(format);
        fill(from);

        Reply reply = retype(to, _ -> {});

        if (isPromotion) {
            assertLands(reply);
        } else {
            assertMisreads(reply);
        }
    }

    @Test
    void aStaleAppendBringsNoDroppedColumnBackWithANarrowerType() {
        table.updateSchema().makeColumnOptional("part").commit();
        land(Prepared.append(table, file(table)));
        Prepared slow = Prepared.append(table, file(table));
        table.updateSchema().updateColumn("part", Types.LongType.get()).commit();
        land(Prepared.append(table, file(table)));
        table.updateSchema().deleteColumn("part").commit();
        land(Prepared.append(table, file(table)));

        assertLands(commit(slow));

        assertThat(table.currentSnapshot().schemaId()).isEqualTo(table.schema().schemaId());
    }

    @Test
    void aDateThatIsHashedIntoBucketsStaysADate() {
        recreate(3);
        fill("date");
        table.updateSpec().addField(Expressions.bucket("v", 4)).commit();

        assertMisreads(retype("timestamp", _ -> {}));
    }

    @Test
    void aNewSnapshotDoesNotHideTheChange() {
        fill("long");

        assertMisreads(retype("string", t -> t.newAppend().appendFile(file(t)).commit()));
    }

    @Test
    void aDroppedColumnComesBackOnlyWithItsType() {
        fill("long");
        table.updateSchema().deleteColumn("v").commit();
        land(Prepared.append(table, file(table)));

        assertMisreads(retype("string", _ -> {}));
        assertMisreads(retype("string", t -> t.newAppend().appendFile(file(t)).commit()));
        assertLands(retype("long", _ -> {}));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTypeMayChangeOnceItsRowsAreGone(boolean inOneCommit) {
        fill("long");
        Consumer<Table> empty =
                t -> t.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        if (!inOneCommit) {
            empty.accept(table);
        }

        assertLands(retype("string", inOneCommit ? empty : _ -> {}));
        assertLands(commit(Prepared.append(table, Lake.fileWithColumns(table))));
    }

    @Test
    void aPromotionCanBeUndoneUntilRowsAreWrittenWithIt() {
        fill("int");
        assertLands(retype("long", _ -> {}));

        assertLands(retype("int", _ -> {}));
    }

    @Test
    void aReplaceLeavesTheOldRowsToATagButNotToABranch() {
        long old = fill("long");
        table.manageSnapshots()
                .createTag("audit", old)
                .createBranch("work", old)
                .commit();

        assertMisreads(replace("string"));
        table.manageSnapshots().removeBranch("work").commit();
        assertLands(replace("string"));
        assertMisreads(commit(Prepared.of(
                table, t -> t.manageSnapshots().createBranch("work", old).commit())));
    }

    @Test
    void mainReturnsToReplacedRowsOnlyWithTheirType() {
        long old = fill("decimal(10,2)");
        assertLands(replace("decimal(10,4)"));
        land(Prepared.append(table, Lake.fileWithColumns(table)));
        Consumer<Table> back = t -> t.manageSnapshots().setCurrentSnapshot(old).commit();

        assertMisreads(commit(Prepared.of(table, back)));
        assertLands(replace("decimal(10,2)"));
        assertLands(commit(Prepared.of(table, back)));
    }

    @Test
    void aFileThatDoesNotShowItsTypesIsRefusedAcrossAReplace() {
        fill("long");
        DataFile opaque = file(table);
        assertLands(replace("string"));

        assertMisreads(commit(Prepared.append(table, opaque)));
    }

    @Test
    void aFileOfATypeThatWasLostBeforeARegisterIsRefused() {
        fill("long");
        DataFile stale = Lake.fileWithColumns(table);
        assertLands(replace("string"));
        registerAgain();
        table.refresh();

        // The file may be older than the register, so the status invites no clean-up.
        assertCannotTell(commit(Prepared.append(table, stale)));
        assertThat(TestCatalog.text(call(Operation.APPEND, appendOf(stale)))).contains(MISREAD);
        removeOldSchemas();
        assertThat(TestCatalog.text(commit(Prepared.append(table, stale)))).contains(MISREAD);
        assertLands(commit(Prepared.append(table, Lake.fileWithColumns(table))));
    }

    @Test
    void soIsOneThatLacksAColumnWhichWasRequiredBeforeARegister() {
        DataFile stale = Lake.fileWithColumns(table);
        table.updateSchema()
                .allowIncompatibleChanges()
                .addRequiredColumn("v", Types.LongType.get())
                .commit();
        registerAgain();
        table.refresh();

        assertThat(TestCatalog.text(commit(Prepared.append(table, stale)))).contains("is required now");
        assertLands(commit(Prepared.append(table, Lake.fileWithColumns(table))));
    }

    @Test
    @ExpectedToFail(value = "The registered file has no trace of the type", withExceptions = AssertionError.class)
    void aFileOfASchemaThatWasRemovedBeforeARegisterIsRefused() {
        assertLands(replace("long"));
        DataFile stale = Lake.fileWithColumns(table);
        assertLands(replace("string"));
        removeOldSchemas();
        registerAgain();
        table.refresh();

        assertThat(TestCatalog.text(commit(Prepared.append(table, stale)))).contains(MISREAD);
    }

    private void removeOldSchemas() {
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        ObjectNode request = JsonNodeFactory.instance.objectNode();
        request.putArray("requirements");
        var ids = request.putArray("updates")
                .addObject()
                .put("action", "remove-schemas")
                .putArray("schema-ids");
        table.schemas().keySet().stream()
                .filter(id -> id != table.schema().schemaId())
                .forEach(ids::add);
        assertLands(call(Operation.COMMIT_TABLE, request));
    }

    @Test
    void anEncryptedTablesColumnKeepsItsTypeAndItsNulls() {
        assertLands(retype("int", _ -> {}));
        table.updateProperties()
                .set("format-version", "3")
                .set("encryption.key-id", "master")
                .commit();

        assertThat(TestCatalog.text(replace("string"))).contains("Column v of an encrypted table");
        assertThatThrownBy(table.updateSchema().allowIncompatibleChanges().requireColumn("v")::commit)
                .hasMessageContaining("Column v of an encrypted table");
        assertLands(replace("long"));

        table.refresh();
        table.updateSchema().deleteColumn("v").commit();
        assertLands(replace("string"));
    }

    @Test
    @ExpectedToFail("The catalog cannot read encrypted files, nor tell that no job is writing any")
    void anIdleEncryptedTableMayBeReplacedWithOtherTypes() {
        assertLands(retype("int", _ -> {}));
        table.updateProperties()
                .set("format-version", "3")
                .set("encryption.key-id", "master")
                .commit();

        assertLands(replace("string"));
    }

    @Test
    void aStaleAppendBringsNoNarrowerTypeBackOnceTheWiderSchemaIsRemoved() {
        long first = fill("int");
        table.manageSnapshots().createTag("launch", first).commit();
        int narrow = table.schema().schemaId();
        fill("long");
        table.updateSchema().deleteColumn("v").commit();
        land(Prepared.append(table, file(table)));
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredMetadata(true)
                .commit();

        assertLands(call(Operation.APPEND, appendOf(file(table)).put("schema-id", narrow)));

        assertThat(table.currentSnapshot().schemaId()).isNotEqualTo(narrow);
    }

    /** Gives the table a column of this type, and a row. Returns the snapshot. */
    private long fill(String type) {
        assertLands(retype(type, _ -> {}));
        return land(Prepared.append(table, file(table))).snapshot().snapshotId();
    }

    private Reply retype(String type, Consumer<Table> then) {
        TableMetadata before = catalog.load(NAME.name());
        Schema schema = schemaWith(type);
        TableMetadata retyped = TableMetadata.buildFrom(before)
                .setCurrentSchema(schema, Math.max(before.lastColumnId(), schema.highestFieldId()))
                .build();
        TableMetadata after = new Prepared(retyped, table.io()).then(then).current();
        return call(Operation.COMMIT_TABLE, Prepared.request(null, before, after));
    }

    private Reply replace(String type) {
        TableMetadata before = catalog.load(NAME.name());
        TableMetadata after = before.buildReplacement(
                schemaWith(type),
                PartitionSpec.unpartitioned(),
                SortOrder.unsorted(),
                before.location(),
                before.properties());
        return call(Operation.COMMIT_TABLE, Prepared.request(null, before, after));
    }

    private static Schema schemaWith(String name) {
        Type element = Types.fromTypeName(name.replace("list ", ""));
        Type type = name.startsWith("list ") ? Types.ListType.ofOptional(4, element) : element;
        return new Schema(TestCatalog.SCHEMA.findField("id"), optional(3, "v", type));
    }

    private void assertLands(Reply reply) {
        assertThat(reply.status()).as(() -> TestCatalog.text(reply)).isEqualTo(200);
        table.refresh();
    }

    private static void assertMisreads(Reply reply) {
        assertThat(reply.status()).isEqualTo(400);
        assertThat(TestCatalog.text(reply)).contains(MISREAD);
    }
}
