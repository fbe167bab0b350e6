package io.waybill.server.routing;

import static io.waybill.protocol.Ownership.FULL_WEIGHT;

import java.time.Duration;

/**
 * The weight that a node asks for, and the figures by which the other nodes compare themselves with it.
 *
 * @param seconds for how long the node has served
 * @param delayNanos how long its {@link Canary} takes, or 0 if it has none
 * @param millicores the CPU that its process uses, in thousandths of a core
 * @param fullness the part of its cores that is taken, by it or by others. It is 1 only while its work waits for them, and 0 if it does not say
 */
record Load(int weight, int seconds, long delayNanos, int millicores, double fullness) {
    static final Load NEW = new Load(FULL_WEIGHT, 0, 0, 0, 0);

    private static final Duration LONG_PAUSE = Duration.ofSeconds(2);

    /** The fullness of a node whose cores are all taken, but that gets one when it needs one. */
    static final double ALMOST_SHORT = 0.99;

    boolean isShort() {
        return fullness > ALMOST_SHORT;
    }

    /** A node that wakes from a pause may answer a ping before its next tick has taken the pause into account. */
    Load overdueBy(long nanos) {
        return new Load(
                nanos > LONG_PAUSE.toNanos() ? 0 : weight,
                seconds,
                delayNanos + Math.max(0, nanos),
                millicores,
                fullness);
    }
}
