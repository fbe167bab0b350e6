package io.waybill.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every half second 400 clients send a request. */
class ThrottleTest {
    private static final int CLIENTS = 400;

    private final Map<Request, CompletableFuture<Reply>> underWay = new LinkedHashMap<>();
    private long nanos;
    private boolean busy = true;
    private final Throttle throttle = new Throttle(
            () -> busy, request -> "decided".equals(request.caller().key()), () -> nanos);

    @Test
    void aNodeWhoseClientsAllGiveUpTakesOnLessUntilSomeAreAnswered() {
        int answered = 0;
        for (int round = 0; round < 40; round++) {
            answered += round(20);
        }
        assertThat(answered).isGreaterThan(100);
    }

    @Test
    @ExpectedToFail("The limit stops at four, or one request that waits for storage would shut all others out")
    void aNodeThatCanAnswerOnlyThreeInTimeTakesOnFewEnough() {
        int answered = 0;
        for (int round = 0; round < 40; round++) {
            answered += round(3);
        }
        assertThat(answered).isPositive();
    }

    @Test
    void theLimitGoesOnceClientsAreAnswered() {
        for (int round = 0; round < 20; round++) {
            round(0);
        }
        for (int round = 0; round < 10; round++) {
            round(CLIENTS);
        }
        assertThat(round(CLIENTS)).isEqualTo(CLIENTS);
    }

    @Test
    void clientsThatLeaveANodeWithCoresToSpareSetNoLimit() {
        busy = false;
        for (int round = 0; round < 20; round++) {
            round(0);
        }
        assertThat(round(CLIENTS)).isEqualTo(CLIENTS);
    }

    @Test
    void aRetryOfADecidedCommitIsServedPastTheLimit() {
        for (int round = 0; round < 20; round++) {
            round(0);
        }

        assertThat(commitUnder("new")).isEqualTo(429);
        assertThat(commitUnder("decided")).isEqualTo(204);
    }

    @Test
    void noLimitOutlastsAnIdleTime() {
        for (int round = 0; round < 20; round++) {
            round(0);
        }
        underWay.values().forEach(reply -> reply.complete(Reply.noContent()));
        nanos += Duration.ofHours(1).toNanos();

        assertThat(round(CLIENTS)).isEqualTo(CLIENTS);
    }

    private int commitUnder(String key) {
        Caller caller = new Caller("", "", key, new UUID(0, 0), null);
        Request request = new Request(Operation.APPEND, Namespace.of("db"), "t", Map.of(), new byte[0], caller);
        return throttle.pass(request, () -> CompletableFuture.completedFuture(Reply.noContent()))
                .join()
                .status();
    }

    /** Returns how many were answered in time, which is none if the node took on more than it can do. */
    private int round(int capacity) {
        nanos += Duration.ofMillis(500).toNanos();
        underWay.values().forEach(reply -> reply.complete(Reply.noContent()));
        underWay.clear();
        for (int client = 0; client < CLIENTS; client++) {
            Caller caller = new Caller("", "", null, new UUID(0, 0), null);
            Request request = new Request(Operation.LOAD_TABLE, Namespace.of("db"), "t", Map.of(), new byte[0], caller);
            var _ = throttle.pass(request, () -> underWay.computeIfAbsent(request, _ -> new CompletableFuture<>()));
        }
        if (underWay.size() > capacity) {
            underWay.keySet().forEach(request -> request.abandoned().complete(null));
            return 0;
        }
        return underWay.size();
    }
}
