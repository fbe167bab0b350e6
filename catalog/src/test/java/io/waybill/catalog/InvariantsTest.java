package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Ticket;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Ledger;
import io.waybill.tables.Invariant;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.TableState;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotRef;
import org.junit.jupiter.api.Test;

/** No request can break an invariant, so these tests play the part of a faulty catalog. */
class InvariantsTest extends OnOneTable {
    @Test
    void aBrokenInvariantGets500IsCountedAndLeavesTheKeyFree() {
        Catalog faulty = catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            Invariant.check(!method.getName().equals("propose"), "This node must not propose");
            return method.invoke(catalog.ledger, arguments);
        }));
        DataFile file = Lake.file(table);
        String key = catalog.newKey();
        long before = Invariant.brokenCount();

        Reply reply = faulty.handle(catalog.request(
                Operation.APPEND, NAME.name(), appendOf(file).toString(), catalog.caller("writer", key, null)));

        assertThat(reply.status()).isEqualTo(500);
        assertThat(Invariant.brokenCount()).isGreaterThan(before);
        assertThat(catalog.load(NAME.name()).snapshots()).isEmpty();
        assertThat(call(Operation.APPEND, appendOf(file), key, null).status()).isEqualTo(200);
    }

    @Test
    void aBrokenInvariantInsideAParserIsNotTakenForBadInput() {
        assertThatThrownBy(() -> Refusal.ifInvalid(() -> {
                    Invariant.check(false, "This must hold");
                    return 0;
                }))
                .isInstanceOf(Invariant.BrokenException.class);
    }

    @Test
    void aVersionCannotExpireTheSnapshotOfARef() {
        long head = appendOne();
        Draft draft = draft();
        draft.removeSnapshots(List.of(head));

        assertBreaks(() -> finish(draft), "under a ref");
    }

    @Test
    void aVersionCannotMakeMainATag() {
        long head = appendOne();
        Draft draft = draft();
        draft.setRef(SnapshotRef.MAIN_BRANCH, SnapshotRef.tagBuilder(head).build());

        assertBreaks(() -> finish(draft), "must be a branch");
    }

    @Test
    void aRefusalCannotBeProposedWithEdits() {
        Ticket ticket = new Ticket(UUID.fromString(catalog.newKey()), 0);
        Transaction transaction = ticket.begin(catalog.ledger.rows());
        transaction.delete(Names.key(NAME));

        assertBreaks(() -> transaction.command(ticket.claim(Outcome.refused(Refusal.conflict("Lost")))), "no row");
    }

    private static void assertBreaks(Runnable work, String invariant) {
        assertThatThrownBy(work::run)
                .isInstanceOf(Invariant.BrokenException.class)
                .hasMessageContaining(invariant);
    }

    private long appendOne() {
        table.newFastAppend().appendFile(Lake.file(table)).commit();
        return table.currentSnapshot().snapshotId();
    }

    private Draft draft() {
        long id = Names.tableId(catalog.ledger.rows().get(Names.key(NAME)));
        Overlay rows = new Overlay(catalog.ledger.rows(), List.of());
        return new Draft(id, TableState.read(catalog.ledger, id, null), rows, 7, catalog.ledger.now());
    }

    private void finish(Draft draft) {
        var warehouse =
                new Warehouse(catalog.io, List.of("s3://warehouse"), true, new Parallel(Runnable::run), () -> true);
        var _ = draft.finish(false, new Uploads(warehouse));
    }
}
