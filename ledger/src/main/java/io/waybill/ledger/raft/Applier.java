package io.waybill.ledger.raft;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Applies committed entries to the store, many in one write, and wakes whoever waits for them. */
final class Applier {
    private static final int WRITE_BYTES = 4 << 20;
    private static final int WRITE_ENTRIES = 10_000;
    private static final ByteBuffer TIME_ONLY = ByteBuffer.allocate(0);

    private final Store store;
    private final Sequencer sequencer;
    private final Proposer proposer;
    private final Reads reads;
    private final Digests digests;
    private final Backlog backlog;
    private final AtomicLong commandBytes = new AtomicLong();

    Applier(Store store, Sequencer sequencer, Proposer proposer, Reads reads, Digests digests, Backlog backlog) {
        this.store = store;
        this.sequencer = sequencer;
        this.proposer = proposer;
        this.reads = reads;
        this.digests = digests;
        this.backlog = backlog;
    }

    long commandBytes() {
        return commandBytes.get();
    }

    void apply(Iterator log) {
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
    void skipTo(LogId checkpoint) {
        proposer.skipped();
        advance(checkpoint);
    }

    private void advance(LogId id) {
        backlog.advance(id);
        proposer.reached(id.getTerm());
        reads.advanced();
    }

    private final class Write {
        private final List<Parcel> parcels = new ArrayList<>();
        private final List<Entry> entries = new ArrayList<>();
        private final List<ByteBuffer> digestRequests = new ArrayList<>();
        private final Set<String> origins = new HashSet<>();
        private LogId last = backlog.applied();
        private long bytes;

        void add(Iterator log) {
            last = new LogId(log.getIndex(), log.getTerm());
            if (log.done() instanceof Sequencer.Origin origin) {
                origins.add(origin.node());
            }
            Parcel.Stamped stamped = Parcel.Stamped.unpack(log.getData());
            parcels.add(stamped.parcel());
            bytes += stamped.parcel().bytes();
            entries.add(new Entry(last.getIndex(), stamped.timeMillis(), TIME_ONLY));
            for (ByteBuffer command : stamped.parcel().commands()) {
                boolean digest = Digests.isRequest(command);
                entries.add(new Entry(last.getIndex(), stamped.timeMillis(), digest ? TIME_ONLY : command));
                if (digest && last.getIndex() > store.appliedIndex()) {
                    digestRequests.add(command);
                }
            }
        }

        /** A digest must see the store as its own entry left it. */
        boolean isFull() {
            return bytes >= WRITE_BYTES || entries.size() >= WRITE_ENTRIES || !digestRequests.isEmpty();
        }

        void run() {
            if (!origins.isEmpty()) {
                sequencer.announce(last, origins);
            }
            List<@Nullable Verdict> verdicts = store.apply(entries);
            digestRequests.forEach(digests::take);
            int next = 0;
            for (Parcel parcel : parcels) {
                int first = next + 1;
                next = first + parcel.commands().size();
                proposer.decided(parcel, verdicts.subList(first, next));
            }
            advance(last);
            commandBytes.addAndGet(bytes);
        }
    }
}
