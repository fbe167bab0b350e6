package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.TableMetadata.MetadataLogEntry;
import org.junit.jupiter.api.Test;

/** Files of which the catalog loses track, at no cost in rows. */
class UntrackedFilesTest extends OnOneTable {
    private final DataFile rows = file(table);
    private final Snapshot first = land(Prepared.append(table, rows)).snapshot();

    @Test
    void aRetrysReplyNamesNoDeletedStatistics() {
        manage();
        String key = catalog.newKey();
        ObjectNode request = analyze().request();
        call(Operation.COMMIT_TABLE, request, key, null);
        land(analyze());
        collect();

        Reply retry = call(Operation.COMMIT_TABLE, request, key, null);

        assertThat(TestCatalog.metadata(retry).statisticsFiles())
                .extracting(StatisticsFile::path)
                .isSubsetOf(catalog.files);
    }

    /** Spark's rewrite_table_path looks for the start of an incremental copy there. */
    @Test
    void theMetadataLogKeepsTheVersionOfTheLastCopy() {
        String copied = catalog.load(NAME.name()).metadataFileLocation();

        Lake.files(table, 8).forEach(it -> call(Operation.APPEND, appendOf(it)));

        assertThat(catalog.load(NAME.name()).previousFiles())
                .extracting(MetadataLogEntry::file)
                .contains(copied);
    }

    @Test
    void aFileIsCollectedThoughAnEngineHasDeletedItsManifests() {
        catalog.clientsMissShownProperties = true;
        manage();
        table.newDelete().deleteFile(rows).commit();
        table.newAppend().commit();
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.METADATA_ONLY)
                .commit();
        assertThat(catalog.files).contains(rows.location()).doesNotContain(first.manifestListLocation());

        collect();

        assertThat(catalog.files).doesNotContain(rows.location());
    }

    @Test
    void aFileThatAnEnginesExpiryHandsOverStaysForATag() {
        catalog.clientsMissShownProperties = true;
        manage();
        table.manageSnapshots().createTag("keep", first.snapshotId()).commit();
        table.newDelete().deleteFile(rows).commit();
        table.newAppend().commit();
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        collect();

        assertThat(catalog.files).contains(rows.location());
    }

    @Test
    void aFileWhoseSnapshotsExpiredBeforeTheTableWasManagedStays() {
        catalog.clientsMissShownProperties = true;
        table.newDelete().deleteFile(rows).commit();
        expireWithoutCleanUp();
        manage();
        table.newAppend().commit();

        expireWithoutCleanUp();
        collect();

        assertThat(catalog.files).contains(rows.location());
    }

    @Test
    void aNewFileUnderACollectedNameStays() {
        catalog.clientsMissShownProperties = true;
        manage();
        table.newDelete().deleteFile(rows).commit();
        expireWithoutCleanUp();
        collect();
        assertThat(catalog.files).doesNotContain(rows.location());
        catalog.io.addFile(rows.location(), new byte[1]);
        String expiry = """
                {"requirements": [], "updates": [{"action": "remove-snapshots", "snapshot-ids": [%d]}]}""".formatted(table.currentSnapshot().snapshotId());
        call(Operation.APPEND, appendOf(file(table)));

        TestCatalog.metadata(catalog.owner.handle(new Request(
                Operation.COMMIT_TABLE,
                TestCatalog.NAMESPACE,
                NAME.name(),
                Map.of("library", "Apache Iceberg 1.12.0"),
                expiry.getBytes(UTF_8),
                catalog.caller("stock", null, null))));
        collect();

        assertThat(catalog.io.fileExists(rows.location())).isTrue();
    }

    private void expireWithoutCleanUp() {
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
    }

    private Prepared analyze() {
        var statistics = new GenericStatisticsFile(first.snapshotId(), Lake.write(table), 1, 1, List.of());
        return Prepared.of(
                table,
                draft -> draft.updateStatistics().setStatistics(statistics).commit());
    }

    private void manage() {
        table.updateProperties()
                .set("waybill.managed", "true")
                .set("waybill.managed.grace-ms", "500")
                .commit();
    }

    private void collect() {
        for (int i = 0; i < 8; i++) {
            catalog.advance(Duration.ofHours(1));
            catalog.owner.sweep(_ -> true);
        }
    }
}
