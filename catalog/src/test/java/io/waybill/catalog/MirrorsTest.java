package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.metadata;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.waybill.catalog.mirrors.ForkWatch;
import io.waybill.catalog.mirrors.Source;
import io.waybill.catalog.mirrors.SourceRows;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.names.Overlaps;
import io.waybill.catalog.warehouses.FirstLocations;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.cleanup.OrphanSearch;
import io.waybill.tables.state.CheckedProperties;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mirror shows what another catalog has now and changes nothing there, until a cut-over that loses no commit. */
class MirrorsTest {
    private static final TableIdentifier ORIGINAL = TableIdentifier.of("old", "t");
    private static final String STOPPED = "{\"source-stopped\": true}";

    /** It starts in the past, since Iceberg's library cannot commit to a table that is dated ahead of its clock. */
    private final TestCatalog catalog = new TestCatalog(Duration.ofDays(-100));

    private final Metastore source = new Metastore();
    private final String home = catalog.warehouse + "/old/t";
    private Table original;

    /** Pointers by name. A test can act, or fail, before and after each call. */
    private final class Metastore implements Source {
        final Map<TableIdentifier, String> files = new ConcurrentHashMap<>();
        final Set<TableIdentifier> refused = new HashSet<>();
        Consumer<String> at = _ -> {};
        boolean renamesAtomically = true;

        @Override
        public @Nullable String fileOf(TableIdentifier table) {
            at.accept("look");
            if (refused.contains(table)) {
                throw new UnavailableException("Forbidden");
            }
            String file = files.get(table);
            at.accept("looked");
            return file;
        }

        @Override
        public boolean renamesAtomically() {
            return renamesAtomically;
        }

        @Override
        public void rename(TableIdentifier from, TableIdentifier to) {
            at.accept("rename");
            files.put(to, files.remove(from));
            at.accept("renamed");
        }

        @Override
        public void release(TableIdentifier table) {
            at.accept("release");
            files.remove(table);
        }

        void once(String step, Runnable action) {
            at = reached -> {
                if (reached.equals(step)) {
                    at = _ -> {};
                    action.run();
                }
            };
        }

        Table create(TableIdentifier name, String location, Map<String, String> properties) {
            var operations = new BaseMetastoreTableOperations() {
                @Override
                protected String tableName() {
                    return name.toString();
                }

                @Override
                public FileIO io() {
                    return catalog.io;
                }

                @Override
                protected void doRefresh() {
                    if (currentMetadataLocation() != null && !files.containsKey(name)) {
                        throw new NoSuchTableException("No table %s", name);
                    }
                    refreshFromMetadataLocation(files.get(name));
                }

                @Override
                protected void doCommit(TableMetadata base, TableMetadata next) {
                    files.put(name, writeNewMetadataIfRequired(base == null, next));
                }
            };
            operations.commit(
                    null, TableMetadata.newTableMetadata(TestCatalog.SCHEMA, TestCatalog.SPEC, location, properties));
            return new BaseTable(operations, name.toString());
        }
    }

    @BeforeEach
    void mirrorATable() {
        catalog.sources = _ -> source;
        catalog.ledger
                .propose(new Command(null, List.of(), SourceRows.put(7, "sealed", catalog.ledger.now())))
                .join();
        original = source.create(ORIGINAL, home, Map.of());
        appendInSource();
        assertThat(json(mirror("t", ORIGINAL)).path("created").asBoolean()).isTrue();
    }

    @Test
    void eachLoadShowsTheSourcesCurrentVersionAndForbidsCleanUps() {
        Reply first = load(Map.of());
        Map<String, String> held = Map.of("if-none-match", first.headers().get("ETag"));
        assertThat(load(held).status()).isEqualTo(304);

        long newest = appendInSource();

        TableMetadata shown = metadata(load(held));
        assertThat(shown.currentSnapshot().snapshotId()).isEqualTo(newest);
        assertThat(shown.snapshots()).hasSize(2);
        assertThat(shown.properties()).containsEntry("gc.enabled", "false");
        assertThat(json(first).at("/config/s3.delete-enabled").asText()).isEqualTo("false");
        JsonNode changes = json(catalog.get(catalog.other, Operation.LOAD_CHANGES, "t", Map.of()));
        assertThat(changes.at("/named/0/snapshot-id").asLong()).isEqualTo(newest);
        assertThat(text(catalog.get(catalog.other, Operation.LIST_TABLES, "", Map.of())))
                .contains("\"t\"");
        assertThat(catalog.get(catalog.other, Operation.TABLE_EXISTS, "t", Map.of())
                        .status())
                .isEqualTo(204);
    }

