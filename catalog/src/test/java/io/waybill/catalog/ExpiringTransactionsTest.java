package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Iceberg's expiry in a transaction deletes lists and manifests before the commit that builds on them is sent. */
@ParameterizedClass
@CsvSource({"1, false", "2, false", "2, true", "3, false", "3, true"})
class ExpiringTransactionsTest extends OnOneTable {
    @Parameter(0)
    int format;

    @Parameter(1)
    boolean isCold;

    private DataFile first;
    private DataFile second;

    @BeforeEach
    void appendTwo() {
        recreate(format);
        first = file(table);
        second = file(table);
        land(Prepared.append(table, first));
        assertThat(call(Operation.APPEND, appendOf(second)).status()).isEqualTo(200);
        table.refresh();
    }

    @Test
    void oneAppendLands() {
        DataFile added = file(table);

        assertLands(Prepared.append(table, added), first, second, added);
    }

    @Test
    void severalAppendsLandAndTheirFilesAreGuarded() {
        DataFile early = file(table);
        DataFile late = file(table);

        assertLands(Prepared.append(table, early).then(append(late)), first, second, early, late);

        for (DataFile live : List.of(first, early, late)) {
            assertThat(call(Operation.APPEND, appendOf(live)).status()).isEqualTo(422);
        }
        land(Prepared.append(table, file(table)));
    }

    @Test
    void aDeleteWhoseParentsManifestIsGoneLands() {
        assertLands(Prepared.of(table, delete(first)), second);
    }

    @Test
    void aMixOfExpiredStepsLands() {
        DataFile brief = file(table);
        DataFile compacted = file(table);
        DataFile late = file(table);
        Prepared steps = Prepared.append(table, brief)
                .then(compact(first, compacted))
                .then(delete(brief))
                .then(ExpiringTransactionsTest::regroup)
                .then(append(late));

        assertLands(steps, second, compacted, late);
        assertThat(call(Operation.APPEND, appendOf(first)).status()).isEqualTo(422);
    }

    @Test
    void aStepAfterTheExpiryLands() {
        DataFile early = file(table);
        Prepared steps = Prepared.append(table, early)
                .then(append(file(table)))
                .then(ExpiringTransactionsTest::expire)
                .then(delete(early));

        TestCatalog.metadata(send(steps));

        table.refresh();
        assertThat(Lake.live(table, "main")).hasSize(3).doesNotContain(early.location());
    }

    @Test
    void anExpiredStepCannotAddACompactedFileForTheNextToCompactAgain() {
        DataFile compacted = file(table);
        land(Prepared.of(table, compact(first, compacted)));
        table.manageSnapshots()
                .createTag("kept", table.currentSnapshot().snapshotId())
                .commit();

        send(Prepared.append(table, first).then(compact(first, file(table))).then(ExpiringTransactionsTest::expire));

        table.refresh();
        assertThat(Lake.live(table, "main")).containsExactlyInAnyOrder(second.location(), compacted.location());
    }

    @Test
    void theRerunOfAnAppendAndItsCompactionIsRefused() {
        DataFile brief = file(table);
        DataFile compacted = file(table);
        assertLands(Prepared.append(table, brief).then(compact(brief, compacted)), first, second, compacted);
        catalog.io.addFile(brief.location(), new byte[1]);

        assertRefused(Prepared.append(table, brief).then(compact(brief, file(table))), 422);
    }

    @Test
    void aFileThatAnExpiredStepDeletedMayBeWrittenAndAddedAgain() {
        DataFile late = file(table);
        assertLands(Prepared.of(table, delete(first)).then(append(late)), second, late);
        catalog.io.addFile(first.location(), new byte[1]);

        assertLands(Prepared.append(table, first), first, second, late);
    }

