package io.waybill.harness.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.client.WaybillCatalog;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader that may not write to storage, on a version that has no metadata file and is no longer the latest. */
class ReadOnlyReaderTest extends OnACluster {
    private Table writer;
    private WaybillCatalog reader;

    @BeforeEach
    void fill() {
        writer = client().table(name);
        IntStream.range(0, 6).forEach(_ -> writer.newAppend().commit());
        var io = new FaultyIO(observed.io());
        io.writesLeft.set(0);
        reader = client(WaybillCatalog.builder().io(io), Map.of());
    }

    @Test
    void aReaderThatMayNotWriteScansAMetadataTable() {
        assertShowsItsVersion(
                reader.loadTable(TableIdentifier.of(name.namespace().level(0), name.name(), "snapshots")));
    }

    @Test
    void aReaderThatMayNotWriteScansAMetadataTableThatItMadeFromTheTable() {
        assertShowsItsVersion(
                MetadataTableUtils.createMetadataTableInstance(reader.loadTable(name), MetadataTableType.SNAPSHOTS));
    }

    private void assertShowsItsVersion(Table snapshots) {
        writer.newAppend().commit();

        assertThat(snapshots.newScan().planFiles())
                .singleElement()
                .satisfies(task -> assertThat(task.asDataTask().rows()).hasSize(6));
    }
}
