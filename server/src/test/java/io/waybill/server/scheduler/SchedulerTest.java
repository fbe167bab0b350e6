package io.waybill.server.scheduler;

import static io.waybill.catalog.Operation.APPEND;
import static io.waybill.catalog.Operation.BORROW;
import static io.waybill.catalog.Operation.COMMIT_TABLE;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static io.waybill.server.scheduler.Owner.request;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Deadline;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Problem;
import io.waybill.server.scheduler.Owner.Sent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lines before a core that is taken until the test frees it. */
class SchedulerTest {
    private final Owner node = new Owner();

    @BeforeEach
    void takeTheCore() {
        node.coreIsTaken = true;
        node.endsAtOnce = true;
    }

    @Test
    void aCalmNodeStartsWorkOnTheCallersThreadAndSetsNoTimer() {
        node.coreIsTaken = false;

        assertThat(node.send(APPEND, "writer").status()).isEqualTo(204);
        assertThat(node.hasEvents()).isFalse();
    }

    @Test
    void preparedCommitsGoFirstThenOtherChangesThenLoads() {
        node.send(LOAD_TABLE, "prepared");
        node.startedOnceFree().clear();
        node.pass(600_000);
        node.coreIsTaken = true;

        node.send(LOAD_TABLE, "load");
        node.send(APPEND, "append");
        node.send(COMMIT_TABLE, "never loaded");
        node.send(COMMIT_TABLE, "prepared");
        assertThat(node.startedOnceFree()).startsWith("prepared", "append").hasSize(4);
    }

    @Test
    void requestsOfOneKindAreServedInOrder() {
        node.send(LOAD_TABLE, "first");
        node.send(LOAD_TABLE, "second");
        assertThat(node.startedOnceFree()).containsExactly("first", "second");
    }

    @ParameterizedTest
    @ValueSource(strings = {"APPEND", "COMMIT_TABLE"})
    void aLoadIsNotStarvedByLaterCommits(Operation commit) {
        node.send(LOAD_TABLE, "load");
        node.sendMany(20, () -> request(commit, "writer"));
        assertThat(node.startedOnceFree().indexOf("load")).isBetween(1, 3);
    }

    @Test
    void theRequestThatFollowsALoadPassesThoseThatWouldBeginAnOperation() {
        node.send(LOAD_TABLE, "begun");
        var _ = node.startedOnceFree();
        node.coreIsTaken = true;

        node.sendMany(20, () -> request(APPEND, "new"));
        node.send(APPEND, "begun");

        assertThat(node.startedOnceFree()).startsWith("begun", "begun");
    }

    @Test
    void aLineThatIsTooLongForItsPaceRefusesAtOnceAndAShortOneHolds() {
        List<Sent> many = node.sendMany(1000, () -> request(APPEND, "writer"));
        Sent few = node.send(LOAD_TABLE, "reader");

        node.pass(500);

        assertThat(many.stream().filter(sent -> sent.reply().isDone())).hasSizeGreaterThan(100);
        assertThat(few.reply()).isNotDone();
    }

    @Test
    void aRequestWhoseClientHasGoneIsDropped() {
        Sent impatient = node.send(APPEND, "impatient");
        node.send(LOAD_TABLE, "patient");
        impatient.hangUp();

        assertThat(impatient.status()).isEqualTo(429);
        assertThat(node.startedOnceFree()).containsExactly("patient");
    }

    @Test
    void aClientThatTimedOutIsRefusedBeforeItDoesAgainAndOthersStillWait() {
        timeOut("impatient");
        Sent again = node.send(LOAD_TABLE, "impatient");
        Sent other = node.send(LOAD_TABLE, "patient");
        node.pass(200);
        assertThat(again.status()).isEqualTo(429);
        node.pass(1700);
        assertThat(other.reply()).isNotDone();
    }

    @Test
    void aTimeoutIsForgottenAfterAMinute() {
        timeOut("impatient");
        node.pass(60_000);
        Sent again = node.send(LOAD_TABLE, "impatient");
        node.pass(1900);
        assertThat(again.reply()).isNotDone();
    }

    @Test
    void aStatedTimeoutCountsFromTheSendingAndNonsenseIsIgnored() {
        Sent fresh = sendWith(Map.of(Deadline.TIMEOUT, "2000"));
        Sent stale = sendWith(Map.of(Deadline.TIMEOUT, "2000", Deadline.SPENT, "450"));
        Sent odd = sendWith(Map.of(Deadline.TIMEOUT, "-1", Deadline.SPENT, "soon"));

        node.pass(100);
        assertThat(stale.status()).isEqualTo(429);
        assertThat(fresh.reply()).isNotDone();
        node.pass(450);
        assertThat(fresh.status()).isEqualTo(429);
        assertThat(odd.reply()).isNotDone();
    }

