package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.metadata;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.reflect.Reflection;
import io.waybill.tables.state.Draft;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;

/** Of log entries with one time, Iceberg 1.12 and Trino take the first, and PyIceberg and earlier releases the last. */
class TimeTravelTest extends OnOneTable {
    @Test
    void aSlowClocksSnapshotsAreLoggedAsTheyLand() {
        land(Prepared.append(table, file(table)));
        long before = catalog.ledger.now();
        for (int i = 0; i < 2; i++) {
            ObjectNode slow = Prepared.append(table, file(table)).request();
            snapshotIn(slow).put("timestamp-ms", table.currentSnapshot().timestampMillis() - 10_000);
            metadata(call(Operation.COMMIT_TABLE, slow));
            table.refresh();
        }

        assertLaterReadsGetTheHead();
        assertThat(table.history().get(1).timestampMillis()).isGreaterThanOrEqualTo(before);
    }

    @Test
    void noMomentShowsHalfOfATransaction() {
        long first = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        land(appendToBranch("audit"));

        land(Prepared.of(
                        table,
                        t -> t.manageSnapshots()
                                .fastForwardBranch("main", "audit")
                                .commit())
                .then(t -> t.newAppend().appendFile(file(t)).commit()));

        assertLaterReadsGetTheHead();
        assertThat(table.history())
                .map(HistoryEntry::snapshotId)
                .containsExactly(first, table.currentSnapshot().snapshotId());
    }

    @Test
    void aStepThatItsCommitExpiresIsNotLogged() {
        List<Long> ids = Stream.generate(() ->
                        land(Prepared.append(table, file(table))).snapshot().snapshotId())
                .limit(3)
                .toList();

        land(Prepared.of(
                        table,
                        t -> t.manageSnapshots().setCurrentSnapshot(ids.get(0)).commit())
                .then(t -> t.manageSnapshots().setCurrentSnapshot(ids.get(1)).commit())
                .then(t -> t.expireSnapshots()
                        .expireSnapshotId(ids.get(0))
                        .deleteWith(_ -> {})
                        .commit()));

        assertLaterReadsGetTheHead();
        assertThat(table.history()).map(HistoryEntry::snapshotId).doesNotContain(ids.get(0));
    }

    @Test
    void aLongBurstEndsWithItsHeadLoggedLast() {
        // The ledger's time never goes back, so it now stands still for an hour.
        catalog.advance(Duration.ofHours(1));
        call(Operation.APPEND, "{}");
        catalog.advance(Duration.ofHours(-1));
        for (int i = 0; i < Draft.MAX_BURST_LEAD_MILLIS + 10; i++) {
            TestCatalog.json(call(Operation.APPEND, "{}")).required("snapshot-id");
        }
        table.refresh();

        assertLaterReadsGetTheHead();
    }

    @Test
    void aTableWhoseLogIsFarAheadTakesOneCommitAMillisecondAndHoldsUpNoLoad() {
        Duration millisecond = Duration.ofMillis(1);
        CompletableFuture<Void> waiting = new CompletableFuture<>();
        CompletableFuture<Void> passed = new CompletableFuture<>();
        Platform system = Platform.system();
        Platform stopped = Reflection.newProxy(Platform.class, (_, method, arguments) -> {
            if (method.getName().equals("after") && arguments[0].equals(millisecond)) {
                waiting.complete(null);
                return passed;
            }
            return method.getName().equals("nanoTime") ? (Object) 0L : method.invoke(system, arguments);
        });
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        catalog.owner = new Catalog(catalog.ledger, catalog.io, settings, stopped, it -> catalog.owner.handle(it));
        land(Prepared.append(table, file(table)));
        ObjectNode ahead = (ObjectNode)
                TestCatalog.json(get(Operation.LOAD_TABLE, Map.of())).get("metadata");
        long inAnHour = catalog.ledger.now() + Duration.ofHours(1).toMillis();
        ahead.put("last-updated-ms", inAnHour).withObject("/snapshot-log/0").put("timestamp-ms", inAnHour);
        String file = table.location() + "/metadata/ahead.metadata.json";
        catalog.io.addFile(file, ahead.toString().getBytes(UTF_8));
        unregisterTheTable();
        registerUnderItsName(file);
        call(Operation.APPEND, "{}");
        assertThat(waiting).isNotDone();

        CompletableFuture<Reply> second = CompletableFuture.supplyAsync(() -> call(Operation.APPEND, "{}"), system);
        CompletableFuture.anyOf(waiting, second).join();

        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(2);
        assertThat(second).isNotDone();
        passed.complete(null);
        assertThat(second.join().status()).isEqualTo(200);
    }

    private void assertLaterReadsGetTheHead() {
        assertThat(SnapshotUtil.snapshotIdAsOfTime(table, Long.MAX_VALUE))
                .isEqualTo(table.currentSnapshot().snapshotId());
        assertThat(table.history())
                .map(HistoryEntry::timestampMillis)
                .isSorted()
                .doesNotHaveDuplicates();
    }
}
