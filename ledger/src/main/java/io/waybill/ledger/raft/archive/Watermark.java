package io.waybill.ledger.raft.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.waybill.ledger.UnavailableException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** The furthest {@link Progress} that this node knows of, and the callers who wait for more. No call blocks. */
final class Watermark {

    private final NavigableMap<Long, CompletableFuture<Void>> waitingByIndex = new ConcurrentSkipListMap<>();
    private final Duration patience;
    private volatile Progress known = Progress.NONE;

    Watermark(Duration patience) {
        this.patience = patience;
    }

    Progress known() {
        return known;
    }

    void advance(Progress progress) {
        synchronized (this) {
            known = known.max(progress);
        }
        release();
    }

    /** Completes once the archive has every command up to an index, and fails if that takes too long. */
    CompletableFuture<Void> covering(long index) {
        CompletableFuture<Void> covered = waitingByIndex.computeIfAbsent(
                index, _ -> new CompletableFuture<Void>().orTimeout(patience.toMillis(), MILLISECONDS));
        release();
        return covered.whenComplete((_, _) -> waitingByIndex.remove(index, covered))
                .exceptionally(_ -> {
                    throw new UnavailableException(
                            "This cannot be taken back, so it is confirmed only once it is in the archive, which is behind. Try again");
                });
    }

    private void release() {
        waitingByIndex.headMap(known.covered(), true).values().forEach(waiting -> waiting.complete(null));
    }
}
