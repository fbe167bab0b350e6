package io.waybill.ledger.raft.guard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both ends of a leader's requests for marks, which open the {@link CommitGate}. */
public final class Marking {
    private static final Logger LOG = LoggerFactory.getLogger(Marking.class);
    private static final long TIMEOUT_MILLIS = 10_000;
    private static final long RETRY_MILLIS = 100;
    private static final long STALL_NANOS = MILLISECONDS.toNanos(2000);

    private final MachineClock clock;
    private final Engine engine;
    private final Network network;
    private final DiskGuard guard;
    private final Marks marks;
    private final Runnable fence;
    private final Set<PeerId> asked = ConcurrentHashMap.newKeySet();
    private final RateLimiter complaints = RateLimiter.create(1.0 / 30);
    private long firstWaiting;
    private long waitingSince;
    private volatile boolean stalled;

    /** @param fence throws if this cluster may have been replaced */
    public Marking(MachineClock clock, Engine engine, Network network, DiskGuard guard, Marks marks, Runnable fence) {
        this.clock = clock;
        this.engine = engine;
        this.network = network;
        this.guard = guard;
        this.marks = marks;
        this.fence = fence;
    }

    public void serve(Dispatcher dispatcher) {
        engine.gate().onLag(this::ask);
        dispatcher.answer(
                Topic.MARK,
                (_, body) ->
                        CompletableFuture.supplyAsync(() -> leave(LogIds.read(new Unpacker(body))), Engine.THREADS));
    }

    /** Whether entries have waited so long that the leader should append no more, since they are held in memory. */
    public boolean isStalled() {
        return stalled;
    }

    /** The last voter has from one call to the next to make a tick's marks needless. */
    public void pulse() {
        long first = engine.gate().firstWaiting();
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

    private void ask() {
        engine.gate().wantedMarks().forEach((voter, entry) -> {
            if (asked.add(voter)) {
                byte[] request = LogIds.write(entry, new Packer()).pack();
                var _ = network.call(Peers.member(voter.getEndpoint()), Topic.MARK, request, TIMEOUT_MILLIS)
                        .whenCompleteAsync((_, failure) -> answered(voter, entry, failure == null), Engine.THREADS);
            }
        });
    }

    private void answered(PeerId voter, LogId entry, boolean stored) {
        if (stored) {
            engine.gate().marked(voter, entry);
            asked.remove(voter);
            ask();
        } else {
            CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS).execute(() -> asked.remove(voter));
        }
    }

    /** An earlier term's entry could lower the mark. */
    private byte[] leave(LogId entry) {
        if (!guard.mayFollow() || engine.term() != entry.getTerm() || !engine.holds(entry)) {
            throw new UnavailableException("This node does not hold that entry, or has passed its term");
        }
        marks.leave(entry, engine.roster().all());
        fence.run();
        return new byte[0];
    }
}
