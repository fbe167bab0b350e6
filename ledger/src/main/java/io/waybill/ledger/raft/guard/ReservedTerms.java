package io.waybill.ledger.raft.guard;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.RaftStatus;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The terms in which a node may vote. The cluster reserves them in storage, a block at a time and well ahead, so storage
 * bounds every vote that a disk can forget, and yet no election waits for it. The first block is always reserved, and file
 * n of a {@link Series} reserves n more. Any node writes the next, and they tell each other how far that has got.
 */
public final class ReservedTerms {
    private static final Logger LOG = LoggerFactory.getLogger(ReservedTerms.class);
    private static final long BLOCK = RaftStatus.BLOCK_OF_TERMS;

    private final MarkStore storage;
    private final LongSupplier cluster;
    private final Resender resender = new Resender();
    private final Tidier tidier = new Tidier();
    private final AtomicLong last = new AtomicLong(BLOCK);
    private final AtomicLong wanted = new AtomicLong();
    private long lastInFirstLocation = BLOCK;

    ReservedTerms(MarkStore storage, LongSupplier cluster) {
        this.storage = storage;
        this.cluster = cluster;
    }

    /** Whether a term is known to be reserved. If not, it soon will be. */
    boolean include(long term) {
        wanted.accumulateAndGet(term, Math::max);
        return term <= last.get();
    }

    /** Reserves another block once half of the last is used. One thread calls this, and may wait for storage. */
    public void keepAheadOf(long term) {
        long needed = wanted.accumulateAndGet(term, Math::max) + BLOCK / 2;
        if (lastInFirstLocation >= needed) {
            return;
        }
        try {
            lastInFirstLocation = lastIn(storage);
        } catch (RuntimeException e) {
            LOG.debug("Cannot read the reserved terms", e);
            return;
        }
        while (lastInFirstLocation < needed && write(lastInFirstLocation / BLOCK)) {
            lastInFirstLocation += BLOCK;
        }
        learn(lastInFirstLocation);
    }

    /** The last term that this node knows to be reserved. */
    long last() {
        return last.get();
    }

    void learn(long reserved) {
        last.accumulateAndGet(reserved, Math::max);
    }

    /** The last term that is reserved in one location. Waits for it, and throws if it does not answer. */
    long lastIn(MarkStore location) {
        Series series = seriesIn(location);
        long files = Series.highest(number -> {
            OptionalLong content = location.readNumber(series.name(number));
            checkState(content.orElse(number) == number, "Storage sent something else as %s", series.name(number));
            return content.isPresent();
        });
        return (files + 1) * BLOCK;
    }

    private boolean write(long number) {
        Series series = seriesIn(storage);
        boolean stored = resender.write(storage, series.name(number), Longs.toByteArray(number));
        if (stored) {
            tidier.deleteSoon(storage, series.namesSupersededBy(number));
        }
        return stored;
    }

    private Series seriesIn(MarkStore location) {
        return new Series(location, "terms/" + DataDirectory.name(cluster.getAsLong()) + "/");
    }
}
