package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static io.waybill.tables.manifest.LargeTables.FILES_PER_MANIFEST;
import static org.apache.iceberg.TableProperties.MANIFEST_MERGE_ENABLED;
import static org.apache.iceberg.TableProperties.MANIFEST_MIN_MERGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.upkeep.Chore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Phaser;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However many files a table has, a commit rewrites only short manifests, and does not wait while all of them are read. */
class LargeTablesTest {
    private static final int LARGE = 2 * FILES_PER_MANIFEST + 500;

    private final Phaser background = new Phaser(1);
    private TestCatalog catalog = watched(new TestCatalog());
    private Table table;

    @ParameterizedTest
    @ValueSource(strings = {"2", "3"})
    void aLongManifestIsSplitAndEveryFileKeepsItsNumbers(String format) {
        createLarge(Map.of("format-version", format));
        Set<String> before = files();

        append(1);
        append(1);

        assertThat(filesByManifest()).containsExactlyInAnyOrder(1, 1, FILES_PER_MANIFEST, FILES_PER_MANIFEST, 500);
        assertThat(files())
                .hasSize(LARGE + 2)
                .satisfies(after -> assertThat(after.containsAll(before)).isTrue());
    }

    @Test
    void mergesStopAtTheBound() {
        createLarge(Map.of(MANIFEST_MIN_MERGE_COUNT, "4"));
        for (int i = 0; i < 14; i++) {
            append(3000);
        }

        assertThat(filesByManifest()).hasSizeLessThan(14).allMatch(files -> files <= FILES_PER_MANIFEST);
    }

    /** The library would pack the short manifests together again, here as soon as there are four. */
    @Test
    void stockWritersLeaveMergingToTheCatalogEvenIfNoneIsRebased() {
        DataFile target = createLarge(Map.of(MANIFEST_MIN_MERGE_COUNT, "4"));

        for (int i = 0; i < 12; i++) {
            table.newRowDelta()
                    .addRows(catalog.newFile(0))
                    .addDeletes(catalog.newDeletes(target, false, 2))
                    .commit();
            background.arriveAndAwaitAdvance();
        }
        append(1);
        append(1);
        append(1);
        append(1);
        table.newAppend().appendFile(catalog.newFile(0)).commit();

        assertThat(table.currentSnapshot().deleteManifests(catalog.io)).hasSizeLessThan(8);
        assertThat(filesByManifest()).allMatch(files -> files <= FILES_PER_MANIFEST);
        assertThat(table.currentSnapshot().summary()).containsEntry("total-delete-files", "12");
        assertThat(files()).hasSize(LARGE + 17);
    }

    @Test
    void anOwnerWhoSaysWhoMergesIsLeftToIt() {
        createLarge(Map.of(MANIFEST_MERGE_ENABLED, "true"));

        append(1);
        append(1);

        assertThat(filesByManifest()).contains(LARGE);
        assertThat(table.properties()).containsEntry(MANIFEST_MERGE_ENABLED, "true");
    }

    @Test
    void anOwnerCanStillStopTheCatalogsMergesThroughIcebergsLibrary() {
        createLarge(Map.of());
        table.updateProperties().set(MANIFEST_MERGE_ENABLED, "false").commit();

        append(1);
        append(1);

        assertThat(filesByManifest()).contains(LARGE);
    }

    @Test
    void nothingIsSplitWhileAnOlderNodeCouldLetWritersMerge() {
        catalog = watched(TestCatalog.beforeUpgrade());
        createLarge(Map.of());

        append(1);
        append(1);

        assertThat(filesByManifest()).contains(LARGE);
        assertThat(table.properties()).doesNotContainKey(MANIFEST_MERGE_ENABLED);
    }

