package io.waybill.harness.bench.worker;

import io.waybill.harness.bench.client.Client;
import io.waybill.harness.bench.client.Witness;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.workload.Operation;
import java.util.List;

/** Loads a table. */
final class Load implements Errand {
    private final Stage stage;
    private final Client client;
    private final int table;
    private long seen;

    Load(Stage stage, Client client, int table) {
        this.stage = stage;
        this.client = client;
        this.table = table;
    }

    @Override
    public void run() {
        seen = new Witness(stage.freshness(), 0, table).load(() -> client.load(table), Long::longValue);
    }

    @Override
    public Operation operation() {
        return Operation.LOAD;
    }

    @Override
    public List<Effect> effects() {
        return List.of(Effect.ofLoad(table, seen));
    }
}
