package io.waybill.catalog;

import static io.waybill.protocol.Finding.DELETE_FILES;
import static io.waybill.protocol.Finding.HISTORY;
import static io.waybill.protocol.Finding.MANIFESTS;
import static io.waybill.protocol.Finding.METADATA_LIMIT;
import static io.waybill.protocol.Finding.SMALL_FILES;
import static io.waybill.protocol.Finding.STRANDED_FILES;
import static io.waybill.protocol.Finding.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waybill.catalog.health.HealthScan;
import io.waybill.catalog.health.TableHealth;
import io.waybill.protocol.Finding;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the catalog finds wrong with tables, and in which order. */
class HealthTest {
    private final TestCatalog catalog = new TestCatalog();
    private final HealthScan scan = new HealthScan(catalog.ledger, List.of(catalog.warehouse), Runnable::run, () -> {});

    @Test
    void theWorstTableComesFirstAndNoFileIsReadOrWritten() {
        catalog.create("empty", Map.of());
        create("few", 99, Map.of());
        create("many", 300, Map.of());
        create("some", 100, Map.of());
        create("whole", 300, Map.of("write.target-file-size-bytes", "1"));
        catalog.reads.clear();
        int writes = catalog.writes.get();

        assertThat(ranking())
                .extracting(table -> table.name().name() + table.findings())
                .containsExactly("many{SMALL_FILES=3.0}", "some{SMALL_FILES=1.0}", "empty{}", "few{}", "whole{}");
        assertThat(catalog.reads).isEmpty();
        assertThat(catalog.writes).hasValue(writes);
    }

    @Test
    void aRankingFollowsCommitsAndATableThatTakesAnothersName() {
        create("t", 100, Map.of());
        assertThat(findingsOf("t")).containsOnlyKeys(SMALL_FILES);

        catalog.send(Operation.DROP_TABLE, "t", "");
        assertThat(ranking()).isEmpty();
        create("t", 1, Map.of());
        assertThat(findingsOf("t")).isEmpty();
        append("t", 199);
        assertThat(findingsOf("t")).containsExactly(entry(SMALL_FILES, 2.0));
    }

    @Test
    void aTableIsNotShownUnderANameThatItLostDuringTheScan() {
        create("t", 1, Map.of());
        Runnable renaming = () -> {
            catalog.send(Operation.RENAME_TABLE, "", """
                    {"source": {"namespace": ["db"], "name": "t"}, "destination": {"namespace": ["db"], "name": "secret"}}""");
            append("secret", 100);
        };

        assertThat(new HealthScan(catalog.ledger, List.of(catalog.warehouse), Runnable::run, renaming)
                        .rankInBackground()
                        .tables())
                .isEmpty();
    }

    @Test
    void filesThatCompactionHadToLeaveDoNotCount() {
        Table table = create("t", 300, Map.of(Finding.SMALL_FILES_LEFT, "300", Finding.DELETE_FILES_LEFT, "50"));
        assertThat(findingsOf("t")).isEmpty();

        append("t", 100);
        RowDelta delta = table.newRowDelta();
        Stream.generate(() -> catalog.newDeletes(catalog.newFile(0), true, 2))
                .limit(200)
                .forEach(delta::addDeletes);
        delta.commit();

        assertThat(findingsOf("t")).containsExactly(entry(SMALL_FILES, 1.0), entry(DELETE_FILES, 1.5));
    }

    @Test
    void manifestsThatNobodyMergesAreCountedWhoeverWroteThem() {
        Table table = catalog.create("t", Map.of("commit.manifest-merge.enabled", "false"));
        for (int i = 0; i < 199; i++) {
            catalog.append("t");
        }
        assertThat(findingsOf("t")).doesNotContainKey(MANIFESTS);

        table.newFastAppend().appendFile(catalog.newFile(0)).commit();

        assertThat(table.currentSnapshot().allManifests(table.io())).hasSize(200);
        assertThat(findingsOf("t")).contains(entry(MANIFESTS, 1.0));
    }

