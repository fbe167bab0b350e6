package io.waybill.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.names.Names;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.Command;
import io.waybill.tables.cleanup.Expiry;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.Grace;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits wait for little of an expiry and for none of the collector's reading. Snapshots' ids count from 1. */
class LongHistoryUpkeepTest extends OnOneTable {
    private static final int DUE = 600;

    private final WatchedNode watched = new WatchedNode(catalog);
    private final long tableId =
            requireNonNull(Names.tableId(catalog.ledger.rows().get(Names.key(NAME))));

    @ParameterizedTest
    @ValueSource(ints = {1000, 10_000, 101_000})
    void aBatchReadsAboutWhatItRemovesAtAnyLengthOfHistory(int length) {
        fill(length);
        Expiry expiry = expiryKeeping(length - DUE);
        AtomicInteger lookups = new AtomicInteger();
        watched.afterRow = _ -> lookups.incrementAndGet();

        while (expiry.hasNextBatch()) {
            lookups.set(0);
            watched.rowsScanned.set(0);
            change(draft -> expiry.applyTo(draft, null));
            assertThat(watched.rowsScanned).hasValueLessThan(1000);
            assertThat(lookups).hasValueLessThan(4000);
        }

        assertThat(ids(ListKind.SNAPSHOTS)).isEqualTo(range(DUE + 1, length));
        assertThat(ids(ListKind.SNAPSHOT_LOG)).isEqualTo(range(DUE + 1, length));
        assertThat(ids(ListKind.STATISTICS)).hasSize((length - DUE) / 10).startsWith(DUE + 10L);
    }

