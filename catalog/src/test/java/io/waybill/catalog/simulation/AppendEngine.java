package io.waybill.catalog.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Request;
import io.waybill.catalog.simulation.Intent.Assertion;
import java.util.ArrayList;
import java.util.List;

/** A user of the append endpoints, for which the catalog writes the manifests. */
final class AppendEngine {
    private final World world;
    private final Session session;

    AppendEngine(World world, Session session) {
        this.world = world;
        this.session = session;
    }

    void append(Version base, Plan plan) {
        Attempt attempt = attempt(new Attempt.Goal(), base, plan, world.scheduler.pick(List.of(Assertion.values())));
        if (Attempt.causesCleanUp(session.resolve(attempt).status())) {
            world.cleanUp(plan);
        }
    }

    /** Appends to both tables or to neither. */
    void appendToBoth(Version first, Version second) {
        ObjectNode body = Json.object();
        List<Intent> intents = new ArrayList<>();
        for (Version base : List.of(first, second)) {
            Plan plan = world.planner.append(base, "main");
            ObjectNode change = body.withArray("table-changes").addObject();
            change.set("identifier", Commits.identifier(base.name()));
            change.set("append", Commits.append(base, plan, session.nextNumber()));
            intents.add(new Intent.Write(base, Assertion.NOTHING, plan));
        }
        Request request = Requests.of(Operation.APPEND_TRANSACTION, "", body.toString(), session.caller(true, null));
        Attempt attempt = session.attempt(new Attempt.Goal(), request, intents);
        if (Attempt.causesCleanUp(session.resolve(attempt).status())) {
            attempt.writes().forEach(write -> world.cleanUp(write.plan()));
        }
    }

    /** An append that is still to be sent. */
    Attempt attempt(Attempt.Goal goal, Version base, Plan plan, Assertion assertion) {
        ObjectNode body = Commits.append(base, plan, session.nextNumber());
        if (assertion != Assertion.NOTHING) {
            body.put("base-snapshot-id", base.headId(plan.branch));
        }
        Boolean rebase = assertion == Assertion.AT_BASE ? Boolean.FALSE : null;
        return session.attempt(
                goal,
                Requests.of(Operation.APPEND, base.name(), body.toString(), session.caller(true, rebase)),
                List.of(new Intent.Write(base, assertion, plan)));
    }
}
