package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Lake;
import io.waybill.catalog.Prepared;
import io.waybill.protocol.FileNames;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An expiry deletes only what the table, as the catalog has it after the commit, no longer reaches. */
class ExpiredFilesTest extends OnACluster {
    @Test
    void theHeadKeepsItsManifestsThoughTheCatalogRebuiltItsList() {
        observed.updateProperties()
                .set("commit.manifest.min-count-to-merge", "5")
                .commit();
        List<DataFile> live = new ArrayList<>(Lake.files(observed, 5));
        live.subList(0, 2)
                .forEach(file -> observed.newFastAppend().appendFile(file).commit());
        DataFile draft = file(observed);
        Transaction transaction = client().table(name).newTransaction();
        transaction.newAppend().appendFile(draft).appendFile(live.get(2)).commit();
        transaction.newOverwrite().deleteFile(draft).addFile(live.get(3)).commit();
        transaction.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        observed.newFastAppend().appendFile(live.get(4)).commit();

        transaction.commitTransaction();

        assertHolds(observed, live);
    }

    @Test
    void aPuffinFileStaysUntilItsLastVectorIsGone() {
        observed.updateProperties().set("format-version", "3").commit();
        Table table = client().table(name);
        List<DataFile> files = Lake.files(table, 2);
        table.newAppend().appendFile(files.get(0)).appendFile(files.get(1)).commit();
        String shared = Lake.write(table);
        List<DeleteFile> vectors = List.of(vector(shared, 4, files.get(0)), vector(shared, 50, files.get(1)));
        table.newRowDelta()
                .addDeletes(vectors.get(0))
                .addDeletes(vectors.get(1))
                .commit();

        for (int replaced = 0; replaced < 2; replaced++) {
            table.newRowDelta()
                    .validateFromSnapshot(table.currentSnapshot().snapshotId())
                    .removeDeletes(vectors.get(replaced))
                    .addDeletes(vector(Lake.write(table), 4, files.get(replaced)))
                    .commit();
            table.newAppend().commit();
            table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

            assertThat(table.io().newInputFile(shared).exists()).isEqualTo(replaced == 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteFunctionInATransactionIsCalledOnlyOnceThatHasLanded(boolean replaces) {
        DataFile old = file(observed);
        observed.newAppend().appendFile(old).commit();
        String list = observed.currentSnapshot().manifestListLocation();
        Transaction transaction = replaces
                ? client().newReplaceTableTransaction(name, Lake.SCHEMA, false)
                : client().table(name).newTransaction();
        transaction.newDelete().deleteFile(old).commit();
        List<String> deleted = new ArrayList<>();
        transaction
                .table()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .deleteWith(deleted::add)
                .commit();
        assertThat(deleted).isEmpty();

        transaction.commitTransaction();

        assertThat(deleted.contains(list)).isEqualTo(!replaces);
    }

    /** The catalog refuses a second name, so the table comes from elsewhere. */
    @Test
    void aFileStaysThatIsLiveUnderAnotherName() {
        DataFile file = file(observed);
        DataFile respelled = DataFiles.builder(observed.spec())
                .copy(file)
                .withPath(FileNames.spellings(file.location()).toList().getLast())
                .build();
        Prepared elsewhere = Prepared.append(observed, file)
                .then(table -> table.newDelete().deleteFile(file).commit())
                .then(table -> table.newAppend().appendFile(respelled).commit());
        String metadata = observed.location() + "/metadata/elsewhere.metadata.json";
        TableMetadataParser.write(elsewhere.current(), observed.io().newOutputFile(metadata));
        client().dropTable(name, false);
        client().registerTable(name, metadata);

        client().table(name).expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        assertHolds(client().table(name), List.of(respelled));
    }

    private DeleteFile vector(String puffin, long offset, DataFile of) {
        return FileMetadata.deleteFileBuilder(observed.spec())
                .ofPositionDeletes()
                .withPath(puffin)
                .withFormat("puffin")
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .withReferencedDataFile(of.location())
                .withContentOffset(offset)
                .withContentSizeInBytes(42)
                .build();
    }
}
