package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import io.waybill.client.AlreadyCommittedException;
import io.waybill.client.Commit;
import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.ValidationException;
import org.junit.jupiter.api.Test;

/** Changes that add no snapshot, replace a table or expire snapshots, when a reply is lost or a rival cuts in. */
class CommittingAgainTest extends OnACluster {
    @Test
    void aChangeOfPropertiesDoesNotUndoALaterOne() {
        UpdateProperties update =
                losingOneReply().loadTable(name).updateProperties().set("owner", "first");
        assertThatThrownBy(update::commit).isInstanceOf(CommitStateUnknownException.class);
        observed.updateProperties().set("owner", "second").commit();

        update.commit();

        assertThat(stock.loadTable(name).properties()).containsEntry("owner", "second");
    }

    @Test
    void aReplaceDoesNotDiscardWhatCameAfterIt() {
        observed.newAppend().appendFile(file(observed)).commit();
        Transaction replace = losingOneReply().newReplaceTableTransaction(name, Lake.SCHEMA, false);
        assertThatThrownBy(replace::commitTransaction).isInstanceOf(CommitStateUnknownException.class);
        DataFile later = file(observed);
        observed.newAppend().appendFile(later).commit();

        replace.commitTransaction();

        assertThat(Lake.live(stock.loadTable(name), "main")).containsExactly(later.location());
    }

    @Test
    void aReplaceKeepsItsFilesThoughItsTableWasRenamedSince() {
        Transaction replace = losingOneReply().newReplaceTableTransaction(name, Lake.SCHEMA, false);
        DataFile file = file(observed);
        replace.newAppend().appendFile(file).commit();
        assertThatThrownBy(replace::commitTransaction).isInstanceOf(CommitStateUnknownException.class);
        TableIdentifier renamed = TableIdentifier.of(name.namespace(), "renamed");
        stock.renameTable(name, renamed);

        replace.commitTransaction();

        assertHolds(stock.loadTable(renamed), file);
    }

    @Test
    void anExpiryInAReplaceThatIsNeverCommittedDeletesNothing() {
        DataFile file = file(observed);
        observed.newAppend().appendFile(file).commit();
        Transaction replace = client().newReplaceTableTransaction(name, Lake.SCHEMA, false);
        replace.newAppend().appendFile(file(observed)).commit();
        replace.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        assertHolds(observed, file);
    }

    @Test
    void anExpiryInATransactionSparesWhatARivalHasJustPublished() {
        List<DataFile> files = Lake.files(observed, 3);
        observed.newAppend().appendFile(files.get(0)).stageOnly().commit();
        long staged = observed.snapshots().iterator().next().snapshotId();
        observed.newAppend().appendFile(files.get(1)).commit();
        observed.manageSnapshots().createBranch("audit").commit();
        AtomicBoolean raced = new AtomicBoolean();
        Table table = client((attempt, wire) -> {
                    if (attempt.call().isChange() && !raced.getAndSet(true)) {
                        observed.manageSnapshots().cherrypick(staged).commit();
                    }
                    return wire.send(attempt);
                })
                .loadTable(name);

        Transaction transaction = table.newTransaction();
        transaction.newAppend().appendFile(files.get(2)).toBranch("audit").commit();
        transaction.expireSnapshots().expireSnapshotId(staged).commit();
        transaction.commitTransaction();

        assertHolds(observed, files.get(0), files.get(1));
    }

    @Test
    void aTransactionThatFailedIsNotCommittedInPart() {
        DataFile first = file(observed);
        observed.newAppend().appendFile(first).commit();
        Table table =
                losingOneReply().table(name).under(Commit.resume(Commit.create().key()));
        Transaction transaction = table.newTransaction();
        transaction.updateProperties().set("half", "done").commit();
        transaction.newDelete().deleteFile(first).validateFilesExist().commit();
        observed.newDelete().deleteFile(first).commit();
        assertThatThrownBy(transaction::commitTransaction).isInstanceOf(CommitStateUnknownException.class);

        assertThatThrownBy(transaction::commitTransaction).isInstanceOf(ValidationException.class);
        assertThat(stock.loadTable(name).properties()).doesNotContainKey("half");
    }

    @Test
    void refsMoveUnderAKeyAndOnlyOnce() {
        observed.newAppend().appendFile(file(observed)).commit();
        long first = observed.currentSnapshot().snapshotId();
        Commit commit = Commit.create();
        for (int run = 0; run < 2; run++) {
            observed.newAppend().appendFile(file(observed)).commit();
            Table table = client().table(name).under(Commit.resume(commit.key()));

            table.manageSnapshots().rollbackTo(first).commit();

            assertThat(Lake.live(stock.loadTable(name), "main")).hasSize(1 + run);
        }
    }

