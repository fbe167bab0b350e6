package io.waybill.harness.client;

import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.Lake.live;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.client.WaybillCatalog;
import io.waybill.client.transport.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client fetches a long history or many schemas only when asked for them, and then as of the version that it holds. */
class LongHistoryTest extends OnACluster {
    private static final int SNAPSHOTS = 510;
    private static final int WRITERS = 15;

    private final List<Answer> answers = new ArrayList<>();
    private WaybillCatalog catalog;
    private Table writer;

    @BeforeEach
    void growHistory() {
        WaybillCatalog writers = client();
        // Side by side, the commits share their writes to the log and to storage.
        try (ExecutorService threads = Executors.newFixedThreadPool(WRITERS)) {
            for (int i = 0; i < WRITERS; i++) {
                Table table = writers.loadTable(name);
                threads.execute(() -> IntStream.range(0, SNAPSHOTS / WRITERS)
                        .forEach(_ -> table.newAppend().commit()));
            }
        }
        writer = writers.loadTable(name);
        observed.refresh();
        assertThat(observed.snapshots()).hasSize(SNAPSHOTS);
        answers.clear();
        catalog = client((attempt, wire) -> {
            answers.add(wire.send(attempt));
            return answers.getLast();
        });
    }

    @Test
    void appendsAndScansNeedNoHistoryAndTheRestFetchesItOnce() {
        Table table = catalog.loadTable(name);
        assertThat(table.currentSnapshot()).isEqualTo(observed.currentSnapshot());
        var file = file(table);
        table.newAppend().appendFile(file).commit();
        assertThat(live(table, "main")).containsExactly(file.location());
        assertThat(answers)
                .allMatch(answer -> answer.json().at("/metadata/snapshots").isEmpty());

        observed.refresh();
        writer.newAppend().commit();
        assertThat(table.snapshots()).containsExactlyElementsOf(observed.snapshots());
        assertThat(table.history()).isEqualTo(observed.history());

        assertThat(catalog.loadTable(name).snapshots()).hasSize(SNAPSHOTS + 2);
        assertThat(answers.getLast().json().at("/metadata/snapshots")).hasSize(1);
    }

    @Test
    void anUpdateThatValidatesFromASnapshotFetchesNoneBeforeIt() {
        Table table = catalog.loadTable(name);
        long base = table.currentSnapshot().snapshotId();
        writer.newAppend().commit();

        DataFile file = file(table);
        overwriteAll(table, base, file).commit();

        assertThat(answers)
                .allMatch(answer -> answer.body().length == 0
                        || answer.json().at("/metadata/snapshots").size() <= 3);
        assertThat(live(table, "main")).containsExactly(file.location());
    }

    @Test
    void suchAnUpdateStillSeesEveryConflictSinceThatSnapshot() {
        long base = observed.currentSnapshot().snapshotId();
        DataFile rival = file(writer);
        writer.newAppend().appendFile(rival).commit();
        writer.newAppend().commit();
        Table table = catalog.loadTable(name);

        assertThatThrownBy(overwriteAll(table, base, file(table))::commit)
                .isInstanceOf(ValidationException.class)
                .hasMessageContaining(rival.location());
        assertThatThrownBy(table.newOverwrite()
                        .overwriteByRowFilter(Expressions.alwaysTrue())
                        .validateNoConflictingData()::commit)
                .hasMessageContaining(rival.location());
    }

    @Test
    void aFailedValidationLeavesTheTableCurrentSoThatARebuildCanLand() {
        Table table = catalog.loadTable(name);
        writer.newAppend().appendFile(file(writer)).commit();
        DataFile file = file(table);
        Runnable overwrite = () ->
                overwriteAll(table, table.currentSnapshot().snapshotId(), file).commit();

        assertThatThrownBy(overwrite::run).isInstanceOf(ValidationException.class);
        overwrite.run();

        assertThat(live(table, "main")).containsExactly(file.location());
    }

    @Test
    void aValidationFromASnapshotThatLeftTheBranchFails() {
        long kept = observed.currentSnapshot().snapshotId();
        writer.newAppend().commit();
        Table table = catalog.loadTable(name);
        long rolledBack = table.currentSnapshot().snapshotId();
        writer.manageSnapshots().rollbackTo(kept).commit();
        writer.newAppend().commit();

        assertThatThrownBy(overwriteAll(table, rolledBack, file(table))::commit)
                .hasMessageContaining("Cannot determine history");
    }

    @Test
    void aValidationAcrossAnExpiredSnapshotFails() {
        Table table = catalog.loadTable(name);
        long base = table.currentSnapshot().snapshotId();
        writer.newAppend().appendFile(file(writer)).commit();
        long rival = writer.currentSnapshot().snapshotId();
        writer.newAppend().commit();
        writer.expireSnapshots()
                .expireSnapshotId(rival)
                .cleanExpiredFiles(false)
                .commit();

        assertThatThrownBy(overwriteAll(table, base, file(table))::commit)
                .hasMessageContaining("Cannot determine history");
    }

