package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.metadata;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The times and the log by which readers travel back. */
class SnapshotLogTest extends OnOneTable {
    @ParameterizedTest
    @ValueSource(strings = {"main", "audit"})
    void snapshotsAfterOneFromAFastClockHaveRisingTimes(String branch) {
        commitFromAFastClock(branch);
        for (int i = 0; i < 3; i++) {
            json(call(Operation.APPEND, appendOf(file(table)).put("branch", branch)));
        }

        assertThat(catalog.load(NAME.name()).snapshots())
                .map(Snapshot::timestampMillis)
                .hasSize(4)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    /** DuckDB goes back to an older version while the table's last update lies in the future. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFastClockDatesNothingInTheFuture(boolean nextIsStandard) {
        commitFromAFastClock("main");
        if (nextIsStandard) {
            land(Prepared.append(table, file(table)));
        } else {
            appendOne();
        }

        TableMetadata loaded = catalog.load(NAME.name());
        long now = System.currentTimeMillis();
        assertThat(loaded.lastUpdatedMillis()).isLessThanOrEqualTo(now);
        // Each of the two snapshots may have been put a millisecond after the one before.
        assertThat(loaded.snapshots()).map(Snapshot::timestampMillis).allMatch(time -> time <= now + 2);
        assertThat(SnapshotUtil.snapshotIdAsOfTime(catalog.table(NAME.name(), "reader"), now + 2))
                .isEqualTo(loaded.currentSnapshot().snapshotId());
    }

    @Test
    void aSnapshotFromASlowClockKeepsItsTime() {
        ObjectNode slow = Prepared.append(table, file(table)).request();
        long sent = catalog.ledger.now() - 30_000;
        snapshotIn(slow).put("timestamp-ms", sent);

        assertThat(metadata(call(Operation.COMMIT_TABLE, slow))
                        .currentSnapshot()
                        .timestampMillis())
                .isEqualTo(sent);
    }

    @ParameterizedTest
    @CsvSource({"30, true", "3600, false"})
    void aRegisteredTableIsDatedAheadOnlyAsFarAsReadersRequire(int leadSeconds, boolean isCurrent) {
        appendOne();
        long ahead = catalog.ledger.now() + 1000L * leadSeconds;
        ObjectNode file =
                (ObjectNode) json(call(Operation.UNREGISTER_TABLE, "")).get("metadata");
        file.put("last-updated-ms", ahead);
        ((ObjectNode) file.at("/snapshot-log/0")).put("timestamp-ms", ahead);
        String location = table.location() + "/metadata/ahead.metadata.json";
        catalog.io.addFile(location, file.toString().getBytes(UTF_8));
        registerUnderItsName(location);
        appendOne();

        assertThat(catalog.load(NAME.name()).lastUpdatedMillis())
                .isBetween(ahead - 60_000, isCurrent ? System.currentTimeMillis() : ahead);
    }

    private void commitFromAFastClock(String branch) {
        ObjectNode fast = Prepared.of(
                        table,
                        t -> t.newFastAppend()
                                .appendFile(file(t))
                                .toBranch(branch)
                                .commit())
                .request();
        snapshotIn(fast).put("timestamp-ms", catalog.ledger.now() + 30_000);
        metadata(call(Operation.COMMIT_TABLE, fast));
        table.refresh();
    }

    @Test
    void eachMoveOfMainInOneCommitIsLogged() {
        List<Long> ids = List.of(appendOne(), appendOne(), appendOne());
        change(moveTo(ids.get(0)), moveTo(ids.get(1)));

        assertThat(logged()).containsExactly(ids.get(0), ids.get(1), ids.get(2), ids.get(0), ids.get(1));
    }

    @Test
    void aLongLogLosesTheEntryOfAMuchLaterRollback() {
        long early = appendOne();
        long head = appendOne();
        ObjectNode file =
                (ObjectNode) json(call(Operation.UNREGISTER_TABLE, "")).get("metadata");
        ArrayNode log = file.withArray("snapshot-log");
        for (int i = 0; i < 100_000; i++) {
            log.add(log.get(1));
        }
        String location = table.location() + "/metadata/long.metadata.json";
        catalog.io.addFile(location, file.toString().getBytes(UTF_8));
        call(
                Operation.REGISTER_TABLE,
                "{\"name\": \"%s\", \"metadata-location\": \"%s\"}".formatted(NAME.name(), location));
        for (int i = 0; i < 10_010; i++) {
            change("{\"action\": \"set-properties\", \"updates\": {\"n\": \"%d\"}}".formatted(i));
        }
        change(moveTo(early));
        change(moveTo(head));
        change("{\"action\": \"remove-snapshots\", \"snapshot-ids\": [%d]}".formatted(early));

        assertThat(logged()).hasSize(1).containsExactly(head);
    }

    private List<Long> logged() {
        return catalog.load(NAME.name()).snapshotLog().stream()
                .map(HistoryEntry::snapshotId)
                .toList();
    }

    private long appendOne() {
        return json(call(Operation.APPEND, appendOf(file(table))))
                .required("snapshot-id")
                .asLong();
    }

    /** As a transaction, which writes no metadata file. */
    private void change(String... updates) {
        Reply reply = call(Operation.COMMIT_TRANSACTION, """
                {"table-changes": [{"identifier": {"namespace": ["db"], "name": "%s"}, "requirements": [], "updates": [%s]}]}""".formatted(NAME.name(), String.join(",", updates)));
        assertThat(reply.status()).as(() -> TestCatalog.text(reply)).isEqualTo(204);
    }

    private static String moveTo(long snapshotId) {
        return "{\"action\": \"set-snapshot-ref\", \"ref-name\": \"main\", \"type\": \"branch\", \"snapshot-id\": %d}"
                .formatted(snapshotId);
    }
}
