package io.waybill.catalog.owner;

import io.waybill.catalog.Waits;
import io.waybill.ledger.UnavailableException;
import java.time.Duration;

/**
 * Lets one table's commits through at one a millisecond, in the order in which they ask. Each move of main takes a whole
 * millisecond of the snapshot log, so that is the rate at which a log that is ahead of the clock gets no further ahead.
 * A commit waits here before it takes a turn, a place in the queue or a lock.
 */
final class Metronome {
    private static final long BEAT_NANOS = Duration.ofMillis(1).toNanos();

    private final Waits waits;
    private long nextBeatNanos;

    Metronome(Waits waits) {
        this.waits = waits;
        this.nextBeatNanos = waits.platform().nanoTime();
    }

    void awaitBeat() {
        Duration wait = reserve();
        if (wait.isPositive()) {
            waits.whileWanted(Waits.LONGEST, waits.platform().after(wait), "a table that takes 1,000 commits a second");
        }
    }

    private synchronized Duration reserve() {
        long now = waits.platform().nanoTime();
        Duration wait = Duration.ofNanos(Math.max(0, nextBeatNanos - now));
        if (wait.compareTo(Waits.LONGEST) >= 0) {
            throw new UnavailableException("The table takes at most 1,000 commits a second, and too many wait");
        }
        nextBeatNanos = now + wait.toNanos() + BEAT_NANOS;
        return wait;
    }
}
