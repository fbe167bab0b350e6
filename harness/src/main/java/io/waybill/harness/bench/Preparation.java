package io.waybill.harness.bench;

import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.bench.client.Clients;
import io.waybill.harness.bench.client.Interruption;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.setup.AgedKeys;
import io.waybill.harness.bench.setup.KeyStock;
import io.waybill.harness.bench.setup.Principals;
import io.waybill.harness.bench.setup.Tables;
import io.waybill.harness.bench.setup.Warehouse;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Mode;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Rehearsal;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Run.Target;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sets a catalog up for a workload, and notes what of the workload it cannot be given.
 *
 * @param ownCluster whether the generator controls the catalog's processes and disks
 * @param operated whether an operator applies the faults
 */
record Preparation(
        String name,
        Workload workload,
        Mode mode,
        double rehearsalSeconds,
        boolean ownCluster,
        boolean operated,
        long nowMillis) {
    /** The first step, on a cluster that has not started yet. */
    void loadKeys(LocalCluster cluster) throws IOException {
        if (loadsKeys()) {
            AgedKeys keys = new AgedKeys(namespace(), workload.existingKeys(), nowMillis, (int) workload.tableCount());
            new KeyStock(keys).load(cluster, workload, Console::say);
        }
    }

    Run on(List<URI> uris, Map<String, String> properties) {
        try (Clients clients = new Clients(new Target(uris, false, properties))) {
            clients.requireAnswer();
            List<Session> sessions = IntStream.range(0, 2 * uris.size())
                    .mapToObj(clients::session)
                    .toList();
            boolean waybill = sessions.getFirst().get("v1/nodes").has("nodes");

            String namespace = namespace();
            Warehouse warehouse = Warehouse.discover(sessions.getFirst(), namespace);
            List<String> notes = notes(waybill);
            Target target = new Target(
                    uris, waybill, properties, tokens(uris, waybill ? properties.get("token") : null, notes));
            Run run = new Run(
                    name,
                    workload,
                    mode,
                    target,
                    namespace,
                    warehouse.root(),
                    warehouse.storage(),
                    loadsKeys() ? nowMillis : 0,
                    operated,
                    notes,
                    rehearsal(target, rehearsalNamespace(), sessions));
            Console.say("Creating %,d tables in the namespace %s".formatted(workload.tableCount(), namespace));
            Tables.create(run, sessions);
            if (!workload.blobLatency().equals(BlobLatency.NONE) && !warehouse.delay(workload.blobLatency())) {
                notes.add("The storage is not Waybill's blob service, so blob_latency_ms was not applied.");
            }
            notes.forEach(Console::say);
            return run;
        } catch (IllegalStateException | UncheckedIOException e) {
            throw new Failure("Set-up failed. " + e.getMessage(), e);
        } catch (Interruption.GaveUp e) {
            throw new Failure("Set-up failed. The catalog has given no final answer for 30 s: " + e.getMessage(), e);
        }
    }

    private Map<String, String> tokens(List<URI> uris, @Nullable String adminToken, List<String> notes) {
        if (workload.principals().isEmpty()) {
            return Map.of();
        }
        if (adminToken == null) {
            notes.add("The groups have no principals of their own: that takes Waybill, and an admin's token.");
            return Map.of();
        }
        // A catalog that is not the run's own may have principals of these names.
        String prefix = ownCluster ? "" : namespace() + ".";
        return new Principals(uris, adminToken)
                .add(prefix, workload.principals(), List.of(namespace(), rehearsalNamespace()));
    }

    private String rehearsalNamespace() {
        return namespace() + "_rehearsal";
    }

    private @Nullable Run rehearsal(Target target, String namespace, List<Session> sessions) {
        if (rehearsalSeconds <= 0) {
            return null;
        }
        Warehouse warehouse = Warehouse.discover(sessions.getFirst(), namespace);
        Run run = new Run(
                name,
                Rehearsal.of(workload, rehearsalSeconds),
                mode.forRehearsal(),
                target,
                namespace,
                warehouse.root(),
                warehouse.storage(),
                0,
                false,
                List.of(),
                null);
        Tables.create(run, sessions);
        return run;
    }

    private String namespace() {
        return "bench_" + Long.toString(nowMillis, 36);
    }

    private boolean loadsKeys() {
        return ownCluster && workload.existingKeys() > 0;
    }

    private List<String> notes(boolean waybill) {
        List<String> notes = new ArrayList<>();
        if (mode.closedLoop() > 0) {
            notes.add("A closed loop of " + mode.closedLoop()
                    + " operations: rates are upper limits, and times count from the actual start.");
        }
        if (mode.oneEach()) {
            notes.add("Each worker has one operation under way at most. Those it skipped are not counted as offered.");
        }
        if (!waybill && workload.groups().stream().anyMatch(group -> group.client() == Group.Client.NATIVE)) {
            notes.add("The catalog is not Waybill, so the native groups use stock clients.");
        }
        if (!ownCluster && !operated && !workload.faults().isEmpty()) {
            notes.add("No fault is injected: the generator does not control the catalog that --uri names.");
        }
        if (!ownCluster && workload.existingKeys() > 0) {
            notes.add("No existing key is loaded: that takes a stopped cluster of the generator's own.");
        }
        if (!loadsKeys()
                && workload.groups().stream().anyMatch(group -> group.mix().containsKey(Operation.OLD_RETRY))) {
            notes.add("With no existing keys, every old_retry is more than 24 hours old.");
        }
        return notes;
    }
}
