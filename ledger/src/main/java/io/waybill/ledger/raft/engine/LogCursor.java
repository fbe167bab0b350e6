package io.waybill.ledger.raft.engine;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.core.IteratorImpl;
import com.alipay.sofa.jraft.core.IteratorWrapper;

/** JRaft's iterator over committed entries reads each one from the disk, and has no way to pass over any. */
public final class LogCursor {
    private static final Internal<IteratorWrapper, IteratorImpl> INNER =
            Internal.of(IteratorWrapper.class, "impl", IteratorImpl.class);
    private static final Internal<IteratorImpl, Long> CURRENT =
            Internal.of(IteratorImpl.class, "currentIndex", Long.class);
    private static final Internal<IteratorImpl, Long> COMMITTED =
            Internal.of(IteratorImpl.class, "committedIndex", Long.class);

    private LogCursor() {}

    /**
     * Has the next step go to an index, or to the last committed one if that comes first. Nobody may wait for the entries
     * between. Returns how many those are.
     */
    public static long skipTowards(Iterator log, long index) {
        IteratorImpl cursor = INNER.get((IteratorWrapper) log);
        long skipped = Math.max(0, Math.min(index, COMMITTED.get(cursor)) - 1 - cursor.getIndex());
        CURRENT.set(cursor, cursor.getIndex() + skipped);
        return skipped;
    }
}
