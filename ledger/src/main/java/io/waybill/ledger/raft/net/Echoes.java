package io.waybill.ledger.raft.net;

import static io.waybill.ledger.raft.MachineClock.REAL_TIME;

import io.waybill.ledger.raft.Member;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether large messages get to one peer and back. An echo has a connection of its own and waits for no disk,
 * storage or queue, so a peer that is only slow still returns it. The answer also says how the peer's own echoes fare,
 * since those use a connection that was opened the other way.
 *
 * <p>An echo speaks only for messages of its size. Most are as large as what has been sent since the last, so that they
 * leave a narrow link to the work. A full one now and then finds a cut before any work meets it. When one fails, all
 * echoes from and to that node are full for a moment, or each link would wait out the same fault in its turn.
 */
final class Echoes {
    private static final Logger LOG = LoggerFactory.getLogger(Echoes.class);

    private static final int FLAG_BYTES = 3;

    /** Another message may have a longer header than an echo. */
    private static final int HEADER_BYTES = 50;

    /** More than an Ethernet frame, which small messages can fill together. */
    private static final int FRAME_BYTES = 2_000;

    /** More than a jumbo frame, and less than what TCP sends before it waits for an acknowledgement. */
    private static final int FULL_BYTES = 10_000;

    /** More than any IP packet. */
    private static final int MOST_BYTES = 66_000;

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration PAUSE_IN_DOUBT = Duration.ofMillis(100);
    private static final Duration BETWEEN_FULL_ONES = Duration.ofSeconds(30);

    /** An answer begins with two flags and a set of lacks. No refusal's text has this byte. */
    private static final byte YES = 1;

    /** In the second flag: some echo has begun to fail. */
    private static final byte MAYBE = 2;

    /** Among the lacks, of which release 0.5.0 reports none: the peer cannot write a mark. */
    static final int LACKS_MARKS = 1;

    /** Among the lacks: the peer reaches no majority of voters that can. */
    static final int LACKS_QUORUM = 2;

    /** Among the lacks: the peer lacks a quorum, and is cut from a voter. */
    static final int LACKS_LINKS = 4;

    final Member peer;

    private final Member self;
    private final Network network;
    private final LongAccumulator largestSent = new LongAccumulator(Math::max, FLAG_BYTES);
    private final LongAdder allSent = new LongAdder();
    private boolean underWay;
    private long nextAt = REAL_TIME.nanoTime();
    private long fullAt = nextAt - BETWEEN_FULL_ONES.toNanos();
    private Duration fullTook = Duration.ZERO;
    private boolean peerSuspects;
    private long failures;
    private long failingSince;
    private volatile boolean suspect;
    private volatile boolean lost;
    private volatile boolean lostByPeer;
    private volatile boolean peerIsStranded;
    private volatile int peerLacks;

    Echoes(Member self, Member peer, Network network) {
        this.self = self;
        this.peer = peer;
        this.network = network;
    }

    static CompletableFuture<byte[]> answer(
            byte[] echo, boolean ownAreLost, boolean stranded, boolean suspects, int lacks) {
        echo[0] = ownAreLost ? YES : 0;
        echo[1] = stranded ? YES : suspects ? MAYBE : 0;
        if (echo.length >= FLAG_BYTES) { // Those of 0.5.0 may be shorter.
            echo[2] = (byte) lacks;
        }
        return CompletableFuture.completedFuture(echo);
    }

    /** Whether they fail, but have not for long enough to be lost. */
    boolean areSuspect() {
        return suspect;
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

    boolean show(int lack) {
        return (peerLacks & lack) != 0;
    }

    /** Whether the peer is within reach, and has not reported this lack. */
    boolean showNo(int lack) {
        return !showACut() && !show(lack);
    }

    /** @param isWork false for heartbeats and the like, which never pile up */
    void growTo(int bytes, boolean isWork) {
        largestSent.accumulate(bytes + HEADER_BYTES);
        if (isWork) {
            allSent.add(bytes + HEADER_BYTES);
        }
    }

    /** @param suspects whether this node's echoes to any peer are suspect */
    void pulse(boolean suspects) {
        if (begin()) {
            long sentAt = REAL_TIME.nanoTime();
            int bytes = nextSize(sentAt, suspects);
            var _ = network.call(peer, Topic.ECHO, new byte[bytes], patience().toMillis())
                    .whenComplete((answer, _) -> {
                        if (answer == null) {
                            largestSent.accumulate(bytes);
                            network.hangUp(peer, Topic.ECHO.lane);
                        }
                        end(sentAt, bytes, answer);
                    });
        }
    }

    private synchronized boolean begin() {
        boolean due = !underWay && REAL_TIME.nanoTime() - nextAt >= 0;
        underWay |= due;
        return due;
    }

    private synchronized int nextSize(long now, boolean suspects) {
        long bytes = Math.max(largestSent.getThenReset(), Math.min(allSent.sumThenReset(), FRAME_BYTES));
        boolean inDoubt = suspects || peerSuspects || showAPoorLeader();
        boolean isFull = now - fullAt >= (inDoubt ? PAUSE : BETWEEN_FULL_ONES).toNanos();
        return Math.clamp(bytes, isFull ? FULL_BYTES : FLAG_BYTES, MOST_BYTES);
    }

    /**
     * A further try has to connect first. Two short ones find a cut quickly. Those that may end it wait longer, since a
     * handshake and TCP's slow start both ways can take a distant peer nine round trips. So do all on a link that is
     * known to be slow.
     */
    private synchronized Duration patience() {
        Duration silence = network.longestSilence();
        long usual = fullTook.multipliedBy(3).dividedBy(silence);
        return silence.multipliedBy(failures < 2 ? Math.clamp(usual + 1, failures + 1, 5) : 5);
    }

    private synchronized void end(long sentAt, int bytes, byte @Nullable [] answer) {
        long now = REAL_TIME.nanoTime();
        if (answer != null && bytes >= FULL_BYTES) {
            fullTook = Duration.ofNanos(now - sentAt);
            // One that follows a failure may have waited for the fault to end, so the next measures the link again.
            fullAt = failures == 0 ? now : now - BETWEEN_FULL_ONES.toNanos();
        }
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
        suspect = answer == null && !lost;
        if (answer != null) {
            lostByPeer = answer[0] == YES;
            peerIsStranded = answer[1] == YES;
            peerSuspects = answer[1] == MAYBE;
            peerLacks = answer[2];
        }
        nextAt = now + (answer == null || peerSuspects || showAPoorLeader() ? PAUSE_IN_DOUBT : PAUSE).toNanos();
        underWay = false;
    }
}