    @ParameterizedTest
    @CsvSource({"1, false, true", "2, true, true", "2, false, false"})
    void aRestoredClusterClosesTheSourceOnlyIfItHasReplacedTheOneThatWasGivenTheLogin(
            long home, boolean isPromoted, boolean closes) {
        declare(catalog.ledger, 1, true);
        restoreAs("a", home, isPromoted);
        // A restore in the copy's own home must not make it the original.
        Ledger restored = restoreAs("b", home, false);

        assertThat(cutOver("{}").status()).isEqualTo(closes ? 204 : 422);
        assertThat(source.files.containsKey(ORIGINAL)).isEqualTo(!closes);

        catalog.ledger
                .propose(new Command(null, List.of(), List.of(SourceRows.entrust(7, restored))))
                .join();
        assertThat(cutOver("{}").status()).isEqualTo(204);
    }

    @Test
    void aCopyDropsNoTableThatTheOriginalHasParked() {
        declare(catalog.ledger, 1, true);
        assertThat(cutOver("{}").status()).isEqualTo(204);
        Map<TableIdentifier, String> parked = Map.copyOf(source.files);
        restoreAs("a", 2, false);

        catalog.owner.watchSources(_ -> true);

        assertThat(source.files).isNotEmpty().isEqualTo(parked);
    }

    @Test
    void aRestoreInAHomeThatTheClusterHasLeftIsACopy() {
        declare(catalog.ledger, 1, true);
        declare(catalog.ledger, 2, true);
        restoreAs("a", 1, false);

        assertThat(cutOver("{}").status()).isEqualTo(422);
        assertThat(source.files).containsKey(ORIGINAL);
    }

    private void declare(Ledger ledger, long home, boolean isSuccessor) {
        var location = new FirstLocations.Location(catalog.warehouse, catalog.warehouse);
        var settings = new FirstLocations.Settings("n1", List.of(location), List.of(home));
        FirstLocations.declare(ledger, settings, Set.of("n1"), isSuccessor).join();
    }

    private Ledger restoreAs(String cluster, long home, boolean isPromoted) {
        Ledger restored = new ForwardingLedger(catalog.asRestored()) {
            @Override
            public String cluster() {
                return cluster;
            }
        };
        declare(restored, home, isPromoted);
        catalog.owner = catalog.newNode(restored);
        return restored;
    }

    @Test
    void aMirrorIsNotPlanned() {
        assertThat(text(catalog.send(Operation.PLAN_SCAN, "t", "{}"))).contains("\"code\":422", "mirrors a table");
    }

    @Test
    void aLoadGets503WhileTheSourceIsSilentAndNeverAnEarlierVersion() {
        assertThat(load(Map.of()).status()).isEqualTo(200);
        source.once("look", () -> {
            throw new UnavailableException("metastore-7.internal is down");
        });

        Reply reply = load(Map.of());

        assertThat(reply.status()).isEqualTo(503);
        assertThat(text(reply)).doesNotContain("metastore-7");
    }

    @Test
    void aLoadAsksAgainIfTheSourceDeletesTheFileThatItNamed() {
        appendInSource();
        String named = source.files.get(ORIGINAL);
        source.once("looked", () -> {
            appendInSource();
            catalog.io.deleteFile(named);
        });

        assertThat(metadata(load(Map.of())).snapshots()).hasSize(3);
    }

    @Test
    void aLoadThatACutOverOvertakesShowsTheTable() {
        source.once("look", () -> {
            assertThat(cutOver("{}").status()).isEqualTo(204);
            assertThat(check()).isEqualTo("closed");
            catalog.append("t");
        });

        assertThat(metadata(load(Map.of())).snapshots()).hasSize(2);
    }

