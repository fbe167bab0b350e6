package io.waybill.ledger.raft.engine;

import com.alipay.sofa.jraft.entity.LogId;
import java.util.concurrent.atomic.AtomicLong;

/** How far this node's store is behind what it knows to be committed. */
public final class ApplyLag {
    /** The last few entries may change the members, which the store does not see. */
    private static final long FEW_ENTRIES = 10;

    /** A busy leader appends 65 to 400 a second, by the speed of storage. */
    private static final long MANY_ENTRIES = 1000;

    private static final long MAX_BYTES = 64 << 20;

    private final Engine engine;
    private final Leadership leadership;
    private final AtomicLong bytesSinceEmpty = new AtomicLong();
    private volatile LogId applied = new LogId();

    public ApplyLag(Engine engine, Leadership leadership) {
        this.engine = engine;
        this.leadership = leadership;
    }

    /** The store may be further on, while a restarted node reads through its log. */
    public LogId applied() {
        return applied;
    }

    public void advance(LogId id) {
        applied = id;
    }

    public boolean isEmpty() {
        return engine.commitIndex() - applied.getIndex() <= FEW_ENTRIES;
    }

    /** Whether the node is seconds behind the leader, or has not reached its term. */
    public boolean isLong() {
        LogId now = applied;
        return now.getTerm() < leadership.term() || leadership.leaderCommitIndex() - now.getIndex() > MANY_ENTRIES;
    }

    /** JRaft keeps entries on the heap until they are applied, so a store that lags must hold back the log. */
    public boolean hasRoomFor(int bytes) {
        if (isEmpty()) {
            bytesSinceEmpty.set(0);
        }
        return bytes == 0 || bytesSinceEmpty.getAndAdd(bytes) < MAX_BYTES;
    }
}