    @Test
    void noLimitOutlastsAShortage() {
        timeOut("impatient");
        var _ = node.startedOnceFree();

        assertThat(node.sendMany(400, () -> request(LOAD_TABLE, "impatient"))).allMatch(sent -> sent.status() == 204);
    }

    /** A node that gives up its tables cancels the replies that it owes, and their requests go to the next owner. */
    @Test
    void requestsThatWereCancelledInTheLineDoNotCloseTheNode() {
        node.sendMany(3, () -> request(APPEND, "moved"))
                .forEach(sent -> sent.reply().cancel(false));
        node.send(APPEND, "later");

        assertThat(node.startedOnceFree()).containsExactly("later");
    }

    @Test
    void aLineThatHasStoodServesTheNewestAndRefusesAfterAMoment() {
        node.send(APPEND, "waits in full");
        node.pass(2050);
        Sent brief = node.send(APPEND, "brief");
        node.pass(150);
        assertThat(brief.status()).isEqualTo(429);

        node.send(APPEND, "older");
        node.send(APPEND, "newer");
        assertThat(node.startedOnceFree()).containsExactly("newer", "older");
    }

    @Test
    void aRequestThatKeepsItsAppointmentSoonPassesNewOnesAndOneThatIsEarlyDoesNot() {
        Sent punctual = node.send(APPEND, "punctual");
        Sent early = node.send(APPEND, "early");
        node.pass(2050);
        assertThat(punctual.retryAfter()).isEqualTo(1);
        node.resend(early);
        node.pass(1000);

        node.sendMany(5, () -> request(APPEND, "new"));
        node.resend(punctual);
        node.pass(50);
        assertThat(node.startedOnceFree()).startsWith("punctual").doesNotContain("early");
    }

    @Test
    void aRequestThatHasOnlyJustReturnedLetsANewOnePass() {
        Sent returned = node.send(APPEND, "returned");
        node.pass(3050);
        node.resend(returned);
        node.send(APPEND, "new");

        assertThat(node.startedOnceFree()).containsExactly("new", "returned");
    }

    @Test
    void aLoadThatWasRefusedOnceGoesBeforeNewLoads() {
        Sent load = node.send(withTimeout(request(LOAD_TABLE, "refused"), 400));
        node.pass(200);
        node.pass(1000L * load.retryAfter());
        node.send(LOAD_TABLE, "new");
        node.resend(load);
        node.pass(50);

        assertThat(node.startedOnceFree()).containsExactly("refused", "new");
    }

    @Test
    void aClientsNextLoadOfATableDoesNotTakeTheAppointmentOfOneThatWasRefused() {
        node.pass(500);
        Sent refused = node.send(LOAD_TABLE, "busy");
        node.pass(2800);
        Sent next = node.resend(refused);
        node.pass(300);
        Sent returned = node.resend(refused);
        node.pass(50);

        node.endsAtOnce = false;
        var _ = node.startedOnceFree();
        assertThat(node.inService.keySet()).first().isSameAs(returned.request());
        assertThat(node.serves(next)).isFalse();
    }

    @Test
    void theLoadsOfAClientThatSendsTransactionsOutlastAndPassOtherFirstTries() {
        node.coreIsTaken = false;
        node.send(APPEND, "single");
        node.send(APPEND, "transacts");
        node.send(BORROW, "transacts");
        node.pass(60_000);
        node.started.clear();
        node.coreIsTaken = true;
        node.send(APPEND, "waits in full");
        node.pass(2050);

        Sent single = node.send(LOAD_TABLE, "single");
        node.send(LOAD_TABLE, "transacts");
        node.pass(150);
        node.send(APPEND, "newest");

        assertThat(single.status()).isEqualTo(429);
        assertThat(node.startedOnceFree()).containsExactly("transacts", "newest");
    }

    @Test
    void anAppendHasBegunThoughItsClientsNextLoadHasTakenItsPass() {
        node.coreIsTaken = false;
        node.sendMany(2, () -> request(LOAD_TABLE, "busy"));
        node.coreIsTaken = true;

        Sent unprepared = node.send(APPEND, "new");
        Sent prepared = node.send(APPEND, "busy");
        node.pass(2050);

        assertThat(unprepared.status()).isEqualTo(429);
        assertThat(prepared.reply()).isNotDone();
    }

    @Test
    void anAppendHasBegunThoughItsClientHasLoadedManyOtherTablesSince() {
        node.coreIsTaken = false;
        node.sendMany(16, () -> request(APPEND, "busy"));
        for (int table = 0; table < 60; table++) {
            node.send(request("", "busy", LOAD_TABLE, "t" + table, null, ""));
        }
        node.coreIsTaken = true;

        Sent append = node.send(request("", "busy", APPEND, "t0", "key", ""));
        node.pass(2050);

        assertThat(append.reply()).isNotDone();
    }