    @Test
    void anAppendLandsOnATableThatWasJustRegistered() {
        registerAgain();
        table.refresh();
        DataFile added = file(table);

        assertLands(Prepared.append(table, added), first, second, added);

        assertThat(call(Operation.APPEND, appendOf(first)).status()).isEqualTo(422);
    }

    @Test
    void aLiveFileIsNotAddedAgainToATableThatWasJustRegistered() {
        registerAgain();
        table.refresh();

        assertRefused(Prepared.append(table, first), 422);
    }

    @Test
    void aResendChangesNothing() {
        DataFile early = file(table);
        DataFile late = file(table);
        Prepared steps = Prepared.append(table, early).then(append(late));
        assertLands(steps, first, second, early, late);

        TestCatalog.metadata(send(steps));

        Lake.assertHolds(table, first, second, early, late);
        assertThat(table.snapshots()).hasSize(1);
    }

    @Test
    void anExpiredStepsRunIsKnown() {
        Map<String, String> run = Map.of("spark.sql.streaming.queryId", "q", "spark.sql.streaming.epochId", "1");
        DataFile early = file(table);
        DataFile late = file(table);
        assertLands(Prepared.append(table, run, List.of(early)).then(append(late)), first, second, early, late);

        commit(Prepared.append(table, run, List.of(file(table))));

        Lake.assertHolds(table, first, second, early, late);
    }

    @Test
    void anExpiredStepCannotAddALiveFile() {
        assertRefused(Prepared.append(table, first).then(append(file(table))), 422);
    }

    @Test
    void anExpiredStepCannotAddAnOldLiveFileThoughTheManifestsWereRegrouped() {
        catalog.advance(Duration.ofDays(2));

        assertRefused(
                Prepared.append(table, first)
                        .then(ExpiringTransactionsTest::regroup)
                        .then(append(file(table))),
                422);
    }

    @Test
    void anExpiredStepCannotAddAMissingFile() {
        DataFile missing = file(table);
        catalog.io.deleteFile(missing.location());

        assertRefused(Prepared.append(table, missing).then(append(file(table))), 400);
    }

    /** At a 409 its sender could delete the file. */
    @Test
    void aLoserIsToldThatItsExpiredStepsFileIsLive() {
        DataFile shared = file(table);
        Prepared steps = Prepared.append(table, shared).then(append(file(table)));
        land(Prepared.append(table, shared));

        assertRefused(steps, 422);
    }

    @Test
    void aListThatLosesAFileIsRefused() throws IOException {
        Prepared steps = Prepared.append(table, file(table)).then(append(file(table)));
        Snapshot last = steps.snapshot();
        steps.then(ExpiringTransactionsTest::expire);
        List<Manifest> list = listOf(last);
        list.removeLast();
        write(last, list);

        assertThat(send(steps).status()).isEqualTo(409);
    }

    /** By its counts, readers would skip the manifest. */
    @Test
    void aListThatMiscountsAManifestIsPutRight() throws IOException {
        DataFile early = file(table);
        DataFile late = file(table);
        Prepared steps = Prepared.append(table, early).then(append(late));
        Snapshot last = steps.snapshot();
        steps.then(ExpiringTransactionsTest::expire);
        List<Manifest> list = listOf(last);
        list.set(1, list.get(1).measured(List.of(), list.get(1).length()));
        write(last, list);

        TestCatalog.metadata(send(steps));

        Lake.assertHolds(table, first, second, early, late);
        TestCatalog.metadata(send(steps));
    }

    @Test
    void aConfinedWritersTransactionLands() {
        DataFile early = file(table);
        DataFile late = file(table);
        Prepared steps = Prepared.append(table, early).then(append(late)).then(ExpiringTransactionsTest::expire);

        TestCatalog.metadata(sendConfined(steps));

        Lake.assertHolds(table, first, second, early, late);
    }

