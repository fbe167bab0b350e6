package io.waybill.harness.bench.worker;

import io.waybill.harness.bench.client.Reply;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.log.Breach;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.setup.AgedKeys;
import io.waybill.harness.bench.setup.AgedKeys.OldCommit;
import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Run;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import io.waybill.protocol.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Resends a commit from before the run. Within 24 hours it must get its first outcome, and after that a refusal. */
record OldRetry(Stage stage, boolean waybill, Session session, OldCommit commit) implements Errand {
    private static final long LIFETIME = Ledger.KEY_LIFETIME.toMillis();
    private static final long HOUR = Duration.ofHours(1).toMillis();

    /** This near to 24 hours, the catalog's clock and ours may disagree, and either answer is right. */
    private static final long EDGE = Duration.ofSeconds(10).toMillis();

    static OldRetry draw(Stage stage, Run run, Session session, Arrival arrival, RandomGenerator random) {
        long now = System.currentTimeMillis();
        AgedKeys keys = AgedKeys.of(run);
        long age = random.nextLong(keys.count() > 0 ? 0 : LIFETIME + EDGE, LIFETIME + HOUR);
        int table = arrival.tables().getFirst();
        Group group = run.workload().groups().get(arrival.group());
        Group.Client client = run.runsStock(group) ? Group.Client.STOCK : Group.Client.NATIVE;
        OldCommit commit = age < LIFETIME
                ? keys.near(now - age, table, client)
                : new OldCommit(
                        Keys.mint(now - age, random),
                        run.namespace(),
                        table,
                        client,
                        random.nextLong(2, Long.MAX_VALUE),
                        1);
        return new OldRetry(stage, run.target().waybill(), session, commit);
    }

    @Override
    public void run() {
        String path = commit.path(session.paths());
        long ageBefore = age();
        Reply<?> reply = session.submit(
                path,
                Map.of(Headers.KEY, commit.key().toString()),
                commit.request().toString());
        boolean replayed = reply.succeeded()
                && Long.toString(commit.snapshotId()).equals(reply.headers().apply(Headers.SNAPSHOT_ID));
        boolean refused = waybill ? reply.problem().contains(Problem.KEY_EXPIRED.type()) : !reply.succeeded();
        if (!(replayed && ageBefore < LIFETIME + EDGE) && !(refused && age() > LIFETIME - EDGE)) {
            stage.breaches()
                    .add(
                            Breach.DIFFERENT_OUTCOME,
                            "Snapshot %d, resent after %s, got %s %s"
                                    .formatted(
                                            commit.snapshotId(),
                                            Duration.ofMillis(ageBefore),
                                            reply.outcome(),
                                            reply.problem()));
        }
    }

    private long age() {
        return System.currentTimeMillis() - Keys.mintedAtMillis(commit.key());
    }

    @Override
    public Operation operation() {
        return Operation.OLD_RETRY;
    }

    @Override
    public List<Effect> effects() {
        return List.of(Effect.ofLoad(commit.table(), 0));
    }
}