    @Test
    void anAppendsReceiptTellsThatTheTableHasGrownLarge() {
        table = catalog.create("t", Map.of());
        String held = json(catalog.get(catalog.owner, Operation.LOAD_CHANGES, "t", Map.of()))
                .get("token")
                .asText();
        fill();

        JsonNode first = appendHolding(held);
        JsonNode second = appendHolding(first.get("token").asText());

        assertThat(first.at("/metadata/properties").path(MANIFEST_MERGE_ENABLED).asText())
                .isEqualToIgnoringCase("false");
        assertThat(second.get("metadata").has("properties")).isFalse();
    }

    @Test
    void afterWeeksAtRestACommitReadsNoManifestAndOldFilesAreStillKnown() {
        DataFile old = createLarge(Map.of(MANIFEST_MERGE_ENABLED, "true"));
        append(1);
        String manifest =
                table.currentSnapshot().dataManifests(catalog.io).getLast().path();
        rest(Duration.ofDays(1));
        catalog.failOver();
        catalog.reads.clear();

        rest(Duration.ofDays(30));
        catalog.append("t");

        assertThat(catalog.send(Operation.APPEND, "t", TestCatalog.appendOf(old).toString())
                        .status())
                .isEqualTo(422);
        assertThat(catalog.reads).doesNotContain(manifest);
    }

    @Test
    void aTableThatNobodyWritesAnyMoreLosesItsCensus() {
        createLarge(Map.of(MANIFEST_MERGE_ENABLED, "true"));
        String manifest =
                table.currentSnapshot().dataManifests(catalog.io).getLast().path();
        rest(Duration.ofDays(37));
        catalog.failOver();
        catalog.reads.clear();

        catalog.append("t");

        assertThat(catalog.reads).contains(manifest);
    }

    private TestCatalog watched(TestCatalog plain) {
        Platform platform = new ForwardingPlatform() {
            @Override
            public void execute(Runnable task) {
                background.register();
                super.execute(() -> {
                    try {
                        task.run();
                    } finally {
                        background.arriveAndDeregister();
                    }
                });
            }
        };
        Settings settings = new Settings(List.of(plain.warehouse), false, 64 << 20, 1000);
        plain.owner = new Catalog(plain.ledger, plain.io, settings, platform, request -> plain.owner.handle(request));
        return plain;
    }

    /** With all its files in one manifest, of which it returns one. */
    private DataFile createLarge(Map<String, String> properties) {
        table = catalog.create("t", properties);
        return fill();
    }

    private DataFile fill() {
        List<DataFile> files = newFiles(LARGE).toList();
        AppendFiles append = table.newFastAppend().writeManifestsWith(ScannedFiles.SAME_THREAD, 1);
        files.forEach(append::appendFile);
        append.commit();
        return files.getFirst();
    }

    private void append(int files) {
        Reply reply = catalog.send(
                Operation.APPEND,
                "t",
                TestCatalog.appendOf(newFiles(files).toArray(DataFile[]::new)).toString());
        assertThat(reply.status()).as(text(reply)).isEqualTo(200);
        background.arriveAndAwaitAdvance();
        table.refresh();
    }

    private JsonNode appendHolding(String token) {
        Request append = catalog.request(
                Operation.APPEND, "t", TestCatalog.appendOf(catalog.newFile(0)).toString());
        return json(catalog.owner.handle(append.with(Map.of("held", token)))).at("/versions/0");
    }

    private void rest(Duration time) {
        for (long hours = 0; hours < time.toHours(); hours++) {
            catalog.advance(Duration.ofHours(1));
            catalog.owner.sweep(Chore.UPKEEP, _ -> true);
        }
    }

    private Stream<DataFile> newFiles(int count) {
        return Stream.generate(() -> catalog.newFile(0)).limit(count);
    }

    private List<Integer> filesByManifest() {
        return table.currentSnapshot().dataManifests(catalog.io).stream()
                .map((ManifestFile it) -> it.addedFilesCount() + it.existingFilesCount())
                .toList();
    }

    private Set<String> files() {
        return StreamSupport.stream(table.newScan().planFiles().spliterator(), false)
                .map(task -> task.file())
                .map(file -> file.location() + " " + file.dataSequenceNumber() + " " + file.firstRowId())
                .collect(Collectors.toSet());
    }
}