    @Test
    void aConfinedWritersExpiredStepCannotAddAForeignFile() {
        Table other = catalog.create("other", PartitionSpec.unpartitioned(), Map.of());
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        Prepared steps = Prepared.append(table, file(other))
                .then(draft -> draft.newAppend().appendFile(file(table)).commit())
                .then(append(file(table)))
                .then(ExpiringTransactionsTest::expire);

        assertThat(sendConfined(steps).status()).isEqualTo(403);
    }

    @Test
    void aConfinedWriterCannotListAForeignManifest() throws IOException {
        Table other = catalog.create("other", PartitionSpec.unpartitioned(), Map.of());
        other.newFastAppend().appendFile(file(other)).commit();
        Prepared steps = Prepared.append(table, file(table)).then(append(file(table)));
        Snapshot last = steps.snapshot();
        steps.then(ExpiringTransactionsTest::expire);
        List<Manifest> list = listOf(last);
        list.addAll(listOf(other.currentSnapshot()).stream()
                .map(it -> it.withFirstRowId(0L))
                .toList());
        write(last, list);

        assertThat(sendConfined(steps).status()).isEqualTo(403);
    }

    @Test
    void aConfinedWriterCannotPassAManifestOfForeignFilesOffAsTheBases() throws IOException {
        Table other = catalog.create("other", PartitionSpec.unpartitioned(), Map.of());
        Snapshot forged = Prepared.append(table, file(other)).snapshot();
        Prepared steps = Prepared.append(table, file(table));
        Snapshot last = steps.snapshot();
        List<Manifest> list = listOf(last);
        list.add(listOf(forged).getFirst());
        steps.then(ExpiringTransactionsTest::expire);
        write(last, list);

        assertThat(sendConfined(steps).status()).isEqualTo(isCold ? 403 : 409);
    }

    @Test
    void aStepThatStaysStillNeedsItsList() {
        Prepared steps = Prepared.append(table, file(table));
        String list = steps.snapshot().manifestListLocation();
        steps.then(append(file(table)));
        catalog.io.deleteFile(list);

        assertThat(send(steps).status()).isEqualTo(400);
    }

    private void assertLands(Prepared steps, DataFile... live) {
        TestCatalog.metadata(send(steps.then(ExpiringTransactionsTest::expire)));
        Lake.assertHolds(table, live);
    }

    private void assertRefused(Prepared steps, int status) {
        Reply reply = send(steps.then(ExpiringTransactionsTest::expire));
        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(status);
    }

    private Reply send(Prepared steps) {
        if (isCold) {
            catalog.failOver();
        }
        return commit(steps);
    }

    private Reply sendConfined(Prepared steps) {
        if (isCold) {
            catalog.failOver();
        }
        return commitConfined(steps);
    }

    private List<Manifest> listOf(Snapshot snapshot) throws IOException {
        String location = snapshot.manifestListLocation();
        try (InputStream in = catalog.io.newInputFile(location).newStream()) {
            return new ArrayList<>(ManifestListReader.read(location, in.readAllBytes()));
        }
    }

    private void write(Snapshot snapshot, List<Manifest> list) {
        catalog.io.addFile(
                snapshot.manifestListLocation(), ManifestListWriter.write(format, SnapshotInfo.of(snapshot), list));
    }

    private static Consumer<Table> append(DataFile file) {
        return draft -> draft.newFastAppend().appendFile(file).commit();
    }

    private static Consumer<Table> delete(DataFile file) {
        return draft -> draft.newDelete().deleteFile(file).commit();
    }

    private static Consumer<Table> compact(DataFile input, DataFile output) {
        return draft -> draft.newRewrite()
                .validateFromSnapshot(draft.currentSnapshot().snapshotId())
                .deleteFile(input)
                .addFile(output)
                .commit();
    }

    private static void regroup(Table draft) {
        draft.rewriteManifests().clusterBy(_ -> 0).commit();
    }

    private static void expire(Table draft) {
        draft.expireSnapshots().expireOlderThan(Long.MAX_VALUE).retainLast(1).commit();
    }
}
