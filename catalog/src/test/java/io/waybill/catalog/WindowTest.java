package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.tables.state.ShownProperties;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdateParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With a window, stock clients see the newest snapshots and those that refs name, and the rest are kept. */
class WindowTest extends OnOneTable {
    private static final String WINDOW = "waybill.history.window";

    @ParameterizedTest
    @ValueSource(strings = {"-1", "many", "1000001"})
    void aWindowOfNoSensibleSizeIsRefused(String size) {
        assertThatThrownBy(() -> set(Map.of(WINDOW, size))).hasMessageContaining("Give a number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kafka.connect.offsets.control.group", "spark.sql.streaming.queryId"})
    void kafkaConnectAndSparkHoldTheWindowOpen(String mark) {
        set(Map.of(WINDOW, "3"));
        append(2);
        long last = append(
                appendOf(Lake.file(table)).putPOJO("summary", Map.of(mark, "{}", "spark.sql.streaming.epochId", "7")));
        append(10);
        later();

        assertThat(shown()).hasSize(11).startsWith(last);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void flinksUpsertsHoldAllOfHistoryOnlyOnFormatThree(int format) {
        recreate(format);
        set(Map.of(WINDOW, "2", WINDOW + "-ms", "0"));
        append(5);
        table.refresh();
        DeleteFile deletes = FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withPath(catalog.touch())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();

        table.newRowDelta()
                .addDeletes(deletes)
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .set("flink.job-id", "job")
                .commit();

        assertThat(shown()).hasSize(format == 3 ? 6 : 2);
    }

    @Test
    void aSinkStretchesTheWindowToTwentyThousandSnapshotsAndNoFurther() {
        set(Map.of(WINDOW, "2", WINDOW + "-ms", "0"));
        checkpoint("job", 1);
        ObjectNode empty = TestCatalog.appendOf();
        LongStream.range(1, 20_000).forEach(_ -> append(empty));
        assertThat(ids(catalog.load(NAME.name()))).hasSize(20_000);

        append(empty);

        assertThat(shown()).hasSize(2);
    }

    @Test
    void theLogEndsWithMainsHeadThoughABranchHasFilledTheWindow() {
        set(Map.of(WINDOW, "2", WINDOW + "-ms", "0"));
        long head = append(3).getLast();

        for (int n = 0; n < 4; n++) {
            append(appendOf(Lake.file(table)).put("branch", "side"));
            assertThat(load().snapshotLog()).last().returns(head, HistoryEntry::snapshotId);
        }
    }

    @Test
    void theCollectorSparesAFileThatOnlyHiddenSnapshotsHave() {
        set(Map.of(WINDOW, "2", "waybill.managed", "true"));
        DataFile erased = Lake.file(table);
        long first = append(appendOf(erased));
        append(1);
        table.refresh();
        String firstList = table.snapshot(first).manifestListLocation();
        table.newDelete().deleteFile(erased).commit();
        append(4);
        later();
        assertThat(shown()).hasSize(2);

        TestCatalog.metadata(expire(List.of(first), Map.of()));
        sweepForThirtyHours();

        assertThat(catalog.files).doesNotContain(firstList).contains(erased.location());
    }

    @Test
    void aFileThatAHiddenSnapshotAddedIsNotAddedAgainOnceItsNoteHasLapsed() {
        set(Map.of(WINDOW, "2"));
        DataFile file = Lake.file(table);
        append(appendOf(file));
        append(4);
        catalog.advance(Duration.ofDays(3));
        assertThat(shown()).hasSize(2);

        assertThat(call(Operation.APPEND, appendOf(file)).status()).isEqualTo(422);
    }

    @Test
    void historyIsWholeAfterTheOwnerHasShedItBesideQueuedCommits() {
        set(Map.of(WINDOW, "5", WINDOW + "-ms", "0"));
        List<CompletableFuture<List<Long>>> writers = LongStream.range(0, 8)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> LongStream.range(0, 1100)
                                .mapToObj(_ -> append(TestCatalog.appendOf()))
                                .toList(),
                        Thread::startVirtualThread))
                .toList();
        List<Long> landed = writers.stream().flatMap(it -> it.join().stream()).toList();

