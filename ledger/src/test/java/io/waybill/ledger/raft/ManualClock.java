package io.waybill.ledger.raft;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Clocks that move only when a test says so, or when something sleeps on them. */
public final class ManualClock implements MachineClock {
    private final AtomicLong nanos = new AtomicLong();
    private final AtomicLong suspendedMillis = new AtomicLong();

    public void advance(Duration time) {
        nanos.addAndGet(time.toNanos());
    }

    /** Moves the wall clock alone, as when the machine has been suspended. */
    public void suspendFor(Duration time) {
        suspendedMillis.addAndGet(time.toMillis());
    }

    @Override
    public long wallMillis() {
        return Duration.ofDays(20_000).plusNanos(nanos.get()).toMillis() + suspendedMillis.get();
    }

    @Override
    public long nanoTime() {
        return nanos.get();
    }

    @Override
    public void sleep(Duration time) {
        advance(time);
    }
}
