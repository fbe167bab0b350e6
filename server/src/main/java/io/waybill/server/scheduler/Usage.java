package io.waybill.server.scheduler;

/**
 * What one principal has asked of a node, since the node began to count for it. It forgets a principal that has long been idle.
 *
 * @param principal empty on a cluster without authentication
 * @param costNanos the estimate of CPU by which principals share the node
 * @param bytes of requests' and replies' bodies
 */
public record Usage(String principal, long served, long refused, long costNanos, long bytes) {
    static final class Tally {
        long served;
        long refused;
        long costNanos;
        long bytes;

        Usage of(String principal) {
            return new Usage(principal, served, refused, costNanos, bytes);
        }
    }
}
