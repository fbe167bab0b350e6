package io.waybill.server.metrics;

/**
 * What became of some commit requests.
 *
 * @param commits those that landed
 * @param longestWaitMs from a writer's first attempt to its latest answer, through any conflicts
 */
public record Tally(long commits, long conflicts, long replays, long longestWaitMs) {
    static final Tally NONE = new Tally(0, 0, 0, 0);

    static Tally of(Outcome outcome, long waitMillis) {
        return new Tally(
                outcome == Outcome.OK ? 1 : 0,
                outcome == Outcome.CONFLICT ? 1 : 0,
                outcome == Outcome.REPLAYED ? 1 : 0,
                waitMillis);
    }

    Tally plus(Tally other) {
        return new Tally(
                commits + other.commits,
                conflicts + other.conflicts,
                replays + other.replays,
                Math.max(longestWaitMs, other.longestWaitMs));
    }

    long attempts() {
        return commits + conflicts + replays;
    }
}
