package io.waybill.catalog.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.simulation.Intent.Assertion;
import io.waybill.tables.commit.rebase.RebaseConsent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;

/** An unmodified Iceberg client: it writes its own manifests, commits, and builds again after a conflict. */
final class StockEngine {
    private static final int TRIES = 4;

    /** One table's part of a commit. Its plans are for one branch, and each builds on the one before. */
    record Part(Version base, List<Plan> plans) {
        Part(Version base, Plan plan) {
            this(base, List.of(plan));
        }
    }

    private final World world;
    private final Scheduler scheduler;
    private final Session session;
    private final boolean sendsKeys;
    private final Boolean rebaseHeader;

    StockEngine(World world, Session session) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.session = session;
        sendsKeys = scheduler.chance(0.7);
        rebaseHeader = scheduler.pick(Arrays.asList(true, true, false, null, null));
    }

    void write(Version base, Plan plan) {
        write(new Attempt.Goal(), List.of(new Part(base, plan)));
    }

    /** Writes to the tables in one commit, which is a transaction if there are several. */
    void write(Attempt.Goal goal, List<Part> planned) {
        List<Part> parts = planned;
        int status = 409;
        for (int tries = 0; status == 409 && tries < TRIES && parts.stream().allMatch(this::isValid); tries++) {
            status = commit(goal, parts);
            parts = status == 409 ? parts.stream().map(this::reloaded).toList() : parts;
        }
        if (Attempt.causesCleanUp(status)) {
            planned.forEach(part -> part.plans.forEach(world::cleanUp));
        }
    }

    /** Returns the status, or 0 if the engine died before it had one. */
    private int commit(Attempt.Goal goal, List<Part> parts) {
        world.outside.sleep(scheduler.delay(10));
        List<StockSnapshot> snapshots = new ArrayList<>();
        List<Intent> intents = new ArrayList<>();
        ObjectNode transaction = Json.object();
        for (Part part : parts) {
            String branch = part.plans.getFirst().branch;
            ObjectNode commit = branch == null ? Commits.commitTo(part.base) : Commits.asserting(part.base, branch);
            boolean expires = world.weather.isFaulty()
                    && sendsKeys
                    && goal.run == null
                    && parts.size() == 1
                    && scheduler.chance(0.02 * world.weight(World.Theme.REFS));
            StockSnapshot previous = null;
            for (Plan plan : part.plans) {
                Assertion assertion =
                        previous != null ? Assertion.NOTHING : expires ? Assertion.AT_BASE : assertion(part.base, plan);
                intents.add(new Intent.Write(part.base, assertion, plan));
                previous = new StockSnapshot(world, part.base, plan, previous);
                previous.addTo(commit, session.nextNumber());
                snapshots.add(previous);
            }
            if (expires) {
                Set<Long> ids =
                        new TreeSet<>(Lists.transform(part.base.metadata().snapshots(), Snapshot::snapshotId));
                part.base.metadata().refs().keySet().stream()
                        .filter(ref -> !ref.equals(branch))
                        .map(part.base::headId)
                        .forEach(ids::remove);
                Commits.expire(commit, ids);
                intents.add(new Intent.Expire(part.base, ids));
            }
            transaction.withArray("table-changes").add(commit);
        }
        boolean single = parts.size() == 1;
        String name = parts.getFirst().base.name();
        Attempt attempt = session.attempt(
                goal,
                Requests.of(
                        single ? Operation.COMMIT_TABLE : Operation.COMMIT_TRANSACTION,
                        single ? name : "",
                        (single ? transaction.at("/table-changes/0") : transaction).toString(),
                        session.caller(sendsKeys, rebaseHeader)),
                intents);
        if (world.weather.isFaulty() && scheduler.chance(0.03)) {
            return 0; // The request is stuck somewhere, and may turn up as a late retry.
        }
        Reply reply = session.resolve(attempt);
        if (Attempt.causesCleanUp(reply.status())) {
            snapshots.forEach(StockSnapshot::cleanUpAfterRefusal);
        } else if (reply.status() == 200 && snapshots.size() == 1) {
            snapshots.getFirst().cleanUpAfter(Version.of(name, Json.of(reply)));
        }
        return reply.status();
    }

    private Assertion assertion(Version base, Plan plan) {
        boolean allowed = Objects.requireNonNullElse(
                rebaseHeader, base.metadata().propertyAsBoolean(RebaseConsent.ENABLED, false));
        boolean movable = (plan.isAppend() && plan.source == null && !plan.restarts)
                || plan.operation.equals(DataOperations.REPLACE);
        return allowed && movable ? Assertion.BASE_IS_ANCESTOR : Assertion.AT_BASE;
    }

    /** The part on a newer version, which is null if the name is no longer the same table's. */
    private Part reloaded(Part part) {
        Version newer = session.load(part.base.name(), Operation.LOAD_TABLE);
        return new Part(newer != null && newer.uuid().equals(part.base.uuid()) ? newer : null, part.plans);
    }

    private boolean isValid(Part part) {
        return part.base != null
                && part.plans.stream()
                        .allMatch(plan -> (!Planner.SPARE.equals(plan.branch) || part.base.hasBranch(Planner.SPARE))
                                && plan.isValidOn.test(part.base));
    }
}
