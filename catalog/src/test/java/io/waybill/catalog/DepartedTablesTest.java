package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.names.Departures;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.RowKind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An unregistered table lives on elsewhere, so its files stay, whatever the rows still say of it. */
class DepartedTablesTest {
    private final TestCatalog catalog = TestCatalog.thatAllowsOverlaps();
    private final Map<String, String> shared = Map.of("write.data.path", catalog.warehouse + "/data");

    @Test
    void aCopyUnderAnotherUuidKeepsAListThatWaitsToBeDeleted() {
        catalog.create("t", Map.of("waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "1"));
        catalog.append("t");
        TableMetadata copied = catalog.load("t");
        registerUnderAnotherUuid(copied);
        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "copy", ""));
        catalog.table("t", "owner")
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        catalog.append("t");
        catalog.advance(Duration.ofSeconds(1));
        BackupHolds.around(catalog.ledger, () -> {});

        Stream.of(1, 25, 1, 48).forEach(hours -> {
            catalog.advance(Duration.ofHours(hours));
            catalog.owner.sweep(_ -> true);
        });

        assertThat(catalog.load("t").snapshots()).hasSize(1);
        assertThat(catalog.files).contains(copied.currentSnapshot().manifestListLocation());
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aDroppedCopyKeepsItsListUnlessItWasPurged(boolean purge, boolean hasAnotherUuid) {
        catalog.create("t", Map.of("waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "1"));
        catalog.append("t");
        TableMetadata copied = catalog.load("t");
        if (hasAnotherUuid) {
            registerUnderAnotherUuid(copied);
        } else {
            register(copied.metadataFileLocation());
        }
        catalog.get(catalog.owner, Operation.DROP_TABLE, "copy", Map.of("purgeRequested", "" + purge));
        sweepAfter(26, 1);

        catalog.append("t");
        sweepAfter(1, 26);

        assertThat(catalog.load("t").snapshots()).hasSize(1);
        assertThat(catalog.io.fileExists(copied.currentSnapshot().manifestListLocation()))
                .isEqualTo(!purge);
    }

    @Test
    void aCopyThatLeftKeepsAManifestThatWaitsForALaterSnapshotToExpire() throws IOException {
        catalog.create("t", Map.of("waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "1"));
        catalog.append("t");
        TableMetadata copied = catalog.load("t");
        String manifest =
                copied.currentSnapshot().allManifests(catalog.io).getFirst().path();
        registerUnderAnotherUuid(copied);
        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "copy", ""));
        emptyWithoutEntries();
        catalog.advance(Duration.ofSeconds(1));
        sweepAfter(0, 2, 26);
        assertThat(catalog.load("t").snapshots()).hasSize(1);

        catalog.append("t");
        sweepAfter(1, 26);

        assertThat(catalog.load("t").snapshots()).hasSize(1);
        assertThat(catalog.io.fileExists(manifest)).isTrue();
    }

    @Test
    void aCopyThatLeftKeepsAMetadataFileThatTheOriginalsLogHasLost() {
        catalog.create("t", Map.of());
        String file = catalog.load("t").metadataFileLocation();
        register(file);
        TableMetadata left = TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "copy", ""));
        assertThat(left.previousFiles()).extracting(it -> it.file()).contains(file);
        IntStream.range(0, 5).forEach(_ -> catalog.append("t"));
        sweepAfter(26, 1);

        catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "true"));
        sweepAfter(26, 1);

