package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.World.Theme.DELETES;
import static io.waybill.catalog.simulation.World.Theme.NAMES;
import static io.waybill.catalog.simulation.World.Theme.REFS;
import static io.waybill.catalog.simulation.World.Theme.REGISTERS;
import static io.waybill.catalog.simulation.World.Theme.RUNS;

import io.waybill.catalog.Operation;
import io.waybill.catalog.simulation.StockEngine.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One worker, which does a random mix of everything to a few shared tables. */
final class Client {
    private final World world;
    private final Scheduler scheduler;
    private final Planner planner;
    private final Session session;
    private final StockEngine stock;
    private final AppendEngine appender;
    private final Jobs jobs;
    private final Tables tables;
    private final List<Consumer<String>> actions = new ArrayList<>();

    /** What can make a catalog lose track of a run before its rerun. */
    private final List<Consumer<String>> disturbances;

    Client(World world, Session session) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.planner = world.planner;
        this.session = session;
        stock = new StockEngine(world, session);
        appender = new AppendEngine(world, session);
        jobs = new Jobs(world, session, stock, appender);
        tables = new Tables(world, session);
        disturbances = List.of(
                loaded(tables::moveBranch),
                loaded(tables::undoLast),
                loaded(tables::undoLast),
                loaded(tables::expire),
                loaded(tables::expire),
                writing(planner::pickAny),
                writing(planner::append),
                writing(planner::compact),
                loaded(base -> jobs.make(jobs.plan(base), base, planner.pickBranch(base))),
                tables::unregisterAndRegister,
                writing(planner::append).andThen(loaded(tables::expire)).andThen(tables::unregisterAndRegister));
        offer(10, writing(planner::append));
        offer(4, writing(planner::compact));
        offer(3, writing(scheduler.chance(0.5) ? planner::overwrite : planner::deleteFile));
        offer(4, this::writeToBoth);
        offer(10, loaded(base -> appender.append(base, planner.append(base, planner.pickBranch(base)))));
        offer(
                3,
                loaded(first ->
                        loaded(second -> appender.appendToBoth(first, second)).accept(otherThan(first.name()))));
        offer(2, loaded(jobs::appendOneFileTwice));
        offer(2, loaded(jobs::appendALiveFile));
        offer(1, loaded(tables::addColumn));
        offer(3, name -> session.load(name, Operation.LOAD_TABLE));
        offer(8, _ -> retryLate());
        offer(3 * world.weight(DELETES), writing(planner::upsert));
        offer(2 * world.weight(DELETES), writing(planner::deleteRow));
        offer(2 * world.weight(DELETES), loaded(Operation.LOAD_TABLE, this::compactSlowly));
        offer(4 * world.weight(RUNS), loaded(base -> jobs.runTwice(base, () -> disturb(base.name()))));
        offer(4 * world.weight(RUNS), loaded(jobs::rerun));
        offer(2 * world.weight(RUNS), writing(planner::pickAny));
        offer(2 * world.weight(REFS), loaded(tables::moveBranch));
        offer(2 * world.weight(REFS), loaded(tables::flipSpare));
        offer(world.weight(REFS), loaded(tables::removeBranch));
        offer(world.weight(REFS), loaded(tables::expire));
        offer(world.weight(REFS), writing((base, _) -> planner.append(base, null)));
        offer(world.weight(REFS), writing((base, branch) -> planner.restart(planner.append(base, branch), base)));
        offer(world.weight(NAMES), this::renameOrDrop);
        offer(
                world.weight(NAMES),
                loaded(owner -> writing((base, branch) -> planner.adopt(base, branch, owner))
                        .accept(otherThan(owner.name()))));
        offer(world.weight(REGISTERS), scheduler.chance(0.5) ? tables::unregister : tables::unregisterAndRegister);
        offer(world.weight(REGISTERS), loaded(Operation.LOAD_TABLE, world.registrable::add));
        offer(2 * world.weight(REGISTERS), _ -> tables.registerAny(scheduler.pick(World.NAMES)));
    }

    void act() {
        world.outside.sleep(scheduler.delay(5));
        scheduler
                .pick(actions)
                .accept(scheduler.chance(world.heat) ? World.NAMES.getFirst() : scheduler.pick(World.NAMES));
    }

    void create(String name) {
        tables.create(name);
    }

    /** Sends an old request again, or asks what became of its key. */
    void retryLate() {
        Attempt attempt = scheduler.pick(world.attempts);
        if (attempt.key() != null && scheduler.chance(0.3)) {
            session.lookUp(attempt);
        } else {
            session.resolve(attempt);
        }
    }

    /** With no fault and no rival, whatever a table has been through, sound work on it lands at its first try. */
    void doSoundWork(String name) {
        if (session.load(name, Operation.LOAD_CHANGES) == null) {
            return;
        }
        int first = world.attempts.size();
        List<Consumer<String>> work = List.of(
                writing(planner::append),
                writing(planner::upsert),
                writing(planner::deleteRow),
                writing(planner::compact),
                tables::unregisterAndRegister,
                loaded(base -> appender.append(base, planner.append(base, planner.pickBranch(base)))));
        scheduler.pick(work).accept(name);
        loaded(base -> jobs.make(jobs.plan(base), base, planner.pickBranch(base)))
                .accept(name);
        for (Attempt attempt : world.attempts.subList(first, world.attempts.size())) {
            Promise.PROGRESS.check(attempt.landing != null, "%s is sound, and got %s", attempt, attempt.answer);
            world.coverage.add("sound work landed");
        }
    }

    Script script() {
        return new Script(world, session, stock, appender, jobs, tables);
    }

    /** Each client leaves out some actions, so that seeds differ in kind and not only in timing. */
    private void offer(int weight, Consumer<String> action) {
        if (actions.isEmpty() || scheduler.chance(0.8)) {
            actions.addAll(Collections.nCopies(weight, action));
        }
    }

    private void disturb(String name) {
        for (int left = scheduler.random.nextInt(5); left > 0; left--) {
            scheduler.pick(disturbances).accept(name);
        }
    }

    /** Deletes land on its branch while it rewrites the files. */
    private void compactSlowly(Version base) {
        String branch = planner.pickBranch(base);
        Plan compaction = planner.compact(base, branch);
        for (int left = 1 + scheduler.random.nextInt(3); left > 0; left--) {
            BiFunction<Version, String, Plan> delete = scheduler.chance(0.8) ? planner::upsert : planner::deleteRow;
            loaded(Operation.LOAD_TABLE, newer -> stock.write(newer, delete.apply(newer, branch)))
                    .accept(base.name());
        }
        stock.write(base, compaction);
    }

    /** A stock commit of one snapshot, to a branch that the table has. */
    private Consumer<String> writing(BiFunction<Version, String, Plan> plan) {
        return loaded(Operation.LOAD_TABLE, base -> stock.write(base, plan.apply(base, stockBranch(base))));
    }

    private void writeToBoth(String name) {
        BiFunction<Version, String, Plan> plan = scheduler.chance(0.5) ? planner::append : planner::compact;
        List<Version> bases = Stream.of(name, otherThan(name))
                .map(it -> session.load(it, Operation.LOAD_TABLE))
                .toList();
        if (!bases.contains(null)) {
            stock.write(
                    new Attempt.Goal(),
                    bases.stream()
                            .map(base -> new Part(base, plan.apply(base, stockBranch(base))))
                            .toList());
        }
    }

    private String stockBranch(Version base) {
        return base.hasBranch(Planner.SPARE) && scheduler.chance(0.3) ? Planner.SPARE : planner.pickBranch(base);
    }

    private Consumer<String> loaded(Consumer<Version> action) {
        return loaded(Operation.LOAD_CHANGES, action);
    }

    /** A client that finds no table brings one back or makes one instead. */
    private Consumer<String> loaded(Operation load, Consumer<Version> action) {
        return name -> {
            Version table = session.load(name, load);
            if (table != null) {
                action.accept(table);
            } else if (scheduler.chance(0.3)) {
                tables.undrop(name);
            } else if (!name.equals(World.NAMES.getLast())) {
                tables.create(name);
            }
        };
    }

    private void renameOrDrop(String name) {
        if (scheduler.chance(0.5)) {
            tables.drop(name, scheduler.chance(0.7));
        } else {
            tables.rename(name, otherThan(name));
        }
    }

    private String otherThan(String name) {
        return scheduler.pick(
                World.NAMES.stream().filter(other -> !other.equals(name)).toList());
    }
}
