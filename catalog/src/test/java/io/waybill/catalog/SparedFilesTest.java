package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.waybill.catalog.names.Footprints;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Uuids;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Garbage;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a purge or an expiry must leave, and what an undrop or a register must find. */
class SparedFilesTest extends OnOneTable {
    private final Table old = catalog.create("old", PartitionSpec.unpartitioned(), Map.of());
    private final DataFile shared = Lake.file(old);
    private final DataFile own = Lake.file(old);

    @BeforeEach
    void fill() {
        old.newFastAppend().appendFile(shared).appendFile(own).commit();
        land(Prepared.append(table, Lake.file(table)));
        Footprints.complete(catalog.ledger);
        Footprints.survey(catalog.ledger, warehouse(), Duration.ofMinutes(5));
    }

    @Test
    void aSurveyThatAnExpiryOvertakesAsksForARetryAndLeavesItsTableMarked() {
        long first = table.currentSnapshot().snapshotId();
        table.updateStatistics()
                .setStatistics(new GenericStatisticsFile(first, shared.location(), 1, 1, List.of()))
                .commit();
        land(Prepared.append(table, Lake.file(table)));
        long tableId = Names.tableId(catalog.ledger.rows().get(Names.key(NAME)));
        byte[] mark = Footprint.unknownKey(tableId);
        Overlay rows = new Overlay(catalog.ledger.rows(), List.of());
        Footprint.addUnknown(rows, tableId);
        catalog.ledger
                .propose(new Command(null, List.of(), List.copyOf(rows.edits().all())))
                .join();
        WatchedNode surveyor = new WatchedNode(catalog);
        surveyor.beforeReading = () -> {
            // It has read the table's head twice, and now turns to the lists of that version.
            if (surveyor.readings.get() == 3) {
                table.expireSnapshots()
                        .expireSnapshotId(first)
                        .deleteWith(_ -> {})
                        .commit();
            }
        };

        assertThatThrownBy(() -> Footprints.survey(surveyor.ledger, warehouse(), Duration.ofMinutes(5)))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("Try again");
        assertThat(catalog.ledger.rows().get(mark)).isNotNull();

        assertThat(Footprints.survey(surveyor.ledger, warehouse(), Duration.ofMinutes(5)))
                .isTrue();
        assertThat(catalog.ledger.rows().get(mark)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"committed", "registered", "committed before an upgrade"})
    void aPurgeSparesAnotherTablesStatistics(String how) {
        long snapshot = table.currentSnapshot().snapshotId();
        table.updateStatistics()
                .setStatistics(new GenericStatisticsFile(snapshot, shared.location(), 1, 1, List.of()))
                .commit();
        if (how.equals("registered")) {
            String file = catalog.load(NAME.name()).metadataFileLocation();
            call(Operation.DROP_TABLE, "");
            sweepAfter(Duration.ofHours(26));
            TestCatalog.metadata(register(file));
        } else if (how.endsWith("upgrade")) {
            List<Edit> oldIndex = List.of(
                    new Edit.DeleteRange(new byte[] {'L'}, new byte[] {'M'}),
                    new Edit.Put(new byte[] {'L'}, new byte[0]));
            catalog.ledger.propose(new Command(null, List.of(), oldIndex)).join();
        }

        purgeOld();

        assertThat(catalog.files).contains(shared.location());
        assertOldIsErased();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPurgeSparesWhatANeighbourMayNameInAFileThatItHasLost(boolean isList) throws IOException {
        land(Prepared.append(table, shared));
        Snapshot head = table.currentSnapshot();
        catalog.io.deleteFile(
                isList ? head.manifestListLocation() : listOf(head).getFirst().path());

        purgeOld();

        assertThat(catalog.files).contains(shared.location());
    }

    @Test
    void aPurgeBesideABackupSparesANeighbourThatIsDroppedWithoutOne() {
        dropBothAroundABackup();

        assertThat(catalog.files).contains(shared.location());
    }

    @Test
    void aPurgeBesideABackupSparesADroppedNeighbourThatHasLostASnapshot() {
        long first = table.currentSnapshot().snapshotId();
        land(Prepared.append(table, Lake.file(table)));
        table.expireSnapshots().expireSnapshotId(first).commit();

        dropBothAroundABackup();

        assertThat(catalog.files).contains(shared.location());
    }

    private void dropBothAroundABackup() {
        land(Prepared.append(table, shared));
        catalog.get(catalog.owner, Operation.DROP_TABLE, "old", Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofHours(12));
        BackupHolds.around(catalog.ledger, () -> {});
        call(Operation.DROP_TABLE, "");
        sweepAfter(Duration.ofHours(14));
        for (int night = 0; night < 3; night++) {
            catalog.advance(Duration.ofHours(13));
            BackupHolds.around(catalog.ledger, () -> {});
            sweepAfter(Duration.ofHours(2));
            sweepAfter(Duration.ofHours(2));
        }
    }

    @Test
    void aPurgeSparesADirectoryThatAnErasedTableOnceShared() {
        land(Prepared.append(table, shared));
        call(Operation.DROP_TABLE, "");
        sweepAfter(Duration.ofHours(26));

        purgeOld();

        assertThat(catalog.files).contains(shared.location(), own.location());
        assertOldIsErased();
    }

    @Test
    void aPurgeReadsNoFileOfANeighbourAndDeletesInTheDirectoriesThatItNeverShared() {
        DataFile apart = catalog.newFile(0);
        catalog.create("apart", Map.of("write.data.path", catalog.warehouse + "/data"))
                .newFastAppend()
                .appendFile(apart)
                .commit();
        Table neighbour = catalog.create("neighbour", Map.of());
        neighbour.newFastAppend().appendFile(catalog.newFile(0)).commit();
        String list = catalog.load("apart").currentSnapshot().manifestListLocation();
        catalog.get(catalog.owner, Operation.DROP_TABLE, "apart", Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofHours(26));
        catalog.reads.clear();

        catalog.owner.sweep(Chore.DROPS, _ -> true);

        assertThat(catalog.files).contains(apart.location()).doesNotContain(list);
        assertThat(catalog.reads).noneMatch(file -> file.startsWith(neighbour.location()));
    }

    /** That release left no trace of a neighbour that it had erased, except for this row. */
    @Test
    void aPurgeThatAnEarlierReleasePostponedDeletesNothing() {
        long id = Names.tableId(catalog.ledger.rows().get(Names.key(TableIdentifier.of(TestCatalog.NAMESPACE, "old"))));
        Edit postponed = new Edit.Put(RowKind.DROPPED_AT.of(id).tag('p').pack(), new byte[] {1});
        catalog.ledger.propose(new Command(null, List.of(), List.of(postponed))).join();

        purgeOld();

        assertThat(catalog.files).contains(own.location());
        assertOldIsErased();
    }

    @Test
    void expiryStillDeletesForATableThatWasRegisteredOverItself() {
        registerAgain();
        sweepAfter(Duration.ofHours(26));
        call(Operation.APPEND, appendOf(Lake.file(table)));
        String list = catalog.load(NAME.name()).currentSnapshot().manifestListLocation();
        call(Operation.APPEND, appendOf(Lake.file(table)));
        catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"waybill.expire.enabled\": \"true\"}}");

        sweepAfter(Duration.ofDays(6));
        sweepAfter(Duration.ofHours(2));

        assertThat(catalog.files).doesNotContain(list);
    }

