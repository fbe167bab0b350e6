package io.waybill.storage.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ticker;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a slow request a second time, when its {@link HedgePolicy} allows, and takes the first good answer. The loser is left
 * to finish, since ending it would cost its connection and might not stop it.
 *
 * <p>So a losing write can reach storage after its call has returned. Only a file that never has other bytes is
 * written twice, and a deletion must first {@linkplain #losersOf wait for the losers}, which would bring it back.
 */
final class Hedger {
    private static final CompletableFuture<Void> NO_LOSERS = CompletableFuture.completedFuture(null);

    private final Ticker clock;
    private final RetryBudget budget;
    private final Predicate<S3Location> mayBeWrittenTwice;

    // Apart, because a write takes longer than a read, and S3 charges twelve times as much for it.
    private final HedgePolicy reads;
    private final HedgePolicy writes;

    /** By file, the end of the writes that were sent twice and of which a try is still under way. */
    private final Map<S3Location, CompletableFuture<Void>> racingWrites = new ConcurrentHashMap<>();

    /** @param mayBeWrittenTwice is asked only about the few writes that are slow */
    Hedger(Ticker clock, RetryBudget budget, Predicate<S3Location> mayBeWrittenTwice) {
        this.mayBeWrittenTwice = mayBeWrittenTwice;
        this.budget = budget;
        this.clock = clock;
        this.reads = new HedgePolicy(clock, 0.1);
        this.writes = new HedgePolicy(clock, 0.04);
    }

    /**
     * Gives the first try that got an answer, or else the first try, once that has failed.
     *
     * @param loop the calling thread, on which each try ends
     */
    CompletableFuture<Response> race(S3Request request, EventLoop loop, Supplier<CompletableFuture<Response>> send) {
        return new Race(request, loop, send).winner;
    }

    /** Never fails. Each loser ends at its timeout, at the latest. */
    CompletableFuture<Void> losersOf(S3Location file) {
        return racingWrites.getOrDefault(file, NO_LOSERS);
    }

    void noteSlowDown() {
        reads.noteSlowDown();
        writes.noteSlowDown();
    }

    private final class Race {
        final CompletableFuture<Response> winner = new CompletableFuture<>();

        private final S3Request request;
        private final HedgePolicy policy;
        private final Supplier<CompletableFuture<Response>> send;
        private final long start = clock.read();
        private final CompletableFuture<Response> first;
        private final Future<?> timer;
        private boolean isOpen;

        Race(S3Request request, EventLoop loop, Supplier<CompletableFuture<Response>> send) {
            this.request = request;
            this.send = send;
            policy = request.hasBody() ? writes : reads;
            first = send.get();
            timer = loop.schedule(this::hedge, policy.begin(request.length()).toNanos(), NANOSECONDS);
            var _ = first.whenComplete(this::firstEnded);
        }

        private void hedge() {
            if ((!request.hasBody() || mayBeWrittenTwice.test(request.file()))
                    && policy.trySpend(request.length())
                    && budget.tryHedge()) {
                isOpen = true;
                CompletableFuture<Response> second = send.get();
                if (request.hasBody()) {
                    CompletableFuture<Void> both =
                            CompletableFuture.allOf(first, second).exceptionally(_ -> null);
                    CompletableFuture<Void> all = racingWrites.merge(request.file(), both, CompletableFuture::allOf);
                    var _ = all.thenRun(() -> racingWrites.remove(request.file(), all));
                }
                var _ = second.whenComplete((response, _) -> secondEnded(response));
            }
        }

        /** A first try that has failed is retried at once, since the second may hang until its timeout. */
        private void firstEnded(@Nullable Response response, @Nullable Throwable failure) {
            timer.cancel(false);
            judge(false);
            if (response == null) {
                winner.completeExceptionally(failure);
            } else {
                win(response);
            }
        }

        private void secondEnded(@Nullable Response response) {
            boolean isAnswered = response != null && response.isAnswer();
            judge(isAnswered);
            if (response != null && isAnswered) {
                win(response);
            }
        }

        /** The try that ends first decides whether the second was worth sending. */
        private void judge(boolean secondWon) {
            if (isOpen) {
                isOpen = false;
                policy.noteRace(secondWon);
            }
        }

        private void win(Response response) {
            // A failure says nothing of how long an answer takes.
            if (!winner.isDone() && response.isAnswer()) {
                policy.noteAnswer(clock.read() - start);
            }
            winner.complete(response);
        }
    }
}
