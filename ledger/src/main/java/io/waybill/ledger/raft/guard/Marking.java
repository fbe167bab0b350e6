package io.waybill.ledger.raft.guard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.engine.CommitGate;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.LogIds;
import io.waybill.ledger.raft.engine.Peers;
import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both ends of a leader's requests for marks, which open the {@link CommitGate}. */
public final class Marking {
    private static final Logger LOG = LoggerFactory.getLogger(Marking.class);
    private static final long TIMEOUT_MILLIS = 10_000;
    private static final long RETRY_MILLIS = 100;
    private static final long STALL_NANOS = MILLISECONDS.toNanos(2000);

    /** Marks overlap, so that an entry waits for one write and not also for the rest of another. The rounds set their rate. */
    private static final int MAX_OVERLAP = CommitMarks.LANES;

    /** Marks count as in use for so long after the last request. */
    private static final long IN_USE_NANOS = MILLISECONDS.toNanos(100);

    /** A failed mark counts for so long. A node that nobody asks again would otherwise never be cleared. */
    private static final long FAILURE_NANOS = MILLISECONDS.toNanos(TIMEOUT_MILLIS);

    /** The requests that one voter has yet to answer. */
    private static final class Asked {
        int unanswered;
        LogId highest = new LogId();
    }

    private final MachineClock clock;
    private final Engine engine;
    private final Network network;
    private final DiskGuard guard;
    private final Marks marks;
    private final Runnable fence;
    private final Map<PeerId, Asked> asked = new HashMap<>();
    private final AtomicBoolean lookingAgain = new AtomicBoolean();
    private final RateLimiter complaints = RateLimiter.create(1.0 / 30);
    private long firstWaiting;
    private long waitingSince;
    private volatile boolean stalled;
    private volatile long failsUntil;
    private volatile long inUseUntil;

    /** @param fence throws if this cluster may have been replaced */
    public Marking(MachineClock clock, Engine engine, Network network, DiskGuard guard, Marks marks, Runnable fence) {
        this.clock = clock;
        this.engine = engine;
        this.network = network;
        this.guard = guard;
        this.marks = marks;
        this.fence = fence;
        this.failsUntil = clock.nanoTime();
        this.inUseUntil = failsUntil;
    }

    public void serve(Dispatcher dispatcher) {
        engine.gate().onWait(this::askIfNeeded);
        dispatcher.answer(Topic.MARK, (_, body) -> beginToLeave(LogIds.read(new Unpacker(body))));
    }

    /** Whether entries have waited so long that the leader should append no more, since they are held in memory. */
    public boolean isStalled() {
        return stalled;
    }

    /** Whether this node leads, and its entries have lately waited for marks. */
    public boolean isInUse() {
        return clock.nanoTime() - inUseUntil < 0;
    }

    /** Whether this node's disk is trusted, and storage has not just refused its mark. */
    public boolean canMark() {
        return guard.isTrusted() && clock.nanoTime() - failsUntil >= 0;
    }

    /** The last voter has from one call to the next to make a tick's marks needless. */
    public void pulse() {
        long first = engine.gate().firstWaiting();
        if (engine.gate().lacksBasis()) {
            ask();
        }
        if (first == 0 || first != firstWaiting) {
            firstWaiting = first;
            waitingSince = clock.nanoTime();
        } else {
            ask();
        }
        stalled = clock.nanoTime() - waitingSince > STALL_NANOS;
        if (stalled && complaints.tryAcquire()) {
            LOG.warn("Commits wait: no majority of the voters has written its mark to storage");
        }
    }

    /** While entries wait for a voter, it looks again after each grace, since nothing else tells of one that stays silent. */
    private void askIfNeeded() {
        if (engine.gate().needsMarks()) {
            ask();
        } else if (engine.gate().firstWaiting() != 0 && !stalled && !lookingAgain.getAndSet(true)) {
            CompletableFuture.delayedExecutor(CommitGate.GRACE.toNanos(), NANOSECONDS, Engine.THREADS)
                    .execute(() -> {
                        lookingAgain.set(false);
                        askIfNeeded();
                    });
        }
    }

    private void ask() {
        engine.gate().wantedMarks().forEach((voter, entry) -> {
            if (mayAsk(voter, entry)) {
                var _ = request(voter, entry).whenComplete((_, failure) -> answered(voter, entry, failure == null));
            }
        });
    }

    private CompletableFuture<byte[]> request(PeerId voter, LogId entry) {
        return voter.getEndpoint().equals(engine.node().getServerId().getEndpoint())
                ? beginToLeave(entry)
                : network.call(
                        Peers.member(voter.getEndpoint()),
                        Topic.MARK,
                        LogIds.write(entry, new Packer()).pack(),
                        TIMEOUT_MILLIS);
    }

    private CompletableFuture<byte[]> beginToLeave(LogId entry) {
        return CompletableFuture.supplyAsync(() -> leave(entry), Engine.THREADS);
    }

    private synchronized boolean mayAsk(PeerId voter, LogId entry) {
        Asked before = asked.computeIfAbsent(voter, _ -> new Asked());
        boolean may =
                before.unanswered == 0 || (before.unanswered < MAX_OVERLAP && !LogIds.reaches(before.highest, entry));
        if (may) {
            before.unanswered++;
            before.highest = entry;
            inUseUntil = clock.nanoTime() + IN_USE_NANOS;
        }
        return may;
    }

    private void answered(PeerId voter, LogId entry, boolean stored) {
        if (stored) {
            engine.gate().marked(voter, entry);
            release(voter);
            askIfNeeded();
        } else {
            CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS).execute(() -> release(voter));
        }
    }

    private synchronized void release(PeerId voter) {
        asked.computeIfPresent(voter, (_, before) -> --before.unanswered == 0 ? null : before);
    }

    /** An earlier term's entry could lower the mark. */
    private byte[] leave(LogId entry) {
        if (!guard.mayFollow() || engine.term() != entry.getTerm() || !engine.holds(entry)) {
            throw new UnavailableException("This node does not hold that entry, or has passed its term");
        }
        try {
            marks.leave(entry);
            fence.run();
        } catch (RuntimeException e) {
            failsUntil = clock.nanoTime() + FAILURE_NANOS;
            throw e;
        }
        failsUntil = clock.nanoTime();
        return new byte[0];
    }
}