    @Test
    void aWritersLoadIsLeftToItsOwnerByANodeThatRefusesItsOwn() {
        List<CompletableFuture<Reply>> atOwner = new ArrayList<>();
        var _ = forward(APPEND, atOwner);
        node.send(APPEND, "waits in full");
        node.pass(2050);

        CompletableFuture<Reply> load = forward(LOAD_TABLE, atOwner);
        node.pass(200);
        var _ = node.startedOnceFree();

        assertThat(load).isNotDone();
        assertThat(atOwner).hasSize(2);
    }

    @Test
    void aHangUpThatIsHeardAfterTheRetryHasArrivedDoesNotLoseTheRetry() {
        Sent first = node.send(APPEND, "writer");
        node.pass(4100);
        node.resend(first);

        first.hangUp();

        assertThat(node.startedOnceFree()).containsExactly("writer");
    }

    @Test
    void aReplayAndALoanAreServedEvenIfTheCoreStaysTaken() {
        node.send(request("", "a", APPEND, "replay", "decided", ""));
        node.send(BORROW, "loan");
        node.pass(4100);
        assertThat(node.started).containsExactly("loan", "replay");
    }

    @Test
    void theRefusedAreCalledBackAsFastAsTheNodeHasServed() {
        node.coreIsTaken = false;
        for (int tenth = 0; tenth < 50; tenth++) {
            node.sendMany(50, () -> request(APPEND, "writer"));
            node.pass(100);
        }
        node.coreIsTaken = true;

        List<Sent> refused = node.sendMany(600, () -> withTimeout(request(APPEND, "writer"), 100));
        node.pass(100);

        Map<Integer, Long> returns = refused.stream().collect(groupingBy(Sent::retryAfter, counting()));
        assertThat(returns).containsOnlyKeys(1, 2);
        assertThat(returns.get(1)).isBetween(450L, 510L);
    }

    @Test
    void aLongShortageSendsClientsAwayForLongerButWithinOurClientsDeadline() {
        List<Sent> refused = new ArrayList<>();
        for (int second = 0; second < 40; second++) {
            refused.addAll(node.sendMany(500, () -> withTimeout(request(LOAD_TABLE, "flood"), 100)));
            node.pass(1000);
        }

        assertThat(refused.subList(0, 500)).allMatch(sent -> sent.retryAfter() <= 2);
        assertThat(refused.reversed().subList(0, 500).stream()
                        .map(Sent::retryAfter)
                        .sorted()
                        .skip(100))
                .allMatch(seconds -> seconds > 15 && seconds < 25);
    }

    @Test
    void aFloodThatHasHarmedAnotherPrincipalIsNotRefusedQuickly() {
        node.coreIsTaken = false;
        node.sendMany(1000, () -> request(APPEND, "flood"));
        node.coreIsTaken = true;
        List<Sent> flood = node.sendMany(1000, () -> request(APPEND, "flood"));
        Sent other = node.send(request("other", "a", APPEND, "t", "key", ""));

        node.pass(3000);
        assertThat(other.status()).isEqualTo(429);
        assertThat(flood.stream().filter(sent -> sent.reply().isDone())).hasSizeBetween(80, 120);
        node.pass(7100);
        assertThat(flood).allMatch(sent -> sent.status() == 429);
    }

    @Test
    void theDelayIsThatOfWritersAndNotOfAFlood() {
        node.sendMany(10, () -> request(LOAD_TABLE, "flood"));
        node.pass(1000);
        assertThat(node.scheduler.delay()).isZero();

        node.send(APPEND, "writer");
        node.pass(500);
        assertThat(node.scheduler.delay()).isBetween(Duration.ofMillis(450), Duration.ofMillis(500));
    }

    @Test
    void aLoopTakesAFewReadsForEachRoundAndAnyNumberOfChanges() {
        node.coreIsTaken = false;
        node.loopGoesRound = false;
        List<Sent> flood = node.sendMany(1000, () -> request(LOAD_TABLE, "flood"));
        int round = node.started.size();
        assertThat(round).isBetween(16, 40);
        assertThat(node.sendMany(100, () -> request(APPEND, "writer"))
                        .getFirst()
                        .status())
                .isEqualTo(204);

        while (!node.afterRound.isEmpty()) {
            node.afterRound.remove().run();
        }
        assertThat(flood).as("with no timer").allMatch(sent -> sent.status() == 204);
    }

