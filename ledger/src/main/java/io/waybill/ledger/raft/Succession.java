package io.waybill.ledger.raft;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Takeover;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.guard.DataDirectory;
import io.waybill.ledger.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the ledger what other clusters have done to its warehouse: which files they may have deleted, which keys they may
 * have decided, and which backups they have saved. It does so when a restored log begins, at a takeover, and when a
 * cluster that was replaced runs again. Until its takeover, a cluster also watches the others' deletions.
 */
final class Succession {
    static final String UNSETTLED = "It has yet to learn from storage whether another cluster has run in its place";

    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(2);
    /** How far past its notice the keys can be dated that a replaced cluster decides, unless they are early keys. */
    private static final long LAST_KEYS_MILLIS =
            TakeoverFence.CHANGES_LAST.plus(EarlyKeys.TOLERANCE).toMillis();
    /** A hash of the other clusters' marks as of the gap's end. */
    private static final byte[] OTHERS_MARKS = Gap.prefix().tag('m').pack();

    final DeletionMarks deletions;
    final HoldMarks holds;

    private final RaftConfig config;
    private final LongSupplier cluster;
    private final Store store;
    private final TakeoverFence fence;
    private final RateLimiter complaints = RateLimiter.create(1.0 / 30);
    private CompletableFuture<?> looking = completedFuture(null);
    private long nextLookNanos;
    private volatile boolean settled;

    Succession(RaftConfig config, LongSupplier cluster, Store store, TakeoverFence fence) {
        this.config = config;
        this.cluster = cluster;
        this.store = store;
        this.fence = fence;
        this.deletions = new DeletionMarks(config, cluster, store);
        this.holds = new HoldMarks(config.marks(), cluster, store);
        this.nextLookNanos = config.clock().nanoTime();
    }

    /** Whether the gap covers every cluster that has replaced this one. Until then it must judge no key, and serve no read. */
    boolean isSettled() {
        return settled;
    }

    /** For a restored store, before its log begins. Every table is then searched, and every earlier key refused. */
    void begin() {
        List<Edit.Put> edits = new ArrayList<>();
        edits.add(Descent.of(store).adding(new Descent.Fork(cluster.getAsLong(), store.timeMillis())));
        EarlyKeys.Known early;
        try {
            edits.add(put(OTHERS_MARKS, hashOfOthersMarks()));
            othersDeletions().forEach(mark -> edits.add(DeletionMarks.seen(mark)));
            config.clock().sleep(EarlyKeys.TOLERANCE);
            early = EarlyKeys.allIn(config.marks());
        } catch (RuntimeException e) {
            throw new IllegalStateException("A restored node needs storage for its first start: " + e, e);
        }
        store.prepare(early.keys, early.coveredUntil, edits);
    }

    /** See {@link RaftLedger#takeOver}. If no other cluster has run meanwhile, it costs no search and refuses no key. */
    void takeOver(Ledger ledger, boolean haltRunning) {
        boolean replacing = store.restoredAtMillis() != 0
                || !fence.successorsOf(DataDirectory.name(cluster.getAsLong())).isEmpty();
        long began = currentMillis(ledger);
        if (replacing && !haltRunning) {
            fence.requireOthersStopped();
        }
        var _ = inheritance(); // A mark that cannot be read should refuse the takeover before that halts anyone.
        boolean halting = replacing && haltRunning;
        if (halting || hashOfOthersMarks() != number(OTHERS_MARKS)) {
            // Their clients resend here as soon as they halt, which is long before the takeover ends.
            long until = halting ? currentMillis(ledger) + LAST_KEYS_MILLIS : began;
            widenGap(ledger, gap -> gap.losingKeysUntil(until), List.of());
        }
        long fencedFrom = currentMillis(ledger);
        fence.shutOthersOut(replacing);

        long now = currentMillis(ledger);
        long marks = hashOfOthersMarks();
        List<Edit> edits = inheritance();
        edits.addAll(Takeover.of(ledger).edits());
        if (!halting && marks == number(OTHERS_MARKS)) {
            RaftLedger.await(ledger.propose(new Command(null, List.of(), edits)));
            return;
        }
        edits.add(put(OTHERS_MARKS, marks));
        long fencedBy = Math.max(fencedFrom, now - TakeoverFence.READS_LAST.toMillis());
        widenGap(
                ledger,
                gap -> gap.endingAt(now).losingKeysUntil(replacing ? fencedBy + LAST_KEYS_MILLIS : began),
                edits);
    }

    /** Starts a look at storage, if one is due. One thread calls this. */
    void pulse(Ledger ledger, boolean leads) {
        long nanos = config.clock().nanoTime();
        if (!fence.allowsReads()) { // A takeover may have come and been undone since storage last answered.
            settled = false;
            nextLookNanos = nanos;
        } else if (looking.isDone() && nanos - nextLookNanos >= 0) {
            nextLookNanos = nanos + LOOK_EVERY.toNanos();
            looking = CompletableFuture.runAsync(() -> look(ledger, leads), Engine.THREADS);
        }
    }

    private void look(Ledger ledger, boolean leads) {
        try {
            settle(ledger);
            if (leads && Gap.endOf(ledger) != 0 && !ledger.mayDeleteFiles()) {
                watchDeletions(ledger);
            }
        } catch (RuntimeException e) {
            if (complaints.tryAcquire()) {
                LOG.warn("Cannot keep up with the warehouse's other clusters, and will try again: {}", e.toString());
            }
        }
    }

