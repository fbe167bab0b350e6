package io.waybill.harness.bench.worker;

import io.waybill.harness.bench.client.Client;
import io.waybill.harness.bench.client.Client.Need;
import io.waybill.harness.bench.client.Interruption;
import io.waybill.harness.bench.client.Witness;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.worker.Change.Written;
import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Group.Output;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Retry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.jspecify.annotations.Nullable;

/** Plans a change, writes its file, and commits it to one table or several. */
final class Commit implements Errand {
    private record Part(Witness witness, Change change, Written written) {}

    private final Stage stage;
    private final Client client;
    private final Arrival arrival;
    private final Output output;
    private final RandomGenerator random;
    private final List<Part> parts = new ArrayList<>();
    private final Map<Integer, List<Long>> strictBases = new HashMap<>();
    private @Nullable Table planned;

    Commit(
            Stage stage,
            Client client,
            Arrival arrival,
            Output output,
            Map<String, String> summary,
            RandomGenerator random) {
        this.stage = stage;
        this.client = client;
        this.arrival = arrival;
        this.output = output;
        this.random = random;
        for (int table : arrival.tables()) {
            Change change = new Change(
                    stage.layout(), arrival.id(), arrival.operation(), table, random.nextInt(Layout.PARTITIONS));
            parts.add(new Part(new Witness(stage.freshness(), arrival.id(), table, summary), change, Written.NOTHING));
        }
    }

    @Override
    public void run() {
        plan();
        if (operation().addsSnapshot()) {
            parts.replaceAll(part ->
                    new Part(part.witness(), part.change(), part.change().write(stage.io(), output)));
        }
        stage.clock().sleepUntil(arrival.dueMicros());
        try {
            sendUntilLanded();
        } finally {
            for (Part part : parts) {
                int table = part.change().table();
                strictBases.put(
                        table, client.strictBases(part.witness(), stage.layout().mayRebase(table, operation())));
            }
        }
    }

    private void sendUntilLanded() {
        while (true) {
            try {
                send();
                return;
            } catch (Interruption.Landed _) {
                return;
            } catch (Interruption.Restarted _) {
                planned = null;
            } catch (CommitFailedException e) {
                // Iceberg retries the other conflicts itself, but not those of a schema change or a transaction.
                boolean retried = operation() != Operation.SCHEMA_CHANGE && operation() != Operation.MULTI_TABLE;
                boolean late = stage.clock().micros() - arrival.dueMicros() > Retry.PATIENCE.toNanos() / 1000;
                if (client.hasOwnBudget() && (retried || late)) {
                    throw new Interruption.GaveUp(e.toString());
                }
                planned = null;
            }
        }
    }

    private void plan() {
        Part part = parts.getFirst();
        while (part.change().needsPlan()) {
            planned = open(part);
            try {
                parts.set(0, new Part(part.witness(), part.change().plan(planned, random), Written.NOTHING));
                return;
            } catch (IllegalStateException e) {
                // Waybill's client lists no history that a rival has shortened since the load, and tells its caller
                // this.
                if (!String.valueOf(e.getMessage()).endsWith("Refresh the table")) {
                    throw e;
                }
            }
        }
    }

    private void send() {
        Part part = parts.getFirst();
        if (operation() == Operation.MULTI_TABLE) {
            sendTransaction();
        } else if (operation() == Operation.APPEND && planned == null) {
            client.append(part.witness(), part.written().data());
        } else {
            client.commit(
                    part.witness(),
                    planned != null ? planned : open(part),
                    table -> part.change()
                            .commitTo(
                                    table,
                                    part.written(),
                                    update -> client.tune(part.witness().labelled(update))));
        }
    }

    private void sendTransaction() {
        client.appendAll(parts.stream()
                .map(part -> new Client.NewFiles(part.witness(), part.written().data()))
                .toList());
        parts.forEach(part -> part.witness().acknowledge(part.witness().firstSeen() + 1));
    }

    private Table open(Part part) {
        return client.open(part.witness(), operation() == Operation.EXPIRE ? Need.HISTORY : Need.RECENT);
    }

    @Override
    public Operation operation() {
        return parts.getFirst().change().operation();
    }

    @Override
    public List<Effect> effects() {
        return parts.stream()
                .map(part -> part.change()
                        .effect(
                                part.witness(),
                                strictBases.getOrDefault(part.change().table(), List.of())))
                .toList();
    }
}
