package io.waybill.ledger.raft.engine;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where a leader counts who holds its entries. An entry is committed in one of two ways, whichever comes first.
 *
 * <ul>
 *   <li>A majority holds it and has said so in storage, with marks.
 *   <li>Every voter holds it and {@link Vouches vouches} for that, under a note that it stored beforehand.
 * </ul>
 *
 * <p>With less, disks that are rolled back could make a majority that never saw it, and nothing would tell them from intact
 * ones. An entry that has no commands and changes no voters, such as a tick, is also committed once every voter holds it.
 */
public final class CommitGate extends BallotBox {
    /** The callback of an entry that has commands. */
    public interface OfCommands extends Closure {}

    /** How long after a majority the last voter may sync, before marks are written beside the wait for it. */
    public static final Duration GRACE = Duration.ofMillis(10);

    /** A voter that lags by this much counts as out, and the others close their notes. */
    private static final Duration OUT = Duration.ofMillis(500);

    /** They also close them after so long without a command. */
    private static final Duration IDLE = Duration.ofSeconds(5);

    /** How far one voter has got in this term. */
    private static final class Progress {
        long held;
        long marked;
        long counted;
    }

    private final PeerId self;
    private final LongSupplier currentTerm;
    private final LongSupplier nanoTime;
    private final Vouches vouches = new Vouches();
    private final SlowestVoter slowest;
    private final Map<PeerId, Progress> progress = new HashMap<>();

    /** The voters, and during a change the former ones too. Each needs a majority. */
    private List<List<PeerId>> electorates = List.of();

    /** The entries that wait for marks or vouches, however many voters hold them. */
    private final NavigableSet<Long> guarded = new TreeSet<>();

    private long term;
    private long firstOfTerm;

    /**
     * The term's first entry, or the last change of voters if that is later. Every voter marks it before vouches count, so
     * that a disk which goes back unnoticed still knows whom to ask for its floor.
     */
    private long basis;

    private long busyUntil;
    private long appended;
    private long cleared;
    private volatile Runnable onWait = () -> {};
    private volatile LongSupplier ownNote = () -> Vouches.UNABLE;

    CommitGate(PeerId self, LongSupplier currentTerm, LongSupplier nanoTime) {
        this.self = self;
        this.currentTerm = currentTerm;
        this.nanoTime = nanoTime;
        this.slowest = new SlowestVoter(nanoTime);
        this.busyUntil = nanoTime.getAsLong();
    }

    /** Tells a listener, which must not block, of entries that a majority holds and that are not committed yet. */
    public void onWait(Runnable listener) {
        onWait = listener;
    }

    /** Where the leader finds the note that its own syncs come under. */
    public void vouchUnder(LongSupplier note) {
        ownNote = note;
    }

    @Override
    public synchronized boolean resetPendingIndex(long firstOfTerm) {
        progress.clear();
        electorates = List.of();
        term = currentTerm.getAsLong();
        this.firstOfTerm = firstOfTerm;
        appended = cleared = firstOfTerm - 1;
        guarded.clear();
        guarded.add(firstOfTerm); // It commits what earlier leaders left.
        return super.resetPendingIndex(firstOfTerm);
    }

    @Override
    public synchronized void clearPendingTasks() {
        progress.clear();
        electorates = List.of();
        vouches.expect(List.of());
        super.clearPendingTasks();
    }

    @Override
    public synchronized boolean appendPendingTask(Configuration voters, @Nullable Configuration former, Closure done) {
        boolean accepted = super.appendPendingTask(voters, former, done);
        if (accepted) {
            appended++;
            elect(
                    former == null || former.isEmpty()
                            ? List.of(voters.listPeers())
                            : List.of(voters.listPeers(), former.listPeers()));
            vouches.hear(self, ownNote.getAsLong(), 0);
            if (ofAll(voter -> voter.marked) >= basis) {
                vouches.countFrom(appended);
            }
            if (done instanceof OfCommands) {
                busyUntil = nanoTime.getAsLong() + IDLE.toNanos();
            }
            if (done instanceof OfCommands || votersAreChanging()) {
                guarded.add(appended);
            }
        }
        return accepted;
    }

    /** JRaft's word that a voter has synced these entries, and so all before them. */
    @Override
    public boolean commitAt(long first, long last, PeerId voter) {
        boolean waits;
        synchronized (this) {
            if (electorates.isEmpty()) {
                return false;
            }
            Progress own = of(voter);
            own.held = Math.max(own.held, last);
            if (voter.equals(self)) {
                vouches.hear(self, ownNote.getAsLong(), last);
            }
            slowest.observe(ofMajority(any -> any.held), heldByAll());
            clearWithoutMarks();
            waits = firstWaiting() != 0;
        }
        if (waits) {
            onWait.run();
        }
        return true;
    }

