package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import io.waybill.client.AlreadyCommittedException;
import io.waybill.client.CannotTellException;
import io.waybill.client.Commit;
import io.waybill.client.Outcome;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.WaybillTable;
import io.waybill.client.transport.Answer;
import io.waybill.protocol.Keys;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.junit.jupiter.api.Test;

/** A logical commit lands once through lost replies, conflicts, rebuilds and restarts. */
class SavedKeysTest extends OnACluster {
    private static final class Crash extends RuntimeException {}

    @Test
    void lostRepliesAreResentUntilAnswered() {
        AtomicInteger changes = new AtomicInteger();
        WaybillCatalog catalog = client((attempt, wire) -> {
            Answer answer = wire.send(attempt);
            if (attempt.call().isChange() && changes.incrementAndGet() % 3 != 0) {
                throw new IOException("lost");
            }
            return answer;
        });
        TableIdentifier draft = TableIdentifier.of(name.namespace(), "draft");
        Table table = catalog.createTable(draft, Lake.SCHEMA);
        List<DataFile> files = Lake.files(table, 2);
        table.newAppend().appendFile(files.get(0)).commit();
        table.newRowDelta().addRows(files.get(1)).commit();
        assertThat(catalog.dropTable(name, false)).isTrue();
        catalog.renameTable(draft, name);

        assertHolds(stock.loadTable(name), files);
        assertThat(stock.loadTable(name).snapshots()).hasSize(2);
    }

    @Test
    void aRestartedAppendFindsItsReceiptEvenWithNewFiles() {
        Commit first = Commit.create();
        assertThat(client().outcome(first.key()).kind()).isEqualTo(Outcome.Kind.UNSEEN);
        DataFile file = file(observed);
        assertThatThrownBy(crashingAfter(200, 0).under(first).newAppend().appendFile(file)::commit)
                .isInstanceOf(Crash.class);
        observed.refresh();
        long snapshotId = observed.currentSnapshot().snapshotId();

        for (DataFile again : List.of(file, file(observed))) {
            Commit resumed = Commit.resume(first.key());
            client().table(name).under(resumed).newAppend().appendFile(again).commit();
            assertThat(resumed.receipt().snapshotId()).isEqualTo(snapshotId);
        }
        assertThat(client().outcome(first.key()).snapshotId()).isEqualTo(snapshotId);
        assertHolds(observed, file);
    }

    @Test
    void aKeyLeadsToTheAttemptThatLandedAfterTwoConflicts() {
        Commit first = Commit.create();
        DataFile file = file(observed);
        assertThatThrownBy(crashingAfter(200, 2).under(first).newRowDelta().addRows(file)::commit)
                .isInstanceOf(Crash.class);
        observed.refresh();
        long snapshotId = observed.currentSnapshot().snapshotId();
        assertThat(client().outcome(first.key()).snapshotId()).isEqualTo(snapshotId);

        Commit resumed = Commit.resume(first.key());
        var transaction = client().table(name).under(resumed).newTransaction();
        transaction.newRowDelta().addRows(file(observed)).commit();
        transaction.commitTransaction();

        assertThat(resumed.receipt().snapshotId()).isEqualTo(snapshotId);
        var append = client().table(name).under(Commit.resume(first.key())).newTransaction();
        append.newAppend().appendFile(file(observed)).commit();
        assertThatThrownBy(append::commitTransaction).isInstanceOf(AlreadyCommittedException.class);
        assertHolds(observed, file);
    }

    @Test
    void aCommitThatHadOnlyLostLandsAfterARestart() {
        Commit first = Commit.create();
        DataFile file = file(observed);
        assertThatThrownBy(crashingAfter(409, 1).under(first).newRowDelta().addRows(file)::commit)
                .isInstanceOf(Crash.class);
        assertThat(client().outcome(first.key()).kind()).isEqualTo(Outcome.Kind.REFUSED);

        client().table(name)
                .under(Commit.resume(first.key()))
                .newRowDelta()
                .addRows(file)
                .commit();
        assertThat(client().outcome(first.key()).isCommitted()).isTrue();
        assertHolds(observed, file);
    }

    @Test
    void aCommitRefusedForAMissingFileLandsOnceTheFileIsThere() throws IOException {
        DataFile file = file(observed);
        observed.io().deleteFile(file.location());
        UUID key = Commit.create().key();
        Runnable append = () -> client().table(name)
                .under(Commit.resume(key))
                .newAppend()
                .appendFile(file)
                .commit();
        assertThatThrownBy(append::run).hasMessageContaining(file.location());

        try (OutputStream out = observed.io().newOutputFile(file.location()).createOrOverwrite()) {
            out.write(0);
        }
        append.run();
        append.run();
        assertThat(client().outcome(key).isCommitted()).isTrue();
        assertHolds(observed, file);
    }