    @Test
    void aWritersSequenceIsRefusedWhereItWouldGuardNothing() {
        Table table = client().table(name).under(Commit.create().asWriter("nightly", 1));

        assertThatThrownBy(table.updateProperties().set("owner", "nightly")::commit)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("adds a snapshot");
        assertThat(stock.loadTable(name).properties()).doesNotContainKey("owner");
    }

    @Test
    void anAppendThatHasLandedTakesNoMoreFiles() {
        DataFile first = file(observed);
        AppendFiles append = losingOneReply().loadTable(name).newAppend().appendFile(first);

        assertTakesNoMore(append::commit, () -> append.appendFile(file(observed)));

        assertHolds(observed, first);
    }

    @Test
    void anAppendThatHasLandedWithOthersTakesNoMoreFiles() {
        WaybillCatalog catalog = losingOneReply();
        DataFile first = file(observed);
        AppendFiles append = catalog.loadTable(name).newAppend().appendFile(first);
        Commit commit = Commit.create();

        assertTakesNoMore(
                () -> catalog.commitAppends(commit, List.of(append)), () -> append.appendFile(file(observed)));

        assertHolds(observed, first);
    }

    /** Iceberg's builder would at once delete the manifests that it has written. */
    @Test
    void aDeleteThatHasLandedTakesNoMoreFiles() {
        List<DataFile> files = Lake.files(observed, 2);
        observed.newAppend().appendFile(files.get(0)).appendFile(files.get(1)).commit();
        DeleteFiles delete = losingOneReply().loadTable(name).newDelete().deleteFile(files.get(0));

        assertTakesNoMore(delete::commit, () -> delete.deleteFile(files.get(1)));

        assertHolds(observed, files.get(1));
    }

    @Test
    void aChangeOfPropertiesThatHasLandedTakesNoMore() {
        UpdateProperties update =
                losingOneReply().loadTable(name).updateProperties().set("owner", "first");

        assertTakesNoMore(update::commit, () -> update.set("team", "second"));
    }

    @Test
    void aTransactionThatHasLandedTakesNoMoreSteps() {
        Transaction transaction = losingOneReply().loadTable(name).newTransaction();
        DataFile first = file(observed);
        transaction.newAppend().appendFile(first).commit();

        assertTakesNoMore(transaction::commitTransaction, transaction::newAppend);

        assertHolds(observed, first);
    }

    @Test
    void aReplaceThatMayHaveLandedTakesNoMoreSteps() {
        Transaction replace = losingOneReply().newReplaceTableTransaction(name, Lake.SCHEMA, false);
        assertThatThrownBy(replace::commitTransaction).isInstanceOf(CommitStateUnknownException.class);

        assertThatThrownBy(replace::newAppend).isInstanceOf(IllegalStateException.class);

        replace.commitTransaction();
    }

    @Test
    void anAppendWhoseRequestWasLostTakesMoreFiles() {
        List<DataFile> files = Lake.files(observed, 2);
        AppendFiles append = losingOne(false).loadTable(name).newAppend().appendFile(files.get(0));
        assertThatThrownBy(append::commit).isInstanceOf(CommitStateUnknownException.class);

        append.appendFile(files.get(1)).commit();

        assertHolds(observed, files.get(0), files.get(1));
    }

    private static void assertTakesNoMore(Runnable commit, Runnable more) {
        assertThatThrownBy(commit::run).isInstanceOf(CommitStateUnknownException.class);
        assertThatThrownBy(more::run).isInstanceOf(AlreadyCommittedException.class);
        assertThatThrownBy(more::run).isInstanceOf(AlreadyCommittedException.class);
        commit.run();
    }

    private WaybillCatalog losingOneReply() {
        return losingOne(true);
    }

    private WaybillCatalog losingOne(boolean arrives) {
        AtomicBoolean lost = new AtomicBoolean();
        return client(
                WaybillCatalog.builder().transport(wire -> attempt -> {
                    if (!attempt.call().isChange() || lost.getAndSet(true)) {
                        return wire.send(attempt);
                    }
                    if (arrives) {
                        var _ = wire.send(attempt);
                    }
                    throw new IOException("The connection broke");
                }),
                Map.of("waybill.commit-deadline-ms", "0", "rest.client.socket-timeout-ms", "120000"));
    }
}