    @Test
    void aLoopThatStandsStillHoldsOnlyTheRoomThatItWasGiven() {
        node.coreIsTaken = false;
        node.loopGoesRound = false;
        node.sendMany(5, () -> request(LOAD_TABLE, "unlucky"));

        node.loop = task -> node.at(node.now, task);
        List<Sent> others = node.sendMany(1000, () -> request(LOAD_TABLE, "other"));
        node.pass(1);

        assertThat(node.afterRound).as("what the first loop has yet to answer").isNotEmpty();
        assertThat(others).allMatch(sent -> sent.reply().isDone() && sent.status() == 204);
    }

    @Test
    void requestsThatTakeNoThreadDoNotWaitForTheNextTick() {
        node.endsAtOnce = false;
        List<Sent> loads = node.sendMany(100, () -> request(LOAD_TABLE, "reader"));

        node.coreIsTaken = false;
        node.pass(1);

        assertThat(loads).allMatch(node::serves);
    }

    @Test
    void theTimeThatRequestsWaitGoesToTheBoundThatHeldThem() {
        node.send(APPEND, "writer");
        node.pass(300);
        node.coreIsTaken = false;
        node.loopGoesRound = false;
        node.sendMany(100, () -> request(LOAD_TABLE, "reader"));
        node.pass(200);

        assertThat(node.scheduler.timeHeldBy(Bound.THREADS)).isEqualTo(Duration.ofMillis(300));
        assertThat(node.scheduler.timeHeldBy(Bound.LOOPS)).isEqualTo(Duration.ofMillis(200));
        assertThat(node.scheduler.timeHeldBy(Bound.GATE)).isZero();
    }

    @Test
    void largeRepliesThatEndInOneRoundDoNotKeepLaterReadsOut() {
        node.coreIsTaken = false;
        node.endsAtOnce = false;
        node.loopGoesRound = false;
        node.sendMany(2, () -> request(LOAD_TABLE, "large"));
        List.copyOf(node.inService.values())
                .forEach(reply -> reply.complete(new Reply(200, Map.of(), new byte[1 << 20], false)));
        node.loopGoesRound = true;
        node.afterRound.forEach(Runnable::run);

        Sent later = node.send(LOAD_TABLE, "later");
        node.pass(10);

        assertThat(node.serves(later)).isTrue();
    }

    @Test
    void aFailureReachesItsOwnRequestAlone() {
        Sent broken = node.send(APPEND, "broken");
        node.send(APPEND, "next");

        assertThat(node.startedOnceFree()).containsExactly("next");
        assertThat(broken.reply().exceptionNow()).hasMessage("broken");
    }

    @Test
    void readsThatTheirOwnerRefusesAreSoonRefusedHereAndChangesNever() {
        node.coreIsTaken = false;
        List<CompletableFuture<Reply>> atOwner = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            var _ = forward(LOAD_TABLE, atOwner);
        }
        atOwner.getLast().complete(Reply.error(Problem.OVERLOADED, "full").with("Retry-After", 1));

        List<CompletableFuture<Reply>> later = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            later.add(forward(LOAD_TABLE, atOwner));
        }
        node.pass(200);
        assertThat(atOwner).hasSizeLessThan(60);
        assertThat(later.getLast().resultNow().status()).isEqualTo(429);

        node.coreIsTaken = true;
        assertThat(forward(APPEND, atOwner)).isSameAs(atOwner.getLast());
    }

    @Test
    void eachPrincipalsWorkIsCounted() {
        node.send(request("etl", "a", APPEND, "t", "key", "12345")).hangUp();
        node.send(request("etl", "a", APPEND, "t", "other", "123"));
        node.send(request("bi", "b", LOAD_TABLE, "t", null, ""));
        var _ = node.startedOnceFree();

        assertThat(node.scheduler.usage().resultNow())
                .containsExactlyInAnyOrder(new Usage("etl", 1, 1, 600_000, 3), new Usage("bi", 1, 0, 100_000, 0));
    }

    private CompletableFuture<Reply> forward(Operation operation, List<CompletableFuture<Reply>> atOwner) {
        return node.scheduler.forward(withTimeout(request(operation, "flood"), 500), "owner", _ -> {
            atOwner.add(new CompletableFuture<>());
            return atOwner.getLast();
        });
    }

    private static Request withTimeout(Request request, int millis) {
        return request.with(Map.of(Deadline.TIMEOUT, Integer.toString(millis)));
    }

    private Sent sendWith(Map<String, String> parameters) {
        return node.send(request(APPEND, "writer").with(parameters));
    }

    private void timeOut(String client) {
        Sent sent = node.send(LOAD_TABLE, client);
        node.pass(500);
        sent.hangUp();
    }
}
