package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Lake;
import io.waybill.client.AlreadyCommittedException;
import io.waybill.client.Commit;
import io.waybill.client.Outcome;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.transport.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.DataFileSet;
import org.apache.iceberg.util.DeleteFileSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a landed key or writer's number, a change with a step that the landed one lacked is not called done. */
class OtherChangesTest extends OnACluster {
    private DataFile first;
    private DataFile second;
    private long older;
    private long newer;
    private Supplier<Commit> sameCommit;

    @BeforeEach
    void fill() {
        first = file(observed);
        second = file(observed);
        observed.newAppend().appendFile(first).commit();
        older = observed.currentSnapshot().snapshotId();
        observed.newAppend().appendFile(second).commit();
        newer = observed.currentSnapshot().snapshotId();
        nameCommits(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFurtherWrite(boolean byNumber) {
        nameCommits(byNumber);
        Consumer<Transaction> append =
                it -> it.newAppend().appendFile(file(observed)).commit();
        commit(append);

        isRefused(append.andThen(append));
        isRefused(append.andThen(it ->
                it.newOverwrite().deleteFile(first).addFile(file(observed)).commit()));
        isRefused(append.andThen(
                it -> it.newReplacePartitions().addFile(file(observed)).commit()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesInAnotherOrder(boolean byNumber) {
        nameCommits(byNumber);
        Consumer<Transaction> append =
                it -> it.newAppend().appendFile(file(observed)).commit();
        Consumer<Transaction> clear = it ->
                it.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        commit(clear.andThen(append));

        commit(clear.andThen(append));
        isRefused(append.andThen(clear));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverwriteThatOnlyRemovesAnotherFile(boolean byNumber) {
        nameCommits(byNumber);
        commit(it -> it.newOverwrite().deleteFile(first).commit());

        isRefused(it -> it.newOverwrite().deleteFile(second).commit());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverwriteThatAddsFilesAfterOneThatOnlyRemoved(boolean byNumber) {
        nameCommits(byNumber);
        commit(it -> it.newOverwrite().deleteFile(first).commit());
        Consumer<Transaction> replace = it ->
                it.newOverwrite().deleteFile(second).addFile(file(observed)).commit();

        commit(it -> it.newOverwrite().deleteFile(first).commit());
        isRefused(replace);
        assertThatThrownBy(() -> commitBuilt(replace)).isInstanceOf(AlreadyCommittedException.class);
        assertHolds(observed, second);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverwriteThatAddsFilesIsNoRerunOfARemovalByFilterBesideAnAppend(boolean byNumber) {
        nameCommits(byNumber);
        commit(it -> {
            it.newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue()).commit();
            it.newOverwrite().addFile(file(observed)).commit();
        });

        isRefused(it -> it.newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(file(observed))
                .commit());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowDeltaThatAddsRowsAfterOneThatOnlyDeleted(boolean byNumber) {
        nameCommits(byNumber);
        commit(it -> it.newRowDelta().addDeletes(deletes()).commit());

        commit(it -> it.newRowDelta().addDeletes(deletes()).commit());
        isRefused(it ->
                it.newRowDelta().addDeletes(deletes()).addRows(file(observed)).commit());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowDeltaThatAddsDeletesAfterOneThatOnlyRemovedAFile(boolean byNumber) {
        nameCommits(byNumber);
        commit(it -> it.newRowDelta().removeRows(first).commit());

        isRefused(it -> it.newRowDelta().addDeletes(deletes()).commit());
    }

    /** As a MERGE does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRerunMayReplaceWhatItsFirstRunInserted(boolean byNumber) {
        nameCommits(byNumber);
        DataFile copied = file(observed);
        DataFile merged = file(observed);
        commit(it -> {
            it.newOverwrite().addFile(copied).commit();
            it.newRowDelta().addRows(merged).commit();
        });

        commit(it -> {
            it.newOverwrite().deleteFile(copied).addFile(file(observed)).commit();
            it.newRowDelta().addDeletes(deletes()).addRows(file(observed)).commit();
        });

        assertHolds(observed, first, second, copied, merged);
    }

    @Test
    void aRunThatCreatedItsTableKeepsItsSteps() {
        nameCommits(true);
        name = TableIdentifier.of(name.namespace(), "new");
        Transaction create = client().newCreateTableTransaction(name, Lake.SCHEMA);
        DataFile loaded = file(create.table());
        create.newOverwrite()
                .set("waybill.writer", "nightly")
                .set("waybill.writer-sequence", "42")
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(loaded)
                .commit();
        create.commitTransaction();
        observed = stock.loadTable(name);

        commit(it -> it.newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(file(observed))
                .commit());

        isRefused(it -> it.newAppend().appendFile(file(observed)).commit());
        assertHolds(observed, loaded);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacementOfAnotherPartition(boolean byNumber) {
        nameCommits(byNumber);
        observed.updateSpec().addField("id").commit();
        commit(it -> it.newReplacePartitions().addFile(fileOf(1)).commit());

        commit(it -> it.newReplacePartitions().addFile(fileOf(1)).commit());
        isRefused(it -> it.newReplacePartitions().addFile(fileOf(2)).commit());
    }

    @Test
    void aRunIsComparedAfterItsSnapshotHasExpired() {
        nameCommits(true);
        commit(it -> it.newDelete().deleteFile(first).commit());
        observed.newAppend().commit();
        observed.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        commit(it -> it.newDelete().deleteFile(first).commit());
        isRefused(it -> it.newDelete().deleteFile(second).commit());
        assertThatThrownBy(table().newAppend().appendFile(file(observed))::commit)
                .isInstanceOf(AlreadyCommittedException.class);
        assertHolds(observed, second);
    }

    @Test
    void theKeyOfAnotherChangeUnderTheSameNumberDoesNotSayCommitted() {
        nameCommits(true);
        commit(it -> it.newDelete().deleteFile(first).commit());
        Commit other = sameCommit.get();

        assertThatThrownBy(client().table(name).under(other).newDelete().deleteFile(second)::commit)
                .isInstanceOf(AlreadyCommittedException.class);
        assertThat(client().outcome(other.key()).kind()).isEqualTo(Outcome.Kind.DUPLICATE);
    }

    @Test
    void aKeyThatLandedAsTheRepeatOfARun() {
        nameCommits(true);
        commit(it -> it.newDelete().deleteFile(first).commit());
        Commit repeat = sameCommit.get();
        client().table(name).under(repeat).newDelete().deleteFile(first).commit();

        sameCommit = () -> Commit.resume(repeat.key());
        isRefused(it -> it.newDelete().deleteFile(second).commit());
    }

    @Test
    void aSortOrderWithItsFieldsInAnotherOrderOrWithFewer() {
        String other = Lake.SCHEMA.columns().getLast().name();
        commit(it -> it.replaceSortOrder().asc("id").asc(other).commit());

        isRefused(it -> it.replaceSortOrder().asc(other).asc("id").commit());
        isRefused(it -> it.replaceSortOrder().asc("id").commit());
    }

    @Test
    void anotherPropertyAfterOverSixtyFour() {
        commit(it -> {
            UpdateProperties many = it.updateProperties();
            IntStream.range(0, 70).forEach(i -> many.set("p" + i, "set"));
            many.commit();
        });

        isRefused(it -> it.updateProperties().set("other", "set").commit());
    }

    @Test
    void aTagOnAnotherSnapshotBesideAnAppend() {
        observed.manageSnapshots().createTag("checked", older).commit();
        Consumer<Transaction> append = it -> it.newAppend().commit();
        commit(append.andThen(
                it -> it.manageSnapshots().replaceTag("checked", newer).commit()));

        isRefused(append.andThen(
                it -> it.manageSnapshots().replaceTag("checked", older).commit()));
    }

    @Test
    void aBuiltRequestThatDeletesAnotherFile() {
        commitBuilt(it -> it.newDelete().deleteFile(first).commit());

        commitBuilt(it -> it.newDelete().deleteFile(first).commit());
        assertThatThrownBy(() ->
                        commitBuilt(it -> it.newDelete().deleteFile(second).commit()))
                .isInstanceOf(AlreadyCommittedException.class);
    }

    @Test
    void aBuiltRequestThatMovesATagElsewhere() {
        observed.manageSnapshots().createTag("checked", older).commit();
        commitBuilt(it -> it.manageSnapshots().replaceTag("checked", newer).commit());

        assertThatThrownBy(() -> commitBuilt(
                        it -> it.manageSnapshots().replaceTag("checked", older).commit()))
                .isInstanceOf(AlreadyCommittedException.class);
    }

    @Test
    void aStepThatBypassesTheBuilders() {
        commit(it -> it.newAppend().commit());

        isRefused(it -> new BaseTable(((HasTableOperations) it.table()).operations(), "staged")
                .newDelete()
                .deleteFile(first)
                .commit());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverwriteWithoutTheFilter(boolean byNumber) {
        nameCommits(byNumber);
        commit(it -> it.newOverwrite()
                .overwriteByRowFilter(Expressions.isNull("id"))
                .addFile(file(observed))
                .commit());

        isRefused(it ->
                it.newOverwrite().deleteFile(first).addFile(file(observed)).commit());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteThatWasMadeOnAnotherBranch(boolean byNumber) {
        nameCommits(byNumber);
        observed.manageSnapshots().createBranch("work").commit();
        commit(it -> {
            it.newDelete().deleteFile(first).commit();
            it.newDelete().deleteFile(second).toBranch("work").commit();
        });

        isRefused(it -> it.newDelete().deleteFile(second).commit());
    }

    /** As Spark's copy-on-write UPDATE does. */
    @Test
    void aRerunMayFindNoFilesToReplace() {
        nameCommits(true);
        DataFile rewritten = file(observed);
        commit(it -> it.newOverwrite().deleteFile(first).addFile(rewritten).commit());

        commit(it -> it.newOverwrite()
                .deleteFiles(DataFileSet.create(), DeleteFileSet.create())
                .commit());

        assertHolds(observed, second, rewritten);
    }

    @Test
    void aRerunMayLeaveOutAWrite() {
        nameCommits(true);
        DataFile rewritten = file(observed);
        DataFile appended = file(observed);
        commit(it -> {
            it.newOverwrite().deleteFile(first).addFile(rewritten).commit();
            it.newAppend().appendFile(appended).commit();
        });

        commit(it -> it.newAppend().appendFile(file(observed)).commit());

        assertHolds(observed, second, rewritten, appended);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRerunOfARollbackAndAnAppendDiscardsNothing(boolean idleAtFirst) {
        nameCommits(true);
        Consumer<Transaction> repair = it -> {
            it.manageSnapshots().rollbackTo(idleAtFirst ? newer : older).commit();
            it.newAppend().appendFile(file(observed)).commit();
        };
        commit(repair);
        observed.newAppend().appendFile(file(observed)).commit();
        long later = observed.currentSnapshot().snapshotId();

        if (idleAtFirst) {
            assertThatThrownBy(() -> commit(repair)).isInstanceOf(AlreadyCommittedException.class);
        } else {
            commit(repair);
        }

        assertThat(stock.loadTable(name).currentSnapshot().snapshotId()).isEqualTo(later);
    }

    @Test
    void aRunMayPickSnapshotsBesideItsOtherWrites() {
        nameCommits(true);
        List<DataFile> staged = Lake.files(observed, 2);
        List<Long> ids = new ArrayList<>();
        for (DataFile each : staged) {
            Commit staging = Commit.create();
            client().table(name)
                    .under(staging)
                    .newAppend()
                    .appendFile(each)
                    .stageOnly()
                    .commit();
            ids.add(staging.receipt().snapshotId());
        }

        Consumer<Transaction> publish = it -> {
            it.newDelete().deleteFile(first).commit();
            ids.forEach(id -> it.manageSnapshots().cherrypick(id).commit());
        };

        commit(publish);

        assertThatThrownBy(() -> commit(publish)).isInstanceOf(AlreadyCommittedException.class);
        assertHolds(observed, second, staged.get(0), staged.get(1));
    }

    @Test
    void theRerunOfARunThatPublishedAndDroppedItsBranchIsDone() {
        nameCommits(true);
        Consumer<Transaction> publish = it -> {
            it.newAppend().appendFile(file(observed)).toBranch("work").commit();
            it.manageSnapshots()
                    .fastForwardBranch("main", "work")
                    .removeBranch("work")
                    .commit();
        };
        commit(publish);

        commit(publish);

        assertThat(stock.loadTable(name).snapshots()).hasSize(3);
    }

    @Test
    void aRerunThatValidatesFromAnExpiredSnapshotIsDone() {
        nameCommits(true);
        Runnable update = () -> table().newRowDelta()
                .addRows(file(observed))
                .validateFromSnapshot(newer)
                .validateNoConflictingDataFiles()
                .commit();
        update.run();
        observed.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        update.run();

        assertThat(stock.loadTable(name).snapshots()).hasSize(1);
    }

    @Test
    void aRunKeepsItsStepsThroughACherryPick() {
        nameCommits(true);
        observed.updateSpec().addField("id").commit();
        Commit staging = sameCommit.get();
        Consumer<Table> stage =
                it -> it.newReplacePartitions().addFile(fileOf(1)).stageOnly().commit();
        stage.accept(client().table(name).under(staging));
        observed.newAppend().commit();
        observed.manageSnapshots().cherrypick(staging.receipt().snapshotId()).commit();

        stage.accept(table());

        isRefused(it -> it.newAppend().appendFile(fileOf(2)).commit());
    }

    @Test
    void aRepeatIsNotTakenOnTrustFromANodeThatComparesNoSteps() {
        nameCommits(true);
        commit(it -> it.newDelete().deleteFile(first).commit());
        WaybillCatalog onEarlierNodes = client((attempt, wire) -> {
            Answer answer = wire.send(attempt);
            return attempt.call().path().contains("v1/keys/")
                    ? new Answer(
                            200,
                            Map.of(),
                            ((ObjectNode) answer.json())
                                    .without("intent")
                                    .toString()
                                    .getBytes(UTF_8))
                    : answer;
        });

        assertThatThrownBy(onEarlierNodes
                        .table(name)
                        .under(sameCommit.get())
                        .newDelete()
                        .deleteFile(first)::commit)
                .isInstanceOf(AlreadyCommittedException.class);
    }

    private void nameCommits(boolean byNumber) {
        UUID key = Commit.create().key();
        sameCommit = () -> byNumber ? Commit.create().asWriter("nightly", 42) : Commit.resume(key);
    }

    private Table table() {
        return client().table(name).under(sameCommit.get());
    }

    private void commit(Consumer<Transaction> steps) {
        Transaction transaction = table().newTransaction();
        steps.accept(transaction);
        transaction.commitTransaction();
    }

    private void commitBuilt(Consumer<Transaction> steps) {
        var built = (BaseTransaction) stock.loadTable(name).newTransaction();
        steps.accept(built);
        ((HasTableOperations) table()).operations().commit(built.startMetadata(), built.currentMetadata());
    }

    private void isRefused(Consumer<Transaction> steps) {
        assertThatThrownBy(() -> commit(steps))
                .isInstanceOf(AlreadyCommittedException.class)
                .hasMessageContaining("another change");
    }

    private DeleteFile deletes() {
        DataFile written = file(observed);
        return FileMetadata.deleteFileBuilder(observed.spec())
                .ofEqualityDeletes(1)
                .withPath(written.location())
                .withFileSizeInBytes(written.fileSizeInBytes())
                .withRecordCount(1)
                .build();
    }

    private DataFile fileOf(int id) {
        return DataFiles.builder(observed.spec())
                .withPath(file(observed).location())
                .withFileSizeInBytes(first.fileSizeInBytes())
                .withRecordCount(1)
                .withPartitionPath("id=" + id)
                .build();
    }
}