    @ParameterizedTest
    @CsvSource({
        "total-data-files, other, 1",
        "total-delete-files, other, 1",
        "total-files-size, other, 1",
        "manifests-kept, other, 1",
        "total-data-files, total-data-files, -1",
        "manifests-kept, manifests-kept, 9223372036854775807"
    })
    void aTableWithoutASoundCountIsUnknownAndNotHealthy(String count, String newName, String value) {
        create("t", 200, Map.of("write.target-file-size-bytes", "1"));
        assertThat(findingsOf("t")).isEmpty();
        String foreign = TableMetadataParser.toJson(catalog.load("t"))
                .replaceAll("\"" + count + "\":\"\\d+\"", "\"%s\":\"%s\"".formatted(newName, value));
        String file = catalog.warehouse + "/foreign.metadata.json";
        catalog.io.addFile(file, foreign.getBytes(UTF_8));
        catalog.send(Operation.UNREGISTER_TABLE, "t", "");

        TestCatalog.metadata(catalog.send(
                Operation.REGISTER_TABLE, "", "{\"name\": \"t\", \"metadata-location\": \"%s\"}".formatted(file)));

        assertThat(findingsOf("t")).containsOnlyKeys(UNKNOWN);
    }

    @Test
    void expiryAloneStrandsFilesOnceACommitHasRemovedSome() {
        Table table = create("t", 2, Map.of());
        catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"waybill.expire.enabled\": \"true\"}}");
        assertThat(findingsOf("t")).isEmpty();

        table.refresh();
        table.newDelete().deleteFile(Lake.live(table, "main").getFirst()).commit();
        append("t", 1);
        assertThat(findingsOf("t")).containsOnlyKeys(STRANDED_FILES);

        table.updateProperties().set("waybill.expire.enabled", "false").commit();
        assertThat(findingsOf("t")).isEmpty();
        table.updateProperties()
                .remove("waybill.expire.enabled")
                .set("waybill.managed", "true")
                .commit();
        assertThat(findingsOf("t")).isEmpty();
    }

    @Test
    void aLongHistoryIsSizedFromASampleAndIsAFindingUntilAWindowHidesIt() {
        catalog.create("t", Map.of());
        for (int i = 0; i < 10_000; i++) {
            append("t", 0);
        }

        TableHealth health = ranking().getFirst();

        long actual = catalog.io
                .newInputFile(catalog.load("t").metadataFileLocation())
                .getLength();
        assertThat(health.findings()).containsExactly(entry(HISTORY, 1.0));
        assertThat(health.counts().limitShare())
                .isCloseTo(Math.max(actual / (double) (240 << 20), 10_000 / 2e6), withinPercentage(25));

        String window = "{\"updates\": {\"waybill.history.window\": \"200\", \"waybill.history.window-ms\": \"%d\"}}";
        catalog.send(Operation.UPDATE_NAMESPACE, "", window.formatted(86_400_000));
        assertThat(findingsOf("t")).containsOnlyKeys(HISTORY);
        catalog.send(Operation.UPDATE_NAMESPACE, "", window.formatted(100));
        assertThat(findingsOf("t")).isEmpty();
        assertThat(catalog.load("t").snapshots()).hasSizeLessThan(10_000);
        assertThat(findingsOf("t")).isEmpty();
    }

    @Test
    void aTableAtAQuarterOfTheMetadataLimitComesBeforeAnyThatIsOnlySlow() {
        create("slow", 500, Map.of());
        catalog.create("wordy", Map.of("write.metadata.compression-codec", "none"));
        catalog.create("zipped", Map.of());
        String padded = "{\"summary\": {\"padding\": \"%s\"}}".formatted("x".repeat(1 << 20));
        for (int i = 0; i < 62; i++) {
            catalog.send(Operation.APPEND, "wordy", padded);
            catalog.send(Operation.APPEND, "zipped", padded);
        }

        TableHealth worst = ranking().getFirst();

        assertThat(worst.findings()).containsOnlyKeys(METADATA_LIMIT);
        assertThat(worst.describe(METADATA_LIMIT)).contains("26%");
        assertThat(findingsOf("zipped")).isEmpty();
    }

    private Table create(String name, int files, Map<String, String> properties) {
        Table table = catalog.create(name, properties);
        append(name, files);
        return table;
    }

    private void append(String name, int files) {
        DataFile[] added =
                Stream.generate(() -> catalog.newFile(0)).limit(files).toArray(DataFile[]::new);
        assertThat(catalog.send(
                                Operation.APPEND,
                                name,
                                TestCatalog.appendOf(added).toString())
                        .status())
                .isEqualTo(200);
    }

    private List<TableHealth> ranking() {
        return scan.rank(Namespace.empty(), _ -> true).tables();
    }

    private Map<Finding, Double> findingsOf(String name) {
        return scan.rank(TestCatalog.NAMESPACE, table -> table.name().equals(name))
                .tables()
                .getFirst()
                .findings();
    }
}
