package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.protocol.Headers;
import io.waybill.tables.state.RowKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch has a run of several snapshots only if it has the last of them, and cannot take it on top of a part. */
class HalfRunsTest extends OnOneTable {
    @BeforeEach
    void begin() {
        land(Prepared.append(table, file(table)));
    }

    @Test
    void aRunOfAnAppendAndACherryPickIsRefusedUntilAllOfItIsRolledBack() {
        table.newAppend().appendFile(file(table)).stageOnly().commit();
        long staged = Iterables.getLast(table.snapshots()).snapshotId();
        long before = table.currentSnapshot().snapshotId();
        Supplier<Prepared> job = () -> {
            table.refresh();
            return Prepared.of(table, draft -> {
                append(draft, 1, "main");
                draft.manageSnapshots().cherrypick(staged).commit();
            });
        };
        // Waybill's clients name the run on a cherry-pick too.
        Supplier<Reply> run = () -> {
            ObjectNode request = job.get().request();
            request.findValues("summary").forEach(it -> summary(1).forEach(((ObjectNode) it)::put));
            return call(Operation.COMMIT_TABLE, request);
        };
        moveMain(TestCatalog.metadata(run.get()).currentSnapshot().parentId());

        assertThat(run.get().status()).isEqualTo(422);
        assertThat(Lake.live(table, "main")).hasSize(2);

        moveMain(before);
        assertThat(run.get().status()).isEqualTo(200);
        table.refresh();
        assertThat(Lake.live(table, "main")).hasSize(3);
    }

    @Test
    void aPartIsKnownDaysAfterItHasExpiredAndStopsNoOtherRun() {
        Snapshot last = inTwoSnapshots(1);
        moveMain(last.parentId());
        inTwoSnapshots(2);
        expire(List.of(last.parentId(), last.snapshotId()));
        catalog.advance(Duration.ofHours(60));

        assertCannotTell(run(1));
        lands(3);
    }

    @Test
    void aPartThatCameThroughAnotherBranchDoesNotPassForTheRest() {
        Supplier<Prepared> job = () -> {
            table.refresh();
            return Prepared.of(table, draft -> {
                draft.manageSnapshots().createBranch("work").commit();
                append(draft, 1, "work");
                draft.manageSnapshots()
                        .fastForwardBranch("main", "work")
                        .removeBranch("work")
                        .commit();
                append(draft, 1, "main");
            });
        };
        Snapshot last = land(job.get()).snapshot();
        moveMain(last.parentId());

        assertThat(commit(job.get()).status()).isEqualTo(422);
    }

    @Test
    void aPartThatOnlyDeletedIsMadeAgain() {
        Snapshot last = land(Prepared.of(table, draft -> {
                    DeleteFiles delete = draft.newDelete().deleteFromRowFilter(Expressions.alwaysTrue());
                    summary(1).forEach(delete::set);
                    delete.commit();
                    append(draft, 1, "main");
                }))
                .snapshot();
        moveMain(last.parentId());

        lands(1);
    }

