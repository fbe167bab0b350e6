package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.names.Names;
import io.waybill.tables.state.RowKind;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an expiry takes though someone still needs it, and what it never takes. */
class ExpiryLimitsTest extends OnOneTable {
    @Test
    void aSlowExpiryKeepsABranchThatHasHadACommit() {
        ageBranch("aged");
        Prepared expiry = Prepared.of(
                table,
                draft -> draft.expireSnapshots()
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit());
        land(appendToBranch("aged"));
        catalog.advance(Duration.ofMinutes(3));

        commit(expiry);

        assertThat(catalog.load(NAME.name()).refs()).containsKey("aged");
    }

    @Test
    @ExpectedToFail("The catalog deletes its manifests and lists an hour after their expiry, whoever still holds them")
    void aReaderCanPlanTwoHoursAfterItsSnapshotExpired() {
        DataFile held = file(table);
        call(Operation.APPEND, appendOf(held));
        Table reader = catalog.table(NAME.name(), "reader");
        call(Operation.APPEND, appendOf(file(table)));

        expireAndSweepAfter(Duration.ofHours(2));

        assertThat(Lake.live(reader, "main")).containsExactly(held.location());
    }

    @Test
    void withoutGarbageCollectionItCanPlanAtAnyTime() {
        table.updateProperties().set("gc.enabled", "false").commit();
        DataFile held = file(table);
        call(Operation.APPEND, appendOf(held));
        Table reader = catalog.table(NAME.name(), "reader");
        call(Operation.APPEND, appendOf(file(table)));

        expireAndSweepAfter(Duration.ofDays(30));

        assertThat(Lake.live(reader, "main")).containsExactly(held.location());
    }

    @Test
    void aWriterNameThatWasUsedOnceKeepsOneHighestRunForGood() {
        int names = 100;
        for (int i = 0; i < names; i++) {
            ObjectNode append = appendOf(file(table));
            append.putObject("writer").put("name", "job" + i).put("sequence", 1);
            assertThat(call(Operation.APPEND, append).status()).isEqualTo(200);
        }

        expireAndSweepAfter(Duration.ofDays(3650));

        long tableId = requireNonNull(Names.tableId(catalog.ledger.rows().get(Names.key(NAME))));
        AtomicInteger rows = new AtomicInteger();
        RowKind.HIGHEST_RUN.forEach(catalog.ledger.rows(), tableId, (_, _) -> rows.incrementAndGet());
        assertThat(rows).as("rows for writers").hasValue(names);
    }

    private void expireAndSweepAfter(Duration time) {
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "60000")
                .commit();
        catalog.advance(Duration.ofMinutes(2));
        catalog.owner.sweep(_ -> true);
        catalog.advance(time);
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(1);
    }
}
