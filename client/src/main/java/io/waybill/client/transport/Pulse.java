package io.waybill.client.transport;

import java.time.Duration;

/**
 * Says when a node's silence is worth a probe: once it has lasted longer than that node's answers lately take. With a fixed time,
 * every call that waits at a full node would bring it further requests, and a connection for them. See journal/connections-in-a-backlog.md.
 */
final class Pulse {
    private static final long SHORTEST_SILENCE_NANOS = Duration.ofMillis(200).toNanos();
    /** However slow a node has been, its failure is noticed only this much later. */
    private static final long LONGEST_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int ANSWERS_REMEMBERED = 8;

    private long heardAtNanos;
    private long usualNanos;

    Pulse(long nowNanos) {
        heardAtNanos = nowNanos - LONGEST_SILENCE_NANOS;
    }

    synchronized void answeredProbe(long nowNanos) {
        heardAtNanos = nowNanos;
    }

    synchronized void answeredCall(long sentNanos, long nowNanos) {
        heardAtNanos = nowNanos;
        // One long wait, as for a turn, says little about the next.
        usualNanos += (Math.min(nowNanos - sentNanos, 2 * LONGEST_SILENCE_NANOS) - usualNanos) / ANSWERS_REMEMBERED;
    }

    synchronized boolean isSilent(long nowNanos) {
        return nowNanos - heardAtNanos >= Math.max(SHORTEST_SILENCE_NANOS, Math.min(usualNanos, LONGEST_SILENCE_NANOS));
    }
}
