package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Headers;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is registered again knows the runs that its metadata file shows, and takes none of the others twice. */
class RegisteredRunsTest extends OnOneTable {
    private String principal = "";

    @ParameterizedTest
    @ValueSource(strings = {"audit", "main"})
    void anExpiredRunIsRefusedAndALaterOneThatTheFileShowsElsewhereLands(String branch) {
        long first = lands(1, "main");
        long other = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        lands(2, branch);
        table.manageSnapshots().setCurrentSnapshot(other).commit();
        expire(first);
        registerAgain();

        assertCannotTell(run(1, "main"));
        assertCannotTell(run(0, "main"));
        lands(2, "main");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLapsedRunIsRefusedAndADiscardedOneLandsOnlyIfTheFileShowsIt(boolean laterOneExpired) {
        long first = lands(1, "main");
        long other = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        long second = lands(2, "main");
        table.manageSnapshots().setCurrentSnapshot(other).commit();
        expire(first);
        if (laterOneExpired) {
            expire(second);
        }
        catalog.advance(Duration.ofHours(30));
        registerAgain();

        assertCannotTell(run(1, "main"));
        if (laterOneExpired) {
            assertCannotTell(run(2, "main"));
        } else {
            lands(2, "main");
        }
    }

    @Test
    void aRunIsDoneThoughTheSnapshotThatItWasPickedFromHasExpired() {
        land(Prepared.append(table, file(table)));
        table.newFastAppend()
                .appendFile(file(table))
                .set("waybill.writer", "nightly")
                .set("waybill.writer-sequence", "1")
                .stageOnly()
                .commit();
        long staged = catalog.load(NAME.name()).snapshots().getLast().snapshotId();
        long head = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        table.manageSnapshots().cherrypick(staged).commit();
        long pick = table.currentSnapshot().snapshotId();
        expire(staged);
        registerAgain();

        assertThat(run(1, "main").headers()).containsEntry(Headers.SNAPSHOT_ID, "" + pick);
        table.refresh();
        table.manageSnapshots().rollbackTo(head).commit();
        assertCannotTell(run(1, "main"));
    }

    @Test
    void aPrincipalsRunThatIsOnlyOnAnotherBranchLandsBelowARegisteredOne() {
        principal = "ana";
        land(Prepared.append(table, file(table)));
        lands(2, "audit");
        registerAgain();
        assertThat(run(1, "audit").status()).as("a skipped number").isEqualTo(422);
        lands(1, "main");

        long second = lands(1, "audit");

        assertThat(run(1, "audit").headers()).containsEntry(Headers.SNAPSHOT_ID, "" + second);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ana"})
    void aRunThatExpiredOnOneBranchIsRefusedOnAll(String sender) {
        principal = sender;
        land(Prepared.append(table, file(table)));
        long first = lands(1, "audit");
        lands(2, "audit");
        expire(first);
        registerAgain();

        assertCannotTell(run(1, "main"));
        assertCannotTell(run(1, "audit"));
    }

    @Test
    void anIdleBranchsExpiredRunIsRefusedThoughManyTagsHaveOutlivedTheirParents() {
        long first = expiredRunOnAudit();
        tagManyDays(false);
        isDone(run(1, "audit"), first);
        registerAgain();

        assertCannotTell(run(1, "audit"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldTagsRunIsRefusedOnABranchThatStartsThere(boolean eachOnItsOwnFork) {
        expiredRunOnAudit();
        table.manageSnapshots()
                .createTag("old", table.snapshot("audit").snapshotId())
                .removeBranch("audit")
                .commit();
        tagManyDays(eachOnItsOwnFork);
        registerAgain();
        table.refresh();
        table.manageSnapshots()
                .createBranch("again", table.snapshot("old").snapshotId())
                .commit();

        assertCannotTell(run(1, "again"));
        lands(2, "again");
    }

    @Test
    void manyOldTagsDoNotKeepADiscardedRunThatTheFileShowsFromLandingAgain() {
        principal = "ana";
        lands(1, "main");
        tagManyDays(false);
        long before = table.currentSnapshot().snapshotId();
        lands(2, "main");
        table.manageSnapshots().rollbackTo(before).commit();
        registerAgain();

        lands(2, "main");
    }

    @Test
    void mainsLastRunIsDoneThroughTwoRegisters() {
        long first = lands(1, "main");
        land(Prepared.append(table, file(table)));
        expire(first);
        registerAndErase();
        isDone(run(1, "main"), first);
        registerAgain();

        isDone(run(1, "main"), first);
        lands(2, "main");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ana"})
    void aForgottenRunIsRefusedThroughThreeRegisters(String sender) {
        principal = sender;
        forgottenRunOnMain();
        registerAndErase();
        registerAndErase();
        registerAgain();

        assertCannotTell(run(1, "main"));
        lands(3, "main");
    }

    @Test
    void aForgottenRunIsRefusedEvenInAHistoryOfItsOwn() {
        forgottenRunOnMain();
        registerAndErase();
        table.refresh();
        table.manageSnapshots().createBranch("old").commit();
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [{"action": "remove-snapshot-ref", "ref-name": "main"}]}"""));

        assertCannotTell(run(1, "main"));
        assertCannotTell(run(1, "old"));
    }

    @Test
    void aRunBehindASnapshotThatTheRegisterDropsForItsMissingListIsDone() {
        long first = lands(1, "main");
        land(Prepared.append(table, file(table)));
        String list = table.currentSnapshot().manifestListLocation();
        land(Prepared.append(table, file(table)));
        expire(first);
        catalog.io.deleteFile(list);
        registerAgainAcceptingLoss();
        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(1);

        isDone(run(1, "main"), first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ana"})
    void aBranchsExpiredRunIsRefusedThoughTheFileShowsItOnAnotherBranch(String sender) {
        principal = sender;
        land(Prepared.append(table, file(table)));
        long first = lands(1, "audit");
        long second = lands(2, "audit");
        table.newFastAppend().appendFile(file(table)).toBranch("audit").commit();
        lands(1, "main");
        expire(first);
        expire(second);
        isDone(run(1, "audit"), first);
        registerAgain();

        assertCannotTell(run(1, "audit"));
    }

    @Test
    void aRunOfWhichTheFirstReleaseKeptNoRecordIsNotTakenForAHalf() {
        long first = lands(1, "main");
        forgetRuns();
        registerAgain();

        isDone(run(1, "main"), first);
    }

    @Test
    void aDiscardedRunThatTheFileDoesNotShowIsNotCalledDone() {
        long first = lands(1, "main");
        for (int branch = 0; branch < 40; branch++) {
            table.newFastAppend().appendFile(file(table)).toBranch("b" + branch).commit();
        }
        long before = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        expire(first);
        long second = lands(2, "main");
        table.manageSnapshots().rollbackTo(before).commit();
        expire(second);
        registerAgain();

        assertCannotTell(run(2, "main"));
        lands(3, "main");
    }

    private long expiredRunOnAudit() {
        land(Prepared.append(table, file(table)));
        long first = lands(1, "audit");
        table.newFastAppend().appendFile(file(table)).toBranch("audit").commit();
        expire(first);
        return first;
    }

    /** No record of run 1 is left, and no snapshot names its writer. */
    private void forgottenRunOnMain() {
        long first = lands(1, "main");
        long other = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        long second = lands(2, "main");
        table.manageSnapshots().setCurrentSnapshot(other).commit();
        expire(first);
        expire(second);
        catalog.advance(Duration.ofHours(30));
    }

    private void tagManyDays(boolean eachOnItsOwnFork) {
        long base = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        for (int day = 0; day < 40; day++) {
            long parent = land(Prepared.append(table, file(table))).snapshot().snapshotId();
            long tagged = land(Prepared.append(table, file(table))).snapshot().snapshotId();
            table.manageSnapshots().createTag("day" + day, tagged).commit();
            if (eachOnItsOwnFork) {
                table.manageSnapshots().rollbackTo(base).commit();
            }
            expire(parent);
        }
    }

    private void registerAndErase() {
        registerAgain();
        for (int day = 0; day < 2; day++) {
            catalog.advance(Duration.ofHours(26));
            catalog.owner.sweep(_ -> true);
        }
    }

    private static void isDone(Reply reply, long snapshotId) {
        assertThat(reply.headers()).as(TestCatalog.text(reply)).containsEntry(Headers.SNAPSHOT_ID, "" + snapshotId);
    }

    private Reply run(int number, String branch) {
        ObjectNode append = appendOf(file(table)).put("branch", branch);
        append.putObject("summary").put("waybill.writer", "nightly").put("waybill.writer-sequence", "" + number);
        Caller caller = new Caller(principal, principal, catalog.newKey(), UUID.fromString(catalog.newKey()), null);
        return principal.isEmpty()
                ? call(Operation.APPEND, append)
                : catalog.owner.handle(catalog.request(Operation.APPEND, NAME.name(), append.toString(), caller));
    }

    private long lands(int number, String branch) {
        Reply reply = run(number, branch);
        assertThat(reply.headers()).as(TestCatalog.text(reply)).containsEntry(Headers.REPLAYED, "false");
        table.refresh();
        return TestCatalog.json(reply).get("snapshot-id").asLong();
    }

    private void expire(long snapshotId) {
        table.expireSnapshots()
                .expireSnapshotId(snapshotId)
                .cleanExpiredFiles(false)
                .commit();
    }
}
