package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadata.MetadataLogEntry;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

        List<String> logged = catalog.load(NAME.name()).previousFiles().stream()
                .map(MetadataLogEntry::file)
                .dropWhile(file -> !file.equals(loaded))
                .toList();
        assertThat(logged)
                .map(file -> TableMetadataParser.read(catalog.io, file))
                .map(version -> version.currentSnapshot().snapshotId())
                .isEqualTo(heads.subList(0, 6));
    }

    @Test
    void theLogOfATableThatDoesNotAskStartsAgainAfterAVersionWithoutAFile() {
        long before = catalog.metadataFiles();
        for (int i = 0; i < 8; i++) {
            appendOne();
        }
        assertThat(catalog.metadataFiles() - before).isLessThan(8);

        TableMetadata loaded = catalog.load(NAME.name());
        assertThat(loaded.previousFiles()).isEmpty();
    }

    private long appendOne() {
        return TestCatalog.json(call(Operation.APPEND, appendOf(file(table))))
                .required("snapshot-id")
                .asLong();
    }
}