    @Test
    void theSourcesClientSettingsDoNotReachReadersOfASecuredCluster() {
        original.updateProperties().set("s3.signer.uri", "https://elsewhere").commit();
        catalog.ledger
                .propose(new Command(
                        null, List.of(), List.of(new Edit.Put(CheckedProperties.securedKey(), new byte[0]))))
                .join();

        assertThat(metadata(load(Map.of())).properties()).doesNotContainKey("s3.signer.uri");
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "APPEND",
                "COMMIT_TABLE",
                "UNREGISTER_TABLE",
                "ACCEPT_TABLE",
                "DROP_TABLE",
                "LEASE_UPKEEP",
                "ERASE_ROWS",
                "RENAME_TABLE"
            })
    void aMirrorTakesNoChangeAndItsFoldersStayAsTheyAre(Operation operation) {
        catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"waybill.profile\": \"streaming\"}}");
        String body = switch (operation) {
            case APPEND -> TestCatalog.appendOf(catalog.newFile(0)).toString();
            case COMMIT_TABLE -> """
                    {"requirements": [], "updates": [{"action": "set-properties", "updates": {"a": "b"}}]}""";
            case RENAME_TABLE -> """
                    {"source": {"namespace": ["db"], "name": "t"}, "destination": {"namespace": ["db"], "name": "u"}}""";
            case LEASE_UPKEEP -> "{\"worker\": \"worker\", \"duration-ms\": 1000}";
            default -> "{}";
        };
        Set<String> before = Set.copyOf(catalog.files);

        Reply reply =
                catalog.owner.handle(catalog.request(operation, "t", body).with(Map.of("purgeRequested", "true")));
        sweepAfter(Duration.ofDays(30));

        assertThat(text(reply)).contains("\"code\":422", "cut-over");
        assertThat(catalog.files).isEqualTo(before);
        assertThat(load(Map.of()).status()).isEqualTo(200);
    }

    @Test
    void aPlainDropEndsTheMirrorAndLeavesTheSourceAlone() {
        Set<String> before = Set.copyOf(catalog.files);

        assertThat(catalog.send(Operation.DROP_TABLE, "t", "").status()).isEqualTo(204);
        sweepAfter(Duration.ofDays(3));
        catalog.owner.watchSources(_ -> true);

        assertThat(load(Map.of()).status()).isEqualTo(404);
        assertThat(catalog.files).isEqualTo(before);
        assertThat(source.files).containsOnlyKeys(ORIGINAL);
        assertThat(SourceRows.all(catalog.ledger.rows())).isEmpty();
        assertThat(catalog.register("t", source.files.get(ORIGINAL)).status()).isEqualTo(200);
    }

    @Test
    void nothingElseIsPlacedInAMirrorsFolder() {
        String create = """
                {"name": "u", "location": "%s", "schema": {"type": "struct", "fields": []}}""";
        assertThat(List.of(
                        catalog.register("copy", source.files.get(ORIGINAL)),
                        mirror("second", ORIGINAL),
                        catalog.send(Operation.CREATE_TABLE, "", create.formatted(home + "/data")),
                        catalog.send(Operation.CREATE_TABLE, "", create.formatted(catalog.warehouse + "/old"))))
                .allSatisfy(reply -> assertThat(text(reply)).contains("\"code\":400", "mirrored here"));
    }

    @Test
    void aTableThatWaybillHasIsNotMirroredToo() {
        catalog.create("own", Map.of());
        TableIdentifier twin = TableIdentifier.of("old", "twin");
        source.files.put(twin, catalog.load("own").metadataFileLocation());

        assertThat(text(mirror("twin", twin))).contains("a table of its own");
        assertThat(mirror("own", ORIGINAL).status()).isEqualTo(409);
        assertThat(json(mirror("t", ORIGINAL)).path("created").asBoolean()).isFalse();
    }

    /** The purge is of an earlier import of the same files. */
    @Test
    void aPurgeSparesTheSourcesFiles() {
        catalog.send(Operation.DROP_TABLE, "t", "");
        catalog.register("imported", source.files.get(ORIGINAL));
        catalog.owner.handle(
                catalog.request(Operation.DROP_TABLE, "imported", "").with(Map.of("purgeRequested", "true")));
        assertThat(mirror("t", ORIGINAL).status()).isEqualTo(200);
        Set<String> before = Set.copyOf(catalog.files);

        sweepAfter(Duration.ofDays(2));
        sweepAfter(Duration.ofDays(1));

        assertThat(catalog.files).containsAll(before);
    }

    @Test
    void theCollectorSparesAPathThatTheSourceHasComeToShare() {
        catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"%s\": \"true\"}}".formatted(Overlaps.ALLOWED));
        String own = catalog.create(
                        "own",
                        Map.of(
                                Managed.PROPERTY,
                                "true",
                                Managed.BESIDE_UNREADABLE,
                                "true",
                                OrphanSearch.AGE,
                                "604800000"))
                .location();
        original.updateProperties().set("write.data.path", own + "/data/part=1").commit();
        assertThat(mirror("t", ORIGINAL).status()).isEqualTo(200);
        sweepAfter(Duration.ZERO);
        String theirs = write(own + "/data/part=1/f.parquet");
        String orphan = write(own + "/data/f.parquet");

        sweepAfter(Duration.ofDays(8));

        assertThat(catalog.files).contains(theirs).doesNotContain(orphan);
    }

    @Test
    void theSourcesWritersCannotGiveAMirrorADirectory() {
        String own = catalog.create("own", Map.of()).location();
        original.updateProperties()
                .set("write.data.path", own + "/data")
                .set(Overlaps.ALLOWED, "true")
                .commit();

        assertThat(text(load(Map.of()))).contains("\"code\":422", "import --follow");
        assertThat(text(cutOver("{}"))).contains("\"code\":400", "import --follow");
        assertThat(text(mirror("t", ORIGINAL))).contains("would overlap");

        original.updateProperties().set("write.data.path", home + "/hot").commit();
        assertThat(load(Map.of()).status()).isEqualTo(200);
        source.once(
                "rename",
                () -> original.updateProperties()
                        .set("write.data.path", home + "2")
                        .commit());
        assertThat(text(cutOver("{}"))).contains("\"code\":400", "import --follow");
        assertThat(mirror("t", ORIGINAL).status()).isEqualTo(200);
        assertThat(cutOver("{}").status()).isEqualTo(204);
    }

    @Test
    void aMirrorShowsATableThatIsCreatedAgainInItsPlace() {
        source.files.clear();
        assertThat(load(Map.of()).status()).isEqualTo(404);

        Table again = source.create(ORIGINAL, home, Map.of());

        assertThat(metadata(load(Map.of())).uuid()).isEqualTo(again.uuid().toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"look", "renamed"})
    void aCutOverThatAnotherOvertakesSucceedsWhenItIsResent(String step) {
        Request cutOver = catalog.request(Operation.CUT_OVER, "t", "{}");
        source.once(step, () -> assertThat(cutOver("{}").status()).isEqualTo(204));

        assertThat(catalog.other.handle(cutOver).status()).isEqualTo(503);

        assertThat(catalog.other.handle(cutOver).status()).isEqualTo(204);
        assertThat(check()).isEqualTo("closed");
    }

    @Test
    void aCutOverTakesTheCommitThatCameJustBeforeTheSourceClosed() {
        source.once("rename", this::appendInSource);

        assertThat(cutOver("{}").status()).isEqualTo(204);

        assertThat(source.files).doesNotContainKey(ORIGINAL);
        assertThat(catalog.load("t").snapshots()).hasSize(2);
        assertThat(catalog.load("t").properties()).doesNotContainKeys("gc.enabled", "waybill.mirror");
        catalog.append("t");
        catalog.owner.watchSources(_ -> true);
        assertThat(source.files).isEmpty();
        assertThat(check()).isEqualTo("closed");
        assertThat(cutOver("{}").status()).isEqualTo(204);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rename", "renamed"})
    void anInterruptedCutOverServesLoadsAndCanBeRepeated(String step) {
        source.once(step, () -> {
            throw new UnavailableException("No reply");
        });
        assertThat(cutOver("{}").status()).isEqualTo(503);
        catalog.failOver();

        assertThat(metadata(load(Map.of())).snapshots()).hasSize(1);
        assertThat(catalog.send(Operation.DROP_TABLE, "t", "").status()).isEqualTo(422);
        assertThat(cutOver("{}").status()).isEqualTo(204);
        assertThat(check()).isEqualTo("closed");
    }

    @Test
    void aRefusedCutOverGivesTheSourceItsTableBack() {
        String lost = original.currentSnapshot().manifestListLocation();
        appendInSource();
        catalog.io.deleteFile(lost);

        assertThat(text(cutOver("{}"))).contains("\"code\":400", lost);

        assertThat(source.files).containsOnlyKeys(ORIGINAL);
        appendInSource();
        assertThat(metadata(load(Map.of())).snapshots()).hasSize(3);
        assertThat(catalog.send(Operation.DROP_TABLE, "t", "").status()).isEqualTo(204);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", STOPPED})
    void aSourceThatPurgesIsNeverCalledClosedAndItsTableIsRefused(String body) {
        String file = Iterables.getOnlyElement(original.currentSnapshot().addedDataFiles(catalog.io))
                .location();
        cutOver(body);
        if (body.equals(STOPPED)) {
            source.files.clear();
        }
        catalog.io.deleteFile(file);

        assertThat(text(checkReply())).contains("\"code\":422", file);

        assertThat(listed().path("stage").asText()).isEqualTo("unchecked");
        assertThat(text(load(Map.of()))).contains("\"code\":422", file);
        write(file);
        assertThat(check()).isEqualTo("closed");
    }

    @Test
    void aTableWhoseSourceDeletesAtAnyDropIsNotClosed() {
        TableIdentifier managed = TableIdentifier.of("old", "managed");
        source.create(managed, catalog.warehouse + "/__unitystorage/tables/1", Map.of());
        mirror("managed", managed);

        assertThat(text(catalog.send(Operation.CUT_OVER, "managed", "{}"))).contains("\"code\":422", "any drop");

        assertThat(source.files).containsKey(managed);
    }

    @Test
    void theSourceKeepsItsTableUntilTheArchiveHasTheCutOver() {
        cutOver("{}");
        Ledger withoutArchive = new ForwardingLedger(catalog.ledger) {
            @Override
            public long restorableMillis() {
                return 1;
            }

            @Override
            public CompletableFuture<Void> archived() {
                return CompletableFuture.failedFuture(new UnavailableException("The archive is away"));
            }
        };

        catalog.newNode(withoutArchive).watchSources(_ -> true);

        assertThat(source.files).containsOnlyKeys(TableIdentifierParser.fromJson(listed().get("parked")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutOverThatARestoreHasUndoneIsRepeated(boolean wasReleased) {
        List<Edit.Put> backup = allRows();
        cutOver("{}");
        if (wasReleased) {
            check();
        }
        List<Edit> restore = new ArrayList<>();
        allRows().forEach(row -> restore.add(new Edit.Delete(row.key())));
        restore.addAll(backup);
        catalog.ledger.propose(new Command(null, List.of(), restore)).join();
        catalog.failOver();

        assertThat(text(load(Map.of())))
                .contains(wasReleased ? "`waybill cut-over` for it again" : "waybill.mirror", ".metadata.json");

        assertThat(cutOver("{}").status()).isEqualTo(204);
        assertThat(check()).isEqualTo("closed");
        assertThat(source.files).isEmpty();
        assertThat(catalog.load("t").currentSnapshot().snapshotId())
                .isEqualTo(original.currentSnapshot().snapshotId());
    }

    @Test
    void theSourcesOwnExpiryOfTheRenamedTableIsNoFork() {
        Snapshot expired = original.currentSnapshot();
        appendInSource();
        cutOver("{}");

        changeParked(() -> original.expireSnapshots()
                .expireSnapshotId(expired.snapshotId())
                .commit());

        assertThat(check()).isEqualTo("closed");
        assertThat(source.files).isEmpty();
        assertThat(catalog.load("t").snapshots()).hasSize(1).doesNotContain(expired);
    }

    @Test
    void aRenamedTableThatTheSourceHidesForAWhileIsStillDropped() {
        cutOver("{}");
        Map<TableIdentifier, String> hidden = Map.copyOf(source.files);
        source.files.clear();
        check();
        source.files.putAll(hidden);

        check();

        assertThat(source.files).isEmpty();
    }

    @Test
    void aWatchMovesToNewSettingsOnlyIfTheyShowItsTable() {
        cutOver(STOPPED);
        Metastore another = new Metastore();
        catalog.sources = stored -> stored.equals("another") ? another : source;
        List<Edit> settings = new ArrayList<>(SourceRows.put(8, "another", catalog.ledger.now()));
        settings.addAll(SourceRows.put(9, "a new login", catalog.ledger.now()));
        catalog.ledger.propose(new Command(null, List.of(), settings)).join();

        assertThat(text(mirror("t", ORIGINAL, 8))).contains("\"code\":400", "another table");
        assertThat(json(mirror("t", ORIGINAL, 9)).path("created").asBoolean()).isFalse();

        assertThat(listed().path("source").asText()).isEqualTo(SourceRows.spell(9));
        assertThat(check()).isEqualTo("left-open");
    }

    @ParameterizedTest
    @ValueSource(strings = {"taken", "closed", "forked"})
    void aCatalogThatLacksATableGetsItsWatchOnlyOnTheOperatorsWord(String stage) {
        cutOver("{}");
        if (stage.equals("forked")) {
            source.create(ORIGINAL, home, Map.of());
        }
        if (!stage.equals("taken")) {
            check();
        }
        assertThat(listed().path("stage").asText()).isEqualTo(stage);
        Metastore another = new Metastore();
        catalog.sources = stored -> stored.equals("another") ? another : source;
        catalog.ledger
                .propose(new Command(null, List.of(), SourceRows.put(8, "another", catalog.ledger.now())))
                .join();

        assertThat(json(mirror("t", ORIGINAL, 8)).path("watch-stays").asBoolean())
                .isTrue();
        assertThat(listed().path("source").asText()).isEqualTo(SourceRows.spell(7));

        catalog.send(Operation.MIRROR_TABLE, "", """
                {"name": "t", "source": "8", "original": {"namespace": ["old"], "name": "t"}, "named": true}""");
        assertThat(listed().path("source").asText()).isEqualTo(SourceRows.spell(8));
    }

    @Test
    void theWatchOfAClosedTableFollowsANewPassword() {
        catalog.sources = new Source.Opener() {
            @Override
            public Source open(String sealed) {
                return source;
            }

            @Override
            public boolean nameOneCatalog(String sealed, String other) {
                return true;
            }
        };
        cutOver("{}");
        assertThat(check()).isEqualTo("closed");
        catalog.ledger
                .propose(new Command(null, List.of(), SourceRows.put(9, "a new password", catalog.ledger.now())))
                .join();

        mirror("t", ORIGINAL, 9);

        assertThat(listed().path("source").asText()).isEqualTo(SourceRows.spell(9));
    }

    @Test
    void aForkStillNamesTheTableThatTheSourceFailedToDrop() {
        cutOver("{}");
        TableIdentifier parked = Iterables.getOnlyElement(source.files.keySet());
        source.create(ORIGINAL, home, Map.of());
        source.once("release", () -> {
            throw new UnavailableException("Forbidden");
        });

        assertThat(checkReply().status()).isEqualTo(503);

        assertThat(listed().path("stage").asText()).isEqualTo("forked");
        assertThat(listed().at("/parked/name").asText()).isEqualTo(parked.name());
    }

    @Test
    @ExpectedToFail(
            value = "The watch reads the renamed table before it drops it",
            withExceptions = AssertionError.class)
    void theSourcesExpiryJustBeforeItsDropStopsNoLoad() {
        Snapshot expired = original.currentSnapshot();
        appendInSource();
        cutOver("{}");
        source.once(
                "release",
                () -> changeParked(() -> original.expireSnapshots()
                        .expireSnapshotId(expired.snapshotId())
                        .commit()));

        checkReply();

        assertThat(load(Map.of()).status()).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(value = "Any file after the last one is taken for a commit", withExceptions = AssertionError.class)
    void filesThatTheSourceGaveUpBeforeTheCutOverAreNoFork() {
        String earlier = source.files.get(ORIGINAL);
        appendInSource();
        source.files.put(ORIGINAL, earlier);
        cutOver(STOPPED);
        source.files.clear();

        assertThat(check()).isEqualTo("closed");
    }

    @Test
    void norDoTheyKeepTheHighestNumberOnceTheTableLeaves() {
        String earlier = source.files.get(ORIGINAL);
        long kept = original.currentSnapshot().snapshotId();
        appendInSource();
        catalog.files.add(source.files.put(ORIGINAL, earlier));
        catalog.advance(Duration.ofDays(101));
        cutOver(STOPPED);
        catalog.owner = catalog.newNodeThatLists(catalog.ledger, _ -> 0);

        assertThat(catalog.send(Operation.DROP_TABLE, "t", "").status()).isEqualTo(204);

        assertThat(TableMetadataParser.read(catalog.io, catalog.newestMetadataFile())
                        .currentSnapshot()
                        .snapshotId())
                .isEqualTo(kept);
    }

    @Test
    void aTableThatHasGoneBackToItsSourceIsMirroredAgain() {
        cutOver("{}");
        check();
        source.files.put(
                ORIGINAL,
                json(catalog.send(Operation.UNREGISTER_TABLE, "t", ""))
                        .path("metadata-location")
                        .asText());

        assertThat(json(mirror("t", ORIGINAL)).path("created").asBoolean()).isTrue();

        assertThat(metadata(load(Map.of())).snapshots()).hasSize(1);
    }

    @Test
    void aSourceThatCannotBeClosedNeedsTheOperatorsWord() {
        source.renamesAtomically = false;

        assertThat(text(cutOver("{}"))).contains("\"code\":422", "--source-stopped");
        assertThat(cutOver(STOPPED).status()).isEqualTo(204);
        assertThat(check()).isEqualTo("left-open");
        assertThat(source.files).containsOnlyKeys(ORIGINAL);
    }

    @Test
    void aLaterCommitInTheSourceIsReportedUntilItIsForgotten() {
        cutOver(STOPPED);
        appendInSource();

        catalog.owner.watchSources(_ -> true);
        source.files.clear();
        catalog.other.watchSources(_ -> true);

        assertThat(catalog.other.forks().forks()).isEqualTo(1);
        assertThat(check()).isEqualTo("forked");
        assertThat(catalog.send(Operation.FORGET_SOURCE, "t", "").status()).isEqualTo(204);
        catalog.other.watchSources(_ -> true);
        assertThat(catalog.other.forks().forks()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableIsPurgedLikeAnyOtherUnlessItHasForked(boolean forks) {
        cutOver(STOPPED);
        if (forks) {
            appendInSource();
        }
        check();
        Set<String> before = Set.copyOf(catalog.files);
        catalog.owner.handle(catalog.request(Operation.DROP_TABLE, "t", "").with(Map.of("purgeRequested", "true")));

        sweepAfter(Duration.ofDays(2));

        assertThat(catalog.files).isEqualTo(forks ? before : Set.of());
    }

    @ParameterizedTest
    @CsvSource({"false, closed", "true, forked"})
    void aCommitIsFoundThoughTheSourcesTableIsDroppedBeforeAnyLook(boolean commits, String stage) {
        cutOver(STOPPED);
        catalog.table("t", "writer").updateProperties().set("owner", "freight").commit();
        if (commits) {
            appendInSource();
        }
        source.files.clear();

        assertThat(check()).isEqualTo(stage);
    }

    @Test
    void tablesThatTheSourceWillNotShowKeepNoOtherFromBeingWatched() {
        for (String name : List.of("a", "b", "c", "d")) {
            TableIdentifier other = TableIdentifier.of("old", name);
            source.create(other, home + name, Map.of());
            mirror(name, other);
            catalog.send(Operation.CUT_OVER, name, STOPPED);
            source.refused.add(other);
        }
        cutOver(STOPPED);
        appendInSource();

        IntStream.range(0, 3).forEach(_ -> catalog.owner.watchSources(_ -> true));

        assertThat(catalog.owner.forks()).isEqualTo(new ForkWatch.Stats(1, 4));
    }

    @Test
    void aTableThatAWriterCreatesAgainInAClosedSourceIsAFork() {
        cutOver("{}");
        assertThat(check()).isEqualTo("closed");

        source.create(ORIGINAL, home, Map.of());

        assertThat(check()).isEqualTo("forked");
    }

    @Test
    void aCommitToTheRenamedTableIsAForkWhoseFilesTheSourceCannotDelete() {
        cutOver("{}");
        changeParked(this::appendInSource);
        String fork = Iterables.getOnlyElement(source.files.values());

        assertThat(check()).isEqualTo("forked");

        assertThat(listed().path("fork-file").asText()).isEqualTo(fork);
        assertThat(source.files).isEmpty();
        assertThat(catalog.files).contains(fork);
    }

    @Test
    void aClusterWithAnEarlierReleaseHasNoMirrors() {
        TestCatalog mixed = TestCatalog.beforeUpgrade();

        assertThat(text(mixed.send(Operation.MIRROR_TABLE, "", "{}"))).contains("every member");
    }

    private Reply mirror(String name, TableIdentifier of) {
        return mirror(name, of, 7);
    }

    private Reply mirror(String name, TableIdentifier of, int from) {
        return catalog.send(Operation.MIRROR_TABLE, "", """
                {"name": "%s", "source": "%d", "original": {"namespace": ["old"], "name": "%s"}}""".formatted(name, from, of.name()));
    }

    /** As a source's own maintenance does, which does not go by names. */
    private void changeParked(Runnable change) {
        TableIdentifier parked = Iterables.getOnlyElement(source.files.keySet());
        source.rename(parked, ORIGINAL);
        change.run();
        source.rename(ORIGINAL, parked);
    }

    private List<Edit.Put> allRows() {
        List<Edit.Put> all = new ArrayList<>();
        catalog.ledger.rows().scan(new byte[] {0}, new byte[] {-1}, (key, row) -> all.add(new Edit.Put(key, row)));
        return all;
    }

    private JsonNode listed() {
        return json(catalog.get(catalog.other, Operation.LIST_MIRRORS, "", Map.of()))
                .at("/tables/0");
    }

    private Reply load(Map<String, String> parameters) {
        return catalog.get(catalog.owner, Operation.LOAD_TABLE, "t", parameters);
    }

    private Reply cutOver(String body) {
        return catalog.send(Operation.CUT_OVER, "t", body);
    }

    private String check() {
        return json(checkReply()).at("/tables/0/stage").asText();
    }

    private Reply checkReply() {
        return catalog.newNodeThatLists(catalog.ledger, _ -> 0)
                .handle(catalog.request(Operation.CHECK_SOURCE, "t", ""));
    }

    private long appendInSource() {
        DataFile file = DataFiles.builder(TestCatalog.SPEC)
                .withPath(write(home + "/data/" + UUID.randomUUID() + ".parquet"))
                .withPartitionPath("part=0")
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
        original.newAppend().appendFile(file).commit();
        return original.currentSnapshot().snapshotId();
    }

    private String write(String file) {
        catalog.files.add(file);
        catalog.io.addFile(file, new byte[1]);
        return file;
    }

    private void sweepAfter(Duration time) {
        catalog.advance(Duration.ofSeconds(1));
        catalog.ledger.sync().join();
        long writtenAt = catalog.ledger.now();
        catalog.advance(time.plusSeconds(1));
        catalog.ledger.sync().join();
        catalog.newNodeThatLists(catalog.ledger, _ -> writtenAt).sweep(_ -> true);
    }
}
