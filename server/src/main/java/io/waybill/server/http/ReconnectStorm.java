package io.waybill.server.http;

import java.time.Duration;

/**
 * Says when one event loop must refuse requests unread, and runs on that loop. A client that times out comes back at once
 * on a new connection. Enough of them keep the loop behind for ever, so that none can be refused from a line in time.
 * So each hang-up at a loop that stays behind sends two newly connected clients away, which drains the crowd.
 */
final class ReconnectStorm {
    private static final long LATELY_NANOS = Duration.ofSeconds(2).toNanos();
    /** A pause makes one round long, and the hang-ups that piled up during it another. A storm goes on. */
    private static final int LONG_ROUNDS_IGNORED = 2;
    /** So few are no storm. */
    private static final int HANG_UPS_IGNORED = 32;

    private static final int REFUSALS_FOR_HANG_UP = 2;
    private static final int MOST_OWED = 1024;

    private long longRounds;
    private long behindAt;
    private long hangUps;
    private int refusalsOwed;

    void noteLoop(boolean isBehind, long now) {
        if (isBehind) {
            behindAt = now;
            longRounds++;
        } else if (now - behindAt >= LATELY_NANOS) {
            longRounds = 0;
            hangUps = 0;
            refusalsOwed = 0;
        }
    }

    void noteHangUp() {
        if (longRounds > LONG_ROUNDS_IGNORED && ++hangUps > HANG_UPS_IGNORED) {
            refusalsOwed = Math.min(MOST_OWED, refusalsOwed + REFUSALS_FOR_HANG_UP);
        }
    }

    /** Whether to refuse the request that has just arrived, which is its connection's first. */
    boolean refusesNext() {
        boolean isOwed = refusalsOwed > 0;
        refusalsOwed -= isOwed ? 1 : 0;
        return isOwed;
    }
}
