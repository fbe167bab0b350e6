package io.waybill.ledger.raft.flow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.Task;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Standstills;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.engine.ApplyLag;
import io.waybill.ledger.raft.engine.CommitGate;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.Leadership;
import io.waybill.ledger.raft.engine.LogIds;
import io.waybill.ledger.raft.guard.LedgerClock;
import io.waybill.ledger.raft.guard.Marking;
import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Takes parcels to the leader, which accepts each once in a term, and appends those that gather as one round. */
public final class Sequencer {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(200);
    private static final int ROUND_BYTES = 1 << 20;

    /** The session of a standstill's record, for which no proposer waits. */
    private static final long OWN_SESSION = 0;

    private final Member self;
    private final MachineClock machine;
    private final Engine engine;
    private final Network network;
    private final Leadership leadership;
    private final LedgerClock clock;
    private final ApplyLag applyLag;
    private final Marking marking;
    private final Store store;
    private final Map<Long, RangeSet<Long>> takenBySession = new HashMap<>();
    private final List<Parcel> gathered = new ArrayList<>();
    private final Pacer rounds;
    private long gatheredBytes;
    private long term;
    private long stalledTerm;
    private long appendedAt;

    public Sequencer(
            RaftConfig config,
            Engine engine,
            Network network,
            Leadership leadership,
            LedgerClock clock,
            ApplyLag applyLag,
            Marking marking,
            Store store,
            Function<Runnable, Pacer> pace) {
        this.self = config.self();
        this.machine = config.clock();
        this.engine = engine;
        this.network = network;
        this.leadership = leadership;
        this.clock = clock;
        this.applyLag = applyLag;
        this.marking = marking;
        this.store = store;
        this.rounds = pace.apply(this::appendGathered);
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.hear(Topic.PROPOSE, (_, body) -> {
            ByteBuffer bytes = ByteBuffer.wrap(body);
            take(bytes.getLong(), Parcel.unpack(bytes));
        });
        dispatcher.hear(Topic.COMMITTED, (_, body) -> engine.learnCommit(LogIds.read(new Unpacker(body))));
    }

    public void send(long toTerm, Parcel parcel) {
        Member leader = leadership.leaderOf(toTerm);
        if (self.equals(leader)) {
            take(toTerm, parcel);
        } else if (leader != null) {
            network.tell(
                    leader,
                    Topic.PROPOSE,
                    parcel.packAfter(new Packer().fixed(toTerm).pack()));
        }
    }

    /** Opens a term with a tick, which every node waits for, and ticks whenever the log is idle so that time moves. */
    public synchronized void pulse() {
        long led = leadership.termLed();
        boolean idle = machine.nanoTime() - appendedAt > TICK_NANOS && !marking.isStalled();
        if (led != 0 && clock.isSet() && !awaitsFirstDate() && (led != term || idle)) {
            if (led != term) {
                term = led;
                takenBySession.clear();
                clearGathered();
            }
            append(List.of());
        }
        if (marking.isStalled()) {
            beginWithoutMarks(engine.term());
        }
    }

    /**
     * Whether the log has yet to begin, and the clocks do not agree on when. A restored ledger refuses the keys from before
     * its first entry, so an early date would let a key land a second time.
     */
    public boolean awaitsFirstDate() {
        return store.appliedIndex() == 0 && clock.mayLag();
    }

    /** So that reads outlast storage. A command that still lacks its marks must not be committed along. */
    private void beginWithoutMarks(long won) {
        if (won != stalledTerm && engine.gate().isBeginning(won)) {
            stalledTerm = won;
            if (!LogTail.hasCommands(engine, engine.commitIndex(), won)) {
                engine.gate().beginWithoutMarks(won);
            }
        }
    }

    /** Tells the other nodes of a commit. JRaft would leave that to its next message. */
    void announce(LogId committed) {
        byte[] notice = LogIds.write(committed, new Packer()).pack();
        for (Member member : engine.roster().all()) {
            if (!member.equals(self)) {
                network.tell(member, Topic.COMMITTED, notice);
            }
        }
    }

    private synchronized void take(long toTerm, Parcel parcel) {
        if (toTerm != term
                || toTerm != leadership.termLed()
                || marking.isStalled()
                || !applyLag.hasRoomFor(parcel.bytes())) {
            return;
        }
        RangeSet<Long> taken = takenBySession.computeIfAbsent(parcel.session(), _ -> TreeRangeSet.create());
        if (!taken.contains(parcel.number())) {
            taken.add(numberOf(parcel));
            gathered.add(parcel);
            gatheredBytes += parcel.inflatedBytes();
            if (gatheredBytes >= ROUND_BYTES) {
                appendGathered();
            }
            rounds.request(parcel.commands().size());
        }
    }

    private synchronized void appendGathered() {
        if (!gathered.isEmpty()) {
            append(List.copyOf(gathered));
            clearGathered();
        }
    }

    private void clearGathered() {
        gathered.clear();
        gatheredBytes = 0;
    }

    private void append(List<Parcel> parcels) {
        long inTerm = term;
        appendedAt = machine.nanoTime();
        // JRaft runs this only if the round is refused or the term ends.
        Closure undo = parcels.isEmpty() ? _ -> {} : (CommitGate.OfCommands) _ -> forget(inTerm, parcels);
        long now = clock.now();
        // A record needs no marks: it is lost only along with the time that it accounts for.
        List<Parcel> all = new ArrayList<>(standstillUntil(now));
        all.addAll(parcels);
        engine.node().apply(new Task(new Round(now, all).pack(), undo, inTerm));
    }

    /**
     * The record for a round that moves the time far, or nothing. It goes into that round, so no node ever has the later
     * time without it. It starts from the last entry that was applied, since later ones may have waited ever since.
     */
    private List<Parcel> standstillUntil(long now) {
        long from = store.appliedMillis();
        if (from == 0 || !Standstills.isLong(from, now)) {
            return List.of();
        }
        byte[] record = Commands.encode(Standstills.record(store.rows(), from, now));
        return List.of(new Parcel(OWN_SESSION, 0, List.of(ByteBuffer.wrap(record))));
    }

    private synchronized void forget(long inTerm, List<Parcel> parcels) {
        if (inTerm == term) {
            parcels.forEach(parcel ->
                    requireNonNull(takenBySession.get(parcel.session())).remove(numberOf(parcel)));
        }
    }

    private static Range<Long> numberOf(Parcel parcel) {
        return Range.closedOpen(parcel.number(), parcel.number() + 1);
    }
}
