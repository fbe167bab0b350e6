package io.waybill.ledger.raft.flow;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.engine.ApplyLag;
import io.waybill.ledger.raft.engine.LogCursor;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Applies committed entries to the store, many in one write, and wakes whoever waits for them. */
public final class Applier {
    private static final int WRITE_BYTES = 4 << 20;
    private static final int WRITE_ENTRIES = 10_000;

    /**
     * A restart goes through the log from its checkpoint, which can be gigabytes that the store holds already. Only their size
     * matters, for the next checkpoint's time, and a sample tells that.
     */
    private static final int SAMPLE_EVERY = 64;

    private static final ByteBuffer TIME_ONLY = ByteBuffer.allocate(0);

    private final Store store;
    private final Sequencer sequencer;
    private final Proposer proposer;
    private final Reads reads;
    private final Digests digests;
    private final ApplyLag applyLag;
    private final long heldAtStart;
    private final AtomicLong commandBytes = new AtomicLong();

    public Applier(
            Store store, Sequencer sequencer, Proposer proposer, Reads reads, Digests digests, ApplyLag applyLag) {
        this.store = store;
        this.sequencer = sequencer;
        this.proposer = proposer;
        this.reads = reads;
        this.digests = digests;
        this.applyLag = applyLag;
        this.heldAtStart = store.appliedIndex();
    }

    public long commandBytes() {
        return commandBytes.get();
    }

    public void apply(Iterator log) {
        while (log.hasNext()) {
            Write write = new Write();
            do {
                write.add(log);
                log.next();
            } while (!write.isFull() && log.hasNext());
            write.run();
        }
    }

    /** The store now includes a checkpoint's entries, which this node has not seen one by one. */
    public void skipTo(LogId checkpoint) {
        proposer.skipped();
        advance(checkpoint);
    }

    private void advance(LogId id) {
        applyLag.advance(id);
        proposer.reached(id.getTerm());
        reads.advanced();
    }

    /** A parcel, and where its commands begin in a write. */
    private record Placed(Parcel parcel, int first) {
        List<@Nullable Verdict> own(List<@Nullable Verdict> verdicts) {
            return verdicts.subList(first, first + parcel.commands().size());
        }
    }

    private final class Write {
        private final List<Placed> parcels = new ArrayList<>();
        private final List<Entry> entries = new ArrayList<>();
        private final List<ByteBuffer> digestRequests = new ArrayList<>();
        private LogId last = applyLag.applied();
        private boolean sequencedHere;
        private long bytes;

        void add(Iterator log) {
            last = new LogId(log.getIndex(), log.getTerm());
            sequencedHere |= log.done() != null;
            if (last.getIndex() <= heldAtStart) {
                entries.add(new Entry(last.getIndex(), 0, TIME_ONLY));
                long next = Math.min(last.getIndex() + SAMPLE_EVERY, heldAtStart);
                bytes += log.getData().remaining() * (1 + LogCursor.skipTowards(log, next));
                return;
            }
            Round round = Round.unpack(log.getData());
            entries.add(new Entry(last.getIndex(), round.timeMillis(), TIME_ONLY));
            for (Parcel parcel : round.parcels()) {
                parcels.add(new Placed(parcel, entries.size()));
                bytes += parcel.inflatedBytes();
                parcel.commands().forEach(command -> add(command, round.timeMillis()));
            }
        }

        private void add(ByteBuffer command, long timeMillis) {
            boolean known = last.getIndex() <= store.appliedIndex(); // a checkpoint may include later entries
            boolean digest = Digests.isRequest(command);
            entries.add(new Entry(last.getIndex(), timeMillis, digest || known ? TIME_ONLY : command));
            if (digest && !known) {
                digestRequests.add(command);
            }
        }

        /** A digest must see the store as its own entry left it. */
        boolean isFull() {
            return bytes >= WRITE_BYTES || entries.size() >= WRITE_ENTRIES || !digestRequests.isEmpty();
        }

        void run() {
            if (sequencedHere) {
                sequencer.announce(last);
            }
            List<@Nullable Verdict> verdicts = store.apply(entries);
            digestRequests.forEach(digests::take);
            parcels.forEach(placed -> proposer.decided(placed.parcel, placed.own(verdicts)));
            advance(last);
            commandBytes.addAndGet(bytes);
        }
    }
}
