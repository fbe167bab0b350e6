package io.waybill.server.routing;

import static io.waybill.catalog.Operation.APPEND;
import static io.waybill.catalog.Operation.BORROW;
import static io.waybill.catalog.Operation.COMMIT_TABLE;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static io.waybill.server.routing.ModelNode.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The line before a core that is taken until the test frees it. A request's table has its client's name. */
class AdmissionTest {
    private static final int CROWD = 100;

    private final ModelNode core = new ModelNode(1);
    private final List<String> served = new ArrayList<>();
    private final Admission admission = new Admission(
            request -> {
                served.add(request.name());
                return Reply.noContent();
            },
            request -> request.name().equals("replay"),
            _ -> false,
            core);

    @BeforeEach
    void takeTheCore() {
        core.crowd(CROWD);
    }

    @Test
    void replaysGoFirstThenPreparedCommitsThenOtherChangesThenLoads() {
        var _ = send(LOAD_TABLE, "load");
        var _ = send(APPEND, "append");
        var _ = send(COMMIT_TABLE, "prepared");
        var _ = send(APPEND, "replay");
        pass(30); // Keys are looked up only for those who wait this long.
        assertThat(servedOnceFree()).containsExactly("replay", "prepared", "append", "load");
    }

    @Test
    void requestsOfOneRankAreServedInOrder() {
        var _ = send(LOAD_TABLE, "first");
        var _ = send(LOAD_TABLE, "second");
        assertThat(servedOnceFree()).containsExactly("first", "second");
    }

    @Test
    void aLoadIsNotStarvedByLaterCommits() {
        var _ = send(LOAD_TABLE, "load");
        var _ = sendMany(20, APPEND, "append");
        assertThat(servedOnceFree().indexOf("load")).isEqualTo(3);
    }

    @Test
    void aRequestWhoseClientHasGoneIsDropped() {
        Request impatient = request(APPEND, "impatient");
        CompletableFuture<Reply> dropped = admission.enter(impatient);
        var _ = send(LOAD_TABLE, "patient");
        impatient.abandoned().complete(null);

        assertThat(dropped.resultNow().status()).isEqualTo(429);
        assertThat(servedOnceFree()).containsExactly("patient");
    }

    @Test
    void aClientThatTimedOutIsRefusedBeforeItDoesAgainAndOthersStillWait() {
        timeOut("impatient");
        CompletableFuture<Reply> again = send(LOAD_TABLE, "impatient");
        CompletableFuture<Reply> other = send(LOAD_TABLE, "patient");
        pass(400);
        assertThat(again.resultNow().status()).isEqualTo(429);
        pass(3500);
        assertThat(other).isNotDone();
    }

    @Test
    void aTimeoutIsForgottenAfterHalfAMinute() {
        timeOut("impatient");
        pass(30_000);
        CompletableFuture<Reply> again = send(LOAD_TABLE, "impatient");
        pass(3900);
        assertThat(again).isNotDone();
    }

    @Test
    void noLimitOutlastsAShortage() {
        timeOut("impatient");
        var _ = servedOnceFree();
        List<CompletableFuture<Reply>> replies = sendMany(400, LOAD_TABLE, "impatient");
        pass(0);
        assertThat(replies).allMatch(reply -> reply.resultNow().status() == 204);
    }

    /** A node that gives up its tables cancels the replies that it owes, and their requests go to the next owner. */
    @Test
    void requestsThatWereCancelledInTheLineDoNotCloseTheNode() {
        sendMany(3, APPEND, "moved").forEach(reply -> reply.cancel(false));
        var _ = send(APPEND, "later");

        assertThat(servedOnceFree()).containsExactly("later");
    }

    @Test
    void aRefusedRequestKeepsItsAgeWhenItIsSentAgain() {
        CompletableFuture<Reply> refused = send(APPEND, "refused");
        pass(4100);
        assertThat(refused.resultNow().headers()).containsEntry("Retry-After", "1");

        var _ = send(APPEND, "newer");
        var _ = send(APPEND, "refused");
        assertThat(servedOnceFree()).containsExactly("refused", "newer");
    }

    @Test
    void aHangUpThatIsHeardAfterTheRetryHasArrivedDoesNotLoseTheRetry() {
        Request first = request(APPEND, "writer");
        var _ = admission.enter(first);
        pass(4100);
        var _ = send(APPEND, "writer");

        first.abandoned().complete(null);

        assertThat(servedOnceFree()).containsExactly("writer");
    }

    @Test
    void aReplayAndALoanAreServedEvenIfTheCoreStaysTaken() {
        var _ = send(APPEND, "replay");
        var _ = send(BORROW, "loan");
        pass(4100);
        assertThat(served).containsExactly("loan", "replay");
    }

    @Test
    void aLongLineSendsBusyReadersAwayForDifferentTimesAndKeepsTheOthers() {
        List<CompletableFuture<Reply>> flood = sendMany(10_000, LOAD_TABLE, "flood");
        CompletableFuture<Reply> load = send(LOAD_TABLE, "writer");
        pass(250);

        assertThat(load).isNotDone();
        assertThat(flood.stream()
                        .filter(CompletableFuture::isDone)
                        .map(reply -> reply.resultNow().headers().get("Retry-After"))
                        .distinct())
                .containsExactly("1", "2", "3", "4", "5", "6");
    }

    @Test
    void theDelayIsThatOfWritersAndNotOfAFlood() {
        var _ = sendMany(10, LOAD_TABLE, "flood");
        var _ = servedOnceFree();
        takeTheCore();
        var _ = send(LOAD_TABLE, "flood");
        pass(1000);
        assertThat(admission.delay()).isZero();

        var _ = send(APPEND, "writer");
        pass(500);
        assertThat(admission.delay()).isBetween(Duration.ofMillis(450), Duration.ofMillis(500));
    }

    private void timeOut(String client) {
        Request request = request(LOAD_TABLE, client);
        var _ = admission.enter(request);
        pass(500);
        request.abandoned().complete(null);
    }

    private List<String> servedOnceFree() {
        core.crowd(-CROWD);
        pass(10);
        return served;
    }

    private void pass(long millis) {
        core.run(core.nanoTime() + millis * MILLI);
    }

    private List<CompletableFuture<Reply>> sendMany(int count, Operation operation, String client) {
        return IntStream.range(0, count).mapToObj(_ -> send(operation, client)).toList();
    }

    private CompletableFuture<Reply> send(Operation operation, String client) {
        return admission.enter(request(operation, client));
    }

    static Request request(Operation operation, String client) {
        Caller caller = new Caller("", client, null, new UUID(0, 0), null);
        return new Request(operation, Namespace.of("db"), client, Map.of(), new byte[0], caller);
    }
}
