package io.waybill.tables.memory;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.waybill.ledger.NonBlocking;
import io.waybill.protocol.Problem;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The part of the heap in which a node parses bodies and reads files. Requests reserve it as they go, so several large
 * ones can each hold a part and need the rest. One of those may then wait, and the others give way to it.
 */
public final class WorkingMemory {
    /** Requests this small have an eighth more room, so that large ones cannot starve them. */
    private static final long SMALL_BYTES = 1 << 20;

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    private final long capacity;
    private long reserved;
    private boolean largeOneWaits;
    private int waiting;

    public WorkingMemory(long capacity) {
        this.capacity = capacity;
    }

    /** Runs work that may {@linkplain Reservation#take take} all of the memory, and frees what it took. */
    public <T> T run(Supplier<T> work) {
        String reason = "The request needs more than the %d MB of memory that a node has for it (limits.working)";
        return new Reservation(this, capacity, Problem.TOO_LARGE, reason).during(work);
    }

    /** The same for a request that may be what killed another node. It gets too little to kill this one. */
    public <T> T runSuspect(Supplier<T> work) {
        String reason = "The node that had the request failed, and the next does not take over one that needs %d MB";
        return new Reservation(this, capacity / 4, Problem.UNAVAILABLE, reason).during(work);
    }

    public synchronized long reserved() {
        return reserved;
    }

    /** Adds to what a request holds, and says whether there was room in time. */
    synchronized boolean reserve(long held, long bytes) {
        boolean holdsMuch = held > SMALL_BYTES;
        if (holdsMuch && largeOneWaits) {
            return false;
        }
        long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
        largeOneWaits |= holdsMuch;
        try {
            while (!fits(held, bytes)) {
                long left = deadline - System.nanoTime();
                if (left <= 0) {
                    return false;
                }
                NonBlocking.leave();
                waiting++;
                try {
                    NANOSECONDS.timedWait(this, left);
                } finally {
                    waiting--;
                }
            }
            reserved += bytes;
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            if (holdsMuch) {
                largeOneWaits = false;
                notifyAll();
            }
        }
    }

    synchronized void release(long bytes) {
        reserved -= bytes;
        checkState(reserved >= 0, "More memory was released than reserved");
        // Every request comes here, and this call enters the JVM.
        if (waiting > 0) {
            notifyAll();
        }
    }

    private boolean fits(long held, long bytes) {
        return held + bytes <= SMALL_BYTES
                ? reserved + bytes <= capacity + capacity / 8
                : reserved + bytes <= capacity && (held > SMALL_BYTES || !largeOneWaits);
    }
}
