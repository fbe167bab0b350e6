package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.tables.cleanup.HistoryWalk;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.memory.WorkingMemory;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that comes back loses the older snapshots whose files are gone, once an operator accepts that. */
class BrokenSnapshotsTest extends OnOneTable {
    private static final String OFFSETS = "kafka.connect.offsets.control.group";
    private static final Map<String, String> EPOCH =
            Map.of("spark.sql.streaming.queryId", "query", "spark.sql.streaming.epochId", "1");

    @ParameterizedTest
    @CsvSource({"register, true", "register, false", "undrop, true", "undrop, false", "restore, true", "restore, false"
    })
    void anOldestSnapshotThatLacksItsListOrAManifestGoesAlone(String how, boolean list) {
        Snapshot broken = append(Map.of());
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        Snapshot after = table.currentSnapshot();
        List<Long> later = IntStream.range(0, 5)
                .mapToObj(_ -> append(Map.of()).snapshotId())
                .toList();
        catalog.io.deleteFile(list ? broken.manifestListLocation() : ownManifest(broken));

        bringBack(how);

        assertThat(table.snapshots())
                .extracting(Snapshot::snapshotId)
                .hasSize(6)
                .contains(after.snapshotId())
                .containsAll(later);
        append(Map.of());
        assertThat(Lake.live(table, "main")).hasSize(7);
    }

    /** Before 1.10, Iceberg's expiry deletes the live files of a snapshot that a gap has cut off from main. */
    @ParameterizedTest
    @ValueSource(strings = {"register", "undrop", "restore"})
    void noGapIsLeftInTheHistory(String how) {
        Snapshot first = append(Map.of());
        Snapshot whole = append(Map.of());
        Snapshot middle = append(Map.of());
        append(Map.of());
        List.of(first, middle).forEach(it -> catalog.io.deleteFile(it.manifestListLocation()));

        bringBack(how);

        assertThat(table.snapshot(whole.snapshotId())).isNull();
        assertThat(table.snapshots()).containsExactly(table.currentSnapshot());
    }

    @ParameterizedTest
    @ValueSource(strings = {"register", "undrop", "restore"})
    void aBrokenSnapshotThatWasRolledBackTakesNoneOfMainsAlong(String how) {
        append(Map.of());
        Snapshot kept = append(Map.of());
        Snapshot abandoned = append(Map.of());
        table.manageSnapshots().rollbackTo(kept.snapshotId()).commit();
        append(Map.of());
        catalog.io.deleteFile(abandoned.manifestListLocation());

        bringBack(how);

        assertThat(table.snapshots()).hasSize(3);
        assertThat(SnapshotUtil.currentAncestorIds(table)).hasSize(3);
    }

    @Test
    void aSinkKeepsNoBrokenSnapshotThatWasRolledBack() {
        Snapshot last = append(Map.of(OFFSETS, "{\"0\": 7}"));
        Snapshot abandoned = append(Map.of());
        table.manageSnapshots().rollbackTo(last.snapshotId()).commit();
        catalog.io.deleteFile(abandoned.manifestListLocation());

        bringBack("undrop");

        assertThat(table.snapshots()).containsExactly(last);
    }

    @Test
    void aTagKeepsItsHistoryBehindABrokenSnapshot() {
        Snapshot first = append(Map.of());
        Snapshot tagged = append(Map.of());
        table.manageSnapshots().createTag("year-end", tagged.snapshotId()).commit();
        append(Map.of());
        Snapshot broken = append(Map.of());
        Snapshot head = append(Map.of());
        catalog.io.deleteFile(broken.manifestListLocation());

        bringBack("restore");

        assertThat(table.snapshots()).containsExactly(first, tagged, head);
    }

    @Test
    void aSnapshotThatLacksADataFileGoesThoughAnAbandonedChildKeptThatFile() {
        append(Map.of());
        DataFile file = Lake.file(table);
        long broken = land(Prepared.append(table, file)).snapshot().snapshotId();
        append(Map.of());
        table.manageSnapshots().rollbackTo(broken).commit();
        table.newDelete().deleteFile(file).commit();
        catalog.io.deleteFile(file.location());

        bringBack("restore");

        assertThat(table.snapshots()).containsExactly(table.currentSnapshot());
    }

