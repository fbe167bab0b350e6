package io.waybill.server.routing;

import static io.waybill.catalog.Operation.APPEND;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static io.waybill.server.routing.AdmissionTest.request;
import static io.waybill.server.routing.Loops.REQUESTS_PER_ROUND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.UnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The receiving node's line, before two event loops that go round when the test says so. No time passes. */
class EntryLineTest {
    private static final int ROUND = 2 * REQUESTS_PER_ROUND;

    private final Queue<Runnable> firstLoop = new ArrayDeque<>();
    private final Queue<Runnable> secondLoop = new ArrayDeque<>();
    private final List<String> routed = new ArrayList<>();
    private final Admission line =
            Admission.atEntry(this::route, _ -> false, new Loops(List.of(firstLoop::add, secondLoop::add)) {
                @Override
                void soon(Runnable task) {}

                @Override
                long nanoTime() {
                    return 0;
                }
            });

    /** Leaves the loops at the start of a round. */
    @BeforeEach
    void letTheFloodBeNoticed() {
        while (routed.size() < Admission.FLOOD_READS) {
            var _ = flood(ROUND);
            goRound();
        }
        routed.clear();
    }

    @Test
    void aCommitAndAWritersLoadPassAFloodOfLoads() {
        var _ = flood(1000);
        var _ = line.enter(request(LOAD_TABLE, "writer"));
        var _ = line.enter(request(APPEND, "appender"));

        assertThat(routed).hasSize(ROUND + 2).endsWith("writer", "appender");
    }

    @Test
    void loopsThatDoNotGoRoundHoldUpNoClientThatAlsoWrites() {
        for (int i = 0; i < 5000; i++) {
            assertThat(line.enter(request(i % 50 == 0 ? APPEND : LOAD_TABLE, "dashboard")))
                    .isCompleted();
        }
    }

    @Test
    void nothingMoreStartsUntilEveryLoopHasGoneRound() {
        var _ = flood(1000);
        firstLoop.remove().run();
        assertThat(routed).hasSize(ROUND);

        secondLoop.remove().run();
        assertThat(routed).hasSize(2 * ROUND);
    }

    @Test
    void loopsThatKeepUpServeAnyNumberWithoutWaitingForATimer() {
        List<CompletableFuture<Reply>> replies = flood(1000);
        while (!firstLoop.isEmpty()) {
            goRound();
        }

        assertThat(replies).allMatch(reply -> reply.resultNow().status() == 204);
    }

    @Test
    void aRequestWhoseClientHasGoneIsNotForwarded() {
        var _ = flood(ROUND);
        Request impatient = request(LOAD_TABLE, "flood");
        var _ = line.enter(impatient);
        impatient.abandoned().complete(null);
        goRound();

        assertThat(routed).hasSize(ROUND);
    }

    @Test
    void aRoutersFailureReachesItsOwnRequestAlone() {
        var _ = flood(ROUND);
        CompletableFuture<Reply> failing = line.enter(request(APPEND, "unroutable"));
        CompletableFuture<Reply> next = line.enter(request(APPEND, "appender"));
        goRound();

        assertThat(failing.exceptionNow()).isInstanceOf(UnavailableException.class);
        assertThat(next.resultNow().status()).isEqualTo(204);
    }

    private CompletableFuture<Reply> route(Request request) {
        if (request.name().equals("unroutable")) {
            throw new UnavailableException("No route");
        }
        routed.add(request.name());
        return completedFuture(Reply.noContent());
    }

    private List<CompletableFuture<Reply>> flood(int loads) {
        return Stream.generate(() -> line.enter(request(LOAD_TABLE, "flood")))
                .limit(loads)
                .toList();
    }

    private void goRound() {
        firstLoop.remove().run();
        secondLoop.remove().run();
    }
}
