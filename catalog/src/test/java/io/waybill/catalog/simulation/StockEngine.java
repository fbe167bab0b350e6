package io.waybill.catalog.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.simulation.Intent.Assertion;
import io.waybill.catalog.simulation.StockSnapshot.Plan;
import io.waybill.tables.commit.rebase.RebaseConsent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;

/** An unmodified Iceberg client: it loads, writes its own manifests, commits, and builds again after a conflict. */
final class StockEngine {
    private static final int TRIES = 4;

    private final World world;
    private final Scheduler scheduler;
    private final Lake lake;
    private final Session session;
    private final boolean sendsKeys;
    private final Boolean rebaseHeader;

    StockEngine(World world, Session session) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.lake = world.lake;
        this.session = session;
        sendsKeys = scheduler.chance(0.7);
        rebaseHeader = scheduler.pick(Arrays.asList(true, true, false, null, null));
    }

    /** Writes to the tables in one commit, which is a transaction if there are several. */
    void write(List<String> names, String operation) {
        List<Version> bases = load(names);
        if (bases.contains(null)) {
            return;
        }
        List<Plan> plans = bases.stream().map(base -> plan(base, operation)).toList();
        Attempt.Goal goal = new Attempt.Goal();
        int status = 409;
        for (int tries = 0; status == 409 && tries < TRIES && stillApply(plans, bases); tries++) {
            status = commit(goal, bases, plans);
            bases = status == 409 ? sameTables(bases, load(names)) : bases;
        }
        if (Attempt.causesCleanUp(status)) {
            plans.forEach(plan -> plan.addedPaths().forEach(lake.io::deleteFile));
        }
    }

    private Plan plan(Version base, String operation) {
        String branch = base.hasBranch(Client.SPARE) && scheduler.chance(0.3)
                ? Client.SPARE
                : Client.pickBranch(base, scheduler);
        long snapshotId = scheduler.random.nextLong(1, Long.MAX_VALUE);
        List<String> live = new ArrayList<>(lake.dataFilesOf(base.head(branch)));
        if (operation.equals(DataOperations.APPEND) || live.isEmpty()) {
            return new Plan(snapshotId, branch, DataOperations.APPEND, List.of(world.uploadNewRow()), List.of());
        }
        Collections.shuffle(live, scheduler.random);
        List<String> removed = live.stream()
                .limit(operation.equals(DataOperations.REPLACE) ? 3 : 1)
                .toList();
        List<DataFile> added =
                operation.equals(DataOperations.DELETE) ? List.of() : List.of(lake.write(lake.rowsIn(removed)));
        return new Plan(snapshotId, branch, operation, added, removed);
    }

    /** Returns the status, or 0 if the engine died before it had one. */
    private int commit(Attempt.Goal goal, List<Version> bases, List<Plan> plans) {
        world.outside.sleep(scheduler.delay(10));
        List<StockSnapshot> snapshots = new ArrayList<>();
        List<Intent> intents = new ArrayList<>();
        ObjectNode transaction = Json.object();
        for (int i = 0; i < bases.size(); i++) {
            StockSnapshot snapshot = new StockSnapshot(lake, bases.get(i), plans.get(i), scheduler.chance(0.1));
            snapshots.add(snapshot);
            intents.add(snapshot.intent(assertion(bases.get(i), plans.get(i))));
            transaction.withArray("table-changes").add(snapshot.toJson(session.nextNumber(), scheduler.millis()));
        }
        boolean single = bases.size() == 1;
        Attempt attempt = session.attempt(
                goal,
                Requests.of(
                        single ? Operation.COMMIT_TABLE : Operation.COMMIT_TRANSACTION,
                        single ? bases.getFirst().name() : "",
                        (single ? transaction.at("/table-changes/0") : transaction).toString(),
                        session.caller(sendsKeys, rebaseHeader)),
                intents);
        if (scheduler.chance(0.03)) {
            return 0; // The request is stuck somewhere, and may turn up as a late retry.
        }
        Reply reply = session.resolve(attempt);
        if (Attempt.causesCleanUp(reply.status())) {
            snapshots.forEach(StockSnapshot::cleanUpAfterRefusal);
        } else if (reply.status() == 200) {
            snapshots.getFirst().cleanUpAfter(Version.of(bases.getFirst().name(), Json.of(reply)));
        }
        return reply.status();
    }

    private Assertion assertion(Version base, Plan plan) {
        boolean allowed = Objects.requireNonNullElse(
                rebaseHeader, base.metadata().propertyAsBoolean(RebaseConsent.ENABLED, false));
        boolean movable = List.of(DataOperations.APPEND, DataOperations.REPLACE).contains(plan.operation());
        return allowed && movable ? Assertion.BASE_IS_ANCESTOR : Assertion.AT_BASE;
    }

    private List<Version> load(List<String> names) {
        return names.stream()
                .map(name -> session.load(name, Operation.LOAD_TABLE))
                .toList();
    }

    /** The newer versions, with null for a name that is no longer the same table's. */
    private static List<Version> sameTables(List<Version> old, List<Version> newer) {
        return IntStream.range(0, old.size())
                .mapToObj(i -> newer.get(i) != null
                                && newer.get(i).uuid().equals(old.get(i).uuid())
                        ? newer.get(i)
                        : null)
                .toList();
    }

    private boolean stillApply(List<Plan> plans, List<Version> bases) {
        return IntStream.range(0, plans.size())
                .allMatch(i -> bases.get(i) != null
                        && (!plans.get(i).branch().equals(Client.SPARE)
                                || bases.get(i).hasBranch(Client.SPARE))
                        && lake.dataFilesOf(bases.get(i).head(plans.get(i).branch()))
                                .containsAll(plans.get(i).removed()));
    }
}
