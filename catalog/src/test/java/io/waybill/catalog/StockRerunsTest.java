package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.protocol.Headers;
import io.waybill.tables.state.CheckedProperties;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;

/** Two commits under one writer's number, in the snapshots that stock PyIceberg makes. It states no steps. */
class StockRerunsTest extends OnOneTable {
    private static final Map<String, String> RUN = Map.of("waybill.writer", "nightly", "waybill.writer-sequence", "7");

    private final DataFile old = newRows();
    private final DataFile one = holding("one");
    private final DataFile two = newRows();
    private final long base = land(Prepared.append(table, old)).snapshot().snapshotId();

    private interface Step {
        SnapshotUpdate<?> on(Table draft);
    }

    @Test
    void anOverwriteAndAnAppendAreDone() {
        land(run(delete(old), append(one), append(two)));

        assertDone(run(delete(one, two), append(newRows()), append(newRows())));
    }

    @Test
    void twoOverwritesAreDone() {
        land(run(rewrite(old), append(one), append(two)));

        assertDone(run(delete(one), append(newRows()), delete(two), append(newRows())));
    }

    @Test
    void anUpsertThatNowUpdatesTheRowsItInsertedIsDone() {
        land(run(rewrite(old), append(one), append(two)));

        assertDone(run(delete(one, two), append(newRows())));
    }

    /** Iceberg's Java library makes a snapshot even for a delete of nothing. */
    @Test
    void aDeleteAndAnAppendAreDoneThoughNothingIsLeftToDelete() {
        land(run(rewrite(old), append(one)));

        assertDone(run(delete(), append(two)));
    }

    @Test
    void anOverwriteThatMatchesNoRowsIsNoRerunOfAnother() {
        land(run(rewrite(old), append(one)));

        assertCannotTell(commit(run(append(two))));
    }

    @Test
    void anOverwriteOfAppendedRowsIsNoRerunOfTheirAppend() {
        land(run(append(one), append(two)));

        assertCannotTell(commit(run(delete(one), append(newRows()))));
    }

    @Test
    void aMergeThatOnlyInsertedIsDone() {
        land(run(draft -> draft.newOverwrite().addFile(one)));

        assertDone(run(draft -> draft.newOverwrite().deleteFile(one).addFile(holding("one"))));
    }

    @Test
    void anOverwriteThatMatchedNoRowsIsDoneOnlyIfItWritesTheSameBytesAgain() {
        land(run(append(one)));

        assertDone(run(delete(one), append(holding("one"))));
        assertCannotTell(commit(run(delete(one), append(holding("uno")))));
        assertCannotTell(commit(run(delete(one), append(holding("one")), append(holding("one")))));
        Lake.assertHolds(table, old, one);
    }

    @Test
    void anOverwriteOfOtherRowsTooIsRefused() {
        land(run(append(one), append(two)));

        assertCannotTell(commit(run(delete(one, old), append(newRows()))));
    }

    @Test
    void aDeleteIsNoRerunOfAnAppend() {
        land(run(append(one)));

        assertCannotTell(commit(run(rewrite(one))));
    }

    @Test
    void anAppendIsNoRerunOfADelete() {
        land(run(delete(old)));

        assertCannotTell(commit(run(append(one))));
        assertCannotTell(commit(run(draft -> draft.newAppend().appendFile(two).set("waybill.writer-steps", "append"))));
    }

    @Test
    void aPrincipalsRunDoesNotLandAgainOnceAuthenticationIsOff() {
        landAsAdmin(run(append(one)));

        assertCannotTell(commit(run(append(two))));
        Lake.assertHolds(table, old, one);
    }

    @Test
    void norDoesOneThatBeginsWithARollback() {
        landAsAdmin(run(append(one)));

        assertCannotTell(commit(run(draft -> {
            draft.manageSnapshots().rollbackTo(base).commit();
            return append(two).on(draft);
        })));
    }

    private void landAsAdmin(Prepared run) {
        Edit secured = new Edit.Put(CheckedProperties.securedKey(), new byte[0]);
        catalog.ledger.propose(new Command(null, List.of(), List.of(secured))).join();
        Request request = catalog.request(
                Operation.COMMIT_TABLE, NAME.name(), run.request().toString());
        TestCatalog.metadata(catalog.owner.handle(request.by(request.caller().as(Principal.named("admin")))));
        table.refresh();
    }

    private void assertDone(Prepared rerun) {
        Reply reply = commit(rerun);
        assertThat(reply.status()).as(() -> TestCatalog.text(reply)).isEqualTo(200);
        assertThat(reply.headers())
                .containsEntry(Headers.SNAPSHOT_ID, "" + table.currentSnapshot().snapshotId());
    }

    private Prepared run(Step... steps) {
        return Prepared.of(table, draft -> {
            for (Step step : steps) {
                SnapshotUpdate<?> update = step.on(draft);
                RUN.forEach(update::set);
                update.commit();
            }
        });
    }

    private DataFile newRows() {
        return holding(UUID.randomUUID().toString());
    }

    private DataFile holding(String rows) {
        DataFile file = Lake.describe(table).withFileSizeInBytes(rows.length()).build();
        catalog.io.addFile(file.location(), rows.getBytes(UTF_8));
        return file;
    }

    private static Step append(DataFile file) {
        return draft -> draft.newFastAppend().appendFile(file);
    }

    private static Step delete(DataFile... files) {
        return draft -> {
            DeleteFiles delete = draft.newDelete();
            List.of(files).forEach(delete::deleteFile);
            return delete;
        };
    }

    /** A delete of some of a file's rows. */
    private Step rewrite(DataFile file) {
        return draft -> draft.newOverwrite().deleteFile(file).addFile(newRows());
    }
}