        List<Long> all = pages(Map.of("forward", "true", "limit", "5000"));
        assertThat(new HashSet<>(all)).isEqualTo(new HashSet<>(landed));
        assertThat(shown()).isEqualTo(all.subList(8795, 8800));
        assertThat(ids(TableMetadataParser.fromJson(
                        TestCatalog.json(get(Operation.LOAD_CHANGES, Map.of())).get("metadata"))))
                .isEqualTo(all);
    }

    @Test
    void aSnapshotWhosePickIsHiddenIsNotPickedAgain() {
        set(Map.of(WINDOW, "3"));
        append(1);
        DataFile file = Lake.file(table);
        long source = append(appendOf(file).put("branch", "audit"));
        append(1);
        table.refresh();
        table.manageSnapshots().cherrypick(source).commit();
        table.newRewrite().deleteFile(file).addFile(Lake.file(table)).commit();
        append(5);
        later();
        table.refresh();

        assertThatThrownBy(() -> table.manageSnapshots().cherrypick(source).commit())
                .hasMessageContaining("was published already");
    }

    @Test
    void anExpiryThatWasPlannedOnTheWindowIsRefused() {
        set(Map.of(WINDOW, "3"));
        List<Long> all = append(8);
        later();
        load();

        assertThat(expire(all.subList(4, 7), Map.of()).status()).isEqualTo(400);
        assertThat(pages(Map.of("list", "snapshot-log"))).isEqualTo(all.reversed());

        assertThat(expire(all.subList(0, 2), Map.of()).status()).isEqualTo(200);
        assertThat(expire(all.subList(6, 7), Map.of("sees-all-history", "true")).status())
                .isEqualTo(200);
        assertThat(shown()).containsExactly(all.get(4), all.get(5), all.get(7));
    }

    /** The library would compare the whole table that it had loaded with the window, and delete the difference. */
    @Test
    void aStockExpiryThatBeganBeforeTheWindowIsRefused() {
        Map<String, String> stock = Map.of("library", "Apache Iceberg 1.12.0");
        List<Long> all = append(8);
        later();
        load();
        setOnNamespace(WINDOW, "3");

        assertThat(expire(all.subList(0, 2), stock).status()).isEqualTo(400);
        load();
        assertThat(expire(all.subList(0, 2), stock).status()).isEqualTo(400);

        catalog.advance(Duration.ofMinutes(61));
        assertThat(expire(all.subList(0, 2), stock).status()).isEqualTo(400);
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"true", "false"})
    void aRegisteredWindowHasItsOwnersGarbageCollection(String own) {
        set(own == null ? Map.of(WINDOW, "2") : Map.of(WINDOW, "2", "gc.enabled", own));
        List<Long> all = append(5);
        later();
        String file = load().metadataFileLocation();
        call(Operation.DROP_TABLE, "");

        registerAcceptingLoss(NAME.name(), file);

        assertThat(load().properties()).containsEntry("gc.enabled", "false");
        set(Map.of(WINDOW, "0"));
        assertThat(shown()).isEqualTo(all.subList(3, 5));
        assertThat(load().properties().get("gc.enabled")).isEqualTo(own);
        assertThat(load().properties()).doesNotContainKeys("waybill.history.partial", "waybill.history.own-gc");
    }

    @Test
    void aWindowIsNotRegisteredOverTheTableThatHasTheRest() {
        set(Map.of(WINDOW, "2"));
        List<Long> all = append(5);
        later();

        Reply reply = register(NAME.name(), load().metadataFileLocation());

        assertThat(TestCatalog.text(reply)).contains("only part of its table's history");
        assertThat(pages(Map.of())).isEqualTo(all.reversed());
    }

    @Test
    void purgingARegisteredWindowLeavesTheFilesOfHiddenSnapshots() {
        set(Map.of(WINDOW, "2"));
        append(5);
        later();
        registerAcceptingLoss("copy", load().metadataFileLocation());
        List<String> files = List.copyOf(catalog.files);

        assertThat(send(Operation.DROP_TABLE, "copy", Map.of("purgeRequested", "true"), "")
                        .status())
                .isEqualTo(204);
        sweepForThirtyHours();

        assertThat(catalog.files).containsAll(files);
    }

    @Test
    void aRestoresSearchExpiresOnlyTheHiddenSnapshotThatLacksAFile() {
        set(Map.of(WINDOW, "2"));
        List<Long> all = append(6);
        later();
        load();
        catalog.io.deleteFile(
                page(Map.of("forward", "true")).at("/entries/0/manifest-list").asText());

        catalog.owner = catalog.newNode(catalog.asRestored());
        giveUpBrokenSnapshots();

        assertThat(pages(Map.of())).isEqualTo(all.subList(1, 6).reversed());
        assertThat(shown()).isEqualTo(all.subList(4, 6));
    }

    @Test
    void theCatalogsRetentionExpiresHiddenSnapshots() {
        set(Map.of(WINDOW, "2", "waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "3600000"));
        List<Long> all = append(6);
        later();
        load();

        catalog.advance(Duration.ofHours(2));
        catalog.owner.sweep(_ -> true);

        assertThat(pages(Map.of())).containsExactly(all.getLast());
        assertThat(shown()).containsExactly(all.getLast());
    }

    @Test
    void statisticsForANewSnapshotNeedNoSearchOfAllTheOthers() {
        set(Map.of(WINDOW, "5", WINDOW + "-ms", "0"));
        LongConsumer describe = id -> TestCatalog.metadata(update(MetadataUpdateParser.toJson(
                new MetadataUpdate.SetStatistics(new GenericStatisticsFile(id, catalog.touch(), 1, 1, List.of())))));
        LongStream.range(0, 400).map(_ -> append(1).getFirst()).forEach(describe);
        long newest = append(1).getFirst();
        LongStream.of(newest, newest).forEach(describe);

        assertThat(load().statisticsFiles()).hasSize(5);
        long next = append(1).getFirst();
        WatchedNode cold = new WatchedNode(catalog);
        catalog.owner = cold.node;
        describe.accept(next);
        assertThat(cold.rowsScanned).hasValueLessThan(200);
    }

    @Test
    void noRequestToANewOwnerReadsALongHistory() {
        set(Map.of(WINDOW, "20", WINDOW + "-ms", "0"));
        List<Long> all = append(4500);
        assertThat(shown()).isEqualTo(all.subList(4480, 4500));
        assertThat(TestCatalog.json(get(Operation.LOAD_CHANGES, Map.of())).at("/metadata/snapshots"))
                .hasSize(4500);
        Map<String, Runnable> requests = new LinkedHashMap<>();
        requests.put("a load", table::refresh);
        requests.put("an append", () -> append(1));
        requests.put("a load after an append", table::refresh);
        requests.put(
                "a stock commit",
                () -> table.newFastAppend().appendFile(Lake.file(table)).commit());
        requests.put("a sink's commit", () -> checkpoint("job", 1));
        requests.put("a tag", () -> TestCatalog.metadata(setRef("old", "tag", all.get(7))));
        requests.put("a wider window", () -> set(Map.of(WINDOW, "30")));
        requests.put("a page", () -> page(Map.of("snapshot", "" + all.get(2000), "limit", "20")));
        requests.put("a glance", () -> get(Operation.LOAD_CHANGES, Map.of("newest", "5")));
        requests.put("a sweep", () -> catalog.owner.sweep(_ -> true));

        requests.forEach((what, request) -> {
            WatchedNode cold = new WatchedNode(catalog);
            catalog.owner = cold.node;
            request.run();
            assertThat(cold.rowsScanned).as(what).hasValueLessThan(300);
        });
    }

    @Test
    void aNamespaceGivesAndTakesTheWindowOfATableAtRest() {
        List<Long> all = append(12);
        later();
        assertThat(shown()).isEqualTo(all);

        setOnNamespace(WINDOW, "5");
        TableMetadata hidden = load();
        assertThat(ids(hidden)).isEqualTo(all.subList(7, 12));
        assertThat(hidden.snapshotLog()).extracting(HistoryEntry::snapshotId).isEqualTo(all.subList(7, 12));
        assertThat(hidden.properties()).containsEntry("gc.enabled", "false");

        setOnNamespace(WINDOW, "0");
        assertThat(shown()).isEqualTo(all);
        assertThat(load().properties()).doesNotContainKey("gc.enabled");
    }

    @Test
    void recentSnapshotsStayUntilTheyAreOldEnough() {
        set(Map.of(WINDOW, "2", WINDOW + "-ms", "3600000"));
        append(5);
        catalog.advance(Duration.ofHours(2));
        List<Long> recent = append(6);

        assertThat(shown()).isEqualTo(recent);
        catalog.advance(Duration.ofHours(2));
        assertThat(shown()).isEqualTo(recent.subList(4, 6));
    }

    @Test
    void aSinkHoldsTheWindowOpenUntilItCommitsAgain() {
        set(Map.of(WINDOW, "3"));
        append(4);
        long first = checkpoint("job", 1);
        append(10);
        later();
        assertThat(shown()).hasSize(11).startsWith(first);

        checkpoint("job", 2);
        later();
        assertThat(shown()).hasSize(3);
    }

    @Test
    void afterARollbackTheWindowReachesBackToTheSinksEarlierCommit() {
        set(Map.of(WINDOW, "3"));
        append(2);
        long first = checkpoint("job", 1);
        long beforeSecond = append(6).getLast();
        checkpoint("job", 2);
        later();
        assertThat(shown()).hasSize(3);

        assertThat(setRef("main", "branch", beforeSecond).status()).isEqualTo(200);

        assertThat(shown()).hasSize(8).startsWith(first);
    }

    @Test
    void aRestartedJobsPredecessorHoldsTheWindowForADay() {
        set(Map.of(WINDOW, "3"));
        append(1);
        checkpoint("old", 1);
        append(5);
        checkpoint("new", 1);
        later();
        assertThat(shown()).hasSize(7);

        catalog.advance(Duration.ofHours(25));
        checkpoint("new", 2);

        assertThat(shown()).hasSize(3);
    }

    @Test
    void aTagBringsBackAHiddenSnapshotOnlyIfItsFilesAreThere() {
        DataFile lost = Lake.file(table);
        table.newAppend().appendFile(lost).commit();
        long damaged = table.currentSnapshot().snapshotId();
        table.newDelete().deleteFile(lost).commit();
        List<Long> all = append(8);
        set(Map.of(WINDOW, "2"));
        later();
        load();
        catalog.io.deleteFile(lost.location());

        Reply refused = setRef("old", "tag", damaged);
        assertThat(refused.status()).isEqualTo(400);
        assertThat(TestCatalog.text(refused)).contains(lost.location());
        assertThat(ids(TestCatalog.metadata(setRef("old", "tag", all.get(1)))))
                .containsExactly(all.get(1), all.get(6), all.get(7));
    }

    @Test
    void aClientThatSendsBackAllPropertiesDoesNotTurnGarbageCollectionOff() {
        set(Map.of(WINDOW, "1"));
        append(3);
        later();

        set(load().properties());
        set(Map.of(WINDOW, "0"));
        assertThat(load().properties()).doesNotContainKeys("gc.enabled", "waybill.history.partial");

        set(Map.of(WINDOW, "1", "gc.enabled", "false"));
        set(load().properties());
        set(Map.of(WINDOW, "0"));
        assertThat(load().properties()).containsEntry("gc.enabled", "false");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIdWhosePublicationIsHiddenIsNotPublishedAgain(boolean byFastForward) {
        set(Map.of(WINDOW, "3"));
        append(1);
        long once = stage();
        append(1);
        table.refresh();
        table.manageSnapshots().cherrypick(once).commit();
        append(5);
        later();
        long twice = stage();
        append(byFastForward ? 0 : 1);
        table.refresh();

        assertThatThrownBy(() -> table.manageSnapshots().cherrypick(twice).commit())
                .hasMessageContaining("was published already");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobIsNotPublishedWhileOneOfItsStagedSnapshotsIsHidden(boolean byFastForward) {
        set(Map.of(WINDOW, "3"));
        append(1);
        long first = stage();
        append(5);
        later();
        long second = stage();
        append(byFastForward ? 0 : 1);
        table.refresh();

        assertThatThrownBy(() -> table.manageSnapshots().cherrypick(second).commit())
                .hasMessageContaining("Snapshot %d has the same wap.id", first);

        TestCatalog.metadata(setRef("first", "tag", first));
        table.refresh();
        table.manageSnapshots().cherrypick(second).commit();
        assertThat(load().currentSnapshot().summary()).containsValue("load-7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherJobsHiddenSnapshotStopsNoPublication(boolean byFastForward) {
        set(Map.of(WINDOW, "3"));
        table.newFastAppend().set("wap.id", "load-6").stageOnly().commit();
        append(5);
        later();
        long staged = stage();
        append(byFastForward ? 0 : 1);
        table.refresh();

        table.manageSnapshots().cherrypick(staged).commit();

        assertThat(load().currentSnapshot().summary()).containsValue("load-7");
    }

    @Test
    @ExpectedToFail("A window hides staged snapshots like any others")
    void aStockClientPublishesASnapshotThatTheWindowHasPassed() {
        set(Map.of(WINDOW, "3"));
        long staged = stage();
        append(5);
        later();
        table.refresh();

        assertThatCode(() -> table.manageSnapshots().cherrypick(staged).commit())
                .doesNotThrowAnyException();
    }

    @Test
    void aTableLeavesWithAllItsHistory() {
        set(Map.of(WINDOW, "2"));
        List<Long> all = append(6);
        later();
        load();

        TableMetadata left = TestCatalog.metadata(call(Operation.UNREGISTER_TABLE, ""));

        assertThat(ids(TableMetadataParser.read(catalog.io, left.metadataFileLocation())))
                .isEqualTo(all);
        assertThat(left.properties()).doesNotContainKey("gc.enabled");
    }

    /** {@link #load} compares each reply with its file, and with the reply of a node that has nothing in memory. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theWindowHoldsTheNewestAndTheNamedWhateverHappensToTheTable(int seed) {
        Random random = new Random(seed);
        int size = 3 + 10 * seed;
        set(Map.of(WINDOW, "" + size));
        List<Long> kept = new ArrayList<>(append(size + 30));
        List<Long> described = new ArrayList<>();
        for (int step = 0; step < 120; step++) {
            long some = kept.get(random.nextInt(kept.size()));
            switch (random.nextInt(10)) {
                case 0 -> TestCatalog.metadata(setRef("tag" + random.nextInt(3), "tag", some));
                case 1 -> TestCatalog.metadata(setRef("main", "branch", some));
                case 2 -> {
                    if (update("{\"action\": \"remove-snapshots\", \"snapshot-ids\": [" + some + "]}")
                                    .status()
                            == 200) {
                        kept.remove(some);
                    }
                }
                case 3, 4 -> {
                    var file = new GenericStatisticsFile(some, catalog.touch(), 1, 1, List.of());
                    TestCatalog.metadata(update(MetadataUpdateParser.toJson(new MetadataUpdate.SetStatistics(file))));
                    described.add(some);
                }
                case 5 -> catalog.failOver();
                default -> kept.addAll(append(1 + random.nextInt(4)));
            }
            later();

            TableMetadata shown = load();
            List<Long> newest = kept.subList(kept.size() - size, kept.size());
            List<Long> expected = kept.stream()
                    .filter(id -> newest.contains(id)
                            || shown.refs().values().stream().anyMatch(ref -> ref.snapshotId() == id))
                    .toList();
            assertThat(ids(shown)).isEqualTo(expected);
            assertThat(shown.statisticsFiles().stream().map(StatisticsFile::snapshotId))
                    .containsAll(described.stream().filter(expected::contains).toList());
            List<Long> wholeLog = TestCatalog.json(get(Operation.LOAD_CHANGES, Map.of("newest", "1000")))
                    .at("/metadata/snapshot-log")
                    .valueStream()
                    .map(entry -> entry.get("snapshot-id").asLong())
                    .toList();
            List<Long> log =
                    shown.snapshotLog().stream().map(HistoryEntry::snapshotId).toList();
            assertThat(log)
                    .isSubsetOf(expected)
                    .isEqualTo(wholeLog.subList(wholeLog.size() - log.size(), wholeLog.size()))
                    .hasSizeGreaterThanOrEqualTo((int) wholeLog.reversed().stream()
                            .takeWhile(newest::contains)
                            .count());
        }
    }

    @Test
    void everyKeptSnapshotIsReachedByRangeByIdAndByTime() {
        set(Map.of(WINDOW, "2"));
        List<Long> all = append(40);
        later();
        load();
        catalog.failOver();

        assertThat(pages(Map.of("limit", "7"))).isEqualTo(all.reversed());
        assertThat(pages(Map.of("limit", "8", "forward", "true", "list", "snapshot-log")))
                .isEqualTo(all);
        assertThat(page(Map.of("snapshot", "1")).get("entries")).isEmpty();
        for (long id : all) {
            JsonNode snapshot = page(Map.of("snapshot", "" + id)).at("/entries/0");
            assertThat(snapshot.get("snapshot-id").asLong()).isEqualTo(id);
            assertThat(page(Map.of("time-ms", snapshot.get("timestamp-ms").asText()))
                            .at("/entries/0"))
                    .isEqualTo(snapshot);
        }
        assertThat(page(Map.of("time-ms", "5")).get("entries")).isEmpty();
        for (Map<String, String> bad : List.of(Map.of("limit", "0"), Map.of("list", "x"), Map.of("cursor", "x"))) {
            assertThat(get(Operation.LOAD_HISTORY, bad).status()).isEqualTo(400);
        }
    }

    private void sweepForThirtyHours() {
        for (int hours = 0; hours < 30; hours++) {
            catalog.advance(Duration.ofHours(1));
            catalog.owner.sweep(_ -> true);
        }
    }

    private Reply register(String name, String file) {
        return call(
                Operation.REGISTER_TABLE,
                "{\"name\": \"%s\", \"metadata-location\": \"%s\", \"overwrite\": true}".formatted(name, file));
    }

    private void registerAcceptingLoss(String name, String file) {
        String body = "{\"name\": \"%s\", \"metadata-location\": \"%s\"}".formatted(name, file);
        TestCatalog.metadata(send(Operation.REGISTER_TABLE, "", Map.of("accept-loss", "true"), body));
    }

    private Reply expire(List<Long> ids, Map<String, String> parameters) {
        String update = ids.isEmpty() ? "" : "{\"action\": \"remove-snapshots\", \"snapshot-ids\": " + ids + "}";
        return send(
                Operation.COMMIT_TABLE,
                NAME.name(),
                parameters,
                "{\"requirements\": [], \"updates\": [" + update + "]}");
    }

    private Reply send(Operation operation, String name, Map<String, String> parameters, String body) {
        Caller caller = catalog.caller("owner", catalog.newKey(), null);
        return catalog.owner.handle(
                new Request(operation, TestCatalog.NAMESPACE, name, parameters, body.getBytes(UTF_8), caller));
    }

    private List<Long> pages(Map<String, String> first) {
        List<Long> ids = new ArrayList<>();
        Map<String, String> query = new HashMap<>(first);
        for (JsonNode page = page(query); ; page = page(query)) {
            page.get("entries")
                    .forEach(entry -> ids.add(entry.get("snapshot-id").asLong()));
            if (!page.has("next")) {
                return ids;
            }
            query.put("cursor", page.get("next").asText());
        }
    }

    private JsonNode page(Map<String, String> query) {
        return TestCatalog.json(get(Operation.LOAD_HISTORY, query));
    }

    private TableMetadata load() {
        Reply reply = get(Operation.LOAD_TABLE, Map.of());
        TableMetadata shown = TestCatalog.metadata(reply);
        JsonNode cold = TestCatalog.json(catalog.get(catalog.newNode(), Operation.LOAD_TABLE, NAME.name(), Map.of()));
        assertThat(cold).isEqualTo(TestCatalog.json(reply));
        JsonNode filed = TestCatalog.json(TableMetadataParser.toJson(shown));
        if (shown.properties().containsKey(ShownProperties.MARKER)) {
            filed.withObjectProperty("properties")
                    .remove(List.of(
                            ShownProperties.MARKER, "write.delete.mode", "write.update.mode", "write.merge.mode"));
        }
        assertThat(TestCatalog.json(
                        TableMetadataParser.toJson(TableMetadataParser.read(catalog.io, shown.metadataFileLocation()))))
                .isEqualTo(filed);
        return shown;
    }

    private List<Long> shown() {
        return ids(load());
    }

    /** Without the placeholder's. */
    private static List<Long> ids(TableMetadata table) {
        return table.snapshots().stream()
                .filter(it -> !it.summary().containsKey("waybill.history.placeholder"))
                .map(Snapshot::snapshotId)
                .toList();
    }

    private void later() {
        catalog.advance(Duration.ofMinutes(1));
    }

    private long stage() {
        table.refresh();
        var append = table.newFastAppend()
                .appendFile(Lake.file(table))
                .set("wap.id", "load-7")
                .stageOnly();
        long id = append.apply().snapshotId();
        append.commit();
        return id;
    }

    private long checkpoint(String job, int number) {
        Map<String, String> marks = Map.of(
                "flink.job-id", job, "flink.operator-id", "sink", "flink.max-committed-checkpoint-id", "" + number);
        return append(appendOf(Lake.file(table)).putPOJO("summary", marks));
    }

    private List<Long> append(int count) {
        return LongStream.range(0, count)
                .mapToObj(_ -> append(appendOf(Lake.file(table))))
                .toList();
    }

    private long append(ObjectNode body) {
        return TestCatalog.json(call(Operation.APPEND, body)).get("snapshot-id").asLong();
    }

    private Reply setRef(String name, String type, long snapshotId) {
        return update("{\"action\": \"set-snapshot-ref\", \"ref-name\": \"%s\", \"type\": \"%s\", \"snapshot-id\": %d}"
                .formatted(name, type, snapshotId));
    }

    private void set(Map<String, String> properties) {
        TestCatalog.metadata(update("{\"action\": \"set-properties\", \"updates\": "
                + JsonUtil.mapper().valueToTree(properties) + "}"));
    }

    private Reply update(String update) {
        return call(Operation.COMMIT_TABLE, "{\"requirements\": [], \"updates\": [" + update + "]}");
    }

    private void setOnNamespace(String property, String value) {
        String body = "{\"updates\": {\"%s\": \"%s\"}}".formatted(property, value);
        assertThat(send(Operation.UPDATE_NAMESPACE, "", Map.of(), body).status())
                .isEqualTo(200);
    }
}