    /** A cluster that runs though it has a new successor is back because the operator has undone that. */
    private void settle(Ledger ledger) {
        List<String> replacements = fence.replacements();
        // A node that has served without a break would have seen a notice.
        OptionalLong holder = settled ? OptionalLong.empty() : laterHolder();
        Map<String, Long> standIns =
                settled ? Map.of() : StandIns.of(DataDirectory.name(cluster.getAsLong()), config, fence::mayHaveServed);
        if (!uncovered(replacements, holder, standIns).isEmpty()) {
            settled = false;
            long back = currentMillis(ledger);
            // The rows are current now, and may show a restore that an empty node did not know of.
            List<byte[]> uncovered = uncovered(replacements, laterHolder(), standIns);
            if (!uncovered.isEmpty()) { // Otherwise this node had only lagged.
                // Storage's last word may be from before the notice.
                config.clock().sleep(TakeoverFence.CHANGES_LAST);
                fence.requireNotReplaced();
                List<Edit> edits = inheritance();
                edits.add(put(OTHERS_MARKS, hashOfOthersMarks()));
                uncovered.forEach(row -> edits.add(put(row, back)));
                widenGap(
                        ledger,
                        gap -> gap.endingAt(back).losingKeysUntil(back + TakeoverFence.CHANGES_LAST.toMillis()),
                        edits);
            }
        }
        settled = true;
    }

    /** A restored cluster has no warehouse to lose before its takeover. */
    private OptionalLong laterHolder() {
        boolean tookOver = Takeover.isRecorded(store.rows(), store.restoredAtMillis());
        return tookOver || store.restoredAtMillis() == 0 ? fence.laterHolder(tookOver) : OptionalLong.empty();
    }

    /**
     * The missing rows that would say that the gap covers this cluster's successors. Release 60f72f1d lists none. Once its notice is
     * deleted, its takeover shows in that a warehouse which this cluster held is another's, or among the {@link StandIns}.
     */
    private List<byte[]> uncovered(List<String> replacements, OptionalLong laterHolder, Map<String, Long> standIns) {
        List<byte[]> rows = new ArrayList<>();
        if (!replacements.isEmpty()) {
            rows.add(Gap.prefix()
                    .tag('s')
                    .fixed(cluster.getAsLong())
                    .text(String.join("", replacements))
                    .pack());
        }
        laterHolder.ifPresent(holder -> rows.add(
                Gap.prefix().tag('o').fixed(cluster.getAsLong()).fixed(holder).pack()));
        standIns.forEach((other, until) ->
                rows.add(Gap.prefix().tag('i').text(other).fixed(until).pack()));
        rows.removeIf(row -> number(row) != 0);
        return rows;
    }

    private void watchDeletions(Ledger ledger) {
        List<Edit> seen = othersDeletions().stream()
                .filter(mark -> DeletionMarks.reaches(mark, store, 0))
                .<Edit>map(DeletionMarks::seen)
                .toList();
        if (!seen.isEmpty()) {
            long now = currentMillis(ledger);
            widenGap(ledger, gap -> gap.doubtingFilesAt(Math.max(now, store.restoredAtMillis() + 1)), seen);
        }
    }

    private void widenGap(Ledger ledger, UnaryOperator<Gap> widen, List<Edit> more) {
        Verdict verdict;
        do {
            Gap gap = Gap.in(store.rows());
            Gap wider = widen.apply(gap);
            List<Edit> edits = new ArrayList<>(more);
            if (wider.keysMillis() != gap.keysMillis() || wider.endMillis() != gap.endMillis()) {
                EarlyKeys.Known early = fromStorage(() -> EarlyKeys.allIn(config.marks()));
                wider = wider.losingKeysUntil(early.coveredUntil);
                edits.addAll(LostKeys.listing(early.keys, wider));
            }
            edits.add(wider.put());
            verdict = RaftLedger.await(ledger.propose(new Command(null, List.of(gap.isUnchanged()), edits)));
        } while (verdict instanceof Verdict.Stale);
    }

    /** The others' holds, and that their deletions so far are known. */
    private List<Edit> inheritance() {
        List<Edit> edits = new ArrayList<>(fromStorage(holds::inheritance));
        othersDeletions().forEach(mark -> edits.add(DeletionMarks.seen(mark)));
        return edits;
    }

    private List<ClusterMark> othersDeletions() {
        return fromStorage(() -> DeletionMarks.unseenBy(store.rows(), config.marks())).stream()
                .filter(mark -> mark.cluster() != cluster.getAsLong())
                .toList();
    }

    private long hashOfOthersMarks() {
        return fromStorage(fence::hashOfOthersMarks);
    }

    /** By a new entry, since the last one may be from before a downtime. The rows are current afterwards. */
    private static long currentMillis(Ledger ledger) {
        RaftLedger.await(ledger.propose(new Command(null, List.of(), List.of())));
        if (ledger.possibleLagMillis() > 0) {
            throw new UnavailableException("The ledger's time may be behind. Check the voters' clocks, and try again");
        }
        return ledger.now();
    }

    private static <T> T fromStorage(Supplier<T> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            throw new UnavailableException("Cannot read what other clusters have left in the warehouse: " + e);
        }
    }

    private long number(byte[] key) {
        return new Unpacker(requireNonNullElse(store.rows().get(key), new byte[1])).number();
    }

    private static Edit.Put put(byte[] key, long number) {
        return new Edit.Put(key, new Packer().number(number).pack());
    }
}
