package io.waybill.harness.faults.check;

import static io.waybill.harness.faults.history.Promise.AT_MOST_ONCE;
import static io.waybill.harness.faults.history.Promise.BOUNDED_REFUSAL;
import static io.waybill.harness.faults.history.Promise.DURABLE;
import static io.waybill.harness.faults.history.Promise.ENOUGH_LOAD;
import static io.waybill.harness.faults.history.Promise.KEY_LIFETIME;
import static io.waybill.harness.faults.history.Promise.LINEARIZABLE;
import static io.waybill.harness.faults.history.Promise.LINEAR_HISTORY;
import static io.waybill.harness.faults.history.Promise.MINORITY_REFUSES;
import static io.waybill.harness.faults.history.Promise.REFUSAL_IS_FINAL;
import static io.waybill.harness.faults.history.Promise.SAME_OUTCOME;
import static io.waybill.harness.faults.history.Promise.WHOLE_TRANSACTIONS;
import static io.waybill.harness.faults.history.Write.Belief.ACKNOWLEDGED;
import static io.waybill.harness.faults.history.Write.Belief.REFUSED;
import static io.waybill.harness.faults.history.Write.Belief.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.harness.faults.history.Call;
import io.waybill.harness.faults.history.Call.Body;
import io.waybill.harness.faults.history.Call.Kind;
import io.waybill.harness.faults.history.Call.Part;
import io.waybill.harness.faults.history.Call.Result;
import io.waybill.harness.faults.history.Cut;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Sighting;
import io.waybill.harness.faults.history.Violation;
import io.waybill.harness.faults.history.Write;
import io.waybill.harness.faults.history.Write.Belief;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Small histories, each wrong in one way, beside the nearest one that is right. */
class CheckerTest {
    private static final URI NODE = URI.create("http://n1");
    private static final long SECOND = 1_000_000;

    private final History history = new History();
    private final Map<String, Multiset<String>> rows = Map.of("a", HashMultiset.create(), "b", HashMultiset.create());
    private final Set<String> files = new HashSet<>();
    private final Map<String, List<String>> lists = new HashMap<>();
    private final Map<String, Long> deletions = new HashMap<>();

    @Test
    void anAcknowledgedRowMustBeThere() {
        write("lost", ACKNOWLEDGED, "a");
        assertBroken(DURABLE);
        rows.get("a").add("lost");
        assertBroken();
    }

    @Test
    void aRowInDoubtMayLandOnceOrNever() {
        write("row", UNKNOWN, "a");
        assertBroken();
        rows.get("a").add("row");
        assertBroken();
        rows.get("a").add("row");
        assertBroken(AT_MOST_ONCE);
    }

    @Test
    void aRefusedRowMustNotBeThere() {
        write("row", REFUSED, "a");
        assertBroken();
        rows.get("a").add("row");
        assertBroken(REFUSAL_IS_FINAL);
    }

    @Test
    void aTransactionIsInEveryTableOrInNone() {
        write("row", UNKNOWN, "a", "b");
        rows.get("a").add("row");
        assertBroken(WHOLE_TRANSACTIONS);
        rows.get("b").add("row");
        assertBroken();
    }

    @Test
    void aTransactionBecomesVisibleAtOneMoment() {
        change("r", 0, 100, status(0), part("a", 10), part("b", 20));
        snapshot("a", 10, 1, null);
        snapshot("b", 20, 1, null);
        load(10, 20, "a", 1);
        load(15, 30, "b", 0);
        assertBroken();
        load(25, 30, "b", 0);
        assertBroken(WHOLE_TRANSACTIONS);
    }

    @Test
    void aRetryGetsTheSameStatus() {
        change("r", 0, 1, status(200));
        change("r", 2, 3, status(503));
        change("r", 4, 5, status(429));
        assertBroken();
        change("r", 6, 7, status(409));
        assertBroken(SAME_OUTCOME);
    }

    @Test
    void aRetryGetsTheSameSnapshot() {
        change("r", 0, 1, new Result(200, "", 7L, null, Map.of()));
        change("r", 2, 3, new Result(200, "", 8L, null, Map.of()));
        assertBroken(SAME_OUTCOME);
    }

    @Test
    void aRetryGetsTheSameBodyWhileItsFileExists() {
        change("r", 0, 1, shown(1, false));
        change("r", 2, 3, shown(2, true));
        assertBroken(SAME_OUTCOME);
        files.remove("v1");
        assertBroken();
    }

    @Test
    void aRetryGetsAnotherBodyOnlyOnceAListOfTheOriginalIsGone() {
        change("r", 0, 1, shown(1, false));
        change("r", 10, 20, shown(2, true));
        delete("list2", 5);
        assertBroken(SAME_OUTCOME);
        delete("list1", 21);
        assertBroken(SAME_OUTCOME);
        delete("list1", 19);
        assertBroken();
        files.add("list1");
        assertBroken(SAME_OUTCOME);
    }

    @Test
    void theOriginalMayArriveAfterItsReplay() {
        change("r", 10, 20, shown(2, true));
        change("r", 0, 30, shown(1, false));
        assertBroken(SAME_OUTCOME);
        delete("list1", 5);
        assertBroken();
    }