    @Test
    void statisticsThatChangeAfterTheSearchGoWithTheirSnapshots() {
        fill(1000);
        Expiry expiry = expiryKeeping(20);
        change(draft -> {
            setStatistics(draft, 10);
            setStatistics(draft, 501);
            draft.setStatistics(ListKind.STATISTICS, 20, null);
        });

        carryOut(expiry);

        assertThat(ids(ListKind.STATISTICS)).containsExactly(990L, 1000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLogIsCutAtARollbackToAnExpiredSnapshot(boolean isAfterTheSearch) {
        fill(1000);
        Expiry early = expiryKeeping(20);
        change(draft -> moveMain(draft, 300));
        change(draft -> moveMain(draft, 1000));

        carryOut(isAfterTheSearch ? early : expiryKeeping(20));

        assertThat(ids(ListKind.SNAPSHOTS)).isEqualTo(range(981, 1000));
        assertThat(ids(ListKind.SNAPSHOT_LOG)).containsExactly(1000L);
    }

    @Test
    void aSnapshotThatIsTaggedBetweenBatchesStays() {
        fill(1000);
        Expiry expiry = expiryKeeping(1);
        change(draft -> expiry.applyTo(draft, null));
        change(draft -> draft.setRef("kept", SnapshotRef.tagBuilder(700).build()));

        carryOut(expiry);

        assertThat(ids(ListKind.SNAPSHOTS)).containsExactly(700L, 1000L);
        assertThat(ids(ListKind.STATISTICS)).containsExactly(700L, 1000L);
    }

    @Test
    void aRollbackBetweenBatchesLeavesTheRestToANewSearch() {
        fill(1000);
        Expiry expiry = expiryKeeping(20);
        change(draft -> expiry.applyTo(draft, null));
        change(draft -> moveMain(draft, 700));
        List<Long> before = ids(ListKind.SNAPSHOTS);

        carryOut(expiry);

        assertThat(ids(ListKind.SNAPSHOTS)).isEqualTo(before);
        assertThat(expiry.hasMore()).isTrue();
    }

    @Test
    void oneSweepExpiresEveryBatch() {
        manage();
        fill(1000);
        catalog.advance(Duration.ofMinutes(1));

        catalog.owner.sweep(_ -> true);

        assertThat(ids(ListKind.SNAPSHOTS)).containsExactly(1000L);
    }

    @Test
    void anAppendLandsAtEveryScanOfASweepThatCollects() {
        manage();
        DataFile replaced = Lake.file(table);
        table.newAppend().appendFile(replaced).commit();
        table.newDelete().deleteFile(replaced).commit();
        catalog.advance(Duration.ofMinutes(1));
        watched.node.sweep(_ -> true);
        catalog.advance(Duration.ofDays(2));
        assertThat(catalog.files).contains(replaced.location());
        List<Integer> statuses = new CopyOnWriteArrayList<>();
        AtomicBoolean isAppending = new AtomicBoolean();
        watched.afterScan = () -> {
            if (!isAppending.getAndSet(true)) {
                String append = appendOf(Lake.file(table)).toString();
                statuses.add(watched.send(catalog.request(Operation.APPEND, NAME.name(), append))
                        .join()
                        .status());
                isAppending.set(false);
            }
        };

        watched.node.sweep(Chore.COLLECTION, _ -> true);

        assertThat(catalog.files).doesNotContain(replaced.location());
        assertThat(statuses).isNotEmpty().containsOnly(200);
    }

    private void manage() {
        table.updateProperties()
                .set("waybill.managed", "true")
                .set("waybill.history.window", "2")
                .set("history.expire.max-snapshot-age-ms", "1")
                .commit();
    }

    /** Each version adds a hundred snapshots, logs them all, and gives every tenth statistics. */
    private void fill(int length) {
        for (int done = 0; done < length; done += 100) {
            List<Long> ids = range(done + 1, done + 100);
            change(draft -> ids.forEach(id -> append(draft, id)));
        }
    }

    private void append(Draft draft, long id) {
        String list = table.location() + "/metadata/snap-" + id + ".avro";
        draft.addSnapshot(
                new SnapshotInfo(
                        id, draft.headOf("main"), id, 1, Map.of("operation", "append"), list, 0, null, null, null),
                id);
        moveMain(draft, id);
        draft.logSnapshot(id, 1);
        if (id % 10 == 0) {
            setStatistics(draft, id);
        }
    }

    private static void moveMain(Draft draft, long id) {
        draft.setRef("main", SnapshotRef.branchBuilder(id).build());
    }

    private void setStatistics(Draft draft, long id) {
        draft.setStatistics(
                ListKind.STATISTICS, id, "{\"statistics-path\":\"%s/%d.stats\"}".formatted(table.location(), id));
    }

    private Expiry expiryKeeping(int snapshots) {
        return new Expiry(
                draft(),
                committed(),
                watched.ledger.rows(),
                _ -> new Retention(1, snapshots),
                _ -> Grace.USUAL,
                _ -> true);
    }

    private void carryOut(Expiry expiry) {
        while (expiry.hasNextBatch()) {
            change(draft -> expiry.applyTo(draft, null));
        }
    }

    private void change(Consumer<Draft> change) {
        Draft draft = draft();
        change.accept(draft);
        var warehouse =
                new Warehouse(catalog.io, List.of(catalog.warehouse), true, new Parallel(Runnable::run), () -> true);
        draft.finish(false, new Uploads(warehouse));
        catalog.ledger
                .propose(new Command(
                        null,
                        List.of(),
                        List.copyOf(draft.lineage().rows().edits().all())))
                .join();
    }

    private Draft draft() {
        return new Draft(tableId, committed(), new Overlay(watched.ledger.rows(), List.of()), 1, catalog.ledger.now());
    }

    private TableState committed() {
        return TableState.read(watched.ledger, tableId, null);
    }

    private List<Long> ids(ListKind kind) {
        List<Long> ids =
                committed().list(kind).streamFrom(0).map(Entry::snapshotId).toList();
        assertThat(ids.size())
                .as("rows, against the head's count")
                .isEqualTo(committed().list(kind).size());
        return ids;
    }

    private static List<Long> range(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }
}
