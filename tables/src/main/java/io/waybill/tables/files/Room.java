package io.waybill.tables.files;

import io.waybill.tables.memory.SharedCaches;
import java.util.concurrent.Semaphore;

/**
 * A warehouse's right to some of the node's memory for files that are on their way, in kilobytes. What waits for storage keeps its
 * room, so a warehouse after the first may fill only a part, and one whose bucket is down leaves the rest to the others.
 */
final class Room {
    private static final int PARTS = 8;

    private final int kilobytes;
    private final Semaphore own;
    private final Semaphore ofNode;

    Room(SharedCaches caches, String name, int kilobytesOfNode) {
        this.ofNode = caches.once(name, () -> new Semaphore(kilobytesOfNode, true));
        this.kilobytes = caches.isFirst() ? kilobytesOfNode : kilobytesOfNode / PARTS;
        this.own = new Semaphore(kilobytes, true);
    }

    /** It passes nobody who waits. */
    boolean tryTake(long wanted) {
        int part = partFor(wanted);
        if (own.hasQueuedThreads() || ofNode.hasQueuedThreads() || !own.tryAcquire(part)) {
            return false;
        }
        if (ofNode.tryAcquire(part)) {
            return true;
        }
        own.release(part);
        return false;
    }

    void take(long wanted) {
        own.acquireUninterruptibly(partFor(wanted));
        ofNode.acquireUninterruptibly(partFor(wanted));
    }

    void giveBack(long taken) {
        ofNode.release(partFor(taken));
        own.release(partFor(taken));
    }

    /** A file that is larger than the room has it alone. */
    private int partFor(long wanted) {
        return (int) Math.min(wanted, kilobytes);
    }
}
