package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import io.waybill.protocol.Placeholders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata.MetadataLogEntry;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which versions of a table get a metadata file, and so a place in the metadata log. */
class MetadataLogTest extends OnOneTable {
    @ParameterizedTest
    @CsvSource({
        "waybill.full-metadata-log.enabled, true",
        "write.metadata.delete-after-commit.enabled, true",
        "write.metadata.delete-after-commit.enabled, Yes"
    })
    void theMetadataLogKeepsAVersionThatAReaderLoaded(String property, String value) {
        table.updateProperties().set(property, value).commit();
        List<Long> heads = new ArrayList<>(List.of(appendOne()));
        String loaded = catalog.load(NAME.name()).metadataFileLocation();
        for (int i = 0; i < 6; i++) {
            heads.add(appendOne());
        }

        List<String> logged =
                logged().stream().dropWhile(file -> !file.equals(loaded)).toList();
        assertThat(logged)
                .map(file -> TableMetadataParser.read(catalog.io, file))
                .map(version -> version.currentSnapshot().snapshotId())
                .isEqualTo(heads.subList(0, 6));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void versionsWithoutAFileShareOneEntryThatPassesForNoTable(int format) {
        recreate(format);
        long before = catalog.metadataFiles();
        appendPastAGap();
        assertThat(catalog.metadataFiles() - before).isLessThan(8);

        assertThat(logged()).filteredOn(file -> file.contains("/gap-")).containsExactly(logged().getLast());
        Table gap = new BaseTable(new StaticTableOperations(logged().getLast(), catalog.io), "gap");
        assertThat(gap.currentSnapshot().snapshotId()).isEqualTo(Placeholders.MARKER);
        assertThatRuntimeException().isThrownBy(() -> gap.newScan().planFiles());
        String register = "{\"name\": \"copy\", \"metadata-location\": \"%s\"}".formatted(logged().getLast());
        assertThat(call(Operation.REGISTER_TABLE, register).status()).isEqualTo(400);
    }

    /** An incremental copy would leave out the data of a snapshot that no logged file has. */
    @ParameterizedTest
    @CsvSource({"8, true", "1, false"})
    void aCopyKeepsItsStartUnlessASnapshotExpiresThatNoFileHad(int kept, boolean keepsStart) {
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.min-snapshots-to-keep", "" + kept)
                .commit();
        appendOne();
        String copied = catalog.load(NAME.name()).metadataFileLocation();
        appendPastAGap();

        catalog.advance(Duration.ofDays(6));
        catalog.owner.sweep(_ -> true);

        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(kept);
        assertThat(logged().contains(copied)).isEqualTo(keepsStart);
    }

    @Test
    void aWindowHidesNoSnapshotOfAGapFromACopy() {
        String copied = catalog.load(NAME.name()).metadataFileLocation();
        appendPastAGap();

        call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [{"action": "set-properties", "updates": {"waybill.history.window": "1"}}]}""");

        assertThat(logged()).doesNotContain(copied);
    }

    @Test
    void aTableWithGapsCanBeRegisteredAgain() {
        appendPastAGap();
        List<String> before = logged();

        registerAgain();
        appendPastAGap();

        assertThat(logged()).containsAll(before).isSubsetOf(catalog.files);
    }

    private List<String> logged() {
        return catalog.load(NAME.name()).previousFiles().stream()
                .map(MetadataLogEntry::file)
                .toList();
    }

    private void appendPastAGap() {
        IntStream.range(0, 8).forEach(_ -> appendOne());
    }

    private long appendOne() {
        return TestCatalog.json(call(Operation.APPEND, appendOf(file(table))))
                .required("snapshot-id")
                .asLong();
    }
}