    @Test
    void anotherBodyIsCurrent() {
        change("r", 0, 1, shown(1, false));
        change("r", 10, 20, shown(2, true));
        delete("list1", 5);
        load(8, 11, "a", 3);
        assertBroken();
        load(8, 9, "a", 3);
        assertBroken(SAME_OUTCOME);
    }

    @Test
    void anotherBodyIsOfTheSameTable() {
        change("r", 0, 1, shown(1, false));
        delete("list1", 5);
        change("r", 10, 20, new Result(200, "", 7L, new Body("w2", "another table", true), Map.of("a", 2L)));
        assertBroken(SAME_OUTCOME);
    }

    @Test
    void anotherBodyComesWithTheSameSnapshot() {
        change("r", 0, 1, shown(1, false));
        delete("list1", 5);
        change("r", 10, 20, new Result(200, "", 8L, shown(2, true).body(), Map.of("a", 2L)));
        assertBroken(SAME_OUTCOME);
    }

    @Test
    void replaysOfALostReplyDifferOnlyOnceAListIsGone() {
        snapshot("a", 1, 1, null);
        files.add("list1");
        change("r", 0, 1, status(0));
        change("r", 10, 20, shown(2, true));
        change("r", 30, 40, shown(3, true));
        assertBroken(SAME_OUTCOME);
        delete("list1", 5);
        assertBroken();
    }

    @Test
    void aRequestIsNotRefusedForItsOwnFile() {
        change("r", 0, 1, status(0), part("a", 10));
        change("r", 2, 3, error(422, "AlreadyCommittedException"), part("a", 10));
        assertBroken(SAME_OUTCOME);
        change("other", 0, 1, status(0), part("a", 10));
        assertBroken();
    }

    @Test
    void aRefusalIsOnRecord() {
        change("r", 0, 1, status(404));
        history.calls().add(new Call(NODE, Kind.LOOK_UP, "r", 0, List.of(), 2, 3, error(404, "refused")));
        assertBroken();
        history.calls().add(new Call(NODE, Kind.LOOK_UP, "r", 0, List.of(), 4, 5, error(404, "unseen")));
        assertBroken(SAME_OUTCOME);
    }

    @Test
    void aRefusedSnapshotLandsOnlyThroughAnotherAttempt() {
        change("first", 0, 1, status(409), part("a", 10));
        snapshot("a", 10, 1, null);
        assertBroken(REFUSAL_IS_FINAL);
        change("rebuilt", 2, 3, status(0), part("a", 10));
        assertBroken();
    }

    @Test
    void aSoundCommitIsNotCalledMalformed() {
        change("r", 0, 1, error(400, "File s3://w/f does not exist"), part("a", 10));
        assertBroken();
        files.add("s3://w/f");
        assertBroken(Promise.NO_FALSE_REFUSAL);
    }

    @Test
    void aFailedCheckMustNameASnapshotThatItsWriterHadNotSeen() {
        change("rival", 0, 1, status(0), inPartition("11", "0"));
        failCheck("r", 10L);
        assertBroken();
        failCheck("s", 11L);
        assertBroken(Promise.NO_FALSE_REFUSAL);
    }

    @Test
    void aFailedCheckNeedsARivalThatMayHaveChangedItsPartitionByThen() {
        failCheck("r", 10L);
        assertBroken(Promise.NO_FALSE_REFUSAL);
        change("elsewhere", 0, 1, status(0), inPartition("11", "1"));
        change("refused", 0, 1, status(409), inPartition("11", "0"));
        change("too late", 6, 7, status(0), inPartition("11", "0"));
        assertBroken(Promise.NO_FALSE_REFUSAL);
        change("append", 0, 1, status(0), inPartition("s3://w/f", "0"));
        assertBroken();
    }

    @Test
    void aCommitWithoutChecksCannotFailThem() {
        change("rival", 0, 1, status(0), inPartition("11", "0"));
        failCheck("r", null);
        assertBroken(Promise.NO_FALSE_REFUSAL);
    }

    @Test
    void aFreshKeyDoesNotExpire() {
        change("r", 0, 1, error(422, "IdempotencyKeyExpiredException"));
        assertBroken(KEY_LIFETIME);
    }

    @Test
    void anOldKeyIsRefused() {
        Result expired = error(422, "IdempotencyKeyExpiredException");
        history.calls().add(new Call(NODE, Kind.CHANGE, "r", 25, List.of(), 0, 1, expired));
        assertBroken();
        history.calls().add(new Call(NODE, Kind.CHANGE, "s", 25, List.of(), 0, 1, status(200)));
        assertBroken(KEY_LIFETIME);
    }

    @Test
    void twoSnapshotsDoNotShareAParent() {
        snapshot("a", 10, 1, null);
        snapshot("a", 11, 2, 10L);
        snapshot("a", 13, 4, 12L);
        assertBroken();
        snapshot("a", 14, 5, 11L);
        assertBroken(LINEAR_HISTORY);
    }

