package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.metadata;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.tables.state.Draft;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail("Above 1,000 commits a second to one table, log entries come to share a millisecond")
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

    private void assertLaterReadsGetTheHead() {
        assertThat(SnapshotUtil.snapshotIdAsOfTime(table, Long.MAX_VALUE))
                .isEqualTo(table.currentSnapshot().snapshotId());
        assertThat(table.history())
                .map(HistoryEntry::timestampMillis)
                .isSorted()
                .doesNotHaveDuplicates();
    }
}
