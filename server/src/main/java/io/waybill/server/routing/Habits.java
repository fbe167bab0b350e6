package io.waybill.server.routing;

import io.waybill.catalog.Caller;
import java.time.Duration;

/** What {@link Admission} has lately seen of one client: how much it reads, and how soon it hangs up. */
final class Habits {
    /** Under clients' usual timeouts, but long, since a stock client has five retries of a 429 at best. */
    private static final long LONGEST_WAIT = Duration.ofSeconds(4).toNanos();
    /** Longer than a collector's pause, which should cost nobody a refusal. */
    static final long SHORTEST_WAIT = Duration.ofMillis(200).toNanos();

    private static final long HANG_UP_REMEMBERED = Duration.ofSeconds(30).toNanos();
    private static final long READS_REMEMBERED = Duration.ofSeconds(2).toNanos();
    private static final int UUID_LENGTH = 36;

    private double reads;
    private long seenAt;
    private long patience = LONGEST_WAIT;
    private long hungUpAt;

    /** An identity is a UUID, to which our client adds its thread, or else an address, whose port a timeout changes. */
    static String clientOf(Caller caller) {
        String identity = caller.client();
        int port = identity.lastIndexOf(':');
        return identity.substring(0, port >= 0 ? port : Math.min(identity.length(), UUID_LENGTH));
    }

    /** Returns its recent reads. A change clears them, so that the loads which lead to commits go before a flood. */
    synchronized double count(boolean isChange, long now) {
        reads = isChange ? 0 : 1 + reads * Math.exp(-Math.abs((double) (now - seenAt)) / READS_REMEMBERED);
        seenAt = now;
        return reads;
    }

    /** A timeout costs a new connection and is retried at once, whereas a refusal is cheap and sends its client away. */
    synchronized void hungUp(long sentAt, long now) {
        patience = Math.clamp((now - sentAt) / 2, SHORTEST_WAIT, LONGEST_WAIT);
        hungUpAt = now;
    }

    synchronized long patience(long now) {
        return now - hungUpAt < HANG_UP_REMEMBERED ? patience : LONGEST_WAIT;
    }
}