    @Test
    void allTheOldestSnapshotsThatLackAManifestGo() {
        String manifest = ownManifest(append(Map.of()));
        IntStream.range(0, 5).forEach(_ -> append(Map.of()));
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        table.newAppend().appendFile(Lake.file(table)).commit();
        append(Map.of());
        catalog.io.deleteFile(manifest);

        bringBack("restore");

        assertThat(table.snapshots()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"register", "undrop"})
    void aListThatStorageRefusesKeepsNoTableFromComingBack(String how) {
        String archived = append(Map.of()).manifestListLocation();
        append(Map.of());
        catalog.beforeRead = location -> {
            if (location.equals(archived)) {
                throw new IllegalStateException("InvalidObjectState");
            }
        };

        bringBack(how);

        assertThat(table.snapshots()).hasSize(2);
        assertThat(Footprint.unknown(catalog.ledger.rows(), 1)).hasSize(how.equals("register") ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"InvalidObjectState, true, 200", "InvalidObjectState, false, 200", "SlowDown, true, 503"})
    void anUndropLandsWhateverStorageSaysAndOnlyAnArchivedTagIsPassedOver(String error, boolean list, int load) {
        archiveATag(error, list);
        call(Operation.DROP_TABLE, "");

        assertThat(call(Operation.UNDROP_TABLE, "").status()).isEqualTo(204);
        assertThat(get(Operation.LOAD_TABLE, Map.of()).status()).isEqualTo(load);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUndropStillLooksForTheOtherFiles(boolean list) {
        DataFile file = Lake.file(table);
        land(Prepared.append(table, file));
        archiveATag("InvalidObjectState", list);
        call(Operation.DROP_TABLE, "");
        catalog.io.deleteFile(file.location());

        assertThat(call(Operation.UNDROP_TABLE, "").status()).isEqualTo(422);
    }

    /** A register must know every live file of its refs, to keep the table from those that a purge is deleting. */
    @Test
    void aRegisterWaitsUntilStorageHasThawedATagsList() {
        archiveATag("InvalidObjectState", true);
        String body = "{\"name\": \"back\", \"metadata-location\": \"%s\"}"
                .formatted(catalog.load(NAME.name()).metadataFileLocation());

        assertThat(call(Operation.REGISTER_TABLE, body).status()).isEqualTo(503);

        catalog.unopenable.clear();
        assertThat(call(Operation.REGISTER_TABLE, body).status()).isEqualTo(200);
    }

    /** A failure that may pass is waited out, since the files of a sink's last commits are what shows their reruns. */
    @ParameterizedTest
    @CsvSource({"InvalidObjectState, 200, 200", "InvalidObjectState, 0, 503", "SlowDown, 200, 503"})
    void aRegisterPassesOverTheArchivedListOfAnOldFlinkCommit(String error, int days, int status) {
        String archived = append(Map.of(
                        "flink.job-id", "job", "flink.operator-id", "sink", "flink.max-committed-checkpoint-id", "1"))
                .manifestListLocation();
        append(Map.of());
        String file = catalog.load(NAME.name()).metadataFileLocation();
        call(Operation.DROP_TABLE, "");
        catalog.advance(Duration.ofDays(days));
        catalog.beforeRead = location -> {
            if (location.equals(archived)) {
                throw new IllegalStateException(error);
            }
        };

        Reply reply =
                call(Operation.REGISTER_TABLE, "{\"name\": \"back\", \"metadata-location\": \"%s\"}".formatted(file));

        assertThat(reply.status()).isEqualTo(status);
    }

    @ParameterizedTest
    @ValueSource(strings = {"register", "undrop"})
    void ofALongHistoryOfAppendsOnlyTheListsBeforeMergesAndOneIn256AreRead(String how) {
        for (int i = 0; i < 1001; i++) {
            assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status())
                    .isEqualTo(200);
        }
        List<Snapshot> history = catalog.load(NAME.name()).snapshots();
        int[] manifests = history.stream()
                .mapToInt(it -> it.allManifests(catalog.io).size())
                .toArray();
        IntStream.range(1, 1000)
                .filter(i -> i % 256 != 0 && manifests[i + 1] > manifests[i])
                .forEach(i -> catalog.unopenable.put(history.get(i).manifestListLocation(), "It was opened"));
        assertThat(catalog.unopenable).hasSizeGreaterThan(950);

        bringBack(how);

        assertThat(table.snapshots()).hasSize(1001);
        assertThat(Footprint.unknown(catalog.ledger.rows(), 1)).hasSize(how.equals("register") ? 1 : 0);
    }

