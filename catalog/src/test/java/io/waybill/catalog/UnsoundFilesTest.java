package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;

/** Files that are damaged or missing when a commit names them, or when their table comes back. */
class UnsoundFilesTest extends OnOneTable {
    @Test
    void aListWithAWrongSyncMarkerIsRefused() {
        Prepared append = Prepared.append(table, Lake.file(table));
        breakLastMarker(append.snapshot().manifestListLocation());

        assertThat(commit(append).status()).isEqualTo(400);
    }

    @Test
    void aManifestWithAWrongSyncMarkerIsRefused() {
        Prepared append = Prepared.append(table, Lake.file(table));
        breakLastMarker(append.snapshot().allManifests(catalog.io).getFirst().path());

        assertThat(commit(append).status()).isEqualTo(400);
    }

    @Test
    void aGatewaysPageDoesNotPassForAStatisticsFile() {
        assertThat(commit(setStatistics(4096)).status()).isNotEqualTo(200);
    }

    @Test
    void aTableThatComesBackNamesNoLostStatistics() {
        land(setStatistics(2));
        call(Operation.DROP_TABLE, "");
        catalog.io.deleteFile(table.statisticsFiles().getFirst().path());
        checkState(call(Operation.UNDROP_TABLE, "").status() == 204);

        assertThat(catalog.load(NAME.name()).statisticsFiles()).isEmpty();
    }

    @Test
    void aLoadBeforeARestoredTablesFilesAreBackCostsNoWholeSnapshot() {
        long whole = append().snapshotId();
        String list = append().manifestListLocation();
        append();
        byte[] content = read(list);
        catalog.io.deleteFile(list);
        catalog.owner = catalog.newNode(catalog.asRestored());

        get(Operation.LOAD_TABLE, Map.of());
        catalog.io.addFile(list, content);

        assertThat(catalog.load(NAME.name()).snapshots())
                .extracting(Snapshot::snapshotId)
                .contains(whole);
    }

    @Test
    void anUndropReachesAWholeTableBehindOneWhoseFilesAnEngineDeleted() {
        append();
        String whole = table.uuid().toString();
        recreate(2);
        DataFile purged = Lake.file(table);
        land(Prepared.append(table, purged));
        call(Operation.DROP_TABLE, "");
        catalog.io.deleteFile(purged.location());

        Reply undrop = call(Operation.UNDROP_TABLE, "");

        assertThat(undrop.status()).as(() -> TestCatalog.text(undrop)).isEqualTo(204);
        assertThat(catalog.load(NAME.name()).uuid()).isEqualTo(whole);
    }

    @Test
    void aRegisteredTableNamesNoLostStatistics() {
        land(setStatistics(2));
        catalog.io.deleteFile(table.statisticsFiles().getFirst().path());

        registerAgain();

        assertThat(catalog.load(NAME.name()).statisticsFiles()).isEmpty();
    }

    private Snapshot append() {
        return land(Prepared.append(table, Lake.file(table))).snapshot();
    }

    /** Storage shows two bytes, whatever the stated size. */
    private Prepared setStatistics(long statedSize) {
        String path = table.location() + "/metadata/1.stats";
        catalog.io.addFile(path, "{}".getBytes(UTF_8));
        var file = new GenericStatisticsFile(append().snapshotId(), path, statedSize, 1, List.of());
        return Prepared.of(
                table, it -> it.updateStatistics().setStatistics(file).commit());
    }

    private void breakLastMarker(String avroFile) {
        byte[] content = read(avroFile);
        content[content.length - 1] ^= 1;
        catalog.io.addFile(avroFile, content);
    }

    private byte[] read(String location) {
        try (InputStream in = catalog.io.newInputFile(location).newStream()) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
