package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A search finds a lost manifest that only the middle of a history names, without reading every list of a whole table. */
class LostManifestsTest extends OnOneTable {

    @Test
    void aManifestThatALaterAppendMergedAwayIsFound() {
        mergeEvery(4);
        table.newAppend().appendFile(Lake.file(table)).commit();
        table.newAppend().appendFile(Lake.file(table)).commit();
        String lost = manifestsOf(table.currentSnapshot()).findFirst().orElseThrow();
        IntStream.range(0, 4)
                .forEach(_ -> table.newAppend().appendFile(Lake.file(table)).commit());

        loseAndRestore(lost);

        assertThat(snapshots().flatMap(this::manifestsOf)).doesNotContain(lost);
        assertThat(table.snapshots()).hasSize(3);
    }

    @Test
    void aManifestOfDeletedEntriesThatALaterAppendDroppedIsFound() {
        DataFile file = Lake.file(table);
        table.newAppend().appendFile(file).commit();
        table.newDelete().deleteFile(file).commit();
        String lost = manifestsOf(table.currentSnapshot()).findFirst().orElseThrow();
        table.newFastAppend().appendFile(Lake.file(table)).commit();
        table.newAppend().appendFile(Lake.file(table)).commit();

        loseAndRestore(lost);

        assertThat(table.snapshots()).containsExactly(table.currentSnapshot());
    }

    static IntStream seeds() {
        return IntStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noLoadNamesAManifestThatARandomHistoryHasLost(int seed) {
        Random random = new Random(seed);
        mergeEvery(2 + random.nextInt(5));
        for (int i = 0; i < 20; i++) {
            DataFile file = Lake.file(table);
            switch (random.nextInt(3)) {
                case 0 -> table.newAppend().appendFile(file).commit();
                case 1 -> table.newFastAppend().appendFile(file).commit();
                default -> appendThroughTheCatalog(file);
            }
            List<Snapshot> all = snapshots().toList();
            switch (random.nextInt(10)) {
                case 0 -> table.newDelete().deleteFile(file).commit();
                case 1 ->
                    table.manageSnapshots()
                            .setCurrentSnapshot(
                                    all.get(random.nextInt(all.size())).snapshotId())
                            .commit();
                default -> {}
            }
        }
        List<String> manifests =
                snapshots().flatMap(this::manifestsOf).distinct().toList();
        String lost = manifests.get(random.nextInt(manifests.size()));
        table.rewriteManifests().clusterBy(_ -> 0).commit();

        loseAndRestore(lost);

        assertThat(snapshots().flatMap(this::manifestsOf)).doesNotContain(lost);
    }

    @Test
    void aWholeChainOfAppendsHasFewOfItsListsRead() {
        mergeEvery(50);
        IntStream.range(0, 300).forEach(_ -> appendThroughTheCatalog(Lake.file(table)));
        List<String> lists = snapshots().map(Snapshot::manifestListLocation).toList();
        catalog.reads.clear();

        restore();

        // This storage cannot list, so each list is asked for by name once.
        assertThat(catalog.reads).filteredOn(lists::contains).hasSizeBetween(300, 330);
        assertThat(table.snapshots()).hasSize(300);
    }

    private void appendThroughTheCatalog(DataFile file) {
        assertThat(call(Operation.APPEND, appendOf(file)).status()).isEqualTo(200);
        table.refresh();
    }

    private void mergeEvery(int manifests) {
        table.updateProperties()
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "" + manifests)
                .commit();
    }

    private Stream<Snapshot> snapshots() {
        return StreamSupport.stream(table.snapshots().spliterator(), false);
    }

    private Stream<String> manifestsOf(Snapshot snapshot) {
        return snapshot.allManifests(catalog.io).stream().map(ManifestFile::path);
    }

    private void loseAndRestore(String file) {
        catalog.io.deleteFile(file);
        restore();
    }

    private void restore() {
        catalog.owner = catalog.newNode(catalog.asRestored());
        giveUpBrokenSnapshots();
        table.refresh();
    }
}
