package io.waybill.harness.bench.worker;

import io.waybill.harness.bench.client.Client;
import io.waybill.harness.bench.client.Clients;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** The workers of one shard, connected and ready. Each group's workers are dealt round the shards. */
public final class Crew implements AutoCloseable {
    /** All stock workers together stay within the open files that a process is commonly allowed. */
    private static final int CONNECTIONS = 12_000;

    private static final int REQUESTS_PER_COMMIT = 4;
    private static final int TABLES_KEPT = 10_000;

    private record Worker(int group, int place) {}

    /**
     * A group's compactions, or its other operations. Compactions start ahead of the operations due before them, so they
     * are dispatched apart.
     */
    record Dispatch(int group, boolean compactions, Schedule schedule) {
        boolean takes(Arrival arrival) {
            return (arrival.operation() == Operation.COMPACTION) == compactions;
        }
    }

    private final Run run;
    private final Layout layout;
    private final Clients clients;
    private final FileIO io;
    private final List<Session> sessions;
    private final Map<Worker, Client> workers;
    private final List<Dispatch> dispatches = new ArrayList<>();

    public Crew(Run run, int shard, int shards) {
        this.run = run;
        this.layout = run.layout();
        this.clients = new Clients(run.target());
        this.io = run.openStorage();
        List<Group> groups = run.driven().groups();
        this.sessions = IntStream.range(0, groups.size())
                .mapToObj(group ->
                        clients.session(group + shard, groups.get(group).habits(), 100))
                .toList();
        List<Map.Entry<Worker, Integer>> numbered = new ArrayList<>();
        int number = 0;
        for (int group = 0; group < groups.size(); group++) {
            for (int place = 0; place < groups.get(group).count(); place++, number++) {
                // The last shard has all who need the proxy, so that the nodes get the health checks of only one.
                if (groups.get(group).client().isUnaided() ? shard == shards : number % shards == shard - 1) {
                    numbered.add(Map.entry(new Worker(group, place), number / shards + shard));
                }
            }
            dispatches.add(new Dispatch(group, false, run.schedule(group, layout)));
            if (groups.get(group).mix().containsKey(Operation.COMPACTION)) {
                dispatches.add(new Dispatch(group, true, run.schedule(group, layout)));
            }
            if (shard == 1
                    && run.runsStock(groups.get(group))
                    && !groups.get(group).client().isUnaided()) {
                numbered.add(Map.entry(new Worker(group, Arrival.REAL_STOCK), group));
            }
        }
        this.workers = numbered.stream()
                .gather(Gatherers.mapConcurrent(
                        32, worker -> Map.entry(worker.getKey(), connect(worker.getKey(), worker.getValue()))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** The client of the operation's worker, or null if that is another shard's. */
    @Nullable
    Client clientFor(Arrival arrival) {
        return workers.get(new Worker(arrival.group(), arrival.worker()));
    }

    /** Made before the run, since a schedule over millions of tables takes a second. */
    List<Dispatch> dispatches() {
        return dispatches;
    }

    /** For requests that no client would make by itself. */
    Session sessionOf(int group) {
        return sessions.get(group);
    }

    public List<String> notes() {
        return clients.notes();
    }

    Layout layout() {
        return layout;
    }

    FileIO io() {
        return io;
    }

    private Client connect(Worker worker, int number) {
        Group group = run.driven().groups().get(worker.group());
        if (group.client().isUnaided()) {
            return clients.unaidedStock(group.client() == Group.Client.ICEBERG_KEYLESS, group.habits(), layout, io);
        }
        if (worker.place() == Arrival.REAL_STOCK || (run.mode().realStock() && run.runsStock(group))) {
            return clients.realStock(number, group.habits(), layout, io);
        }
        if (run.runsStock(group)) {
            return Clients.standIn(clients.session(number, group.habits(), connectionsEach(group)), layout, io);
        }
        long everyone = run.workload().workerCount();
        return clients.waybill(group.habits(), Math.clamp(TABLES_KEPT / everyone, 12, 1000), layout, io);
    }

    /** A stock worker's share of the connections follows its requests, up to the 100 of Iceberg's client. */
    private int connectionsEach(Group group) {
        double all = run.driven().groups().stream()
                .filter(run::runsStock)
                .mapToDouble(Crew::stockRequests)
                .sum();
        return Math.clamp(Math.round(CONNECTIONS * stockRequests(group) / all / group.count()), 4, 100);
    }

    private static double stockRequests(Group group) {
        double weights =
                group.mix().values().stream().mapToDouble(Double::doubleValue).sum();
        double loads = group.mix().getOrDefault(Operation.LOAD, 0.0) / weights;
        return group.peakRate() * (loads + REQUESTS_PER_COMMIT * (1 - loads));
    }

    @Override
    public void close() {
        workers.values().forEach(Client::close);
        sessions.forEach(Session::close);
        clients.close();
        io.close();
    }
}
