package io.waybill.catalog.events;

import io.waybill.catalog.Platform;
import io.waybill.ledger.Feed;
import io.waybill.ledger.Ledger;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Wakes a node's waiting followers when its feed has grown. One thread looks for all of them, and only while some wait.
 * It polls, so that followers cost the thread which applies the log nothing, and are woken at a bounded rate.
 */
final class FeedWatch {
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final int LOOKS = 100;

    private final Ledger ledger;
    private final Platform platform;
    private CompletableFuture<Boolean> watch = CompletableFuture.completedFuture(false);
    private long watchedBlock;

    FeedWatch(Ledger ledger, Platform platform) {
        this.ledger = ledger;
        this.platform = platform;
    }

    /** Completes with true once there may be a block after this one, or with false after about a second. */
    synchronized CompletableFuture<Boolean> growthPast(long block) {
        if (watch.isDone()) {
            watchedBlock = block;
            watch = new CompletableFuture<>();
            platform.execute(this::run);
        }
        watchedBlock = Math.min(watchedBlock, block);
        return watch;
    }

    private void run() {
        int looks = 0;
        do {
            platform.after(PAUSE).join();
        } while (!look(++looks == LOOKS));
    }

    /** Returns whether the watch has ended. */
    private synchronized boolean look(boolean isLast) {
        try {
            boolean grown = Feed.head(ledger.rows()).number() > watchedBlock;
            return (grown || isLast) && watch.complete(grown);
        } catch (RuntimeException e) {
            return watch.completeExceptionally(e);
        }
    }
}
