package io.waybill.storage.s3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the requests of one kind that are under way, once storage says SlowDown. Further ones wait on their callers'
 * threads, in order. A request keeps its place through its retries, so what has begun goes before what has not.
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

    private final Places places = new Places();
    private final AtomicInteger underWay = new AtomicInteger();
    private volatile int size = LARGEST;

    private static final class Places extends Semaphore {
        private static final long serialVersionUID = 1;

        Places() {
            super(LARGEST, true);
        }

        void resizeBy(int change) {
            reducePermits(Math.max(0, -change));
            release(Math.max(0, change));
        }
    }

    /** Returns whether it got a place in time, which it must then {@linkplain #leave leave}. */
    boolean enter(long timeoutMillis) throws InterruptedException {
        boolean entered = (size == LARGEST && places.tryAcquire()) || places.tryAcquire(timeoutMillis, MILLISECONDS);
        underWay.addAndGet(entered ? 1 : 0);
        return entered;
    }

    void leave() {
        underWay.decrementAndGet();
        places.release();
    }

    void noteFirstReply(boolean saysSlowDown) {
        if (saysSlowDown) {
            resize(underWay.get() + SLACK, -LOST_BY_SLOW_DOWN);
        } else if (size < LARGEST) {
            resize(LARGEST, GAINED_BY_ANSWER);
        }
    }

    private synchronized void resize(int ceiling, int step) {
        int next = Math.clamp((long) size + step, SMALLEST, ceiling);
        places.resizeBy(next - size);
        size = next;
    }
}
