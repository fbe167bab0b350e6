package io.waybill.harness.bench;

import io.waybill.cli.Failure;
import io.waybill.harness.bench.client.Clients;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.setup.Tables;
import io.waybill.harness.bench.setup.Warehouse;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Run.Target;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.io.FileIO;

/**
 * Sets a catalog up for a workload, and notes what of the workload it cannot be given.
 *
 * @param ownCluster whether the generator controls the catalog's processes and disks
 */
record Preparation(
        String name, Workload workload, boolean strict, String namespace, boolean ownCluster, long keysLoadedAtMillis) {
    static Preparation of(String name, Workload workload, boolean strict, boolean ownCluster) {
        long now = System.currentTimeMillis();
        String namespace = "bench_" + Long.toString(now, 36);
        return new Preparation(
                name, workload, strict, namespace, ownCluster, ownCluster && workload.existingKeys() > 0 ? now : 0);
    }

    Run on(List<URI> uris, Map<String, String> properties) {
        try (Clients clients = new Clients(new Target(uris, false, properties))) {
            clients.requireAnswer();
            List<Session> sessions = IntStream.range(0, 2 * uris.size())
                    .mapToObj(clients::session)
                    .toList();
            boolean waybill = sessions.getFirst().get("v1/nodes").has("nodes");
            Warehouse warehouse = Warehouse.discover(sessions.getFirst(), namespace);
            List<String> notes = notes(waybill);
            Run run = new Run(
                    name,
                    workload,
                    strict,
                    new Target(uris, waybill, properties),
                    namespace,
                    warehouse.root(),
                    warehouse.storage(),
                    keysLoadedAtMillis,
                    notes);
            Console.say("Creating %,d tables in the namespace %s".formatted(workload.tableCount(), namespace));
            try (FileIO io = run.openStorage()) {
                Tables.create(run.layout(), io, sessions);
            }
            if (!workload.blobLatency().equals(BlobLatency.NONE) && !warehouse.delay(workload.blobLatency())) {
                notes.add("The storage is not Waybill's blob service, so blob_latency_ms was not applied.");
            }
            notes.forEach(Console::say);
            return run;
        } catch (IllegalStateException | UncheckedIOException e) {
            throw new Failure("Set-up failed. " + e.getMessage(), e);
        }
    }

    private List<String> notes(boolean waybill) {
        List<String> notes = new ArrayList<>();
        if (!waybill && workload.groups().stream().anyMatch(group -> group.client() == Group.Client.NATIVE)) {
            notes.add("The catalog is not Waybill, so the native groups use stock clients.");
        }
        if (!ownCluster && !workload.faults().isEmpty()) {
            notes.add("No fault is injected: the generator does not control the catalog that --uri names.");
        }
        if (!ownCluster && workload.existingKeys() > 0) {
            notes.add("No existing key is loaded: that takes a stopped cluster of the generator's own.");
        }
        if (keysLoadedAtMillis == 0
                && workload.groups().stream().anyMatch(group -> group.mix().containsKey(Operation.OLD_RETRY))) {
            notes.add("With no existing keys, every old_retry is more than 24 hours old.");
        }
        return notes;
    }
}
