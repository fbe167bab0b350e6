package io.waybill.ledger.raft.net;

import static io.waybill.ledger.raft.MachineClock.REAL_TIME;

import io.waybill.ledger.raft.Member;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether large messages get to one peer and back. An echo has a connection of its own and waits for no disk,
 * storage or queue, so a peer that is only slow still returns it. The answer also says how the peer's own echoes fare,
 * since those use a connection that was opened the other way.
 */
final class Echoes {
    private static final Logger LOG = LoggerFactory.getLogger(Echoes.class);

    /** More than a jumbo frame, and less than what TCP sends before it waits for an acknowledgement. */
    private static final int LEAST_BYTES = 10_000;

    /** More than any IP packet. */
    private static final int MOST_BYTES = 66_000;

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration PAUSE_IN_DOUBT = Duration.ofMillis(100);

    /** An answer begins with two flags. No refusal's text has this byte. */
    private static final byte YES = 1;

    final Member peer;

    private final Member self;
    private final Network network;
    private final AtomicInteger nextBytes = new AtomicInteger(LEAST_BYTES);
    private boolean underWay;
    private long nextAt = REAL_TIME.nanoTime();
    private long failures;
    private long failingSince;
    private volatile boolean lost;
    private volatile boolean lostByPeer;
    private volatile boolean peerIsStranded;

    Echoes(Member self, Member peer, Network network) {
        this.self = self;
        this.peer = peer;
        this.network = network;
    }

    static CompletableFuture<byte[]> answer(byte[] echo, boolean ownAreLost, boolean stranded) {
        echo[0] = ownAreLost ? YES : 0;
        echo[1] = stranded ? YES : 0;
        return CompletableFuture.completedFuture(echo);
    }

    boolean areLost() {
        return lost;
    }

    boolean showACut() {
        return lost || lostByPeer;
    }

    /** Whether the peer is cut from this node, or from a majority. */
    boolean showAPoorLeader() {
        return showACut() || peerIsStranded;
    }

    /** An echo speaks only for messages of its size, so it is as large as any since the last that returned. */
    void growTo(int bytes) {
        if (bytes > LEAST_BYTES) {
            nextBytes.accumulateAndGet(Math.min(bytes, MOST_BYTES), Math::max);
        }
    }

    void pulse() {
        if (begin()) {
            long sentAt = REAL_TIME.nanoTime();
            int bytes = nextBytes.getAndSet(LEAST_BYTES);
            var _ = network.call(peer, Topic.ECHO, new byte[bytes], patience().toMillis())
                    .whenComplete((answer, _) -> {
                        if (answer == null) {
                            growTo(bytes);
                            network.hangUp(peer, Topic.ECHO.lane);
                        }
                        end(sentAt, answer);
                    });
        }
    }

    private synchronized boolean begin() {
        boolean due = !underWay && REAL_TIME.nanoTime() - nextAt >= 0;
        underWay |= due;
        return due;
    }

    /**
     * A further try has to connect first. Two short ones find a cut quickly. Those that may end it wait longer, since a
     * handshake and TCP's slow start both ways can take a distant peer nine round trips.
     */
    private synchronized Duration patience() {
        return network.longestSilence().multipliedBy(failures < 2 ? failures + 1 : 5);
    }

    private synchronized void end(long sentAt, byte @Nullable [] answer) {
        long now = REAL_TIME.nanoTime();
        if (failures == 0) {
            failingSince = sentAt;
        }
        failures = answer == null ? failures + 1 : 0;
        // One failure may be that of a single connection, or come from a pause of this process.
        boolean lasts = failures > 1
                && now - failingSince >= 3 * network.longestSilence().toNanos();
        if (lasts && !lost) {
            LOG.warn(
                    "Node {} gets no echo from {}, which is down or cut off, or loses large packets",
                    self.id(),
                    peer.id());
        }
        lost = answer == null && (lost || lasts);
        if (answer != null) {
            lostByPeer = answer[0] == YES;
            peerIsStranded = answer[1] == YES;
        }
        nextAt = now + (answer == null || showAPoorLeader() ? PAUSE_IN_DOUBT : PAUSE).toNanos();
        underWay = false;
    }
}