    @Test
    void aPurgeSparesStatisticsThatANeighbourHadInABackup() {
        long snapshot = table.currentSnapshot().snapshotId();
        table.updateStatistics()
                .setStatistics(new GenericStatisticsFile(snapshot, shared.location(), 1, 1, List.of()))
                .commit();
        catalog.get(catalog.owner, Operation.DROP_TABLE, "old", Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofHours(12));
        BackupHolds.around(catalog.ledger, () -> {});
        table.updateStatistics().removeStatistics(snapshot).commit();

        sweepAfter(Duration.ofHours(14));

        assertThat(catalog.files).contains(shared.location());
    }

    @Test
    void aPurgeSparesWhatARegisteredTableMayNameInAManifestOutsideTheWarehouse() {
        SnapshotInfo snapshot = SnapshotInfo.of(table.currentSnapshot());
        Manifest outside = Manifest.unlisted("s3://elsewhere/" + UUID.randomUUID() + ".avro", 0, 0);
        byte[] list = ManifestListWriter.write(1, snapshot, List.of(outside));
        // A register admits one only in a snapshot that no ref names.
        land(Prepared.append(table, Lake.file(table)));
        String file = catalog.load(NAME.name()).metadataFileLocation();
        catalog.io.addFile(snapshot.manifestList(), list);
        TestCatalog.metadata(register(file));

        purgeOld();

        assertThat(catalog.files).contains(shared.location());
    }

