package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where the guard against repeated files refuses a new one, or lets a repeat through. */
class FileGuardLimitsTest extends OnOneTable {
    private final DataFile old = file(table);

    @Test
    @ExpectedToFail("A static overwrite looks like a copy-on-write update, so its old files get 422 for a day")
    void aFileThatAStaticOverwriteDiscardedMayComeBack() {
        land(Prepared.append(table, old));
        table.newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(file(table))
                .commit();

        Reply again = call(Operation.APPEND, appendOf(old));

        assertThat(again.status()).as(text(again)).isEqualTo(200);
    }

    @Test
    void aBranchThatIsWrittenAndPublishedInOneRequestGuardsItsOldFiles() {
        stageOldFile();
        catalog.advance(Duration.ofHours(26));
        land(Prepared.of(table, draft -> stage(draft, List.of(file(table)))).then(FileGuardLimitsTest::publish));

        assertOldFileIsGuarded();
    }

    @Test
    void aLargeFastForwardGuardsAllItsFiles() {
        stageOldFile();
        stage(table, Lake.files(table, 20_000));
        catalog.advance(Duration.ofHours(26));
        publish(table);

        assertOldFileIsGuarded();
        DataFile compacted = file(table);
        later(draft -> draft.newRewrite().deleteFile(old).addFile(compacted).commit());
        assertThat(appendOld()).as("once it is compacted").isEqualTo(422);
        later(draft -> draft.newDelete().deleteFile(compacted).commit());
        assertThat(appendOld()).as("once its rows are deleted").isEqualTo(200);
    }

    @Test
    void aFastForwardOfOverHalfAMillionFilesGuardsThemAll() {
        stageOldFile();
        for (int i = 0; i < 25; i++) {
            stage(table, Lake.files(table, 20_000));
        }
        catalog.advance(Duration.ofHours(26));
        publish(table);

        assertOldFileIsGuarded();
    }

    @Test
    void aLargeFastForwardThatIsRolledBackGuardsNothing() {
        stageOldFile();
        long before = table.currentSnapshot().snapshotId();
        stage(table, Lake.files(table, 20_000));
        catalog.advance(Duration.ofHours(26));
        publish(table);
        later(draft -> draft.manageSnapshots().rollbackTo(before).commit());

        assertThat(appendOld()).isEqualTo(200);
    }

    @Test
    void aFastForwardGuardsOldFilesThatWereCompactedOnTheBranch() {
        stageOldFile();
        DataFile last = compact(compact(old));
        stage(table, List.of(file(table)));
        catalog.advance(Duration.ofHours(26));
        assertThat(Lake.live(table, "main")).hasSize(1);
        publish(table);

        assertThat(appendOld()).isEqualTo(422);
        later(draft -> draft.newDelete().deleteFile(last).commit());
        assertThat(appendOld()).as("once its rows are deleted").isEqualTo(200);
    }

    @Test
    void aFastForwardFreesCompactedFilesWhoseRowsWereDeletedOnTheBranch() {
        stageOldFile();
        table.newDelete().toBranch("audit").deleteFile(compact(old)).commit();
        compact(stagedFile());
        catalog.advance(Duration.ofHours(26));
        publish(table);

        assertThat(appendOld()).isEqualTo(200);
    }

    @Test
    void aFileThatWasRolledBackIsKeptInAConflictAndMayComeBack() {
        stageOldFile();
        catalog.advance(Duration.ofHours(26));
        long before = table.currentSnapshot().snapshotId();
        publish(table);
        later(draft -> draft.manageSnapshots().rollbackTo(before).commit());
        long last = TestCatalog.json(call(Operation.APPEND, appendOf(file(table))))
                .get("snapshot-id")
                .asLong();

        assertThat(appendOldOn(before)).isEqualTo(422);
        assertThat(appendOldOn(last)).isEqualTo(200);
    }

    @Test
    void aManifestIsSearchedThoughItsEntriesWouldNotFitInMemory() {
        land(Prepared.append(table, file(table)));
        stage(
                table,
                Stream.concat(Stream.of(old), Lake.files(table, 10_000).stream())
                        .toList());
        catalog.advance(Duration.ofHours(26));
        publish(table);
        Settings small = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000, 4 << 20);
        catalog.owner = new Catalog(catalog.ledger, catalog.io, small, Platform.system(), _ -> Reply.noContent());

        assertOldFileIsGuarded();
    }

    /** Hides the table's times from the library, whose clock the test has left behind. */
    private void later(Consumer<Table> change) {
        ObjectNode json = (ObjectNode) TestCatalog.json(TableMetadataParser.toJson(catalog.load(NAME.name())));
        json.put("last-updated-ms", 0).remove(List.of("snapshot-log", "metadata-log"));
        land(new Prepared(TableMetadataParser.fromJson("none", json), catalog.io).then(change));
    }

    private int appendOld() {
        return call(Operation.APPEND, appendOf(old)).status();
    }

    private int appendOldOn(long base) {
        return call(Operation.APPEND, appendOf(old).put("base-snapshot-id", base), catalog.newKey(), false)
                .status();
    }

    private DataFile stagedFile() {
        DataFile file = file(table);
        stage(table, List.of(file));
        return file;
    }

    private DataFile compact(DataFile input) {
        DataFile output = file(table);
        table.newRewrite().toBranch("audit").deleteFile(input).addFile(output).commit();
        return output;
    }

    private void stageOldFile() {
        land(Prepared.append(table, file(table)));
        stage(table, List.of(old));
    }

    private void assertOldFileIsGuarded() {
        assertThat(Lake.live(table, "main")).contains(old.location());
        assertThat(appendOld()).as("the answer to an append of a live file").isEqualTo(422);
    }

    private static void stage(Table table, List<DataFile> files) {
        AppendFiles append = table.newFastAppend().toBranch("audit");
        files.forEach(append::appendFile);
        append.commit();
    }

    private static void publish(Table table) {
        table.manageSnapshots().fastForwardBranch("main", "audit").commit();
    }
}
