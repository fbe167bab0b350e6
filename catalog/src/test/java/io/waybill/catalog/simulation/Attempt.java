package io.waybill.catalog.simulation;

import io.waybill.catalog.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** One request, which may be sent many times, and what is known about it so far. */
final class Attempt {
    /** The field of a snapshot's summary that holds the number of the attempt that made it. */
    static final String NUMBER = "simulation.attempt";

    /** Something that a client wants done once, however many attempts that takes. */
    static final class Goal {
        /** Null unless it is a run, which is wanted once on each branch, and again after a rollback past it. */
        final Run run;

        final List<Landing> landings = new ArrayList<>();

        Goal() {
            this(null);
        }

        Goal(Run run) {
            this.run = run;
        }
    }

    /**
     * @param snapshotIds those that it added to its first table
     * @param version that table as it left it, or null if the table has no name then
     */
    record Landing(int index, long atMillis, List<Long> snapshotIds, Version version) {}

    /** What a final reply says. Repeats must agree on all of it. */
    record Answer(int status, String errorType, String snapshotId) {}

    final int number;
    final Goal goal;
    final Request request;
    final List<Intent> intents;
    final long madeAtMillis;

    /** The log's last index when it was made. */
    final int madeAt;

    Landing landing;
    Answer answer;
    long answeredAtMillis;
    int answeredAt;

    /** Whether a restore has gone back to a backup that need not have its outcome. */
    boolean mayBeLost;

    Attempt(int number, Goal goal, Request request, List<Intent> intents, long madeAtMillis, int madeAt) {
        this.number = number;
        this.goal = goal;
        this.request = request;
        this.intents = intents;
        this.madeAtMillis = madeAtMillis;
        this.madeAt = madeAt;
    }

    String key() {
        return request.caller().key();
    }

    List<Intent.Write> writes() {
        return intents.stream()
                .filter(Intent.Write.class::isInstance)
                .map(Intent.Write.class::cast)
                .toList();
    }

    /** Forgets what became of it after a backup's position. */
    void restoreTo(int index) {
        mayBeLost |= answer == null || answeredAt > index;
        landing = landing != null && landing.index <= index ? landing : null;
        goal.landings.removeIf(it -> it.index > index);
    }

    /** Whether Iceberg's client deletes the files that it wrote when it gets this status. */
    static boolean causesCleanUp(int status) {
        return Set.of(400, 401, 403, 404, 409).contains(status);
    }

    @Override
    public String toString() {
        return "#%d %s %s%s%s"
                .formatted(
                        number,
                        request.operation(),
                        request.name(),
                        key() == null ? " (no key)" : "",
                        goal.run == null ? "" : " (" + goal.run + ")");
    }
}