    @Test
    void aPurgeSparesWhatAnEncryptedTableMayName() {
        recreate(3);
        call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [
                 {"action": "set-properties", "updates": {"encryption.key-id": "master"}},
                 {"action": "add-encryption-key", "encryption-key":
                  {"key-id": "k", "encrypted-by-id": "master", "encrypted-key-metadata": "AAAA"}}]}""");
        Prepared append = Prepared.append(table, shared);
        ObjectNode request = append.request();
        snapshotIn(request).put("key-id", "k");
        catalog.io.addFile(append.snapshot().manifestListLocation(), "AGS1".getBytes(UTF_8));
        assertThat(call(Operation.COMMIT_TABLE, request).status()).isEqualTo(200);

        purgeOld();

        assertThat(catalog.files).contains(shared.location());
    }

    @Test
    void slashesAreFoldedOnlyInALocalPath() {
        assertThat(Locations.canonical("file:///lake/data//f")).isEqualTo("/lake/data/f");
        assertThat(Locations.canonical("/lake///data/f")).isEqualTo("/lake/data/f");
        assertThat(Locations.canonical("s3://lake/data//f")).isEqualTo("s3://lake/data//f");
    }

    @ParameterizedTest
    @EnumSource(names = {"DROP_TABLE", "UNREGISTER_TABLE"})
    void aDirectoryWhoseFilesStayIsNeverAllottedAgain(Operation leaving) {
        catalog.send(leaving, "old", "");
        sweepAfter(Duration.ofHours(26));

        String body = "{\"name\": \"new\", \"location\": \"%s\", \"schema\": %s}"
                .formatted(old.location(), SchemaParser.toJson(TestCatalog.SCHEMA));
        Caller confined =
                catalog.caller("eve", catalog.newKey(), null).with(new Clearance(List.of(), true, null, true, null));

        assertThat(catalog.owner
                        .handle(catalog.request(Operation.CREATE_TABLE, "", body, confined))
                        .status())
                .isEqualTo(403);
    }

    @Test
    void expirySparesAForeignManifestThatAWriterPutIntoItsOwnListAfterwards() throws IOException {
        Table victim = catalog.create("victim", PartitionSpec.unpartitioned(), Map.of());
        catalog.send(Operation.APPEND, "victim", appendOf(Lake.file(victim)).toString());
        List<Manifest> theirs = listOf(catalog.load("victim").currentSnapshot());
        // Or no commit would build on that list.
        Overlay rows = new Overlay(catalog.ledger.rows(), List.of());
        Footprint.addUnreadable(rows, Names.tableId(catalog.ledger.rows().get(Names.key(NAME))));
        catalog.ledger
                .propose(new Command(null, List.of(), List.copyOf(rows.edits().all())))
                .join();
        Snapshot head = table.currentSnapshot();
        catalog.io.addFile(
                head.manifestListLocation(),
                ManifestListWriter.write(
                        2,
                        SnapshotInfo.of(head),
                        Stream.concat(listOf(head).stream(), theirs.stream()).toList()));
        catalog.failOver();

        catalog.table(NAME.name(), "eve")
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        call(Operation.APPEND, appendOf(Lake.file(table)));
        table.refresh();
        table.updateProperties().set("waybill.expire.enabled", "true").commit();
        sweepAfter(Duration.ofDays(6));
        sweepAfter(Duration.ofHours(2));

        assertThat(catalog.files).contains(theirs.getFirst().path());
    }

    @Test
    void garbageThatTheFirstReleaseListedIsSparedForACopy() {
        TableMetadata copy = TestCatalog.metadata(register(catalog.load("old").metadataFileLocation()));
        catalog.send(Operation.DROP_TABLE, "old", "");
        sweepAfter(Duration.ofHours(26));
        String list = copy.currentSnapshot().manifestListLocation();
        Edit row = new Edit.Put(
                new Garbage(1, copy.uuid(), null, list).key(),
                new Packer().text(copy.uuid()).pack());
        catalog.ledger.propose(new Command(null, List.of(), List.of(row))).join();

        sweepAfter(Duration.ZERO);

        assertThat(catalog.files).contains(list);
    }

    @Test
    void neitherUndropNorRegisterBringsBackATableThatLacksADataFile() {
        String file = catalog.load("old").metadataFileLocation();
        catalog.send(Operation.DROP_TABLE, "old", "");
        catalog.io.deleteFile(own.location());

        assertThat(catalog.send(Operation.UNDROP_TABLE, "old", "").status()).isEqualTo(422);
        Reply registered = register(file);
        assertThat(registered.status()).isEqualTo(400);
        assertThat(TestCatalog.text(registered)).contains(own.location());
    }

    @Test
    void aRestoredClusterUndropsUntilItHasTakenOver() {
        Catalog node = restoredNode();
        catalog.get(catalog.owner, Operation.DROP_TABLE, "old", Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofDays(3));
        node.sweep(_ -> true);

        assertThat(node.handle(catalog.request(Operation.UNDROP_TABLE, "old", ""))
                        .status())
                .isEqualTo(204);
        Lake.assertHolds(old, shared, own);
    }

    @Test
    void theNewestBackupKeepsItsFiles() {
        call(Operation.APPEND, appendOf(Lake.file(table)));
        String list = catalog.load(NAME.name()).currentSnapshot().manifestListLocation();
        BackupHolds.around(catalog.ledger, () -> {});
        catalog.advance(Duration.ofSeconds(1));
        call(Operation.APPEND, appendOf(Lake.file(table)));
        table.refresh();
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1")
                .commit();
        purgeOld();
        sweepAfter(Duration.ofHours(2));
        assertThat(catalog.files).contains(list, own.location());

        BackupHolds.around(catalog.ledger, () -> {});
        sweepAfter(Duration.ofMinutes(30));
        assertThat(catalog.files).as("while the next is copied").contains(list, own.location());
        sweepAfter(Duration.ofHours(1));
        assertThat(catalog.files).doesNotContain(list, own.location());
    }

    @Test
    void aPurgeSparesWhatItsNeighbourNamedInTheNewestBackup() {
        table.newFastAppend().appendFile(shared).commit();
        catalog.get(catalog.owner, Operation.DROP_TABLE, "old", Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofSeconds(1));
        BackupHolds.around(catalog.ledger, () -> {});
        table.newDelete().deleteFile(shared).commit();
        table.newAppend().appendFile(Lake.file(table)).commit();
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(1)
                .cleanExpiredFiles(false)
                .commit();

        sweepAfter(Duration.ofHours(26));

        assertThat(catalog.files).contains(shared.location());
        sweepAfter(Duration.ofHours(24));
        assertThat(catalog.files).as("once the hold has ended").contains(shared.location());
    }

    @Test
    void aBackupHoldsDeletionsBackForTwoDaysAtMost() {
        BackupHolds.around(catalog.ledger, () -> {});
        purgeOld();
        sweepAfter(Duration.ofHours(24));

        assertThat(catalog.files).doesNotContain(own.location());
    }

    @Test
    void anUnregisteredTableKeepsItsFilesWhateverItsRetention() {
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("write.metadata.delete-after-commit.enabled", "true")
                .commit();
        IntStream.range(0, 3).forEach(_ -> call(Operation.APPEND, appendOf(Lake.file(table))));

        TableMetadata left = TestCatalog.metadata(call(Operation.UNREGISTER_TABLE, ""));
        IntStream.range(0, 3).forEach(_ -> sweepAfter(Duration.ofDays(6)));

        assertThat(catalog.files)
                .contains(left.metadataFileLocation())
                .containsAll(Lists.transform(left.snapshots(), Snapshot::manifestListLocation));
    }

    @Test
    void everyLiveFileOfALargeTableIsLookedFor() {
        List<DataFile> files =
                Stream.generate(() -> Lake.file(old)).limit(20_001).toList();
        AppendFiles append = old.newFastAppend();
        files.forEach(append::appendFile);
        append.commit();
        String metadata = catalog.load("old").metadataFileLocation();
        catalog.send(Operation.DROP_TABLE, "old", "");

        for (Supplier<Reply> bringBack : List.<Supplier<Reply>>of(
                () -> register(metadata), () -> catalog.send(Operation.UNDROP_TABLE, "old", ""))) {
            catalog.reads.clear();
            assertThat(bringBack.get().status()).isIn(200, 204);
            assertThat(Set.copyOf(catalog.reads).containsAll(Lists.transform(files, DataFile::location)))
                    .isTrue();
        }
    }

    @Test
    void aPurgeOfACopySparesATableThatLeftLongAgo() {
        TestCatalog.metadata(register(catalog.load("old").metadataFileLocation()));
        TableMetadata left = TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "old", ""));
        sweepAfter(Duration.ofHours(26));

        purge("copy");

        assertThat(catalog.files)
                .contains(own.location(), left.currentSnapshot().manifestListLocation());
        assertThat(Uuids.tables(catalog.ledger.rows(), left.uuid())).isEmpty();
    }

    @Test
    void anExpirySparesACopyThatLeftLongAgo() {
        call(Operation.APPEND, appendOf(Lake.file(table)));
        TestCatalog.metadata(register(catalog.load(NAME.name()).metadataFileLocation()));
        TableMetadata left = TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "copy", ""));
        sweepAfter(Duration.ofHours(26));

        call(Operation.APPEND, appendOf(Lake.file(table)));
        catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"waybill.expire.enabled\": \"true\"}}");
        sweepAfter(Duration.ofDays(6));
        sweepAfter(Duration.ofHours(2));

        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(1);
        assertThat(catalog.files).contains(left.currentSnapshot().manifestListLocation());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatLeftLongAgoStopsAPurgeOnlyIfTheyShareADirectory(boolean share) {
        table.newFastAppend().appendFile(Lake.file(share ? old : table)).commit();
        call(Operation.UNREGISTER_TABLE, "");
        sweepAfter(Duration.ofHours(26));

        purgeOld();

        assertThat(catalog.files.contains(own.location())).isEqualTo(share);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatLeftAndCameBackIsPurgedOnlyIfItHadBeenErasedMeanwhile(boolean erased) {
        TableMetadata left = TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "old", ""));
        sweepAfter(Duration.ofHours(erased ? 26 : 1));
        TestCatalog.metadata(register(left.metadataFileLocation()));
        sweepAfter(Duration.ofHours(26));

        purge("copy");

        assertThat(catalog.files.contains(own.location())).isEqualTo(!erased);
    }

    @Test
    void aRestoredClusterServesNoTableWhoseListIsGone() {
        String list = old.currentSnapshot().manifestListLocation();
        catalog.io.deleteFile(list);
        catalog.advance(Duration.ofMinutes(1));
        Catalog node = restoredNode();

        Reply refused = catalog.get(node, Operation.LOAD_TABLE, "old", Map.of());
        assertThat(refused.status()).isEqualTo(422);
        assertThat(TestCatalog.text(refused)).contains(list);
        TestCatalog.metadata(catalog.get(node, Operation.LOAD_TABLE, NAME.name(), Map.of()));
        catalog.io.addFile(list, new byte[1]);
        TestCatalog.metadata(catalog.get(node, Operation.LOAD_TABLE, "old", Map.of()));
    }

    @Test
    void garbageThatABackupHeldBackIsSparedForACopyThatHasLeft() {
        call(Operation.APPEND, appendOf(Lake.file(table)));
        TestCatalog.metadata(register(catalog.load(NAME.name()).metadataFileLocation()));
        BackupHolds.around(catalog.ledger, () -> {});
        call(Operation.APPEND, appendOf(Lake.file(table)));
        table.refresh();
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1")
                .commit();
        sweepAfter(Duration.ofMinutes(1));
        call(Operation.DROP_TABLE, "");
        catalog.advance(Duration.ofHours(2));
        TableMetadata left = TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "copy", ""));

        Stream.of(24, 2, 48).forEach(hours -> sweepAfter(Duration.ofHours(hours)));

        assertThat(catalog.files).contains(left.currentSnapshot().manifestListLocation());
    }

    @Test
    void aPurgeThatWasAskedForFirstSparesATableThatLeavesAfterIt() {
        TestCatalog.metadata(register(catalog.load("old").metadataFileLocation()));
        catalog.get(catalog.owner, Operation.DROP_TABLE, "copy", Map.of("purgeRequested", "true"));
        catalog.send(Operation.UNREGISTER_TABLE, "old", "");

        sweepAfter(Duration.ofHours(26));

        assertThat(catalog.files).contains(own.location());
    }

    private Catalog restoredNode() {
        long restoredAt =
                catalog.ledger.sync().thenApply(_ -> catalog.ledger.now()).join();
        return catalog.newNode(new RestoredLedger(catalog.ledger, restoredAt));
    }

    private List<Manifest> listOf(Snapshot snapshot) throws IOException {
        String location = snapshot.manifestListLocation();
        try (InputStream in = catalog.io.newInputFile(location).newStream()) {
            return ManifestListReader.read(location, in.readAllBytes());
        }
    }

    private Warehouse warehouse() {
        return new Warehouse(catalog.io, List.of(catalog.warehouse), true, new Parallel(Runnable::run), () -> true);
    }

    private Reply register(String file) {
        return call(Operation.REGISTER_TABLE, "{\"name\": \"copy\", \"metadata-location\": \"%s\"}".formatted(file));
    }

    private void assertOldIsErased() {
        assertThat(Uuids.tables(catalog.ledger.rows(), old.uuid().toString())).isEmpty();
    }

    private void purgeOld() {
        purge("old");
    }

    private void purge(String name) {
        catalog.get(catalog.owner, Operation.DROP_TABLE, name, Map.of("purgeRequested", "true"));
        sweepAfter(Duration.ofHours(26));
    }

    private void sweepAfter(Duration time) {
        catalog.advance(time);
        catalog.owner.sweep(_ -> true);
    }
}
