package io.waybill.server.http;

import io.vertx.core.Vertx;
import java.time.Duration;

/**
 * Tells whether an event loop is behind. One that is reads requests whose clients have long gone, and sees their
 * connections close only on its next round. Use it on that loop alone.
 */
final class LoopLag {
    private static final long TICK_MILLIS = 50;
    private static final long BEHIND_NANOS = Duration.ofMillis(150).toNanos();

    private final Vertx vertx;
    private long lastTickNanos = System.nanoTime();
    private boolean lastWasLate;

    LoopLag(Vertx vertx) {
        this.vertx = vertx;
        tick();
    }

    /** Runs a task now, or if the loop is behind, once it has looked at its connections again. */
    void whenCurrent(Runnable task) {
        if (lastWasLate || isLate()) {
            // The first timer may fire in this very round.
            vertx.setTimer(1, _ -> vertx.setTimer(1, _ -> task.run()));
        } else {
            task.run();
        }
    }

    private void tick() {
        lastWasLate = isLate();
        lastTickNanos = System.nanoTime();
        vertx.setTimer(TICK_MILLIS, _ -> tick());
    }

    private boolean isLate() {
        return System.nanoTime() - lastTickNanos > BEHIND_NANOS;
    }
}
