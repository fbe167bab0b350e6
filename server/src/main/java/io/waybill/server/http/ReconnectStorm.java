package io.waybill.server.http;

import java.time.Duration;

/**
 * Says when one event loop must refuse requests unread, and runs on that loop. A client that times out comes back at once
 * on a new connection. Enough of them keep the loop behind for ever, so that no request reaches its owner's line in time
 * to be refused there. So each hang-up at a loop that is behind sends two requests away, which drains the crowd.
 */
final class ReconnectStorm {
    private static final long LATELY_NANOS = Duration.ofSeconds(2).toNanos();
    /** So few are no storm, and a pause during which they left should cost the others nothing. */
    private static final int HANG_UPS_IGNORED = 32;

    private static final int REFUSALS_FOR_HANG_UP = 2;
    private static final int MOST_OWED = 1024;

    private boolean wasLatelyBehind;
    private long behindAt;
    private long hangUps;
    private int refusalsOwed;

    void noteLoop(boolean isBehind, long now) {
        behindAt = isBehind ? now : behindAt;
        wasLatelyBehind = isBehind || (wasLatelyBehind && now - behindAt < LATELY_NANOS);
        if (!wasLatelyBehind) {
            hangUps = 0;
            refusalsOwed = 0;
        }
    }

    void noteHangUp() {
        if (wasLatelyBehind && ++hangUps > HANG_UPS_IGNORED) {
            refusalsOwed = Math.min(MOST_OWED, refusalsOwed + REFUSALS_FOR_HANG_UP);
        }
    }

    /** Whether to refuse the request that has just arrived. */
    boolean refusesNext() {
        boolean isOwed = refusalsOwed > 0;
        refusalsOwed -= isOwed ? 1 : 0;
        return isOwed;
    }
}