    @Test
    void aRestartedCompactionDoesNotFailValidationAgainstItself() {
        List<DataFile> files = Lake.files(observed, 2);
        observed.newAppend().appendFile(files.get(0)).commit();
        UUID key = Commit.create().key();
        for (int run = 0; run < 2; run++) {
            WaybillTable table = client().table(name).under(Commit.resume(key));
            table.newRewrite().deleteFile(files.get(0)).addFile(files.get(1)).commit();
        }
        assertHolds(observed, files.get(1));
    }

    @Test
    void ofManyProcessesRacingWithOneKeyExactlyOneLands() throws Exception {
        observed.updateProperties().set("commit.retry.num-retries", "50").commit();
        UUID key = Commit.create().key();
        List<Callable<Long>> twins = new ArrayList<>();
        for (int twin = 0; twin < 6; twin++) {
            Commit commit = Commit.resume(key);
            RowDelta delta = client().table(name).under(commit).newRowDelta().addRows(file(observed));
            Table rival = client().table(name);
            twins.add(() -> {
                rival.newAppend().commit();
                delta.commit();
                return commit.receipt().snapshotId();
            });
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(threads.invokeAll(twins))
                    .extracting(Future::resultNow)
                    .containsOnly(client().outcome(key).snapshotId());
        }
        assertThat(Lake.live(stock.loadTable(name), "main")).hasSize(1);
    }

    @Test
    void aTransactionOverTwoTablesResumesToo() {
        TableIdentifier other = TableIdentifier.of(name.namespace(), "other");
        stock.createTable(other, Lake.SCHEMA);
        UUID key = Commit.create().key();
        for (int run = 0; run < 2; run++) {
            WaybillCatalog catalog = client();
            catalog.commitTransaction(Commit.resume(key), List.of(append(catalog, name), append(catalog, other)));
        }
        assertThat(stock.loadTable(name).snapshots()).hasSize(1);
        assertThat(stock.loadTable(other).snapshots()).hasSize(1);
    }

    @Test
    void aWritersSequenceStandsInForALostKey() {
        List<DataFile> files = Lake.files(observed, 4);
        Commit first = Commit.create().asWriter("stream", 7);
        client().table(name).under(first).newAppend().appendFile(files.get(0)).commit();
        Commit repeat = Commit.create().asWriter("stream", 7);
        client().table(name).under(repeat).newAppend().appendFile(files.get(1)).commit();
        Commit standard = Commit.create().asWriter("stream", 7);
        Transaction transaction = client().table(name).under(standard).newTransaction();
        transaction.newAppend().appendFile(files.get(2)).commit();
        transaction.commitTransaction();
        Table again = client().table(name).under(Commit.create().asWriter("stream", 7));
        assertThatThrownBy(again.newRowDelta().addRows(file(observed))::commit)
                .isInstanceOf(AlreadyCommittedException.class);
        Commit next = Commit.create().asWriter("stream", 8);
        client().table(name).under(next).newAppend().appendFile(files.get(3)).commit();

        assertThat(List.of(repeat, standard))
                .extracting(commit -> commit.receipt().snapshotId())
                .containsOnly(first.receipt().snapshotId());
        assertHolds(observed, files.get(0), files.get(3));
    }

    @Test
    void filesThatAreLiveAlreadyAreRefusedAndNotCleanedUp() {
        Table table = client().table(name);
        DataFile file = file(table);
        table.newAppend().appendFile(file).commit();

        assertThatThrownBy(table.newAppend().appendFile(file).appendFile(file(table))::commit)
                .isInstanceOf(CannotTellException.class)
                .isNotInstanceOf(CleanableFailure.class)
                .hasMessageContaining(file.location());
        assertHolds(observed, file);
    }

    @Test
    void givingUpAfterACommitLandedDeletesNothingAndCanBeResumed() {
        var deaf = WaybillCatalog.builder().transport(wire -> attempt -> {
            Answer answer = wire.send(attempt);
            return attempt.call().isChange() ? new Answer(504, Map.of(), new byte[0]) : answer;
        });
        Commit commit = Commit.create();
        DataFile file = file(observed);
        RowDelta delta = client(deaf, Map.of("waybill.commit-deadline-ms", "100"))
                .table(name)
                .under(commit)
                .newRowDelta()
                .addRows(file);
        assertThatThrownBy(delta::commit).isInstanceOf(CommitStateUnknownException.class);
        assertHolds(observed, file);

        delta.commit();
        assertThat(commit.receipt().snapshotId())
                .isEqualTo(observed.currentSnapshot().snapshotId());
        assertHolds(observed, file);
    }

    @Test
    void aKeyOlderThanADayIsNeverApplied() {
        UUID key = Keys.mint(System.currentTimeMillis() - Duration.ofHours(25).toMillis(), new Random(1));
        Table table = client().table(name).under(Commit.resume(key));

        assertThatThrownBy(table.newAppend().appendFile(file(table))::commit)
                .isInstanceOf(CommitStateUnknownException.class)
                .hasMessageContaining("too old");
        assertThat(client().outcome(key).kind()).isEqualTo(Outcome.Kind.EXPIRED);
        assertHolds(observed);
    }

