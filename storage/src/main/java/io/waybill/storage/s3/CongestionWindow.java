package io.waybill.storage.s3;

import com.google.common.base.Ticker;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the requests of one kind that are under way, once storage says SlowDown. Further ones wait, in order. A request
 * keeps its place through its retries, so what has begun goes before what has not.
 *
 * <p>Only first tries move the limit, and it holds still where two in five are refused. So refusals that come by chance,
 * or from one table's prefix, slow nobody else down. See journal/throttled-storage.md.
 */
final class CongestionWindow {
    private static final int SMALLEST = 16;
    private static final int LARGEST = 1 << 20;
    private static final int GAINED_BY_ANSWER = 2;
    private static final int LOST_BY_SLOW_DOWN = 3;
    /** The room that a first refusal leaves. */
    private static final int SLACK = 256;

    private final Ticker clock;
    private final SequencedMap<Entrant, Long> waitingSince = new LinkedHashMap<>();
    private volatile @Nullable Long firstWaitsSince;
    private int underWay;
    private int size = LARGEST;

    interface Entrant {
        /** Says that it has got a place after a wait. This must neither block nor call the window. */
        void admit();
    }

    CongestionWindow(Ticker clock) {
        this.clock = clock;
    }

    long longestWaitNanos() {
        Long since = firstWaitsSince;
        return since == null ? 0 : clock.read() - since;
    }

    /** Returns whether it has a place at once, and otherwise puts it in line. Whoever gets one must {@link #leave}. */
    synchronized boolean enter(Entrant entrant) {
        if (underWay < size) {
            underWay++;
            return true;
        }
        waitingSince.put(entrant, clock.read());
        advance();
        return false;
    }

    /** Takes an entrant out of the line. Returns false if it has got a place by now. */
    synchronized boolean withdraw(Entrant entrant) {
        boolean waited = waitingSince.remove(entrant) != null;
        advance();
        return waited;
    }

    synchronized void leave() {
        underWay--;
        advance();
    }

    synchronized void noteFirstReply(boolean saysSlowDown) {
        size = saysSlowDown
                ? Math.clamp(size - LOST_BY_SLOW_DOWN, SMALLEST, underWay + SLACK)
                : Math.min(size + GAINED_BY_ANSWER, LARGEST);
        advance();
    }

    private void advance() {
        while (underWay < size && !waitingSince.isEmpty()) {
            underWay++;
            waitingSince.pollFirstEntry().getKey().admit();
        }
        firstWaitsSince =
                waitingSince.isEmpty() ? null : waitingSince.firstEntry().getValue();
    }
}
