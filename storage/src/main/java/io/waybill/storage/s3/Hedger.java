package io.waybill.storage.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ticker;
import io.waybill.storage.s3.Connections.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sends a slow request a second time, when its {@link HedgePolicy} allows, and takes the first good answer. It runs on
 * the caller's thread. The loser is left to finish, since ending it would cost its connection and might not stop it.
 *
 * <p>So a losing write can reach storage after its call has returned. Only a file that never has other bytes may be
 * written here, and a deletion must first {@linkplain #awaitLosers wait for the losers}, which would bring it back.
 */
final class Hedger {
    private final Ticker clock;
    private final ScheduledExecutorService timers;
    private final RetryBudget budget;

    // Apart, because a write takes longer than a read, and S3 charges twelve times as much for it.
    private final HedgePolicy reads;
    private final HedgePolicy writes;

    /** By file, the end of the writes that were sent twice and of which a try is still under way. */
    private final Map<S3Location, CompletableFuture<Void>> racingWrites = new ConcurrentHashMap<>();

    /** @param isAnswer tells storage's answer, which may be that there is no such file, from an error */
    record Call(Supplier<CompletableFuture<Response>> send, Predicate<Response> isAnswer) {}

    /**
     * @param timers an event loop of the requests. It is awake anyway, whereas a timed wait would wake the JDK's timer
     *     thread twice for every request.
     */
    Hedger(Ticker clock, ScheduledExecutorService timers, RetryBudget budget) {
        this.timers = timers;
        this.budget = budget;
        this.clock = clock;
        this.reads = new HedgePolicy(clock, 0.1);
        this.writes = new HedgePolicy(clock, 0.04);
    }

    /** Returns the first try that got an answer, or else the first try, once that has failed. */
    CompletableFuture<Response> read(Call call) throws InterruptedException {
        return race(reads, 0, call, _ -> {});
    }

    /** The same for an upload of so many bytes. */
    CompletableFuture<Response> write(S3Location file, long bytes, Call call) throws InterruptedException {
        return race(writes, bytes, call, both -> {
            CompletableFuture<Void> all = racingWrites.merge(file, both, CompletableFuture::allOf);
            var _ = all.thenRun(() -> racingWrites.remove(file, all));
        });
    }

    /** Each of them ends at its timeout, at the latest. */
    void awaitLosers(S3Location file) throws InterruptedException {
        CompletableFuture<Void> losers = racingWrites.get(file);
        if (losers != null) {
            awaitEnd(losers);
        }
    }

    void noteSlowDown() {
        reads.noteSlowDown();
        writes.noteSlowDown();
    }

    /** @param onHedge is given the end of both tries, which never fails */
    private CompletableFuture<Response> race(
            HedgePolicy policy, long bytes, Call call, Consumer<CompletableFuture<Void>> onHedge)
            throws InterruptedException {
        long start = clock.read();
        long delayNanos = policy.begin(bytes).toNanos();
        CompletableFuture<Response> first = call.send.get();
        CompletableFuture<Response> winner = first;
        if (!endsWithin(first, delayNanos) && policy.trySpend(bytes) && budget.tryHedge()) {
            CompletableFuture<Response> second = call.send.get();
            CompletableFuture<Void> both =
                    CompletableFuture.allOf(first, second).exceptionally(_ -> null);
            onHedge.accept(both);
            awaitEnd(CompletableFuture.anyOf(first, second));
            // A first try that has failed is retried at once, since the second may hang until its timeout.
            boolean secondWon = !isAnswered(first, call) && isAnswered(second, call);
            policy.noteRace(secondWon);
            winner = secondWon ? second : first;
        }
        awaitEnd(winner);
        // A failure says nothing of how long an answer takes.
        if (isAnswered(winner, call)) {
            policy.noteAnswer(clock.read() - start);
        }
        return winner;
    }

    private static boolean isAnswered(CompletableFuture<Response> attempt, Call call) {
        return attempt.state() == Future.State.SUCCESS && call.isAnswer.test(attempt.resultNow());
    }

    private boolean endsWithin(CompletableFuture<?> work, long nanos) throws InterruptedException {
        CompletableFuture<Void> endedOrLate = work.handle((_, _) -> null);
        Future<?> timer = timers.schedule(() -> endedOrLate.complete(null), nanos, NANOSECONDS);
        awaitEnd(endedOrLate);
        timer.cancel(false);
        return work.isDone();
    }

    private static void awaitEnd(CompletableFuture<?> work) throws InterruptedException {
        try {
            var _ = work.get();
        } catch (ExecutionException _) {
            // Whoever is given the try reads its failure.
        }
    }
}
