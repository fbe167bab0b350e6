package io.waybill.catalog.simulation;

import io.waybill.catalog.Operation;
import io.waybill.catalog.simulation.Intent.Assertion;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/**
 * One client's share of the jobs that restart, forget their keys, and repeat their work on either endpoint. All clients
 * share the jobs' names, so runs also race their own reruns, and come after higher numbers.
 */
final class Jobs {
    private final World world;
    private final Scheduler scheduler;
    private final Session session;
    private final StockEngine stock;
    private final AppendEngine appender;

    Jobs(World world, Session session, StockEngine stock, AppendEngine appender) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.session = session;
        this.stock = stock;
        this.appender = appender;
    }

    /** Only the file's path tells that this is a repeat. It may land again if the rows were deleted meanwhile. */
    void appendOneFileTwice(Version base) {
        DataFile file = world.contents.write(base, List.of(world.contents.newRow()));
        String branch = world.planner.pickBranch(base);
        for (int times = 0; times < 2; times++) {
            send(new Attempt.Goal(), base, List.of(world.planner.appendShared(branch, file)));
        }
    }

    /**
     * A job that has lost track adds a file of any age that the table has, perhaps on another branch, and now and then
     * with one that is missing.
     */
    void appendALiveFile(Version base) {
        String branch = world.planner.pickBranch(base);
        Plan plan = world.planner.appendAgain(base, branch);
        if (scheduler.chance(0.3)) {
            DataFile missing = world.contents.write(base, List.of(world.contents.newRow()));
            world.lake.lose(missing.location());
            plan.added = List.of(plan.added.getFirst(), missing);
        }
        send(new Attempt.Goal(), base, List.of(plan));
    }

    /** A new run, with the highest number so far. A writer's may have two snapshots, and Flink's may be an upsert. */
    Run plan(Version base) {
        Run.Kind kind = scheduler.pick(List.of(Run.Kind.WRITER, Run.Kind.WRITER, Run.Kind.SPARK, Run.Kind.FLINK));

        List<Plan> steps = kind == Run.Kind.FLINK && scheduler.chance(0.3)
                ? List.of(world.planner.upsert(base, "main"))
                : Stream.generate(() -> world.planner.appendOf(
                                "main", world.contents.write(base, List.of(world.contents.newRow()))))
                        .limit(kind == Run.Kind.WRITER && scheduler.chance(0.3) ? 2 : 1)
                        .toList();

        return plan(base, kind, scheduler.pick(List.of("x", "y")), steps);
    }

    Run plan(Version base, Run.Kind kind, String name, List<Plan> steps) {
        world.runs.add(new Run(kind, name, world.runs.size(), base.uuid(), steps));
        return world.runs.getLast();
    }

    /** Makes a new run, and makes it again on the same branch after something else has happened to the table. */
    void runTwice(Version base, Runnable meanwhile) {
        Run run = plan(base);
        String branch = world.planner.pickBranch(base);
        make(run, base, scheduler.chance(0.15) ? null : branch);
        meanwhile.run();
        Version later = scheduler.chance(0.3) ? base : session.load(base.name(), Operation.LOAD_TABLE);
        if (later != null && later.uuid().equals(base.uuid())) {
            make(run, later, branch);
        }
    }

    /** Makes an earlier run again, perhaps days later and on another branch. */
    void rerun(Version base) {
        List<Run> runs = world.runs.stream()
                .filter(run -> run.tableUuid.equals(base.uuid()))
                .toList();
        if (!runs.isEmpty()) {
            make(scheduler.pick(runs), base, scheduler.chance(0.1) ? null : world.planner.pickBranch(base));
        }
    }

    /** @param branch null to stage the run */
    void make(Run run, Version base, String branch) {
        List<Plan> plans = IntStream.range(0, run.steps.size())
                .mapToObj(index -> plan(new Run.Step(run, index), base, branch))
                .toList();
        if (run.kind == Run.Kind.WRITER && branch != null && world.weather.isFaulty() && scheduler.chance(0.1)) {
            world.planner.restart(plans.getFirst(), base);
        }
        send(run.goal, base, plans);
    }

    private Plan plan(Run.Step step, Version base, String branch) {
        Plan first = step.run().steps.get(step.index());
        Plan plan = step.run().kind == Run.Kind.FLINK
                ? world.planner.repeat(first, branch)
                : world.planner.appendOf(branch, world.contents.write(base, first.inserts));
        plan.step = step;
        plan.summary.putAll(step.run().summary());
        return plan;
    }

    private void send(Attempt.Goal goal, Version base, List<Plan> plans) {
        Plan first = plans.getFirst();
        if (plans.size() > 1 || first.branch == null || !first.isAppend() || first.restarts || scheduler.chance(0.5)) {
            stock.write(goal, List.of(new StockEngine.Part(base, plans)));
            return;
        }
        Attempt attempt = appender.attempt(goal, base, first, Assertion.NOTHING);
        if (world.weather.isFaulty() && scheduler.chance(0.25)) {
            session.abandon(attempt);
        } else if (Attempt.causesCleanUp(session.resolve(attempt).status())) {
            world.cleanUp(first);
        }
    }
}