    /** The second and third lists are read together, and the second holds the memory until the third has ended. */
    @Test
    void listsThatDoNotFitTogetherAreReadInTurn() {
        List<Snapshot> history =
                IntStream.range(0, 3).mapToObj(_ -> append(Map.of())).toList();
        CountDownLatch taken = new CountDownLatch(1);
        CountDownLatch tried = new CountDownLatch(1);
        catalog.beforeRead = location -> {
            if (location.equals(history.get(1).manifestListLocation())) {
                Reservation.take(10 << 20);
                taken.countDown();
                Uninterruptibles.awaitUninterruptibly(tried);
            } else if (location.equals(history.get(2).manifestListLocation())) {
                Uninterruptibles.awaitUninterruptibly(taken);
                try {
                    Reservation.take(10 << 20);
                } finally {
                    tried.countDown();
                }
            }
        };
        Warehouse warehouse = new Warehouse(
                catalog.io, List.of(catalog.warehouse), true, new Parallel(Platform.system()), () -> false);

        HistoryWalk walk = new WorkingMemory(16 << 20)
                .run(() -> HistoryWalk.readSome(history.stream().map(SnapshotInfo::of), warehouse, (_, _) -> {}));

        assertThat(walk.hasSkippedAny()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"register", "undrop", "restore"})
    void theRunOfABrokenSnapshotDoesNotLandAgain(String how) {
        Snapshot run = append(EPOCH);
        append(Map.of());
        catalog.io.deleteFile(run.manifestListLocation());
        bringBack(how);
        assertThat(table.snapshots()).hasSize(1);

        commit(Prepared.append(table, EPOCH, Lake.files(table, 1)));

        table.refresh();
        assertThat(Lake.live(table, "main")).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"register", "undrop", "restore"})
    void everySinkFindsItsPositionThoughTheBrokenSnapshotsOnItsWayAreGone(String how) {
        Map<String, String> flink =
                Map.of("flink.job-id", "job", "flink.operator-id", "sink", "flink.max-committed-checkpoint-id", "3");
        Snapshot first = append(Map.of(OFFSETS, "{\"0\": 7}"));
        append(flink);
        Snapshot last = append(Map.of(OFFSETS, "{\"0\": 8}"));
        Snapshot between = append(Map.of());
        Snapshot head = append(Map.of());
        List.of(first, last, between).forEach(it -> catalog.io.deleteFile(it.manifestListLocation()));

        bringBack(how);

        assertThat(table.snapshots()).hasSize(3).startsWith(head).allMatch(this::hasItsList);
        assertThat(lastSummaryWith(OFFSETS)).containsEntry(OFFSETS, "{\"0\": 8}");
        assertThat(lastSummaryWith("flink.job-id")).containsAllEntriesOf(flink);
        assertThat(table.newIncrementalAppendScan()
                        .fromSnapshotExclusive(head.snapshotId())
                        .planFiles())
                .isEmpty();
        assertThat(table.currentSnapshot().summary()).containsEntry("total-data-files", "5");
        assertThat(Lake.live(table, "main")).hasSize(5);
    }

    @Test
    void expiryKeepsTheSnapshotThatHasTakenOverASinksPosition() {
        Snapshot last = append(Map.of(OFFSETS, "{\"0\": 8}"));
        Snapshot head = append(Map.of());
        catalog.io.deleteFile(last.manifestListLocation());
        bringBack("undrop");
        append(Map.of());
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "60000")
                .commit();

        catalog.advance(Duration.ofDays(2));
        catalog.owner.sweep(_ -> true);

        table.refresh();
        assertThat(table.snapshots()).doesNotContain(last, head);
        assertThat(lastSummaryWith(OFFSETS)).containsEntry(OFFSETS, "{\"0\": 8}");
    }

    /** Nothing can be built on such a head, and a sink that finds no position would add its rows again. */
    @Test
    void aSinkKeepsItsBrokenWayBackFromAHeadWhoseListIsArchived() {
        Snapshot last = append(Map.of(OFFSETS, "{\"0\": 8}"));
        Snapshot head = append(Map.of());
        catalog.io.deleteFile(last.manifestListLocation());
        catalog.unopenable.put(head.manifestListLocation(), "InvalidObjectState");

        bringBack("restore");

        assertThat(table.snapshots()).containsExactly(last, head);
    }

    @ParameterizedTest
    @ValueSource(strings = {"register", "undrop", "restore"})
    void aSinkStillFindsItsLastCommitOnMainWhenALaterOneWasRolledBack(String how) {
        Snapshot last = append(Map.of(OFFSETS, "{\"0\": 7}"));
        Snapshot between = append(Map.of());
        Snapshot head = append(Map.of());
        append(Map.of(OFFSETS, "{\"0\": 8}"));
        table.manageSnapshots().rollbackTo(head.snapshotId()).commit();
        catalog.io.deleteFile(between.manifestListLocation());

        bringBack(how);

        assertThat(table.snapshots()).contains(head).doesNotContain(last).allMatch(this::hasItsList);
        assertThat(lastSummaryWith(OFFSETS)).containsEntry(OFFSETS, "{\"0\": 7}");
    }

    @Test
    void aSinkKeepsNoBrokenSnapshotOfABranchThatLacksItsCommits() {
        Snapshot fork = append(Map.of());
        Snapshot last = append(Map.of(OFFSETS, "{\"0\": 7}"));
        table.manageSnapshots().createBranch("sink", last.snapshotId()).commit();
        table.manageSnapshots().rollbackTo(fork.snapshotId()).commit();
        Snapshot broken = append(Map.of());
        Snapshot head = append(Map.of());
        catalog.io.deleteFile(broken.manifestListLocation());

        bringBack("restore");

        assertThat(table.snapshots()).containsExactly(fork, last, head);
    }

    /** The catalog's expiry deletes its own manifests, and no list that a writer wrote. */
    @Test
    void aRestoredClusterServesNoTableWhoseCurrentSnapshotLacksAManifest() {
        append(Map.of());
        catalog.io.deleteFile(ownManifest(append(Map.of())));
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner = catalog.newNode(catalog.asRestored());
        catalog.owner.sweep(_ -> true);

        assertThat(get(Operation.LOAD_TABLE, Map.of()).status()).isEqualTo(422);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredTableTakesNoSnapshotUntilItsManifestIsBack(boolean standard) throws IOException {
        String manifest = ownManifest(append(Map.of()));
        append(Map.of());
        Prepared prepared = Prepared.append(table, Lake.file(table));
        String append = appendOf(Lake.file(table)).toString();
        IntSupplier send = () -> (standard ? commit(prepared) : call(Operation.APPEND, append)).status();
        byte[] content = catalog.io.newInputFile(manifest).newStream().readAllBytes();
        catalog.io.deleteFile(manifest);
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner = catalog.newNode(catalog.asRestored());

        assertThat(send.getAsInt()).isEqualTo(503);
        assertThat(get(Operation.LOAD_TABLE, Map.of()).status()).isEqualTo(422);

        catalog.io.addFile(manifest, content);
        assertThat(send.getAsInt()).isEqualTo(200);
    }

    @Test
    void aRestoredTableThatLacksOnlyItsMetadataFileGetsANewOne() {
        append(Map.of());
        catalog.io.deleteFile(catalog.load(NAME.name()).metadataFileLocation());

        bringBack("restore");

        assertThat(TableMetadataParser.read(
                                catalog.io, catalog.load(NAME.name()).metadataFileLocation())
                        .snapshots())
                .hasSize(1);
    }

    @Test
    void aTableThatHasLostItsCurrentSnapshotKeepsItsHistoryForWhenItsFilesComeBack() throws IOException {
        Snapshot first = append(Map.of());
        IntStream.range(0, 4).forEach(_ -> append(Map.of()));
        String list = append(Map.of()).manifestListLocation();
        byte[] bytes = catalog.io.newInputFile(list).newStream().readAllBytes();
        byte[] firstBytes = catalog.io
                .newInputFile(first.manifestListLocation())
                .newStream()
                .readAllBytes();
        catalog.io.deleteFile(first.manifestListLocation());
        catalog.io.deleteFile(list);
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner = catalog.newNode(catalog.asRestored());
        catalog.owner.sweep(_ -> true);

        catalog.io.addFile(list, bytes);
        catalog.io.addFile(first.manifestListLocation(), firstBytes);

        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(6);
    }

    @Test
    void aRestoredTableIsRefusedUntilTheLossOfItsBrokenSnapshotIsAccepted() {
        Snapshot broken = append(Map.of());
        append(Map.of());
        catalog.io.deleteFile(broken.manifestListLocation());
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner = catalog.newNode(catalog.asRestored());

        catalog.owner.sweep(_ -> true);
        Reply refused = get(Operation.LOAD_TABLE, Map.of());
        assertThat(refused.status()).isEqualTo(422);
        assertThat(TestCatalog.text(refused)).contains(broken.manifestListLocation(), "table accept");
        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(503);
        catalog.advance(Duration.ofMinutes(1));
        catalog.ledger.sync().join();
        catalog.owner = catalog.newNode(catalog.asRestored()); // A new doubt, as at a takeover.

        call(Operation.ACCEPT_TABLE, "");
        assertThat(catalog.load(NAME.name()).snapshot(broken.snapshotId())).isNull();
    }

    @Test
    void aRegisterExpiresNothingUnasked() {
        String list = append(Map.of()).manifestListLocation();
        append(Map.of());
        catalog.io.deleteFile(list);

        Reply refused = catalog.register(NAME.name(), unregisterTheTable());

        assertThat(refused.status()).isEqualTo(400);
        assertThat(TestCatalog.text(refused)).contains(list, "accept-loss=true");
    }

    @Test
    void aRestoredClustersFirstLoadNamesNoMissingMetadataFile() {
        append(Map.of());
        String file = catalog.load(NAME.name()).metadataFileLocation();
        catalog.io.deleteFile(file);
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner = catalog.newNode(catalog.asRestored());

        assertThat(catalog.load(NAME.name()).metadataFileLocation()).isNotEqualTo(file);
    }

    @Test
    void aSnapshotThatLacksOnlyADataFileGoes() {
        DataFile file = Lake.file(table);
        long broken = land(Prepared.append(table, file)).snapshot().snapshotId();
        table.newDelete().deleteFile(file).commit();
        catalog.io.deleteFile(file.location());

        bringBack("register");

        assertThat(table.snapshot(broken)).isNull();
    }

    @Test
    void aBrokenSnapshotThatFollowsAWholeOneGoes() {
        append(Map.of());
        Snapshot broken = append(Map.of());
        append(Map.of());
        catalog.io.deleteFile(broken.manifestListLocation());

        bringBack("register");

        assertThat(table.snapshot(broken.snapshotId())).isNull();
    }

    @Test
    void anArchivedHeadKeepsNoTableWithABrokenSnapshotFromBeingUndropped() {
        Snapshot broken = append(Map.of());
        Snapshot head = append(Map.of());
        call(Operation.DROP_TABLE, "");
        catalog.io.deleteFile(broken.manifestListLocation());
        catalog.unopenable.put(head.manifestListLocation(), "InvalidObjectState");

        assertThat(call(Operation.UNDROP_TABLE, "").status()).isEqualTo(204);
        giveUpBrokenSnapshots();
        assertThat(catalog.load(NAME.name()).snapshots()).containsExactly(head);
    }

    private Snapshot append(Map<String, String> summary) {
        land(Prepared.append(table, summary, Lake.files(table, 1)));
        return table.currentSnapshot();
    }

    private boolean hasItsList(Snapshot snapshot) {
        return catalog.io.newInputFile(snapshot.manifestListLocation()).exists();
    }

    /** Walks back from main's head, as a sink does. */
    private Map<String, String> lastSummaryWith(String key) {
        return Iterables.find(
                        SnapshotUtil.currentAncestors(table), it -> it.summary().containsKey(key))
                .summary();
    }

    private void archiveATag(String error, boolean list) {
        Snapshot tagged = append(Map.of());
        String archived = list ? tagged.manifestListLocation() : ownManifest(tagged);
        table.manageSnapshots().createTag("year-end", tagged.snapshotId()).commit();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.advance(Duration.ofDays(200));
        catalog.unopenable.put(archived, error);
    }

    private String ownManifest(Snapshot snapshot) {
        return snapshot.allManifests(catalog.io).stream()
                .filter(manifest -> manifest.snapshotId() == snapshot.snapshotId())
                .findFirst()
                .orElseThrow()
                .path();
    }

    private void bringBack(String how) {
        switch (how) {
            case "register" -> registerAgainAcceptingLoss();
            case "undrop" -> {
                call(Operation.DROP_TABLE, "");
                assertThat(call(Operation.UNDROP_TABLE, "").status()).isEqualTo(204);
            }
            default -> {
                catalog.advance(Duration.ofMinutes(1));
                catalog.owner = catalog.newNode(catalog.asRestored());
                catalog.owner.sweep(_ -> true);
            }
        }
        giveUpBrokenSnapshots();
        table.refresh();
    }
}
