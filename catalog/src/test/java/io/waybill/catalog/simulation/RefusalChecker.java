package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Promise.PROGRESS;
import static io.waybill.catalog.simulation.Promise.REFUSAL_IS_FINAL;
import static io.waybill.catalog.simulation.Promise.SAVED;
import static io.waybill.catalog.simulation.ReplyChecker.DAY_MILLIS;

import io.waybill.catalog.simulation.Attempt.Answer;
import io.waybill.protocol.Problem;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Checks that a refusal has a real cause, and that a client which believes it comes to no harm. */
record RefusalChecker(World world, Truth truth) {
    void check(Attempt attempt, Answer answer, String message) {
        if (Attempt.causesCleanUp(answer.status())) {
            REFUSAL_IS_FINAL.check(attempt.landing == null, "%s had landed, and got %s", attempt, message);
        }
        if (attempt.answer != null) {
            return; // A replay says what was true at first.
        }
        if (Attempt.causesCleanUp(answer.status())) {
            REFUSAL_IS_FINAL.check(
                    attempt.writes().stream().noneMatch(write -> addsALiveFile(attempt, write, answer.status())),
                    "%s adds a live file, and got %s",
                    attempt,
                    message);
        }
        if (answer.status() == 400) {
            PROGRESS.check(isAtFault(attempt, message), "%s is well formed, and got %s", attempt, message);
        }
        if (!attempt.writes().isEmpty() && isAtFault(attempt, message)) {
            world.coverage.add("missing file in " + attempt.request.operation());
        }
        if (answer.errorType().equals(Problem.ALREADY_COMMITTED.type())) {
            SAVED.check(hasLanded(attempt), "%s has not landed, and got %s", attempt, message);
        }
        if (answer.status() == 422 && attempt.goal.run != null) {
            PROGRESS.check(
                    !isPlainRerun(attempt) || (message.contains("the table was replaced") && isReplaced(attempt)),
                    "%s should be done or land again, and got %s",
                    attempt,
                    message);
        }
    }

    /**
     * Whether one of its files was live all the while since it was made. A conflict concerns only its own branch, and a
     * sink needs its conflict to go and look for its earlier commit.
     */
    private boolean addsALiveFile(Attempt attempt, Intent.Write write, int status) {
        if (status == 409 && (attempt.goal.run != null || write.plan().restarts)) {
            return false;
        }
        return truth.since(attempt.madeAt).stream().allMatch(state -> {
            Version table = state.tables().get(write.base().name());
            if (table == null || !table.uuid().equals(write.base().uuid())) {
                return false;
            }
            Stream<String> refs =
                    status == 409 ? Stream.ofNullable(write.plan().branch) : table.metadata().refs().keySet().stream();
            return refs.filter(ref -> table.headId(ref) != null)
                    .map(table::head)
                    .anyMatch(head -> !Collections.disjoint(
                            world.lake.livePaths(head), write.plan().addedPaths()));
        });
    }

    /** A job that is told "already committed" goes on, so its branch must have its run, or have had its files. */
    private boolean hasLanded(Attempt attempt) {
        if (attempt.landing != null || attempt.goal.run != null) {
            return attempt.landing != null || !truth.snapshotsOfItsRun(attempt).isEmpty();
        }
        return !attempt.goal.landings.isEmpty()
                || attempt.writes().stream()
                        .flatMap(write -> write.plan().addedPaths().stream())
                        .anyMatch(world.history::wasEverLive);
    }

    /** The one good reason for a 400: it names a file or snapshot that this very request needs, and that is not there. */
    private boolean isAtFault(Attempt attempt, String message) {
        if (attempt.intents.getFirst() instanceof Intent.SetRef it && it.ref() != null) {
            // Only another copy of its table, or a restore, can lack a snapshot without having expired it.
            return world.attempts.stream()
                            .anyMatch(other -> other.mayBeLost || other.intents.getFirst() instanceof Intent.Register)
                    && message.contains("" + it.ref().snapshotId());
        }
        Stream<String> needed = attempt.intents.getFirst() instanceof Intent.Register register
                ? world.lake.reachedBy(register.file()).stream()
                : attempt.writes().stream().flatMap(write -> write.plan().addedPaths().stream());
        return needed.anyMatch(file -> !world.lake.exists(file) && message.contains(file));
    }

    /**
     * Whether the catalog cannot be in doubt: the run is one snapshot, which first landed in the last day and before any higher number, and only ever
     * in the table that has had the request's name since it was made. That table has no copy, and has had the branch all the while.
     */
    private boolean isPlainRerun(Attempt attempt) {
        List<Attempt.Landing> landings = attempt.goal.landings;
        Intent.Write write = attempt.writes().getFirst();
        if (landings.isEmpty()
                || attempt.mayBeLost
                || attempt.writes().size() > 1
                || write.plan().branch == null
                || write.plan().restarts) {
            return false;
        }
        long id = landings.getFirst().version().id();
        Run run = attempt.goal.run;
        boolean cameInOrder = laterRuns(run, id)
                .noneMatch(it -> it.index() < landings.getFirst().index());
        return cameInOrder
                && world.scheduler.millis()
                                - Math.min(
                                        attempt.madeAtMillis,
                                        landings.getFirst().atMillis())
                        < DAY_MILLIS
                && run.kind != Run.Kind.FLINK
                && truth.now()
                        .all()
                        .filter(it -> it.uuid().equals(write.base().uuid()))
                        .allMatch(it -> it.id() == id)
                && truth.keptName(write.base(), attempt.madeAt)
                && truth.since(attempt.madeAt).stream()
                        .allMatch(
                                state -> state.tables().get(write.base().name()).hasBranch(write.plan().branch));
    }

    /**
     * Whether a plain rerun's branch began after all of the run's landings, by a replace or by its first commit, and a
     * later run landed with that commit or after it. A rollback is no such reason.
     */
    private boolean isReplaced(Attempt attempt) {
        Attempt.Landing last = attempt.goal.landings.getLast();
        Intent.Write write = attempt.writes().getFirst();
        return world.attempts.stream()
                .filter(other -> other.landing != null && other.landing.index() > last.index())
                .map(other -> other.landing)
                .filter(replace ->
                        laterRuns(attempt.goal.run, last.version().id()).anyMatch(it -> it.index() >= replace.index()))
                .flatMap(replace -> replace.snapshotIds().stream())
                .anyMatch(id -> truth.since(attempt.madeAt).stream()
                        .map(state -> state.tables().get(write.base().name()).head(write.plan().branch))
                        .anyMatch(head -> world.history.beginsWith(head, id)));
    }

    /** Where higher numbers of the same writer or query have landed in a table. */
    private Stream<Attempt.Landing> laterRuns(Run run, long tableId) {
        return world.runs.stream()
                .filter(other -> other.kind == run.kind && other.name.equals(run.name) && other.number > run.number)
                .flatMap(other -> other.goal.landings.stream())
                .filter(it -> it.version().id() == tableId);
    }
}
