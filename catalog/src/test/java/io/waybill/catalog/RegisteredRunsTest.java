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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table that is registered again has the runs that its metadata file does not show. */
class RegisteredRunsTest extends OnOneTable {
    private String principal = "";

    @ParameterizedTest
    @ValueSource(strings = {"audit", "main"})
    void aBranchsLastRunThoughItsWriterHasALaterOneElsewhere(String branch) {
        long first = lands(1, "main");
        long other = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        lands(2, branch);
        table.manageSnapshots().setCurrentSnapshot(other).commit();
        expire(first);
        registerAgain();

        assertThat(run(1, "main").headers()).containsEntry(Headers.SNAPSHOT_ID, "" + first);
        assertThat(run(0, "main").status()).isEqualTo(422);
        lands(2, "main");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfItsRecordHasLapsed(boolean laterOneExpired) {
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

        assertThat(run(1, "main").status()).isEqualTo(422);
        lands(2, "main");
    }

    @Test
    void aRunThatWasCherryPickedFromASnapshotThatHasExpired() {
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
        lands(1, "main");
    }

    /** The register does not know whose run 2 was, and run 1 is then the principal's own. */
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
    void aRunThatABranchsExpiredHistoryMayHaveIsRefusedThoughItHasLandedElsewhereSince(String sender) {
        principal = sender;
        land(Prepared.append(table, file(table)));
        long first = lands(1, "audit");
        lands(2, "audit");
        expire(first);
        registerAgain();
        lands(1, "main");

        assertThat(run(1, "audit").status()).isEqualTo(422);
    }

    @Test
    void anIdleBranchsLastRunThoughManyNewerTagsHaveOutlivedTheirParents() {
        long first = expiredRunOnAudit();
        tagManyDays(false);
        isDone(run(1, "audit"), first);
        registerAgain();

        isDone(run(1, "audit"), first);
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

        assertThat(run(1, "again").status()).isEqualTo(422);
        lands(2, "again");
    }

    @Test
    void manyOldTagsDoNotKeepALaterRunFromLandingAgain() {
        principal = "ana";
        lands(1, "main");
        tagManyDays(false);
        long before = table.currentSnapshot().snapshotId();
        long second = lands(2, "main");
        table.manageSnapshots().rollbackTo(before).commit();
        expire(second);
        registerAgain();

        lands(2, "main");
    }

    @Test
    void aRunThatAnEarlierRegisterInheritedFromATableThatIsNowErased() {
        long first = lands(1, "main");
        land(Prepared.append(table, file(table)));
        lands(2, "audit");
        expire(first);
        registerAndErase();
        isDone(run(1, "main"), first);
        registerAgain();

        isDone(run(1, "main"), first);
        lands(2, "main");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ana"})
    void alsoIfThatKnewOnlyItsNumber(String sender) {
        principal = sender;
        forgottenRunOnMain();
        registerAndErase();
        registerAndErase();
        registerAgain();

        assertThat(run(1, "main").status()).isEqualTo(422);
        lands(3, "main");
    }

    @Test
    void andItStaysRefusedOnceItHasLandedInAHistoryOfItsOwn() {
        forgottenRunOnMain();
        registerAndErase();
        table.refresh();
        table.manageSnapshots().createBranch("old").commit();
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [{"action": "remove-snapshot-ref", "ref-name": "main"}]}"""));
        lands(1, "main");

        assertThat(run(1, "old").status()).isEqualTo(422);
    }

    @Test
    void aRunBehindASnapshotThatTheRegisterDropsForItsMissingList() {
        long first = lands(1, "main");
        land(Prepared.append(table, file(table)));
        String list = table.currentSnapshot().manifestListLocation();
        land(Prepared.append(table, file(table)));
        expire(first);
        catalog.io.deleteFile(list);
        registerAgain();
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

        assertThat(run(1, "audit").status()).isEqualTo(422);
    }

    @Test
    void aRunOfWhichTheFirstReleaseKeptNoRecordIsNotTakenForAHalf() {
        long first = lands(1, "main");
        forgetRuns();
        registerAgain();

        isDone(run(1, "main"), first);
    }

    @Test
    @ExpectedToFail(
            value = "Past 32 snapshots without parents, the highest run ever stands in, though it was discarded",
            withExceptions = AssertionError.class)
    void aDiscardedRunLandsAgainThoughManyBranchesHaveOutlivedTheirParent() {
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

        Reply rerun = run(2, "main");
        assertThat(rerun.status()).as(TestCatalog.text(rerun)).isEqualTo(200);
        assertThat(rerun.headers()).containsEntry(Headers.REPLAYED, "false");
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