        assertThat(catalog.io.fileExists(file)).isTrue();
    }

    @Test
    void anOriginalKeepsAManifestThatItsErasedCopyListedAsGarbage() {
        catalog.create("t", Map.of("commit.manifest.min-count-to-merge", "2"));
        catalog.append("t");
        TableMetadata copied = catalog.load("t");
        registerUnderAnotherUuid(copied);
        Table copy = catalog.table("copy", "owner");
        copy.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1")
                .commit();
        IntStream.range(0, 120).forEach(_ -> catalog.append("copy"));
        catalog.advance(Duration.ofSeconds(1));
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.load("copy").snapshots()).hasSize(1);
        catalog.send(Operation.DROP_TABLE, "copy", "");
        catalog.advance(Duration.ofSeconds(1));
        BackupHolds.around(catalog.ledger, () -> {});

        Stream.of(26, 1, 48, 1).forEach(hours -> {
            catalog.advance(Duration.ofHours(hours));
            catalog.owner.sweep(_ -> true);
        });

        assertThat(catalog.files)
                .contains(copied.currentSnapshot().manifestListLocation(), copied.metadataFileLocation());
        copied.currentSnapshot()
                .allManifests(catalog.io)
                .forEach(it -> assertThat(catalog.files).contains(it.path()));
    }

    @Test
    void unregisteringAgainAfterARestoreKeepsWhatTheTableTookAfterTheBackup() {
        DataFile file = catalog.newFile(0);
        catalog.create("stays", shared).newFastAppend().appendFile(file).commit();
        catalog.create("t", shared);
        catalog.unregisterAfterTheBackup("t");
        catalog.owner = catalog.newNode(catalog.asRestored());

        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "t", ""));
        catalog.advance(Duration.ofHours(30));
        catalog.owner.sweep(_ -> true);
        purgeAsRestored("stays");

        assertThat(catalog.files).contains(file.location());
    }

    @ParameterizedTest
    @CsvSource({"/data, true", "/data/deep/er, true", "/database, false"})
    void aRestoredPurgeSparesDirectoriesOfATableThatLeftOnceItsNeighbourWasErased(String path, boolean spared) {
        DataFile file = catalog.newFile(0);
        catalog.create("stays", shared).newFastAppend().appendFile(file).commit();
        TestCatalog lost = new TestCatalog();
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        lost.owner = new Catalog(
                lost.ledger, catalog.io, settings, Platform.system(), request -> lost.owner.handle(request));
        lost.create("t", Map.of("write.data.path", catalog.warehouse + path));
        TestCatalog.metadata(lost.send(Operation.UNREGISTER_TABLE, "t", ""));

        purgeAsRestored("stays");

        assertThat(catalog.files.contains(file.location())).isEqualTo(spared);
    }

    @ParameterizedTest
    @CsvSource({"/data, true", "/other, false"})
    void aTableInVeryManyDirectoriesIsNotedForItsOwnAndForThoseAboveTheDeepest(String path, boolean spared) {
        String file = catalog.warehouse + path + "/own.parquet";
        catalog.io.addFile(file, new byte[100]);
        catalog.create("stays", Map.of("write.data.path", catalog.warehouse + path))
                .newFastAppend()
                .appendFile(at(file))
                .commit();
        AppendFiles imported = catalog.create("t", shared).newFastAppend();
        for (int day = 0; day < 1001; day++) {
            String old = catalog.warehouse + "/hive/db/events/day=" + day + "/a/b/c/d/e/f/g/h.parquet";
            catalog.io.addFile(old, new byte[100]);
            imported.appendFile(at(old));
        }
        imported.commit();
        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "t", ""));

        purgeAsRestored("stays");

        assertThat(catalog.io.fileExists(file)).isEqualTo(spared);
    }

    @Test
    void neighboursCanLeaveAtOnce() {
        catalog.create("first", shared);
        catalog.create("second", shared);
        AtomicBoolean overtaken = new AtomicBoolean();
        AtomicInteger status = new AtomicInteger();
        catalog.beforeRead = location -> {
            if (location.contains("/departures/") && overtaken.compareAndSet(false, true)) {
                status.set(
                        catalog.send(Operation.UNREGISTER_TABLE, "second", "").status());
            }
        };

        assertThat(catalog.send(Operation.UNREGISTER_TABLE, "first", "").status())
                .isEqualTo(200);
        assertThat(status).hasValue(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theNoticesCoverACommitThatLandsWhileTheyAreWritten(boolean bringsDirectory) {
        String file = catalog.warehouse + "/data/own.parquet";
        catalog.io.addFile(file, new byte[100]);
        catalog.create("stays", shared).newFastAppend().appendFile(at(file)).commit();
        Table table = catalog.create("t", bringsDirectory ? Map.of() : shared);
        AtomicBoolean overtaken = new AtomicBoolean();
        catalog.beforeRead = location -> {
            if (location.contains("/departures/") && overtaken.compareAndSet(false, true)) {
                table.newFastAppend().appendFile(at(file)).commit();
            }
        };

        Reply first = catalog.send(Operation.UNREGISTER_TABLE, "t", "");
        TableMetadata left = TestCatalog.metadata(
                bringsDirectory && first.status() == 503 ? catalog.send(Operation.UNREGISTER_TABLE, "t", "") : first);

        assertThat(left.snapshots()).hasSize(1);
        assertThat(noticesCover("/data")).isTrue();
    }

    @Test
    void aTablesDirectoriesIncludeThoseOfACommitThatIsStillUndecided() {
        Overlay ahead = new Overlay(catalog.ledger.rows(), List.of());
        Footprint.adopt(ahead, 7, catalog.warehouse + "/data/list.avro");
        Footprint.adopt(ahead, 8, catalog.warehouse + "/other/list.avro");

        assertThat(Footprint.directories(new Overlay(catalog.ledger.rows(), List.of(ahead.edits())), 7))
                .containsExactly(catalog.warehouse + "/data");
    }

    @Test
    void theNoticesCoverALongHistoryThatLeavesBeforeItIsRead() {
        takeAndDeleteANeighboursFile();
        Table table = catalog.table("t", "owner");
        for (int i = 0; i < 1001; i++) {
            String append = TestCatalog.appendOf(table.spec(), Lake.file(table)).toString();
            assertThat(catalog.send(Operation.APPEND, "t", append).status()).isEqualTo(200);
        }
        registerAsCopy();

        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "copy", ""));

        assertThat(noticesCover("/data")).isTrue();
        assertThat(noticesCover("/other")).isFalse();
    }

    @Test
    void theNoticesCoverATableThatLeavesRightAfterAnUpgrade() {
        takeAndDeleteANeighboursFile();
        long id = Names.tableId(catalog.ledger.rows().get(Names.key(TableIdentifier.of(TestCatalog.NAMESPACE, "t"))));
        List<Edit> unindexed = Footprint.removal(catalog.ledger.rows(), id);
        unindexed.add(new Edit.DeleteRange(
                RowKind.FOOTPRINT.of(id).pack(), RowKind.FOOTPRINT.of(id).packEnd()));
        unindexed.add(new Edit.Delete(Footprint.completeKey()));
        catalog.ledger.propose(new Command(null, List.of(), unindexed)).join();

        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "t", ""));

        assertThat(noticesCover("/data")).isTrue();
        assertThat(noticesCover("/other")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"InvalidObjectState, 200", "denied, 200", "SlowDown, 503"})
    void aTableWhoseHistoryStorageWillNotShowIsNotedForTheWholeWarehouse(String error, int status) {
        String list = takeAndDeleteANeighboursFile();
        catalog.beforeRead = location -> {
            if (location.equals(list)) {
                throw new IllegalStateException(error, error.equals("denied") ? new AccessDeniedException(list) : null);
            }
        };
        registerAsCopy();

        assertThat(catalog.send(Operation.UNREGISTER_TABLE, "copy", "").status())
                .isEqualTo(status);
        assertThat(noticesCover("/other")).isEqualTo(status == 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEncryptedTableIsNotedForTheWholeWarehouse(boolean onlyWhileTheNoticesAreWritten) {
        Runnable commit = encryptedAppendOf(neighboursFile());
        AtomicBoolean overtaken = new AtomicBoolean();
        catalog.beforeRead = location -> {
            if (onlyWhileTheNoticesAreWritten
                    && location.contains("/departures/")
                    && overtaken.compareAndSet(false, true)) {
                commit.run();
            }
        };
        if (onlyWhileTheNoticesAreWritten) {
            assertThat(catalog.send(Operation.UNREGISTER_TABLE, "t", "").status())
                    .isEqualTo(503);
        } else {
            commit.run();
        }

        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "t", ""));

        assertThat(noticesCover("/data")).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"UNREGISTER_TABLE", "DROP_TABLE"})
    void aPurgeSparesWhatAnEncryptedTableMayHaveTakenAlong(Operation leaving) {
        String file = neighboursFile();
        encryptedAppendOf(file).run();
        catalog.send(leaving, "t", "");
        sweepAfter(26, 1);

        catalog.get(catalog.owner, Operation.DROP_TABLE, "stays", Map.of("purgeRequested", "true"));
        sweepAfter(26, 1);

        assertThat(catalog.io.fileExists(file)).isEqualTo(leaving == Operation.UNREGISTER_TABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPurgeSparesWhatATableMayHaveTakenAlongWhoseHistoryStorageDidNotShow(boolean staysArchived) {
        String list = takeAndDeleteANeighboursFile();
        Table apart = catalog.create("apart", PartitionSpec.unpartitioned(), Map.of());
        DataFile unshared = Lake.file(apart);
        apart.newFastAppend().appendFile(unshared).commit();
        AtomicBoolean archived = new AtomicBoolean(true);
        catalog.beforeRead = location -> {
            if (archived.get() && location.equals(list)) {
                throw new IllegalStateException("InvalidObjectState");
            }
        };
        String last = catalog.load("t").metadataFileLocation();
        catalog.send(Operation.DROP_TABLE, "t", "");
        sweepAfter(26);
        register(last);
        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "copy", ""));
        archived.set(staysArchived);
        sweepAfter(26, 1);

        for (String name : List.of("stays", "apart")) {
            catalog.get(catalog.owner, Operation.DROP_TABLE, name, Map.of("purgeRequested", "true"));
        }
        sweepAfter(26, 1);

        assertThat(catalog.io.fileExists(catalog.warehouse + "/data/own.parquet"))
                .isTrue();
        assertThat(catalog.io.fileExists(unshared.location())).isEqualTo(staysArchived);
    }

    @Test
    void noPurgeDeletesAnywhereOnceAnEncryptedTableHasLeft() {
        encryptedAppendOf(neighboursFile()).run();
        TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "t", ""));
        Table apart = catalog.create("apart", PartitionSpec.unpartitioned(), Map.of());
        DataFile unshared = Lake.file(apart);
        apart.newFastAppend().appendFile(unshared).commit();
        sweepAfter(26, 1);

        catalog.get(catalog.owner, Operation.DROP_TABLE, "apart", Map.of("purgeRequested", "true"));
        sweepAfter(26, 1);

        assertThat(catalog.io.fileExists(unshared.location())).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "Releases before 6335daf kept no row of such a table",
            withExceptions = AssertionError.class)
    void aPurgeSparesWhatAnEarlyReleaseLetLeaveUnread() {
        String file = neighboursFile();
        encryptedAppendOf(file).run();
        catalog.send(Operation.UNREGISTER_TABLE, "t", "");
        sweepAfter(26, 1);
        Edit.Put note = (Edit.Put) Footprint.departureFrom(catalog.warehouse);
        catalog.ledger
                .propose(new Command(null, List.of(), List.of(new Edit.Delete(note.key()))))
                .join();

        catalog.get(catalog.owner, Operation.DROP_TABLE, "stays", Map.of("purgeRequested", "true"));
        sweepAfter(26, 1);

        assertThat(catalog.io.fileExists(file)).isTrue();
    }

    /** Creates the table, and returns its first commit. */
    private Runnable encryptedAppendOf(String file) {
        Table table = catalog.create("t", PartitionSpec.unpartitioned(), Map.of("format-version", "3"));
        TestCatalog.metadata(catalog.send(Operation.COMMIT_TABLE, "t", """
                {"requirements": [], "updates": [{"action": "set-properties", "updates": {"encryption.key-id": "m"}},
                 {"action": "add-encryption-key", "encryption-key": {"key-id": "k", "encrypted-key-metadata": "AA=="}}]}"""));
        Prepared append = Prepared.append(table, at(file));
        ObjectNode request = append.request();
        OnOneTable.snapshotIn(request).put("key-id", "k");
        catalog.io.addFile(append.snapshot().manifestListLocation(), "AGS1".getBytes(UTF_8));
        return () -> TestCatalog.metadata(catalog.send(Operation.COMMIT_TABLE, "t", request.toString()));
    }

    private String neighboursFile() {
        String file = catalog.warehouse + "/data/own.parquet";
        catalog.io.addFile(file, new byte[100]);
        catalog.create("stays", shared).newFastAppend().appendFile(at(file)).commit();
        return file;
    }

    /** Returns the list of the snapshot that added it. */
    private String takeAndDeleteANeighboursFile() {
        String file = neighboursFile();
        Table table = catalog.create("t", Map.of());
        table.newFastAppend().appendFile(at(file)).commit();
        String list = table.currentSnapshot().manifestListLocation();
        table.newDelete().deleteFile(file).commit();
        return list;
    }

    private void registerAsCopy() {
        String last = catalog.load("t").metadataFileLocation();
        catalog.send(Operation.DROP_TABLE, "t", "");
        register(last);
    }

    private boolean noticesCover(String path) {
        Warehouse warehouse =
                new Warehouse(catalog.io, List.of(catalog.warehouse), true, new Parallel(Runnable::run), () -> false);
        return new Departures(catalog.ledger, warehouse).mayConcern("other", List.of(catalog.warehouse + path));
    }

    /** Iceberg's libraries would list the files as deleted, and so go on naming them. */
    private void emptyWithoutEntries() throws IOException {
        Table empty = catalog.create("empty", Map.of());
        empty.newFastAppend().commit();
        TableMetadata table = catalog.load("t");
        String list = table.location() + "/metadata/snap-77.avro";
        try (InputStream in = catalog.io
                .newInputFile(empty.currentSnapshot().manifestListLocation())
                .newStream()) {
            catalog.io.addFile(list, in.readAllBytes());
        }
        TestCatalog.metadata(catalog.send(Operation.COMMIT_TABLE, "t", """
                {"requirements": [{"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": %1$d}], "updates": [
                  {"action": "add-snapshot", "snapshot": {"snapshot-id": 77, "parent-snapshot-id": %1$d, "sequence-number": 2,
                    "timestamp-ms": %2$d, "manifest-list": "%3$s", "summary": {"operation": "delete"}}},
                  {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": 77}]}
                """.formatted(
                        table.currentSnapshot().snapshotId(), catalog.ledger.now(), list)));
    }

    @Test
    void noClientMayCleanUpACopyUnderAnotherUuidEither() {
        catalog.create("t", Map.of());
        catalog.append("t");

        registerUnderAnotherUuid(catalog.load("t"));

        assertThat(catalog.load("copy").properties()).containsEntry("gc.enabled", "false");
        assertThat(catalog.load("t").properties()).doesNotContainKey("gc.enabled");
    }

    @Test
    @ExpectedToFail(
            value = "Its files stay for a day, so that the drop can be undone",
            withExceptions = AssertionError.class)
    void aPurgeLeavesTheLocationEmptyForTrinosNextCreate() {
        String location = catalog.create("t", Map.of()).location();

        catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "true"));
        sweepAfter(0, 0);

        assertThat(catalog.files).noneMatch(file -> file.startsWith(location));
    }

    private void sweepAfter(int... hours) {
        for (int step : hours) {
            catalog.advance(Duration.ofHours(step));
            catalog.owner.sweep(_ -> true);
        }
    }

    private DataFile at(String location) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(location)
                .withFileSizeInBytes(100)
                .withRecordCount(1)
                .build();
    }

    private void purgeAsRestored(String name) {
        catalog.get(catalog.owner, Operation.DROP_TABLE, name, Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofHours(30));
        catalog.newNode(catalog.asRestored()).sweep(_ -> true);
    }

    private void registerUnderAnotherUuid(TableMetadata table) {
        String file = table.location() + "/metadata/00900-copy.metadata.json";
        ObjectNode json = (ObjectNode) TestCatalog.json(TableMetadataParser.toJson(table));
        json.put("table-uuid", UUID.randomUUID().toString()).remove("metadata-log");
        catalog.io.addFile(file, json.toString().getBytes(UTF_8));
        register(file);
    }

    private void register(String file) {
        TestCatalog.metadata(catalog.send(
                Operation.REGISTER_TABLE, "", "{\"name\": \"copy\", \"metadata-location\": \"%s\"}".formatted(file)));
    }
}
