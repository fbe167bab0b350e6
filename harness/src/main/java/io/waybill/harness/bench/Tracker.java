package io.waybill.harness.bench;

import java.time.Duration;

/** Says now and then how far a long set-up or check has got. */
final class Tracker implements Keeper.Listener {
    private static final Duration LINE_EVERY = Duration.ofSeconds(10);

    private final String verb;
    private long lastNanos = System.nanoTime();
    private long lastTables;

    Tracker(String verb) {
        this.verb = verb;
    }

    @Override
    public void hear(Keeper.Headway headway) {
        show(headway.tables());
    }

    void show(long tables) {
        long nanos = System.nanoTime() - lastNanos;
        if (nanos >= LINE_EVERY.toNanos()) {
            Console.say("%,12d tables %s, %,.0f a second".formatted(tables, verb, (tables - lastTables) * 1e9 / nanos));
            lastNanos += nanos;
            lastTables = tables;
        }
    }
}
