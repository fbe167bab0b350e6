package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.waybill.catalog.Lake;
import io.waybill.client.AlreadyCommittedException;
import io.waybill.client.CannotTellException;
import io.waybill.client.Commit;
import io.waybill.client.Outcome;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.WaybillTable;
import io.waybill.client.WithdrawnException;
import io.waybill.client.transport.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A normal return means that all of the change landed, and a cleanable failure that none of its files is or can be live. */
class HonestOutcomesTest extends OnACluster {
    private DataFile old;
    private DataFile updated;
    private long read;

    /** What becomes of the next change: it is lost on its way there, or its reply on the way back. */
    private boolean losesRequest;

    private boolean losesReply;

    @BeforeEach
    void fill() {
        old = file(observed);
        updated = file(observed);
        observed.newAppend().appendFile(old).commit();
        read = observed.currentSnapshot().snapshotId();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionThatStorageInterruptedIsNotCommittedInPart(boolean firstStepWrites) {
        var io = new FaultyIO(observed.io());
        Transaction transaction =
                client(WaybillCatalog.builder().io(io), Map.of()).table(name).newTransaction();
        if (!firstStepWrites) {
            transaction.updateProperties().set("half", "done").commit();
        }
        transaction.newAppend().appendFile(updated).commit();
        observed.newAppend().commit();
        io.writesLeft.set(0);
        assertThatThrownBy(transaction::commitTransaction).isInstanceOf(UncheckedIOException.class);
        io.mend();

        assertThatThrownBy(transaction::commitTransaction).isInstanceOf(CommitFailedException.class);

        assertHolds(observed, old);
        assertThat(observed.properties()).doesNotContainKey("half");
    }

    @Test
    void anotherChangeUnderALandedKeyOrNumberIsNotCalledDone() {
        Commit first = Commit.create().asWriter("nightly", 7);
        client().table(name).under(first).newAppend().appendFile(updated).commit();
        TableIdentifier otherName = TableIdentifier.of(name.namespace(), "other");
        Table other = stock.createTable(otherName, Lake.SCHEMA);
        Function<TableIdentifier, Table> resumed = it -> client().table(it).under(Commit.resume(first.key()));
        Table sameNumber = client().table(name).under(Commit.create().asWriter("nightly", 7));

        assertThat(List.<Runnable>of(
                        resumed.apply(otherName).newAppend().appendFile(file(other))::commit,
                        resumed.apply(name).newDelete().deleteFile(old)::commit,
                        resumed.apply(name).updateProperties().set("a", "b")::commit,
                        sameNumber.newDelete().deleteFile(old)::commit))
                .allSatisfy(change -> assertThatThrownBy(change::run).hasMessageContaining("another change"));
        assertHolds(observed, old, updated);
    }

    @Test
    void anotherPropertyUnderALandedKeyIsNotCalledDone() {
        Commit first = Commit.create();
        client().table(name).under(first).updateProperties().set("a", "1").commit();
        Table resumed = client().table(name).under(Commit.resume(first.key()));

        assertThatThrownBy(resumed.updateProperties().set("b", "2")::commit).hasMessageContaining("another change");
    }

    @Test
    void aChangeOfTheSameKindThatAsksForSomethingElseIsNotCalledDone() {
        observed.newAppend().appendFile(updated).commit();
        List<BiConsumer<Table, Integer>> changes = List.of(
                (table, n) ->
                        table.newDelete().deleteFile(n == 1 ? old : updated).commit(),
                (table, n) -> table.newAppend().toBranch("b" + n).commit(),
                (table, n) -> (n == 1 ? table.newAppend().stageOnly() : table.newAppend()).commit(),
                (table, n) -> table.updateProperties().set("a", "" + n).commit(),
                (table, n) -> table.manageSnapshots().createTag("t" + n, read).commit(),
                (table, n) -> table.updateSchema()
                        .addColumn("c" + n, Types.StringType.get())
                        .commit(),
                (table, n) -> {
                    TableOperations ops = ((HasTableOperations) table).operations();
                    TableMetadata base = ops.current();
                    ops.commit(base, base.replaceProperties(Map.of("built" + n, "yes")));
                });

        assertThat(changes).allSatisfy(change -> {
            UUID key = Commit.create().key();
            change.accept(client().table(name).under(Commit.resume(key)), 1);
            assertThatThrownBy(() -> change.accept(client().table(name).under(Commit.resume(key)), 2))
                    .isInstanceOf(AlreadyCommittedException.class)
                    .hasMessageContaining("another change");
        });
        assertHolds(observed, updated);
    }

    @Test
    void aDeleteOfOtherRowsUnderALandedNumberIsNotCalledDone() {
        observed.newAppend().appendFile(updated).commit();
        run(Commit.create()).newDelete().deleteFile(old).commit();

        run(Commit.create()).newDelete().deleteFile(old).commit();

        assertThat(List.<Runnable>of(
                        run(Commit.create()).newDelete().deleteFile(updated)::commit,
                        run(Commit.create()).newDelete().deleteFromRowFilter(Expressions.alwaysTrue())::commit))
                .allSatisfy(change -> assertThatThrownBy(change::run).hasMessageContaining("another change"));
        assertHolds(observed, updated);
    }

    @Test
    void aRebuildMayWordItsChangeAnotherWay() {
        observed.manageSnapshots().createTag("latest", read).commit();
        List<BiConsumer<Transaction, Integer>> changes = List.of(
                (transaction, n) -> transaction
                        .newDelete()
                        .deleteFromRowFilter(Expressions.and(Expressions.isNull("id"), Expressions.in("id", n, 3 - n)))
                        .commit(),
                (transaction, _) -> {
                    transaction.newAppend().commit();
                    long made = transaction.table().currentSnapshot().snapshotId();
                    transaction.manageSnapshots().replaceTag("latest", made).commit();
                },
                (transaction, n) -> {
                    UpdateProperties missing = transaction.updateProperties();
                    IntStream.range(0, n == 1 ? 60 : 1).forEach(i -> missing.set("p" + i, "set"));
                    missing.commit();
                },
                (transaction, n) -> {
                    UpdateProperties many = transaction.updateProperties();
                    IntStream.range(0, 70).forEach(i -> many.set("q" + (n == 1 ? i : 69 - i), "set"));
                    many.commit();
                },
                (transaction, n) -> {
                    DeleteFiles found = transaction.newDelete();
                    (n == 1 ? found.deleteFile(old) : found).commit();
                    transaction.newAppend().commit();
                });

        assertThat(changes).allSatisfy(change -> {
            UUID key = Commit.create().key();
            for (int n = 1; n <= 2; n++) {
                Transaction transaction =
                        client().table(name).under(Commit.resume(key)).newTransaction();
                change.accept(transaction, n);
                transaction.commitTransaction();
            }
        });
    }

    @Test
    void anOverwriteOfAllRowsUnderAnAppendsNumberIsNotCalledDone() {
        run(Commit.create()).newAppend().appendFile(updated).commit();

        assertThatThrownBy(run(Commit.create())
                        .newOverwrite()
                        .overwriteByRowFilter(Expressions.alwaysTrue())
                        .addFile(file(observed))::commit)
                .hasMessageContaining("another change");
    }

    @Test
    void aRebuildMayHaveOtherFilesAndLeaveOutWhatItFindsDone() {
        UUID key = Commit.create().key();
        for (DataFile written : List.of(updated, file(observed))) {
            Table table = client().table(name).under(Commit.resume(key));
            DataFile found = table.newScan().planFiles().iterator().next().file();
            Transaction transaction = table.newTransaction();
            if (table.schema().findField("note") == null) {
                transaction
                        .updateSchema()
                        .addColumn("note", Types.StringType.get())
                        .commit();
            }
            transaction.newOverwrite().deleteFile(found).addFile(written).commit();
            transaction
                    .expireSnapshots()
                    .expireOlderThan(System.currentTimeMillis())
                    .commit();
            transaction.commitTransaction();
        }

        assertHolds(observed, updated);
    }

    @Test
    void anExpiryThatLandedReturnsThoughItsCleanUpCannotLoadTheTable() {
        observed.newAppend().commit();
        AtomicBoolean sent = new AtomicBoolean();
        WaybillCatalog cutOff = client(
                WaybillCatalog.builder().transport(wire -> attempt -> {
                    if (sent.getAndSet(attempt.call().isChange())) {
                        throw new IOException("The connection broke");
                    }
                    return wire.send(attempt);
                }),
                Map.of("waybill.read-deadline-ms", "0", "rest.client.socket-timeout-ms", "120000"));

        cutOff.table(name).expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        assertThat(stock.loadTable(name).snapshots()).hasSize(1);
    }

    @Test
    void aStepThatBypassesATransactionsBuildersIsFoundAfterALostReply() {
        Transaction transaction =
                unreliable(() -> {}).table(name).under(Commit.create()).newTransaction();
        bypassing(transaction).newAppend().appendFile(updated).commit();
        losesReply = true;
        assertThatThrownBy(transaction::commitTransaction).isInstanceOf(CommitStateUnknownException.class);

        transaction.commitTransaction();

        assertHolds(observed, old, updated);
    }

    @Test
    void aStepThatBypassesATransactionsBuildersIsNotLeftOutOfARetry() {
        observed.updateProperties().set(TableProperties.COMMIT_NUM_RETRIES, "1").commit();
        Transaction transaction = client().table(name).newTransaction();
        transaction.newDelete().deleteFile(old).commit();
        bypassing(transaction).newAppend().appendFile(updated).commit();
        observed.newAppend().commit();

        assertThatThrownBy(transaction::commitTransaction).isInstanceOf(CommitFailedException.class);
        assertHolds(observed, old);
    }

    @Test
    void theRerunOfAWritersCherryPickIsNotCleanable() {
        AppendFiles staging = observed.newAppend().appendFile(updated).stageOnly();
        long staged = staging.apply().snapshotId();
        staging.commit();
        observed.newAppend().commit();
        Runnable publish =
                () -> run(Commit.create()).manageSnapshots().cherrypick(staged).commit();
        publish.run();

        assertThatThrownBy(publish::run).isInstanceOf(AlreadyCommittedException.class);
        assertHolds(observed, old, updated);
    }

    @Test
    void theRerunOfAStepBeforeAWritersFirstSnapshotIsNotCleanable() {
        observed.newAppend().commit();
        long faulty = observed.currentSnapshot().snapshotId();
        observed.newAppend().commit();
        Transaction first = run(Commit.create()).newTransaction();
        first.manageSnapshots().rollbackTo(faulty).rollbackTo(read).commit();
        first.newAppend().appendFile(updated).commit();
        first.commitTransaction();

        Transaction rerun = run(Commit.create()).newTransaction();

        assertThatThrownBy(() -> rerun.manageSnapshots().rollbackTo(faulty))
                .isInstanceOf(AlreadyCommittedException.class);
    }

    @Test
    void theRerunOfAnEarlyStepOfARunOnABranchIsNotCleanable() {
        observed.newAppend().commit();
        long faulty = observed.currentSnapshot().snapshotId();
        Transaction first = run(Commit.create()).newTransaction();
        first.manageSnapshots().rollbackTo(read).commit();
        first.newAppend().appendFile(updated).toBranch("work").commit();
        first.commitTransaction();

        Transaction rerun = run(Commit.create()).newTransaction();

        assertThatThrownBy(() -> rerun.manageSnapshots().rollbackTo(faulty))
                .isInstanceOf(AlreadyCommittedException.class);
    }

    @Test
    void aWritersRerunThatFindsItsColumnSaysSo() {
        Transaction first = run(Commit.create()).newTransaction();
        UpdateSchema mistaken = first.updateSchema();
        assertThatThrownBy(() -> mistaken.addColumn("id", Types.StringType.get()))
                .isInstanceOf(IllegalArgumentException.class);
        mistaken.addColumn("note", Types.StringType.get()).commit();
        first.newAppend().appendFile(updated).commit();
        first.commitTransaction();

        UpdateSchema rerun = run(Commit.create()).newTransaction().updateSchema();

        assertThatThrownBy(() -> rerun.addColumn("note", Types.StringType.get()))
                .isInstanceOf(AlreadyCommittedException.class);
    }

    @Test
    void theFirstHolderLearnsThatItsSuccessorLanded() {
        Commit first = Commit.create();
        OverwriteFiles stalled = replaceOld(client().table(name).under(first).newOverwrite());
        Commit successor = Commit.resume(first.key());
        replaceOld(client().table(name).under(successor).newOverwrite()).commit();

        stalled.commit();

        assertThat(first.receipt().snapshotId()).isEqualTo(successor.receipt().snapshotId());
        assertHolds(observed, updated);
    }

    @Test
    void aWritersRerunFindsItsRunAfterThatHasExpired() {
        replaceOld(run(Commit.create()).newOverwrite()).commit();
        observed.newAppend().commit();
        observed.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        Commit single = Commit.create();
        Commit inTransaction = Commit.create();

        replaceOld(run(single).newOverwrite()).commit();
        assertThatThrownBy(replaceOld(run(inTransaction).newTransaction().newOverwrite())::commit)
                .isInstanceOf(AlreadyCommittedException.class);

        assertThat(client().outcome(single.key()).kind()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(client().outcome(inTransaction.key()).kind()).isEqualTo(Outcome.Kind.DUPLICATE);
    }

    @Test
    void theKeyOfARerunThatReturnedNormallyIsNotRefused() {
        replaceOld(run(Commit.create()).newOverwrite()).commit();
        UUID key = Commit.create().key();

        replaceOld(run(Commit.resume(key)).newOverwrite()).commit();

        assertThat(client().outcome(key).kind()).isEqualTo(Outcome.Kind.COMMITTED);
    }

    @Test
    void aRunThatOnlyATagHasIsNotDoneButKeepsItsFiles() {
        run(Commit.create()).newAppend().appendFile(updated).commit();
        observed.refresh();
        observed.manageSnapshots()
                .createTag("bad", observed.currentSnapshot().snapshotId())
                .commit();
        observed.manageSnapshots().rollbackTo(read).commit();
        observed.newDelete().deleteFile(old).commit();
        Transaction withNewFiles = run(Commit.create()).newTransaction();

        assertThatThrownBy(withNewFiles
                        .newOverwrite()
                        .deleteFile(old)
                        .addFile(file(observed))
                        .validateNoConflictingDeletes()::commit)
                .isInstanceOf(ValidationException.class);
        assertThatThrownBy(replaceOld(run(Commit.create()).newOverwrite())::commit)
                .isInstanceOf(CannotTellException.class);
    }

    @Test
    void aWorkerThatMissedItsWithdrawalDoesNotLandAfterIt() {
        Commit commit = Commit.create();
        AtomicInteger sendings = new AtomicInteger();
        OverwriteFiles update = replaceOld(unreliable(() -> {
                    switch (sendings.incrementAndGet()) {
                        case 1 -> observed.newAppend().commit();
                        case 2 -> losesRequest = true;
                        default -> {}
                    }
                })
                .table(name)
                .under(commit)
                .newOverwrite());
        // A custom validator keeps it strict, so that it loses to the append and has to try again.
        update.validateWith(_ -> true);
        assertThatThrownBy(update::commit).isInstanceOf(CommitStateUnknownException.class);
        assertThat(client().outcome(commit.key()).kind()).isEqualTo(Outcome.Kind.REFUSED);

        assertThatThrownBy(update::commit).isInstanceOf(WithdrawnException.class);
        assertHolds(observed, old);
    }

    @Test
    void aWorkerIsNotStoppedByItsOwnWithdrawalThoughTheReplyWasLost() {
        OverwriteFiles update = replaceOld(
                unreliable(() -> {}).table(name).under(Commit.create()).newOverwrite());
        losesRequest = true;
        assertThatThrownBy(update::commit).isInstanceOf(CommitStateUnknownException.class);
        losesReply = true;
        assertThatThrownBy(update::commit).isInstanceOf(CommitStateUnknownException.class);

        update.commit();

        assertHolds(observed, updated);
    }

    @Test
    void noPartOfALandedCommitsRerunFailsCleanably() {
        Commit commit = Commit.create();
        OverwriteFiles landed = replaceOld(client().table(name).under(commit).newOverwrite());
        landed.commit();

        assertThatThrownBy(replaceOld(
                        client().table(name).under(Commit.resume(commit.key())).newOverwrite())::apply)
                .isInstanceOf(AlreadyCommittedException.class);
        assertThatThrownBy(replaceOld(client().table(name).under(commit).newOverwrite())::commit)
                .isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(landed::commit).isInstanceOf(IllegalStateException.class);
        assertHolds(observed, updated);
    }

    @Test
    void anAppendThatIsCommittedAgainAfterARenameFindsItself() {
        Table table = unreliable(() -> {}).table(name);
        AppendFiles append = table.newAppend().appendFile(updated);
        losesReply = true;
        assertThatThrownBy(append::commit).isInstanceOf(CommitStateUnknownException.class);
        table.updateProperties().set("a", "b").commit();
        TableIdentifier renamed = TableIdentifier.of(name.namespace(), "renamed");
        stock.renameTable(name, renamed);

        append.commit();

        assertHolds(stock.loadTable(renamed), old, updated);
    }

    @Test
    void theRerunOfALandedChangeOfDefinitionSaysSo() {
        assertThat(List.<Consumer<Table>>of(
                        table -> table.updateSchema()
                                .addColumn("note", Types.StringType.get())
                                .commit(),
                        table -> table.updateSpec().addField("id").commit(),
                        table -> table.manageSnapshots().createTag("q1", read).commit()))
                .allSatisfy(change -> {
                    UUID key = Commit.create().key();
                    change.accept(client().table(name).under(Commit.resume(key)));
                    assertThatThrownBy(() -> change.accept(client().table(name).under(Commit.resume(key))))
                            .isInstanceOf(AlreadyCommittedException.class);
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBuiltChangeThatIsSentAgainDoesNotUndoALaterOne(boolean throughOperations) {
        WaybillCatalog catalog = unreliable(() -> {});
        WaybillTable table = catalog.table(name);
        TableMetadata base = table.operations().current();
        TableMetadata next = TableMetadata.buildFrom(base)
                .setProperties(Map.of("owner", "first"))
                .build();
        Runnable commit = throughOperations
                ? () -> table.operations().commit(base, next)
                : () -> catalog.commitTransaction(TableCommit.create(name, base, next));
        losesReply = true;
        assertThatThrownBy(commit::run).isInstanceOf(CommitStateUnknownException.class);
        observed.updateProperties().set("owner", "second").commit();

        commit.run();

        assertThat(stock.loadTable(name).properties()).containsEntry("owner", "second");
    }

    @Test
    void aBranchsRenameKeepsACommitThatLandsMeanwhile() {
        observed.manageSnapshots().createBranch("work").commit();
        AtomicBoolean raced = new AtomicBoolean();
        Table table = unreliable(() -> {
                    if (!raced.getAndSet(true)) {
                        observed.newAppend()
                                .appendFile(updated)
                                .toBranch("work")
                                .commit();
                    }
                })
                .table(name);

        Throwable failure = catchThrowable(table.manageSnapshots().renameBranch("work", "done")::commit);

        assertThat(Lake.live(stock.loadTable(name), failure == null ? "done" : "work"))
                .contains(updated.location());
    }

    @ParameterizedTest
    @ValueSource(ints = {302, 304})
    void aRedirectIsNoReceipt(int status) {
        WaybillCatalog proxied = client((attempt, wire) ->
                attempt.call().isChange() ? new Answer(status, Map.of(), new byte[0]) : wire.send(attempt));

        assertThatThrownBy(replaceOld(proxied.table(name).newOverwrite())::commit)
                .isInstanceOf(CommitStateUnknownException.class);
    }

    private static Table bypassing(Transaction transaction) {
        return new BaseTable(((HasTableOperations) transaction.table()).operations(), "staged");
    }

    private Table run(Commit commit) {
        return client().table(name).under(commit.asWriter("nightly", 42));
    }

    private OverwriteFiles replaceOld(OverwriteFiles overwrite) {
        return overwrite
                .deleteFile(old)
                .addFile(updated)
                .validateFromSnapshot(read)
                .validateNoConflictingDeletes();
    }

    private WaybillCatalog unreliable(Runnable beforeChange) {
        return client(
                WaybillCatalog.builder().transport(wire -> attempt -> {
                    if (!attempt.call().isChange()) {
                        return wire.send(attempt);
                    }
                    beforeChange.run();
                    Answer answer = losesRequest ? null : wire.send(attempt);
                    if (losesRequest || losesReply) {
                        losesRequest = losesReply = false;
                        throw new IOException("The connection broke");
                    }
                    return answer;
                }),
                Map.of("waybill.commit-deadline-ms", "0", "rest.client.socket-timeout-ms", "120000"));
    }
}
