package io.waybill.harness.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.bench.Workloads;
import io.waybill.harness.bench.client.Client;
import io.waybill.harness.bench.client.Clients;
import io.waybill.harness.bench.client.Freshness;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Group.Output;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Run.Target;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Waybill's client fetches a long history only when it is asked for, by when a rival may have expired a part of it. */
class RacingExpiriesTest {
    private Stage stage;
    private long nextId = 1000;

    @Test
    void aWorkerWhoseHistoryExpiresAfterItsLoadPlansAgain(@TempDir Path folder) throws IOException {
        Workload workload = WorkloadFile.read(
                Workloads.with(folder, "/tables/few", "{\"count\": 1, \"columns\": [5, 5], \"snapshots\": [510, 510]}"),
                1);
        try (LocalCluster cluster = LocalCluster.in(folder.resolve("cluster"))
                .brief()
                .nodes(1)
                .config("warehouse", folder.resolve("warehouse").toString())
                .start()) {
            Target target = new Target(cluster.uris(), true, Map.of());
            try (Clients clients = new Clients(target)) {
                Run run = PlainRuns.create(workload, false, target, "racing", clients.session(0));
                Layout layout = run.layout();
                FileIO io = run.openStorage();
                Freshness freshness = new Freshness(layout, new Findings());
                stage = new Stage(layout, io, new RunClock(System.nanoTime()), freshness, new Findings());
                try (Client worker = clients.waybill(Habits.PATIENT, 1, layout, io);
                        Client rival = clients.waybill(Habits.PATIENT, 1, layout, io)) {
                    // The first few get metadata files, from which the client could read what has expired.
                    for (int appends = 0; appends < 5; appends++) {
                        commit(rival, Operation.APPEND);
                    }
                    AtomicInteger loads = new AtomicInteger();
                    Client overtaken = Reflection.newProxy(Client.class, (_, method, arguments) -> {
                        Object result = method.invoke(worker, arguments);
                        if (method.getName().equals("open") && loads.incrementAndGet() == 1) {
                            assertThat(commit(rival, Operation.EXPIRE)).isEqualTo(Operation.EXPIRE);
                        }
                        return result;
                    });

                    // It finds nothing left to expire.
                    assertThat(commit(overtaken, Operation.EXPIRE)).isEqualTo(Operation.APPEND);

                    assertThat(loads).hasValue(2);
                }
            }
        }
    }

    /** Returns what the operation became. */
    private Operation commit(Client client, Operation operation) {
        long id = nextId++;
        Arrival arrival = new Arrival(id, 0, 0, operation, List.of(0), 0, id);
        Commit commit = new Commit(stage, client, arrival, Output.PLAIN, Map.of(), new SplittableRandom(id));
        commit.run();
        return commit.operation();
    }
}