    @Test
    void aWideTablesEarlierSchemasAreFetchedOnlyWhenAskedFor() {
        for (int change = 0; change < 4; change++) {
            UpdateSchema wider = writer.updateSchema();
            IntStream.range(0, 500).forEach(_ -> wider.addColumn("c" + UUID.randomUUID(), Types.LongType.get()));
            wider.commit();
        }
        observed.refresh();
        Table table = catalog.loadTable(name);
        table.newAppend().appendFile(file(table)).commit();
        overwriteAll(table, table.currentSnapshot().snapshotId(), file(table)).commit();

        assertThat(table.schema().sameSchema(observed.schema())).isTrue();
        assertThat(answers)
                .allMatch(answer -> answer.body().length == 0
                        || answer.json().at("/metadata/schemas").size() <= 1);

        writer.updateSchema().addColumn("last", Types.LongType.get()).commit();
        assertThat(table.schemas().keySet()).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
        table.refresh();
        table.updateSchema().deleteColumn("last").commit();
        assertThat(table.schema().schemaId()).isEqualTo(4);
    }

    private static OverwriteFiles overwriteAll(Table table, long base, DataFile file) {
        return table.newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(file)
                .validateFromSnapshot(base)
                .validateNoConflictingData();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVersionWithAFileKeepsItsHistoryThroughAnExpiryOrARename(boolean renamed) {
        Table table = catalog.loadTable(name);
        if (renamed) {
            stock.renameTable(name, TableIdentifier.of(name.namespace(), "renamed"));
        } else {
            expireAllButTheHead();
        }

        assertThat(table.snapshots()).containsExactlyElementsOf(observed.snapshots());
        assertThat(table.history()).isEqualTo(observed.history());
    }

    @Test
    void aVersionWithoutAMetadataFileFailsRatherThanShowLessButCanStillCommit() {
        // A load makes the next three commits write their files.
        IntStream.range(0, 5).forEach(_ -> writer.newAppend().commit());
        Table table = catalog.loadTable(name);
        Snapshot held = table.currentSnapshot();
        expireAllButTheHead();

        assertThatThrownBy(table::snapshots).hasMessageContaining("Refresh the table");
        assertThat(table.currentSnapshot()).isEqualTo(held);
        table.updateProperties().set("owner", "us").commit();
        assertThat(table.snapshots()).containsExactly(writer.currentSnapshot());
    }

    /** Spark keeps a table that it has only described, and later travels in it. */
    @Test
    void aVersionFromBeforeAnExpiryStillFindsARetainedSnapshot() {
        IntStream.range(0, 5)
                .forEach(_ -> writer.newAppend().appendFile(file(writer)).commit());
        Table table = catalog.loadTable(name);
        Snapshot held = table.currentSnapshot();
        long retained = held.parentId();
        writer.newAppend().commit();
        writer.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(3)
                .cleanExpiredFiles(false)
                .commit();

        assertThat(table.snapshot(retained)).isEqualTo(writer.snapshot(retained));
        assertThat(table.newScan().useSnapshot(retained).planFiles()).hasSize(4);
        long thenMillis = writer.history().getFirst().timestampMillis();
        assertThat(table.newScan().asOfTime(thenMillis).planFiles()).hasSize(4);
        assertThat(table.currentSnapshot()).isEqualTo(held);
        // Flink's IcebergSink walks like this to find its last commit.
        assertThat(SnapshotUtil.currentAncestorIds(table)).containsExactly(held.snapshotId(), retained);
        assertThatThrownBy(table.newIncrementalAppendScan()::planFiles).hasMessageContaining("Refresh the table");
    }

    /** Spark asks for these as it plans. */
    @Test
    void aVersionFromBeforeAnExpiryStillShowsItsSortOrdersAndRetainedStatistics() {
        long counted = writer.currentSnapshot().snapshotId();
        var statistics = new GenericStatisticsFile(counted, file(writer).location(), 1, 1, List.of());
        writer.updateStatistics().setStatistics(statistics).commit();
        IntStream.range(0, 5).forEach(_ -> writer.newAppend().commit());
        Table table = catalog.loadTable(name);
        writer.newAppend().commit();
        writer.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(10)
                .cleanExpiredFiles(false)
                .commit();

        assertThat(table.sortOrders()).isEqualTo(observed.sortOrders());
        assertThat(table.statisticsFiles()).containsExactly(statistics);
        assertThat(table.partitionStatisticsFiles()).isEmpty();
        assertThatThrownBy(table::snapshots).hasMessageContaining("Refresh the table");
    }

    /** Flink's sink loads a table when the job starts, and asks for its metadata at the first checkpoint. */
    @Test
    void theOperationsOfAVersionFromBeforeAnExpiryMoveOnToTheLatest() {
        IntStream.range(0, 5).forEach(_ -> writer.newAppend().commit());
        Table table = catalog.loadTable(name);
        expireAllButTheHead();

        assertThat(TableUtil.formatVersion(table)).isEqualTo(TableUtil.formatVersion(observed));
        assertThat(table.snapshots()).containsExactly(writer.currentSnapshot());
    }

    private void expireAllButTheHead() {
        writer.newAppend().commit();
        writer.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredFiles(false)
                .commit();
    }
}
