package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Takeover;
import io.waybill.protocol.Headers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JanitorTest {
    private static final Map<String, String> EXPIRING = Map.of(
            "waybill.expire.enabled", "true",
            "history.expire.max-snapshot-age-ms", "60000",
            "commit.manifest.min-count-to-merge", "4");

    private final TestCatalog catalog = TestCatalog.thatAllowsOverlaps();

    @Test
    void aChangedTableGetsAMetadataFileWithoutBeingLoaded() {
        catalog.create("t", Map.of());
        long snapshot = catalog.append("t");

        sweepAfter(Duration.ofMinutes(5));

        assertThat(catalog.files)
                .filteredOn(file -> file.endsWith(".metadata.json"))
                .anyMatch(file -> TableMetadataParser.read(catalog.io, file).snapshot(snapshot) != null);
    }

    @Test
    void nothingExpiresUnlessTheTableOrItsNamespaceAsks() {
        catalog.create("t", Map.of("history.expire.max-snapshot-age-ms", "1"));
        IntStream.range(0, 5).forEach(_ -> catalog.append("t"));
        sweepAfter(Duration.ofDays(1));
        assertThat(catalog.load("t").snapshots()).hasSize(5);

        catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"waybill.expire.enabled\": \"true\"}}");
        catalog.append("t");
        sweepAfter(Duration.ofDays(1));
        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }

    @Test
    void expiryDeletesTheCatalogsOwnFilesOnceNoReaderCanNeedThem() {
        Table table = catalog.create("t", EXPIRING);
        IntStream.range(0, 200).forEach(_ -> catalog.append("t"));
        table.refresh();
        List<String> lists = Lists.transform(Lists.newArrayList(table.snapshots()), Snapshot::manifestListLocation);

        sweepAfter(Duration.ofMinutes(2));
        assertThat(catalog.load("t").snapshots()).hasSize(1);
        assertThat(catalog.files).containsAll(lists);

        sweepAfter(Duration.ofHours(2));
        assertThat(catalog.files).contains(lists.getLast()).doesNotContainAnyElementsOf(lists.subList(0, 199));
        assertThat(catalog.files).filteredOn(file -> file.contains("/wb-m-")).hasSizeLessThan(200);
        assertThat(catalog.table("t", "reader").newScan().planFiles())
                .hasSize(200)
                .allMatch(task -> catalog.files.contains(task.file().location()));
    }

    @Test
    void aTaggedSnapshotStaysReadable() {
        Table table = catalog.create("t", EXPIRING);
        List<Long> ids =
                LongStream.range(0, 60).mapToObj(_ -> catalog.append("t")).toList();
        table.refresh();
        table.manageSnapshots().createTag("kept", ids.get(2)).commit();

        sweepAfter(Duration.ofMinutes(2));
        sweepAfter(Duration.ofHours(2));

        assertThat(catalog.load("t").snapshots()).hasSize(2);
        assertThat(catalog.table("t", "reader").newScan().useRef("kept").planFiles())
                .hasSize(3);
    }

    @Test
    void aSparkStreamHoldsNoHistoryAndCannotRepeatItsExpiredEpoch() {
        catalog.create("t", EXPIRING);
        catalog.append("t");
        Supplier<Reply> epoch = () -> {
            Map<String, String> marks = Map.of("spark.sql.streaming.queryId", "q", "spark.sql.streaming.epochId", "7");
            return catalog.send(
                    Operation.APPEND,
                    "t",
                    TestCatalog.appendOf(catalog.newFile(0))
                            .putPOJO("summary", marks)
                            .toString());
        };
        Reply original = epoch.get();
        IntStream.range(0, 10).forEach(_ -> catalog.append("t"));

        sweepAfter(Duration.ofMinutes(2));
        assertThat(catalog.load("t").snapshots()).hasSize(1);
        assertReplays(original, epoch.get());

        sweepAfter(Duration.ofHours(25));
        assertReplays(original, epoch.get());
        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }

    @Test
    void aPurgeWaitsOutTheDayInWhichTheDropCanBeUndone() {
        catalog.create("t", Map.of("write.data.path", catalog.warehouse + "/data"));
        catalog.append("t");
        catalog.load("t");
        Runnable purge = () -> catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "True"));

        purge.run();
        sweepAfter(Duration.ofHours(23));
        assertThat(catalog.send(Operation.UNDROP_TABLE, "t", "").status()).isEqualTo(204);
        assertThat(catalog.table("t", "reader").newScan().planFiles()).hasSize(1);

        purge.run();
        sweepAfter(Duration.ofHours(26));
        assertThat(catalog.files).isEmpty();
        assertThat(catalog.send(Operation.UNDROP_TABLE, "t", "").status()).isEqualTo(404);
        sweepAfter(Duration.ofHours(26)); // The marks of its deletions last a day.
        AtomicInteger rows = new AtomicInteger();
        catalog.ledger.rows().scan(new byte[] {0}, new byte[] {-1}, (_, _) -> rows.incrementAndGet() > 0);
        assertThat(rows)
                .as(
                        "the namespace, the feed's position, two rows for the cluster's format, three for the index of directories and one for the last review")
                .hasValue(8);
    }

    @Test
    void aPurgeSparesFilesOutsideTheTablesDirectories() {
        catalog.create("t", Map.of());
        catalog.append("t");
        catalog.load("t");
        catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "true"));

        sweepAfter(Duration.ofHours(26));

        assertThat(catalog.files).singleElement().asString().startsWith(catalog.warehouse + "/data/");
    }

    @Test
    void aPurgeSparesFilesThatWereRegisteredAgain() {
        catalog.create("t", Map.of());
        catalog.append("t");
        String file = catalog.load("t").metadataFileLocation();
        catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "true"));
        register("again", file);

        sweepAfter(Duration.ofHours(26));

        assertThat(catalog.table("again", "reader").newScan().planFiles())
                .singleElement()
                .matches(task -> catalog.files.contains(task.file().location()));
    }

    @Test
    void aPurgeSparesADirectoryThatANewTableHasTaken() {
        String home = catalog.warehouse + "/rates";
        DataFile reused = fileAt(home + "/part-0.parquet");
        DataFile left = fileAt(home + "/part-1.parquet");
        createWith("rates", Map.of("write.data.path", home), reused, left);
        purge("rates");
        createWith("rates", Map.of("write.data.path", home), reused);

        sweepAfter(Duration.ofHours(26));

        assertThat(catalog.files).contains(reused.location(), left.location());
    }

    @Test
    void aFileThatATableElsewhereHasTakenStaysThoughThatIsPurgedToo() {
        DataFile taken = fileAt(catalog.warehouse + "/landing/day=1/part-0.parquet");
        createWith("old", Map.of("write.data.path", catalog.warehouse + "/landing"), taken);
        purge("old");
        createWith("elsewhere", Map.of(), taken);

        sweepAfter(Duration.ofHours(26));
        assertThat(catalog.files).contains(taken.location());

        createWith("third", Map.of("write.data.path", catalog.warehouse + "/landing/day=1"), taken);
        purge("elsewhere");
        purge("third");
        sweepAfter(Duration.ofHours(26));
        assertThat(catalog.files).containsExactly(taken.location());
    }

    @Test
    void aPurgeSparesTheFilesOfATableThatCanStillBeBroughtBack() {
        Map<String, String> shared = Map.of("write.data.path", catalog.warehouse + "/data");
        DataFile file = catalog.newFile(0);
        createWith("first", shared, file);
        createWith("second", shared, file);
        purge("first");
        catalog.advance(Duration.ofHours(10));
        purge("second");

        sweepAfter(Duration.ofHours(16));

        assertThat(catalog.send(Operation.UNDROP_TABLE, "second", "").status()).isEqualTo(204);
        assertThat(catalog.files).contains(file.location());
    }

    @Test
    void garbageIsSparedForACopyThatWasRegisteredUnderAnotherUuid() {
        Table table = catalog.create("t", EXPIRING);
        catalog.append("t");
        String json = TableMetadataParser.toJson(catalog.load("t"))
                .replace(table.uuid().toString(), UUID.randomUUID().toString());
        catalog.io.addFile(catalog.warehouse + "/copy.metadata.json", json.getBytes(UTF_8));
        register("copy", catalog.warehouse + "/copy.metadata.json");
        catalog.append("t");

        sweepAfter(Duration.ofMinutes(2));
        sweepAfter(Duration.ofHours(2));

        assertThat(catalog.load("t").snapshots()).hasSize(1);
        assertThat(catalog.table("copy", "reader").newScan().planFiles()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {".parquet", "/wb-m-", "/wb-snap-"})
    void aTableWhoseFilesAnEngineHasDeletedStaysDropped(String kind) {
        catalog.create("t", Map.of());
        catalog.append("t");
        catalog.load("t");
        catalog.send(Operation.DROP_TABLE, "t", "");
        catalog.files.stream().filter(file -> file.contains(kind)).toList().forEach(catalog.io::deleteFile);

        Reply reply = catalog.send(Operation.UNDROP_TABLE, "t", "");

        assertThat(reply.status()).isEqualTo(422);
        assertThat(TestCatalog.text(reply)).contains(kind);
    }

    @Test
    void aPurgeOfARegisteredCopySparesTheOriginal() {
        catalog.create("t", Map.of());
        catalog.append("t");
        register("copy", catalog.load("t").metadataFileLocation());
        catalog.get(catalog.owner, Operation.DROP_TABLE, "copy", Map.of("purgeRequested", "true"));

        sweepAfter(Duration.ofHours(26));

        assertThat(catalog.table("t", "reader").newScan().planFiles()).hasSize(1);
    }

    @Test
    void garbageIsSparedOnceAnOlderVersionHasBeenRegistered() {
        catalog.create("t", EXPIRING);
        catalog.append("t");
        String older = catalog.load("t").metadataFileLocation();
        catalog.append("t");
        sweepAfter(Duration.ofMinutes(2));
        register("recovered", older);

        sweepAfter(Duration.ofHours(2));

        assertThat(catalog.table("recovered", "reader").newScan().planFiles()).hasSize(1);
    }

    @Test
    void aRestoredStreamCannotRepeatEarlierCheckpointsAfterExpiry() {
        catalog.create("t", EXPIRING);
        Map<Integer, DataFile> files = Map.of(9, catalog.newFile(0), 10, catalog.newFile(0), 11, catalog.newFile(0));
        IntFunction<Reply> checkpoint = id -> {
            Map<String, String> marks = Map.of("flink.job-id", "j", "flink.max-committed-checkpoint-id", "" + id);
            String body = TestCatalog.appendOf(files.get(id))
                    .putPOJO("summary", marks)
                    .toString();
            return catalog.send(Operation.APPEND, "t", body);
        };
        Reply nine = checkpoint.apply(9);
        Reply ten = checkpoint.apply(10);
        catalog.append("t");
        sweepAfter(Duration.ofHours(25));
        sweepAfter(Duration.ofHours(25));
        assertThat(catalog.load("t").snapshots()).hasSize(1);

        assertReplays(nine, checkpoint.apply(9));
        assertReplays(ten, checkpoint.apply(10));
        assertThat(checkpoint.apply(11).status()).isEqualTo(200);
        assertThat(catalog.table("t", "reader").newScan().planFiles()).hasSize(4);
    }

    private static void assertReplays(Reply original, Reply repeat) {
        assertThat(List.of(original.status(), repeat.status())).containsOnly(200);
        assertThat(original.headers()).containsEntry(Headers.REPLAYED, "false");
        assertThat(repeat.headers())
                .containsEntry(Headers.REPLAYED, "true")
                .containsEntry(Headers.SNAPSHOT_ID, original.headers().get(Headers.SNAPSHOT_ID));
    }

    private DataFile fileAt(String location) {
        catalog.files.add(location);
        catalog.io.addFile(location, new byte[1]);
        return DataFiles.builder(TestCatalog.SPEC)
                .withPath(location)
                .withPartitionPath("part=0")
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
    }

    private void createWith(String name, Map<String, String> properties, DataFile... files) {
        catalog.create(name, properties);
        assertThat(catalog.send(
                                Operation.APPEND,
                                name,
                                TestCatalog.appendOf(files).toString())
                        .status())
                .isEqualTo(200);
    }

    private void purge(String name) {
        catalog.get(catalog.owner, Operation.DROP_TABLE, name, Map.of("purgeRequested", "true"));
    }

    private void register(String name, String file) {
        String body = "{\"name\": \"%s\", \"metadata-location\": \"%s\"}".formatted(name, file);
        assertThat(catalog.send(Operation.REGISTER_TABLE, "", body).status()).isEqualTo(200);
    }

    @Test
    void aRestoredClusterDeletesNothingUntilItHasTakenOver() {
        Ledger restored = new RestoredLedger(catalog.ledger, 1000);
        Catalog node = catalog.newNode(restored);
        catalog.create("expiring", EXPIRING);
        catalog.create("purged", Map.of());
        IntStream.range(0, 5).forEach(_ -> List.of("expiring", "purged").forEach(catalog::append));
        catalog.get(catalog.owner, Operation.DROP_TABLE, "purged", Map.of("purgeRequested", "true"));
        List<String> before = List.copyOf(catalog.files);

        for (int day = 0; day < 3; day++) {
            catalog.advance(Duration.ofDays(1));
            node.sweep(_ -> true);
        }
        assertThat(catalog.files).containsAll(before);

        restored.propose(Takeover.of(restored)).join();
        node.sweep(_ -> true);
        assertThat(before)
                .filteredOn(file -> !catalog.files.contains(file))
                .anyMatch(file -> file.contains("/expiring"))
                .anyMatch(file -> file.contains("/purged"));
    }

    private void sweepAfter(Duration time) {
        catalog.advance(time);
        catalog.owner.sweep(_ -> true);
    }
}
