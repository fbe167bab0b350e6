package io.waybill.blob;

import io.vertx.core.MultiMap;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * How badly the service behaves on purpose: a log-normal delay on every request, a share of requests that fail
 * with no effect, and a share that take effect and then lose their connection.
 *
 * @param maxRate the reads a second, and the writes, above which it says SlowDown, or 0 for no limit
 * @param maxVersions the versions that a name may have, and the delete markers that a listing may pass, or 0 for a bucket
 *     without versioning
 */
public record Conditions(
        double medianMs, double p99Ms, double failureRate, double lostReplyRate, int maxRate, int maxVersions) {
    public static final Conditions HEALTHY = new Conditions(0, 0, 0, 0);

    private static final List<String> NAMES =
            List.of("median-ms", "p99-ms", "failure-rate", "lost-reply-rate", "max-rate", "max-versions");
    private static final double STANDARD_DEVIATIONS_AT_P99 = 2.326;

    public Conditions {
        if (!(medianMs >= 0 && p99Ms >= medianMs && Double.isFinite(p99Ms)) || (medianMs == 0 && p99Ms > 0)) {
            throw new IllegalArgumentException("median-ms and p99-ms must both be 0, or have 0 < median-ms <= p99-ms");
        }
        if (!(failureRate >= 0 && failureRate <= 1 && lostReplyRate >= 0 && lostReplyRate <= 1)) {
            throw new IllegalArgumentException("failure-rate and lost-reply-rate must be from 0 to 1");
        }
        if (maxRate < 0 || maxVersions < 0) {
            throw new IllegalArgumentException("max-rate and max-versions must not be negative");
        }
    }

    public Conditions(double medianMs, double p99Ms, double failureRate, double lostReplyRate) {
        this(medianMs, p99Ms, failureRate, lostReplyRate, 0, 0);
    }

    static Conditions parse(MultiMap query) {
        if (!NAMES.containsAll(query.names())) {
            throw new IllegalArgumentException("The settings are %s, but got %s".formatted(NAMES, query.names()));
        }
        double medianMs = number(query, "median-ms", 0);
        return new Conditions(
                medianMs,
                number(query, "p99-ms", medianMs),
                number(query, "failure-rate", 0),
                number(query, "lost-reply-rate", 0),
                limit(query, "max-rate"),
                limit(query, "max-versions"));
    }

    long drawDelayMs(RandomGenerator random) {
        if (medianMs == 0) {
            return 0;
        }
        return Math.round(medianMs * Math.pow(p99Ms / medianMs, random.nextGaussian() / STANDARD_DEVIATIONS_AT_P99));
    }

    private static int limit(MultiMap query, String name) {
        return query.contains(name) ? Integer.parseInt(query.get(name)) : 0;
    }

    private static double number(MultiMap query, String name, double absent) {
        String text = query.get(name);
        return text == null ? absent : Double.parseDouble(text);
    }
}