    @Test
    void twoReceiptsDoNotShareASequenceNumber() {
        history.sightings().add(new Sighting("a", 10, 1, null, null));
        history.sightings().add(new Sighting("a", 11, 1, null, null));
        assertBroken(LINEAR_HISTORY);
    }

    @Test
    void aSnapshotDoesNotChange() {
        snapshot("a", 10, 1, null);
        history.sightings().add(new Sighting("a", 10, 1, null, "another list"));
        assertBroken(LINEAR_HISTORY);
    }

    @Test
    void aStrictCommitLandsOnItsBase() {
        snapshot("a", 10, 1, null);
        snapshot("a", 11, 2, 10L);
        snapshot("a", 12, 3, 11L);
        change("r", 0, 9, status(200), new Part("a", "11", 10L));
        assertBroken();
        change("s", 0, 9, status(200), new Part("a", "12", 10L));
        assertBroken(LINEAR_HISTORY);
    }

    @Test
    void aLoadShowsWhatWasAcknowledgedBeforeItBegan() {
        snapshot("a", 10, 5, null);
        change("r", 0, 10, status(204), part("a", 10));
        load(9, 20, "a", 4);
        assertBroken();
        load(11, 20, "a", 4);
        assertBroken(LINEARIZABLE);
    }

    @Test
    void aLoadShowsWhatAnEarlierLoadShowed() {
        load(0, 1, "a/counter-1", 5);
        load(2, 3, "a/counter-1", 4);
        assertBroken(LINEARIZABLE);
    }

    @Test
    void aCommitComesAfterWhatWasKnownWhenItBegan() {
        snapshot("a", 10, 5, null);
        load(0, 1, "a", 5);
        change("r", 2, 3, status(200), part("a", 10));
        assertBroken(LINEARIZABLE);
    }

    @Test
    void aMinorityMayOnlyRepeatOldOutcomes() {
        history.cuts().add(new Cut(NODE, 10, 100));
        change("old", 0, 1, status(200));
        change("old", 20, 30, status(200));
        change("held", 20, 101, status(200));
        change("unknown", 20, 30, status(503));
        assertBroken();
        change("new", 20, 30, status(200));
        assertBroken(MINORITY_REFUSES);
    }

    @Test
    void aMinorityServesNoLoad() {
        history.cuts().add(new Cut(NODE, 10, 100));
        load(20, 30, "a", 1);
        assertBroken(MINORITY_REFUSES);
    }

    @Test
    void aMinorityAnswersInTime() {
        history.cuts().add(new Cut(NODE, 0, 60 * SECOND));
        change("r", SECOND, 11 * SECOND, status(503));
        assertBroken();
        change("s", SECOND, 31 * SECOND, status(0));
        assertBroken(BOUNDED_REFUSAL);
    }

    @Test
    void anIdleRunFails() {
        List<Violation> found = new ArrayList<>();
        LoadCheck.check(history, Set.of(), 1, found::add);
        assertThat(found).extracting(Violation::promise).containsExactly(ENOUGH_LOAD);
    }

    private void assertBroken(Promise... expected) {
        List<Violation> found = Checker.check(
                history, new FinalState(rows, files::contains, file -> lists.getOrDefault(file, List.of()), deletions));
        assertThat(found.stream().map(Violation::promise).distinct())
                .as("%s", found)
                .containsExactlyInAnyOrder(expected);
    }

    private void write(String row, Belief belief, String... tables) {
        history.writes().add(new Write("writer", row, List.of(tables), belief));
    }

    private void change(String request, long sent, long ended, Result result, Part... parts) {
        history.calls().add(new Call(NODE, Kind.CHANGE, request, 0, List.of(parts), sent, ended, result));
    }

    private void failCheck(String request, Long checkedFrom) {
        Result refusal = error(400, "Validation failed: Found conflicting files: s3://w/f, in snapshot 11");
        change(request, 4, 5, refusal, new Part("a", "20", null, checkedFrom, "0"));
    }

    private static Part inPartition(String payload, String partition) {
        return new Part("a", payload, null, null, partition);
    }

    private void load(long sent, long ended, String name, long version) {
        Result result = new Result(200, "", null, null, Map.of(name, version));
        history.calls().add(new Call(NODE, Kind.LOAD, "load", 0, List.of(), sent, ended, result));
    }

    private void snapshot(String table, long id, long sequence, Long parent) {
        history.sightings().add(new Sighting(table, id, sequence, parent, "list" + id));
    }

    /** A commit's reply with a version of table a, whose files are stored. */
    private Result shown(long version, boolean replayed) {
        String file = "v" + version;
        lists.put(file, List.of("list" + version));
        files.addAll(List.of(file, "list" + version));
        return new Result(200, "", 7L, new Body(file, "uuid", replayed), Map.of("a", version));
    }

    private void delete(String file, long time) {
        files.remove(file);
        deletions.put(file, time);
    }

    private static Part part(String table, long snapshot) {
        return new Part(table, Long.toString(snapshot), null);
    }

    private static Result status(int status) {
        return error(status, "");
    }

    private static Result error(int status, String error) {
        return new Result(status, error, null, null, Map.of());
    }
}