    /**
     * A follower's reply, before JRaft has it, or the lack of one.
     *
     * @param synced the last entry that it acknowledges, or 0
     */
    public synchronized void heard(long inTerm, PeerId follower, long note, long synced) {
        if (inTerm == term) {
            vouches.hear(follower, note, synced);
        }
    }

    /** Whether this node leads, has had commands lately, and finds every voter able to vouch and keeping up. */
    public synchronized boolean wantsNotes() {
        return nanoTime.getAsLong() - busyUntil < 0 && vouches.areAllAble() && !slowest.lagsBy(OUT);
    }

    /** Whether the next command can commit without marks. */
    public synchronized boolean countsVouches() {
        return vouches.mayCommit(appended + 1);
    }

    /** Whether entries wait that cannot commit without marks, or for a voter that is known to be slow. */
    public synchronized boolean needsMarks() {
        boolean slow = !guarded.isEmpty() && (!vouches.mayCommit(guarded.first()) || slowest.lagsBy(GRACE));
        return firstWaiting() != 0 && (slow || heldByAll() < cleared);
    }

    /** Whether only some voter's mark is missing before vouches can count. */
    public synchronized boolean lacksBasis() {
        return wantsNotes() && ofAll(voter -> voter.marked) < basis;
    }

    /** Whether this node has won a term, whose first entry a majority holds and has yet to mark. */
    public synchronized boolean isBeginning(long ledTerm) {
        return ledTerm == term && firstWaiting() == firstOfTerm && guarded.contains(firstOfTerm);
    }

    /** Lets the term begin once every voter holds its first entry. */
    public synchronized void beginWithoutMarks(long ledTerm) {
        if (isBeginning(ledTerm) && !votersAreChanging()) {
            guarded.remove(firstOfTerm);
            clearWithoutMarks();
        }
    }

    /** The first entry that a majority holds and that is not committed, or 0. */
    public synchronized long firstWaiting() {
        return ofMajority(voter -> voter.held) > cleared ? cleared + 1 : 0;
    }

    /** The mark that each voter should leave now. Every later leader will have those entries. */
    public synchronized Map<PeerId, LogId> wantedMarks() {
        long heldByMajority = ofMajority(voter -> voter.held);
        boolean lacksBasis = lacksBasis();
        Map<PeerId, LogId> wanted = new HashMap<>();
        progress.forEach((peer, voter) -> {
            long index = Math.min(heldByMajority, voter.held);
            if (index > Math.max(cleared, voter.marked) || (lacksBasis && voter.marked < basis && index >= basis)) {
                wanted.put(peer, new LogId(index, term));
            }
        });
        return wanted;
    }

    public synchronized void marked(PeerId peer, LogId entry) {
        if (entry.getTerm() == term && !electorates.isEmpty()) {
            Progress own = of(peer);
            own.marked = Math.max(own.marked, entry.getIndex());
            clear(ofMajority(voter -> voter.marked));
            clearWithoutMarks();
        }
    }

    private void elect(List<List<PeerId>> next) {
        if (!next.equals(electorates)) {
            electorates = next;
            basis = appended;
            vouches.expect(votersAreChanging() ? List.of() : next.getFirst());
            slowest.forget();
        }
    }

    /** A disk that went back to before the change would commit with the former voters. */
    private boolean votersAreChanging() {
        return electorates.size() > 1;
    }

    private void clearWithoutMarks() {
        long heldByAll = heldByAll();
        Long stuck = guarded.higher(vouches.byAll());
        clear(stuck == null ? heldByAll : Math.min(heldByAll, stuck - 1));
    }

    /** Lets JRaft count who holds the entries up to an index. */
    private void clear(long index) {
        cleared = Math.max(cleared, index);
        guarded.headSet(cleared, true).clear();
        progress.forEach((peer, voter) -> {
            long last = Math.min(voter.held, cleared);
            if (last > voter.counted) {
                super.commitAt(voter.counted + 1, last, peer);
                voter.counted = last;
            }
        });
    }

    private long heldByAll() {
        return ofAll(voter -> voter.held);
    }

    private long ofAll(ToLongFunction<Progress> index) {
        return reachedBy(index, voters -> voters);
    }

    private long ofMajority(ToLongFunction<Progress> index) {
        return reachedBy(index, voters -> voters / 2 + 1);
    }

    /** The highest index that so many of each electorate have reached. Each answer to an append asks a dozen times. */
    private long reachedBy(ToLongFunction<Progress> index, IntUnaryOperator needed) {
        long least = electorates.isEmpty() ? 0 : Long.MAX_VALUE;
        for (List<PeerId> voters : electorates) {
            long[] reached = new long[voters.size()];
            Arrays.setAll(reached, i -> index.applyAsLong(of(voters.get(i))));
            Arrays.sort(reached);
            least = Math.min(least, reached[reached.length - needed.applyAsInt(reached.length)]);
        }
        return least;
    }

    private Progress of(PeerId voter) {
        return progress.computeIfAbsent(voter, _ -> new Progress());
    }
}
