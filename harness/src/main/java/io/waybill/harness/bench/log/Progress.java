package io.waybill.harness.bench.log;

/** Counts so far in a run. */
public record Progress(long commits, long loads, long inFlight, long gaveUp, long breaches) {
    public static final Progress NONE = new Progress(0, 0, 0, 0, 0);

    public Progress plus(Progress other) {
        return new Progress(
                commits + other.commits,
                loads + other.loads,
                inFlight + other.inFlight,
                gaveUp + other.gaveUp,
                breaches + other.breaches);
    }

    /** A line that gives the rates since an earlier count. */
    public String since(Progress earlier, double seconds) {
        return "%,7.0f commits/s %,7.0f loads/s %,7d in flight %,7d gave up %,4d broken promises"
                .formatted(
                        (commits - earlier.commits) / seconds,
                        (loads - earlier.loads) / seconds,
                        inFlight,
                        gaveUp,
                        breaches);
    }
}
