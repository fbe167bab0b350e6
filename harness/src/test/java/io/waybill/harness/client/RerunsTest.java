package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import io.waybill.catalog.Lake;
import io.waybill.client.AlreadyCommittedException;
import io.waybill.client.Commit;
import io.waybill.client.Outcome;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.WithdrawnException;
import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Attempt;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.RetryPolicy;
import io.waybill.client.transport.Transport;
import io.waybill.protocol.Keys;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No rerun, resend or look-up makes Iceberg or the application delete a file that is live or may yet be. */
class RerunsTest extends OnACluster {
    /** What becomes of the catalog's changes. Its reads always get through. */
    private enum Network {
        SOUND,
        LOSES_REPLIES,
        HOLDS_REQUESTS
    }

    private record Held(Attempt attempt, Transport wire) {
        void arrive() throws IOException {
            wire.send(new Attempt(attempt.node(), attempt.call(), attempt.timeout(), new CompletableFuture<>()));
        }
    }

    private Network network;
    private @Nullable Held held;
    private WaybillCatalog catalog;
    private DataFile old;
    private DataFile updated;
    private long read;

    @BeforeEach
    void fill() {
        network = Network.SOUND;
        RetryPolicy givesUpOnOurFaults = new RetryPolicy() {
            @Override
            public Duration timeout() {
                return Duration.ofMinutes(1);
            }

            @Override
            public @Nullable Duration pause(Call call, int failures, Duration elapsed) {
                return network == Network.SOUND || held == null ? Duration.ofMillis(50) : null;
            }
        };
        held = null;
        catalog = client(
                WaybillCatalog.builder().retries(givesUpOnOurFaults).transport(wire -> attempt -> carry(attempt, wire)),
                Map.of());
        old = file(observed);
        updated = file(observed);
        observed.newAppend().appendFile(old).commit();
        read = observed.currentSnapshot().snapshotId();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionThatIsCommittedAgainAfterALostReplyFindsItself(boolean keyed) {
        Transaction transaction = table(keyed).newTransaction();
        replaceOld(transaction.newOverwrite()).commit();
        endsUnknown(Network.LOSES_REPLIES, transaction::commitTransaction);

        transaction.commitTransaction();

        assertHolds(observed, updated);
    }

    @Test
    void aCherryPickThatIsCommittedAgainAfterALostReplyFindsItself() {
        observed.newAppend().appendFile(updated).stageOnly().commit();
        long staged = Iterables.getLast(observed.snapshots()).snapshotId();
        DataFile later = file(observed);
        observed.newAppend().appendFile(later).commit();
        ManageSnapshots pick = table(false).manageSnapshots().cherrypick(staged);
        endsUnknown(Network.LOSES_REPLIES, pick::commit);

        pick.commit();

        assertHolds(observed, old, updated, later);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUpdateWhoseRequestIsStuckLandsOnceWhenCommittedAgain(boolean inTransaction) throws IOException {
        Transaction transaction = table(false).newTransaction();
        Runnable commit = transaction::commitTransaction;
        if (inTransaction) {
            replaceOld(transaction.newOverwrite()).commit();
        } else {
            commit = replaceOld(table(false).newOverwrite())::commit;
        }
        endsUnknown(Network.HOLDS_REQUESTS, commit);

        commit.run();
        held.arrive();

        assertHolds(observed, updated);
        assertThat(observed.snapshots()).hasSize(2);
    }

    @Test
    void aTransactionsExpiryDeletesOnlyOnceItIsApplied() {
        String expiring = observed.currentSnapshot().manifestListLocation();
        Transaction transaction = refreshAndExpire(table(false), updated);
        assertHolds(observed, old);

        transaction.commitTransaction();

        assertHolds(observed, updated);
        assertThat(observed.io().newInputFile(expiring).exists()).isFalse();
    }

    @Test
    void aRerunsExpiryDeletesNothing() {
        Commit first = Commit.create().asWriter("nightly", 1);
        refreshAndExpire(catalog.table(name).under(first), updated).commitTransaction();

        refreshAndExpire(catalog.table(name).under(Commit.resume(first.key())), file(observed))
                .commitTransaction();
        assertHolds(observed, updated);

        Table keyLost = catalog.table(name).under(Commit.create().asWriter("nightly", 1));
        Throwable refusal = catchThrowable(refreshAndExpire(keyLost, file(observed))::commitTransaction);
        assertThat(refusal instanceof CleanableFailure).isFalse();
        assertHolds(observed, updated);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRerunThatFailsValidationAgainstItselfIsNotCleanable(boolean keyIsLost) {
        Commit first = Commit.create().asWriter("nightly", 1);
        replaceOld(catalog.table(name).under(first).newOverwrite()).commit();
        Supplier<Commit> again = () -> keyIsLost ? Commit.create().asWriter("nightly", 1) : Commit.resume(first.key());

        Commit single = again.get();
        replaceOld(catalog.table(name).under(single).newOverwrite()).commit();
        assertThat(single.receipt().snapshotId()).isEqualTo(first.receipt().snapshotId());

        Transaction transaction = catalog.table(name).under(again.get()).newTransaction();
        assertThatThrownBy(replaceOld(transaction.newOverwrite())::commit)
                .isInstanceOf(AlreadyCommittedException.class);
        assertHolds(observed, updated);
    }

    @Test
    void aRebuildThatFailsValidationFirstShutsOutTheAttemptOnItsWay() throws IOException {
        Commit first = Commit.create();
        endsUnknown(
                Network.HOLDS_REQUESTS,
                catalog.table(name).under(first).newAppend().appendFile(updated)::commit);
        observed.newDelete().deleteFile(old).commit();

        Table rerun = catalog.table(name).under(Commit.resume(first.key()));
        assertThatThrownBy(replaceOld(rerun.newOverwrite())::commit).isInstanceOf(ValidationException.class);
        held.arrive();

        assertHolds(observed);
    }

    @Test
    void aLookUpThatSaysRefusedStopsTheProcessThatIsRetrying() {
        Commit commit = Commit.create();
        AtomicInteger sendings = new AtomicInteger();
        AtomicReference<Outcome> told = new AtomicReference<>();
        WaybillCatalog retrying = client((attempt, wire) -> {
            switch (attempt.call().isChange() ? sendings.incrementAndGet() : 0) {
                case 1 -> observed.newAppend().commit();
                case 2 -> told.set(client().outcome(commit.key()));
                default -> {}
            }
            return wire.send(attempt);
        });
        // A custom validator keeps it strict, so that it loses to the append and has to try again.
        Runnable update = () -> replaceOld(
                        retrying.table(name).under(commit).newOverwrite().validateWith(_ -> true))
                .commit();

        assertThatThrownBy(update::run).isInstanceOf(WithdrawnException.class);
        assertThatThrownBy(update::run).isInstanceOf(WithdrawnException.class);
        assertThat(told.get().kind()).isEqualTo(Outcome.Kind.REFUSED);
        assertHolds(observed, old);

        replaceOld(retrying.table(name).under(Commit.resume(commit.key())).newOverwrite())
                .commit();
        assertHolds(observed, updated);
    }

    @Test
    void aLookUpDoesNotSayRefusedOfLiveFiles() {
        Commit commit = Commit.create();
        assertThatThrownBy(catalog.table(name).under(commit).newAppend().appendFile(old)::commit)
                .isInstanceOf(AlreadyCommittedException.class);

        assertThat(client().outcome(commit.key()).kind()).isEqualTo(Outcome.Kind.DUPLICATE);
    }

    @Test
    void aRebuildUnderAnExpiredKeyIsUnknownThoughItFailsValidation() {
        UUID key = Keys.mint(System.currentTimeMillis() - Duration.ofHours(25).toMillis(), new Random(1));
        replaceOld(observed.newOverwrite()).commit();
        Supplier<Table> rerun = () -> catalog.table(name).under(Commit.resume(key));

        assertThatThrownBy(replaceOld(rerun.get().newOverwrite())::commit)
                .isInstanceOf(CommitStateUnknownException.class);
        assertThatThrownBy(replaceOld(rerun.get().newTransaction().newOverwrite())::commit)
                .isInstanceOf(CommitStateUnknownException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 401, 403, 404, 409})
    void aRefusalThatTheLogDidNotDecideSaysNothingOfAnEarlierSending(int status) {
        AtomicInteger sendings = new AtomicInteger();
        WaybillCatalog proxied = client((attempt, wire) -> {
            Answer answer = wire.send(attempt);
            if (attempt.call().isChange() && sendings.incrementAndGet() == 1) {
                throw new IOException("lost");
            }
            return sendings.get() == 0 ? answer : new Answer(status, Map.of(), new byte[0]);
        });
        OverwriteFiles overwrite = replaceOld(proxied.table(name).newOverwrite());

        assertThatThrownBy(overwrite::commit).isInstanceOf(CommitStateUnknownException.class);
        assertThatThrownBy(overwrite::commit).isInstanceOf(CommitStateUnknownException.class);
        assertHolds(observed, updated);
    }

    @Test
    void aTokenThatCannotBeRenewedForAResendDeletesNothing() {
        AtomicInteger sendings = new AtomicInteger();
        WaybillCatalog expiring = client((attempt, wire) -> {
            if (sendings.get() > 0) {
                throw new NotAuthorizedException("The identity provider refuses");
            }
            Answer answer = wire.send(attempt);
            if (attempt.call().isChange()) {
                sendings.incrementAndGet();
                throw new IOException("lost");
            }
            return answer;
        });

        assertThatThrownBy(replaceOld(expiring.table(name).newOverwrite())::commit)
                .isInstanceOf(CommitStateUnknownException.class);
        assertHolds(observed, updated);
    }

    @Test
    void anAnswerAboutAnotherCommitIsNoReceipt() {
        var others =
                new Answer(204, Map.of("waybill-snapshot-id", "" + read, "waybill-replayed", "false"), new byte[0]);
        WaybillCatalog crossed = client((attempt, wire) -> attempt.call().isChange() ? others : wire.send(attempt));

        assertThatThrownBy(replaceOld(crossed.table(name).newOverwrite())::commit)
                .isInstanceOf(CommitStateUnknownException.class);
    }

    @Test
    void aWriterGuardsEverySnapshotOfATransaction() {
        TableIdentifier other = TableIdentifier.of(name.namespace(), "other");
        stock.createTable(other, Lake.SCHEMA);
        for (int run = 0; run < 2; run++) {
            appendTwice(catalog.table(name).under(Commit.create().asWriter("nightly", 1)))
                    .commitTransaction();
            catalog.commitTransaction(
                    Commit.create().asWriter("hourly", 1), List.of(twoAppends(name), twoAppends(other)));
        }

        assertThat(Lake.live(stock.loadTable(name), "main")).hasSize(5);
        assertThat(Lake.live(stock.loadTable(other), "main")).hasSize(2);
    }

    private TableCommit twoAppends(TableIdentifier table) {
        var transaction = (BaseTransaction) appendTwice(catalog.table(table));
        return TableCommit.create(table, transaction.startMetadata(), transaction.currentMetadata());
    }

    private static Transaction appendTwice(Table table) {
        Transaction transaction = table.newTransaction();
        Lake.files(table, 2)
                .forEach(file -> transaction.newAppend().appendFile(file).commit());
        return transaction;
    }

    private static Transaction refreshAndExpire(Table table, DataFile file) {
        Transaction transaction = table.newTransaction();
        transaction
                .newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(file)
                .commit();
        transaction.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        return transaction;
    }

    private OverwriteFiles replaceOld(OverwriteFiles overwrite) {
        return overwrite
                .deleteFile(old)
                .addFile(updated)
                .validateFromSnapshot(read)
                .validateNoConflictingDeletes();
    }

    private Table table(boolean keyed) {
        return keyed ? catalog.table(name).under(Commit.create()) : catalog.table(name);
    }

    private void endsUnknown(Network fault, Runnable commit) {
        network = fault;
        assertThatThrownBy(commit::run).isInstanceOf(CommitStateUnknownException.class);
        network = Network.SOUND;
    }

    private Answer carry(Attempt attempt, Transport wire) throws IOException {
        if (network == Network.SOUND || !attempt.call().isChange()) {
            return wire.send(attempt);
        }
        held = new Held(attempt, wire);
        if (network == Network.LOSES_REPLIES) {
            held.arrive();
        }
        throw new IOException("no reply");
    }
}
