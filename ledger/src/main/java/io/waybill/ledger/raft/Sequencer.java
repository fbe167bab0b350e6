package io.waybill.ledger.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.Task;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Takes parcels to the leader, and there stamps each with the time and appends it, once in a term. */
final class Sequencer {
    /** Stands for every node, as the origin of a tick. */
    private static final String EVERYONE = "";

    private static final long TICK_NANOS = MILLISECONDS.toNanos(200);

    /** Travels with an entry on the leader. JRaft runs it only if the entry is refused or the term ends. */
    record Origin(String node, Runnable undo) implements Closure {
        @Override
        public void run(Status status) {
            undo.run();
        }
    }

    private final Member self;
    private final Engine engine;
    private final Network network;
    private final Leadership leadership;
    private final LedgerClock clock;
    private final Backlog backlog;
    private final Map<Long, RangeSet<Long>> takenBySession = new HashMap<>();
    private long term;
    private long appendedAt;

    Sequencer(Member self, Engine engine, Network network, Leadership leadership, LedgerClock clock, Backlog backlog) {
        this.self = self;
        this.engine = engine;
        this.network = network;
        this.leadership = leadership;
        this.clock = clock;
        this.backlog = backlog;
    }

    void serve(Dispatcher dispatcher) {
        dispatcher.hear(Topic.PROPOSE, (from, body) -> {
            ByteBuffer bytes = ByteBuffer.wrap(body);
            take(from, bytes.getLong(), Parcel.unpack(bytes));
        });
        dispatcher.hear(Topic.COMMITTED, (_, body) -> engine.learnCommit(LogIds.read(new Unpacker(body))));
    }

    void send(long toTerm, Parcel parcel) {
        Member leader = leadership.leaderOf(toTerm);
        if (self.equals(leader)) {
            take(self.id(), toTerm, parcel);
        } else if (leader != null) {
            network.tell(
                    leader,
                    Topic.PROPOSE,
                    parcel.packAfter(new Packer().fixed(toTerm).pack()));
        }
    }

    /** Opens a term with a tick, which every node waits for, and ticks whenever the log is idle so that time moves. */
    synchronized void pulse() {
        long led = leadership.termLed();
        if (led != 0 && clock.isSet() && (led != term || System.nanoTime() - appendedAt > TICK_NANOS)) {
            if (led != term) {
                term = led;
                takenBySession.clear();
            }
            append(Parcel.TICK, new Origin(EVERYONE, () -> {}));
        }
    }

    /** Tells the nodes that wait for entries of their commit. JRaft would leave that to its next message. */
    void announce(LogId committed, Set<String> origins) {
        byte[] notice = LogIds.write(committed, new Packer()).pack();
        for (Member member : engine.roster().all()) {
            if (!member.equals(self) && (origins.contains(member.id()) || origins.contains(EVERYONE))) {
                network.tell(member, Topic.COMMITTED, notice);
            }
        }
    }

    private synchronized void take(String from, long toTerm, Parcel parcel) {
        if (toTerm != term || toTerm != leadership.termLed() || !backlog.hasRoomFor(parcel.bytes())) {
            return;
        }
        RangeSet<Long> taken = takenBySession.computeIfAbsent(parcel.session(), _ -> TreeRangeSet.create());
        Range<Long> number = Range.closedOpen(parcel.number(), parcel.number() + 1);
        if (!taken.encloses(number)) {
            taken.add(number);
            append(parcel, new Origin(from, () -> forget(taken, number)));
        }
    }

    private synchronized void forget(RangeSet<Long> taken, Range<Long> number) {
        taken.remove(number);
    }

    private void append(Parcel parcel, Origin origin) {
        appendedAt = System.nanoTime();
        engine.node().apply(new Task(new Parcel.Stamped(clock.now(), parcel).pack(), origin, term));
    }
}