    @Test
    void aSecondChangeUnderALandedCommitIsAnErrorAndNotASilentLoss() {
        Table table = client().table(name).under(Commit.create());
        DataFile file = file(table);
        table.newAppend().appendFile(file).commit();

        assertThatThrownBy(table.newAppend().appendFile(file(table))::commit).isInstanceOf(IllegalStateException.class);
        assertHolds(observed, file);
    }

    @Test
    void aTransactionIsStrictUnlessItIsOfPlainAppends() {
        WaybillCatalog catalog = client();
        TableIdentifier other = TableIdentifier.of(name.namespace(), "other");
        catalog.createTable(other, Lake.SCHEMA);
        List<TableCommit> stale = List.of(append(catalog, name), append(catalog, other));
        List<Table> tables = List.of(catalog.table(name), catalog.table(other));
        observed.newAppend().appendFile(file(observed)).commit();

        assertThatThrownBy(() -> catalog.commitTransaction(Commit.create(), stale))
                .isInstanceOf(CommitFailedException.class);
        catalog.commitAppends(Commit.create(), appendToEach(tables));

        assertThat(tables.getFirst().newScan().planFiles()).hasSize(2);
        assertThat(tables.getLast().newScan().planFiles()).hasSize(1);
    }

    @Test
    void appendsToSeveralTablesLandOnceAndTogether() {
        WaybillCatalog catalog = client();
        TableIdentifier other = TableIdentifier.of(name.namespace(), "other");
        List<Table> tables = List.of(catalog.table(name), catalog.createTable(other, Lake.SCHEMA));
        Commit commit = Commit.create();

        List<AppendFiles> broken = appendToEach(tables);
        DataFile missing = file(tables.getLast());
        observed.io().deleteFile(missing.location());
        broken.getLast().appendFile(missing);
        assertThatThrownBy(() -> catalog.commitAppends(commit, broken)).isInstanceOf(BadRequestException.class);
        assertThat(stock.loadTable(name).snapshots()).isEmpty();

        catalog.commitAppends(Commit.resume(commit.key()), appendToEach(tables));
        catalog.commitAppends(Commit.resume(commit.key()), appendToEach(tables));

        assertThat(stock.loadTable(name).newScan().planFiles()).hasSize(1);
        assertThat(stock.loadTable(other).newScan().planFiles()).hasSize(1);
    }

    @Test
    void appendsToSeveralTablesNeedNoLoad() {
        List<Answer> answers = new ArrayList<>();
        WaybillCatalog catalog = client((attempt, wire) -> {
            answers.add(wire.send(attempt));
            return answers.getLast();
        });
        List<Table> tables = List.of(
                catalog.table(name), catalog.createTable(TableIdentifier.of(name.namespace(), "other"), Lake.SCHEMA));
        answers.clear();

        catalog.commitAppends(Commit.create(), appendToEach(tables));
        catalog.commitAppends(Commit.create(), appendToEach(tables));

        assertThat(answers).hasSize(2);
        assertThat(tables).allSatisfy(table -> assertThat(table.snapshots()).hasSize(2));
    }

    @Test
    void aTransactionTakesNoAppendThatWouldLoseItsWriter() {
        WaybillCatalog catalog = client();
        Table guarded = catalog.table(name).under(Commit.create().asWriter("nightly", 1));

        assertThatThrownBy(() -> catalog.commitAppends(Commit.create(), appendToEach(List.of(guarded))))
                .isInstanceOf(IllegalArgumentException.class);
        assertThat(stock.loadTable(name).snapshots()).isEmpty();
    }

    private static List<AppendFiles> appendToEach(List<Table> tables) {
        return tables.stream()
                .map(table -> table.newAppend().appendFile(file(table)))
                .toList();
    }

    /** The table, in a process that loses some races and then dies on getting a commit's answer with this status. */
    private WaybillTable crashingAfter(int status, int racesToLose) {
        AtomicInteger lost = new AtomicInteger();
        return client((attempt, wire) -> {
                    if (attempt.call().isChange() && lost.getAndIncrement() < racesToLose) {
                        observed.newAppend().commit();
                    }
                    Answer answer = wire.send(attempt);
                    if (attempt.call().isChange() && answer.status() / 100 == status / 100) {
                        throw new Crash();
                    }
                    return answer;
                })
                .table(name);
    }

    private static TableCommit append(WaybillCatalog catalog, TableIdentifier name) {
        Table table = catalog.loadTable(name);
        var transaction = (BaseTransaction) table.newTransaction();
        transaction.newAppend().appendFile(file(table)).commit();
        return TableCommit.create(name, transaction.startMetadata(), transaction.currentMetadata());
    }
}
