package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.tables.files.Uploads;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.Test;

/** A call to storage costs more than anything else in a commit, so none may be made without need. */
class StorageReadsTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Table table = catalog.create("t", Map.of(TableProperties.MANIFEST_MIN_MERGE_COUNT, "5"));

    @Test
    void aWritersMergeIsCheckedWithoutFetchingWhatItMerged() {
        IntStream.range(0, 4)
                .forEach(_ -> table.newAppend().appendFile(catalog.newFile(0)).commit());
        String merging = append(catalog.newFile(0));

        assertThat(readsOf(catalog.owner, merging, 200))
                .as("its list, its manifest and its file")
                .hasSize(3);
        table.refresh();
        assertThat(table.currentSnapshot().allManifests(catalog.io)).hasSize(1);
    }

    @Test
    void aRefusedCommitIsReadOnce() {
        DataFile missing = catalog.newFile(0);
        catalog.io.deleteFile(missing.location());

        assertThat(readsOf(catalog.owner, append(missing), 400)).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void aNodeThatIsNewToTheTableAlsoReadsTheParentsList() {
        catalog.append("t");

        assertThat(readsOf(catalog.other, append(catalog.newFile(0)), 200))
                .hasSize(4)
                .contains(table.currentSnapshot().manifestListLocation());
    }

    @Test
    void everyFileThatAnAppendWritesMayBeSentTwice() {
        catalog.files.clear();
        catalog.append("t");
        table.refresh();

        assertThat(catalog.files)
                .filteredOn(file -> file.contains("/metadata/"))
                .hasSizeGreaterThanOrEqualTo(3)
                .allMatch(Uploads::isWrittenOnce);
        assertThat(Uploads.isWrittenOnce(catalog.warehouse + "/_waybill/marks/n1-17"))
                .isFalse();
    }

    private String append(DataFile file) {
        table.refresh();
        Transaction transaction = table.newTransaction();
        transaction.newAppend().appendFile(file).commit();
        return TestOperations.requestFor("t", transaction);
    }

    private List<String> readsOf(Catalog node, String commit, int status) {
        catalog.reads.clear();
        assertThat(node.handle(catalog.request(Operation.COMMIT_TABLE, "t", commit))
                        .status())
                .isEqualTo(status);
        return List.copyOf(catalog.reads);
    }
}
