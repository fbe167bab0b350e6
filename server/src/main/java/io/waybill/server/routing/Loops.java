package io.waybill.server.routing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The event loops that receive requests, which have room for a few between two looks at their connections. A load costs
 * them more than it costs its owner, so a flood of loads would otherwise queue in the sockets, where no commit can pass it.
 */
public class Loops extends Capacity {
    /** With their replies, these take a loop about a millisecond. */
    static final int REQUESTS_PER_ROUND = 16;

    private final List<Executor> nextRounds;
    private final int most;
    private final AtomicInteger taken = new AtomicInteger();

    /** @param nextRounds for each loop, what runs a task once that loop has looked at its connections */
    public Loops(List<Executor> nextRounds) {
        this.nextRounds = nextRounds;
        this.most = REQUESTS_PER_ROUND * nextRounds.size();
    }

    @Override
    boolean hasRoom() {
        return taken.get() < most;
    }

    @Override
    void take(Runnable work, Runnable onRoom) {
        if (taken.incrementAndGet() == most) {
            var _ = CompletableFuture.allOf(nextRounds.stream()
                            .map(loop -> CompletableFuture.runAsync(() -> {}, loop))
                            .toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> {
                        taken.set(0);
                        onRoom.run();
                    });
        }
        work.run();
    }
}