    @Test
    void aRunIsPublishedByCherryPickingItsSnapshotsInTurnAndNotMadeAgain() {
        land(Prepared.of(table, draft -> IntStream.range(0, 3).forEach(_ -> append(draft, 1, "audit"))));
        table.refresh();
        List<Long> parts = SnapshotUtil.ancestorIds(table.snapshot("audit"), table::snapshot)
                .subList(0, 3);
        table.newAppend().commit();

        for (long part : parts.reversed()) {
            table.manageSnapshots().cherrypick(part).commit();
            assertCannotTell(run(1));
        }

        assertThat(Lake.live(table, "main")).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunOfWhichOnlyTheLastSnapshotWasCherryPickedIsNotDone(boolean firstExpiredBeforeARegister) {
        Snapshot last = land(Prepared.of(table, draft -> IntStream.range(0, 2).forEach(_ -> append(draft, 1, "audit"))))
                .snapshot();
        table.manageSnapshots().cherrypick(last.snapshotId()).commit();
        if (firstExpiredBeforeARegister) {
            expire(List.of(last.parentId()));
            registerAgain();
        }

        assertCannotTell(run(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"after the register", "before it", "before it, with a branch left behind"})
    void aRegisteredRunLandsAgainOnceAllOfItIsRolledBack(String when) {
        long before = table.currentSnapshot().snapshotId();
        Snapshot last = inTwoSnapshots(1);
        if (when.endsWith("behind")) {
            table.manageSnapshots().createBranch("kept").commit();
        }
        if (when.startsWith("before")) {
            moveMain(last.parentId());
        }
        registerAgain();
        if (when.startsWith("after")) {
            isDone(run(1), last.snapshotId());
            moveMain(last.parentId());
        }

        assertCannotTell(run(1));
        moveMain(before);
        long again = lands(1);
        isDone(run(1), again);
    }

    @Test
    void aPartWithoutARecordIsNotMadeTwice() {
        Snapshot last = inTwoSnapshots(1);
        registerAgain();
        forgetRuns();

        isDone(run(1), last.snapshotId());
        moveMain(last.parentId());
        assertCannotTell(run(1));
    }

    @Test
    void aPartIsRefusedThoughTheRestExpiredBeforeARegister() {
        Snapshot last = inTwoSnapshots(1);
        moveMain(last.parentId());
        expire(List.of(last.snapshotId()));
        registerAgain();

        assertCannotTell(run(1));
    }

    @Test
    void aPartIsRefusedThoughTheRestExpiredAndItsTableWasErased() {
        Snapshot last = inTwoSnapshots(1);
        moveMain(last.parentId());
        expire(List.of(last.snapshotId()));
        String file = unregisterTheTable();
        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);
        registerUnderItsName(file);

        assertCannotTell(run(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunThatWasCherryPickedWithoutItsMiddleSnapshotIsNotDone(boolean expired) {
        land(Prepared.of(table, draft -> IntStream.range(0, 3).forEach(_ -> append(draft, 1, "audit"))));
        List<Long> parts = SnapshotUtil.ancestorIds(table.snapshot("audit"), table::snapshot);
        table.newAppend().commit();
        table.manageSnapshots().cherrypick(parts.get(2)).commit();
        table.manageSnapshots().cherrypick(parts.get(0)).commit();
        if (expired) {
            long pick = table.currentSnapshot().snapshotId();
            table.newAppend().commit();
            expire(List.of(pick));
            catalog.advance(Duration.ofHours(30));
        }

        assertCannotTell(run(1));
    }

    @Test
    void aRunThatWasCherryPickedWithoutItsDeleteIsNotDone() {
        Snapshot last = land(Prepared.of(table, draft -> {
                    DeleteFiles delete = draft.newDelete().deleteFromRowFilter(Expressions.alwaysTrue());
                    summary(1).forEach(delete::set);
                    delete.toBranch("audit").commit();
                    append(draft, 1, "audit");
                }))
                .snapshot();
        table.manageSnapshots().cherrypick(last.snapshotId()).commit();

        assertCannotTell(run(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunThatAnEarlierReleasePickedWithoutItsMiddleSnapshotIsNotDone(boolean inOneCommit) {
        land(Prepared.of(table, draft -> IntStream.range(0, 3).forEach(_ -> append(draft, 1, "audit"))));
        List<Long> parts = SnapshotUtil.ancestorIds(table.snapshot("audit"), table::snapshot);
        table.newAppend().commit();
        for (List<Long> sources : Lists.partition(List.of(parts.get(2), parts.get(0)), inOneCommit ? 2 : 1)) {
            land(Prepared.of(
                    table,
                    draft -> sources.forEach(
                            id -> draft.manageSnapshots().cherrypick(id).commit())));
        }
        long pick = table.currentSnapshot().snapshotId();
        table.newAppend().commit();
        expire(List.of(pick));
        forgetRecords("picked alone");

        assertCannotTell(run(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunOfSeveralSnapshotsIsDoneDaysAfterTheyHaveExpired(boolean registeredAgain) {
        Snapshot last = inTwoSnapshots(1);
        table.newAppend().commit();
        expire(List.of(last.parentId(), last.snapshotId()));
        catalog.advance(Duration.ofHours(60));
        if (registeredAgain) {
            registerAgain();
        }

        isDone(run(1), last.snapshotId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunWhoseLastSnapshotWasPickedAfterItsFirstHadExpiredIsNotDone(boolean registeredAgain) {
        long base = table.currentSnapshot().snapshotId();
        Snapshot last = land(Prepared.of(table, draft -> IntStream.range(0, 2).forEach(_ -> append(draft, 1, "audit"))))
                .snapshot();
        table.newAppend().commit();
        expire(List.of(base, last.parentId()));
        if (registeredAgain) {
            registerAgain();
        }
        table.refresh();
        // The pick itself may be refused.
        var _ = commit(Prepared.of(
                table,
                draft -> draft.manageSnapshots().cherrypick(last.snapshotId()).commit()));

        assertCannotTell(run(1));
    }

    @Test
    void aRunOfOneSnapshotThatWasPickedIsDoneAfterItsWritersNextRunHasExpired() {
        table.newAppend().commit();
        long base = table.currentSnapshot().snapshotId();
        long first = lands(1);
        moveMain(base);
        long second = lands(2);
        table.refresh();
        table.manageSnapshots().cherrypick(first).commit();
        long pick = table.currentSnapshot().snapshotId();
        expire(List.of(first, second));

        isDone(run(1), pick);
    }

    @Test
    void aRunOfOneSnapshotThatWasPickedIsDoneThoughItsParentHadExpired() {
        table.newAppend().commit();
        long base = table.currentSnapshot().snapshotId();
        long first = lands(1);
        moveMain(base);
        table.newAppend().commit();
        expire(List.of(base));
        table.refresh();
        table.manageSnapshots().cherrypick(first).commit();

        isDone(run(1), table.currentSnapshot().snapshotId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunOfOneSnapshotIsDoneThoughItExpiredWhileItsPickWasOnTheWay(boolean hasParent) {
        if (hasParent) {
            table.newAppend().commit();
        }

        isDone(pickAsItExpires(1), table.currentSnapshot().snapshotId());
    }

    @Test
    void aRunWhoseLastSnapshotExpiredWhileItsPickWasOnTheWayIsNotDone() {
        assertCannotTell(pickAsItExpires(2));
    }

    /** Picks only the last of a run's snapshots, and returns the rerun. */
    private Reply pickAsItExpires(int snapshots) {
        long last = land(Prepared.of(
                        table, draft -> IntStream.range(0, snapshots).forEach(_ -> append(draft, 1, "audit"))))
                .snapshot()
                .snapshotId();
        table.newAppend().commit();
        table.manageSnapshots().removeBranch("audit").commit();
        Prepared pick = Prepared.of(
                table, draft -> draft.manageSnapshots().cherrypick(last).commit());
        expire(List.of(last));
        land(pick);
        return run(1);
    }

    @Test
    void aPartThatAnEarlierReleaseDidNotRecordIsNotMadeTwice() {
        Snapshot last = inTwoSnapshots(1);
        forgetRecords("in part");
        moveMain(last.parentId());

        assertCannotTell(run(1));
    }

    @Test
    void aMetadataFileAloneShowsWhichRunsAreWhole() {
        long first = lands(1);
        Snapshot last = inTwoSnapshots(2);
        String file = unregisterTheTable();
        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);
        registerUnderItsName(file);

        isDone(run(1), first);
        isDone(run(2), last.snapshotId());
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [
                 {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}""".formatted(last.parentId())));
        assertCannotTell(run(2));
    }

    @Test
    void aRunThatOneRequestMadeOnTwoBranchesIsWholeOnBoth() {
        Snapshot onAudit = land(Prepared.of(table, draft -> {
                    append(draft, 1, "main");
                    append(draft, 1, "audit");
                }))
                .snapshot();
        registerAgain();

        isDone(run(1), onAudit.parentId());
    }

    @Test
    void halfOfALowerRunDoesNotLetAForgottenOneLandTwice() {
        long first = table.currentSnapshot().snapshotId();
        lands(1);
        moveMain(first);
        long second = lands(2);
        lands(3);
        table.refresh();
        moveMain(inTwoSnapshots(1).parentId());
        expire(List.of(second));
        catalog.advance(Duration.ofHours(30));

        assertCannotTell(run(2));
    }

    @Test
    void aPartIsKnownDaysAfterItHasExpiredThoughALaterRunWasRolledBack() {
        Snapshot first = inTwoSnapshots(1);
        Snapshot second = inTwoSnapshots(2);
        moveMain(first.parentId());
        land(Prepared.append(table, file(table)));
        expire(List.of(first.parentId(), first.snapshotId(), second.parentId(), second.snapshotId()));
        catalog.advance(Duration.ofHours(30));

        assertCannotTell(run(1));
    }

    /** Removes the records under one of the writer's derived names, which earlier releases did not make. */
    private void forgetRecords(String derived) {
        long tableId = Names.tableId(catalog.ledger.rows().get(Names.key(NAME)));
        List<Edit> parts = Stream.of(RowKind.RUN, RowKind.HIGHEST_RUN)
                .map(kind -> kind.of(tableId).tag(0).text("").text("nightly\0 (" + derived + ")"))
                .<Edit>map(key -> new Edit.DeleteRange(key.pack(), key.packEnd()))
                .toList();
        catalog.ledger.propose(new Command(null, List.of(), parts)).join();
    }

    /** Returns the second. */
    private Snapshot inTwoSnapshots(int number) {
        return land(Prepared.of(table, draft -> {
                    append(draft, number, "main");
                    append(draft, number, "main");
                }))
                .snapshot();
    }

    private void append(Table draft, int number, String branch) {
        AppendFiles append = draft.newFastAppend().appendFile(file(table)).toBranch(branch);
        summary(number).forEach(append::set);
        append.commit();
    }

    private Reply run(int number) {
        ObjectNode append = appendOf(file(table));
        summary(number).forEach(append.putObject("summary")::put);
        return call(Operation.APPEND, append);
    }

    private static Map<String, String> summary(int number) {
        return Map.of("waybill.writer", "nightly", "waybill.writer-sequence", "" + number);
    }

    private long lands(int number) {
        Reply reply = run(number);
        assertThat(reply.headers()).as(TestCatalog.text(reply)).containsEntry(Headers.REPLAYED, "false");
        return TestCatalog.json(reply).get("snapshot-id").asLong();
    }

    private static void isDone(Reply reply, long snapshotId) {
        assertThat(reply.headers()).containsEntry(Headers.SNAPSHOT_ID, "" + snapshotId);
    }

    private void moveMain(long snapshotId) {
        table.refresh();
        table.manageSnapshots().setCurrentSnapshot(snapshotId).commit();
    }

    private void expire(List<Long> ids) {
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [{"action": "remove-snapshots", "snapshot-ids": %s}]}""".formatted(ids)));
    }
}
