package io.waybill.catalog.simulation;

import static org.apache.iceberg.DataOperations.APPEND;
import static org.apache.iceberg.DataOperations.DELETE;
import static org.apache.iceberg.DataOperations.OVERWRITE;
import static org.apache.iceberg.DataOperations.REPLACE;

import io.waybill.catalog.Operation;
import io.waybill.catalog.Request;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.commit.rebase.RebaseConsent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;

/** One worker, which does a random mix of everything to a few shared tables. */
final class Client {
    static final String SPARE = "spare";

    private static final List<String> BRANCHES = List.of("main", "side");

    private final World world;
    private final Scheduler scheduler;
    private final Session session;
    private final AppendEngine appender;
    private final List<Consumer<String>> actions = new ArrayList<>();

    Client(World world, Session session, String name) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.session = session;
        StockEngine stock = new StockEngine(world, session);
        appender = new AppendEngine(world, session, name);
        offer(10, table -> stock.write(List.of(table), APPEND));
        offer(4, table -> stock.write(List.of(table), REPLACE));
        offer(3, table -> stock.write(List.of(table), scheduler.pick(List.of(OVERWRITE, DELETE))));
        offer(4, table -> stock.write(List.of(table, otherThan(table)), scheduler.pick(List.of(APPEND, REPLACE))));
        offer(10, loaded(appender::append));
        offer(
                3,
                loaded(first ->
                        loaded(second -> appender.appendToBoth(first, second)).accept(otherThan(first.name()))));
        offer(2, loaded(appender::appendOneFileTwice));
        offer(2, loaded(base -> appender.appendOneBatchTwice(base, () -> {})));
        offer(
                2,
                loaded(base -> appender.appendOneBatchTwice(
                        base, () -> loaded(this::moveBranch).accept(base.name()))));
        offer(3, loaded(appender::rerun));
        offer(2, loaded(this::moveBranch));
        offer(2, loaded(this::flipSpare));
        offer(
                1,
                loaded(base -> change(
                        Operation.COMMIT_TABLE, base.name(), Commits.addingColumn(base), new Intent.AddColumn(base))));
        offer(1, this::renameOrDrop);
        offer(3, table -> session.load(table, Operation.LOAD_TABLE));
        offer(8, _ -> retryLate());
    }

    static String pickBranch(Version table, Scheduler scheduler) {
        return table.headId("side") == null ? "main" : scheduler.pick(BRANCHES);
    }

    void act() {
        world.outside.sleep(scheduler.delay(5));
        scheduler
                .pick(actions)
                .accept(scheduler.chance(world.heat) ? World.NAMES.getFirst() : scheduler.pick(World.NAMES));
    }

    void create(String name) {
        Map<String, String> properties = new TreeMap<>();
        properties.put(RebaseConsent.ENABLED, "" + scheduler.chance(0.5));
        properties.put(RebaseConsent.NO_MERGES, "true");
        properties.put(Retention.ENABLED, "" + scheduler.chance(0.6));
        properties.put(TableProperties.MAX_SNAPSHOT_AGE_MS, scheduler.pick(List.of("50", "3600000")));
        properties.put(TableProperties.MANIFEST_MIN_MERGE_COUNT, scheduler.pick(List.of("2", "4", "100")));
        change(Operation.CREATE_TABLE, name, Commits.create(name, properties), new Intent.Create(name));
    }

    /** Sends an old request again, or asks what became of its key. */
    void retryLate() {
        Attempt attempt = session.anyAttempt();
        if (attempt.key() != null && scheduler.chance(0.3)) {
            session.lookUp(attempt);
        } else {
            session.resolve(attempt);
        }
    }

    /** An append finds its table dropped. A delayed copy of it arrives once the table is back, and the file still there. */
    void repeatARefusedAppend() {
        String name = World.NAMES.getFirst();
        Attempt append = appender.plain(session.load(name, Operation.LOAD_CHANGES));
        change(Operation.DROP_TABLE, name, "", new Intent.Drop(name));
        session.resolve(append);
        change(Operation.UNDROP_TABLE, name, "", new Intent.Undrop(name));
        session.resolve(append);
    }

    /** Each client leaves out some actions, so that seeds differ in kind and not only in timing. */
    private void offer(int weight, Consumer<String> action) {
        if (actions.isEmpty() || scheduler.chance(0.8)) {
            actions.addAll(Collections.nCopies(weight, action));
        }
    }

    private Consumer<String> loaded(Consumer<Version> action) {
        return name -> {
            Version table = session.load(name, Operation.LOAD_CHANGES);
            if (table != null) {
                action.accept(table);
            } else if (scheduler.chance(0.3)) {
                change(Operation.UNDROP_TABLE, name, "", new Intent.Undrop(name));
            } else if (!name.equals(World.NAMES.getLast())) {
                create(name);
            }
        };
    }

    private void moveBranch(Version base) {
        if (base.headId("main") != null) {
            String branch = scheduler.pick(BRANCHES);
            long target = scheduler.pick(base.metadata().snapshots()).snapshotId();
            SnapshotRef ref = SnapshotRef.branchBuilder(target)
                    .minSnapshotsToKeep(scheduler.chance(0.5) ? 2 : null)
                    .build();
            setRef(base, branch, ref);
        }
    }

    /** A stock writer may be about to append to the spare branch when it becomes a tag. */
    private void flipSpare(Version base) {
        Long target = base.headId(base.headId(SPARE) != null ? SPARE : "main");
        if (target != null) {
            setRef(
                    base,
                    SPARE,
                    (base.hasBranch(SPARE) ? SnapshotRef.tagBuilder(target) : SnapshotRef.branchBuilder(target))
                            .build());
        }
    }

    private void setRef(Version base, String name, SnapshotRef ref) {
        change(
                Operation.COMMIT_TABLE,
                base.name(),
                Commits.settingRef(base, name, ref),
                new Intent.SetRef(base, name, ref));
    }

    private void renameOrDrop(String name) {
        String other = otherThan(name);
        if (scheduler.chance(0.4)) {
            Request drop = Requests.of(Operation.DROP_TABLE, name, "", session.caller(true, null));
            session.resolve(session.attempt(
                    new Attempt.Goal(),
                    scheduler.chance(0.5) ? drop : Requests.purging(drop),
                    List.of(new Intent.Drop(name))));
        } else {
            change(Operation.RENAME_TABLE, "", Commits.rename(name, other), new Intent.Rename(name, other));
        }
    }

    private void change(Operation operation, String name, Object body, Intent intent) {
        session.resolve(session.attempt(
                new Attempt.Goal(),
                Requests.of(operation, name, body.toString(), session.caller(true, null)),
                List.of(intent)));
    }

    private String otherThan(String name) {
        return scheduler.pick(
                World.NAMES.stream().filter(other -> !other.equals(name)).toList());
    }
}
