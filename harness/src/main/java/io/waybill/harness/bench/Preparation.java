package io.waybill.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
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
import io.waybill.harness.bench.workload.Schedule;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Sets a catalog up for a workload, all but its tables, and notes what of the workload it cannot be given.
 *
 * @param ownCluster whether the generator controls the catalog's processes and disks
 * @param operated whether an operator applies the faults
 * @param reused the namespace of an earlier run, whose tables this one takes
 */
record Preparation(
        String name,
        Workload workload,
        Mode mode,
        double rehearsalSeconds,
        boolean ownCluster,
        boolean operated,
        @Nullable String reused,
        long nowMillis) {
    private static final String PREFIX = "bench_";
    private static final String FINGERPRINT = "bench.tables";

    /** No group is as fast, so a run's numbers lie above those of all earlier ones. */
    private static final long OPERATIONS_PER_MILLI = 1000;

    /** The first step, on a cluster that has not started yet. */
    void loadKeys(LocalCluster cluster) throws IOException {
        if (loadsKeys()) {
            AgedKeys keys = new AgedKeys(namespace(), workload.existingKeys(), nowMillis, (int) workload.tableCount());
            new KeyStock(keys).load(cluster, workload, Console::say);
        }
    }

    Run on(List<URI> uris, Map<String, String> properties) {
        return failClearly(() -> {
            try (Clients clients = new Clients(new Target(uris, false, properties))) {
                clients.requireAnswer();
                return on(uris, properties, clients.sessionsWithEachNode());
            }
        });
    }

    static <T> T failClearly(Supplier<T> step) {
        try {
            return step.get();
        } catch (IllegalStateException | UncheckedIOException e) {
            throw new Failure("Set-up failed. " + e.getMessage(), e);
        } catch (Interruption.GaveUp e) {
            throw new Failure("Set-up failed. The catalog has given no final answer for 30 s: " + e.getMessage(), e);
        }
    }

    private Run on(List<URI> uris, Map<String, String> properties, List<Session> sessions) {
        Session session = sessions.getFirst();
        boolean waybill = session.get("v1/nodes").has("nodes");
        String namespace = namespace();
        long firstOperation = firstOperation();
        Warehouse warehouse =
                reused == null ? Warehouse.discover(session, namespace) : Warehouse.rediscover(session, namespace);
        List<String> notes = notes(waybill);
        if (!workload.blobLatency().equals(BlobLatency.NONE)
                && Warehouse.blobServices(warehouse.storage()).isEmpty()) {
            notes.add("The storage is not Waybill's blob service, so blob_latency_ms was not applied.");
        }
        Target target =
                new Target(uris, waybill, properties, tokens(uris, waybill ? properties.get("token") : null, notes));
        Run run = new Run(
                name,
                workload,
                mode,
                target,
                namespace,
                warehouse.root(),
                warehouse.storage(),
                loadsKeys() ? nowMillis : 0,
                firstOperation,
                operated,
                notes,
                rehearsal(target, rehearsalNamespace(), sessions));
        // A run that was killed has left its delay on.
        Warehouse.endDelay(run);
        if (reused == null) {
            createShared(run, session);
        } else {
            requireSameTables(run, session);
        }
        Console.say("%s %,d tables in the namespace %s"
                .formatted(reused == null ? "Creating" : "Reading", workload.tableCount(), namespace));
        notes.forEach(Console::say);
        return run;
    }

    private static void createShared(Run run, Session session) {
        try (FileIO io = run.openStorage()) {
            new Tables(run, run.layout(), io).createShared(session);
        }
        if (run.target().waybill()) {
            session.create(
                    session.paths().namespaceProperties(Namespace.of(run.namespace())),
                    Map.of("updates", Map.of(FINGERPRINT, run.tablesFingerprint())));
        }
    }

    private static void requireSameTables(Run run, Session session) {
        JsonNode namespace = session.get(session.paths().namespace(Namespace.of(run.namespace())));
        if (!namespace.path("properties").path(FINGERPRINT).asText().equals(run.tablesFingerprint())) {
            throw new Failure(
                    "The tables in " + run.namespace() + " are not this workload's. Reuse takes Waybill, and the same"
                            + " seed, tables, --scale, --strict, --defaults and --table-property.");
        }
    }

    private long firstOperation() {
        if (reused == null) {
            return 0;
        }
        long ageMillis = reused.matches(PREFIX + "[0-9a-z]{1,9}")
                ? nowMillis - Long.parseLong(reused.substring(PREFIX.length()), Character.MAX_RADIX)
                : 0;
        if (ageMillis <= 0 || ageMillis * OPERATIONS_PER_MILLI > Schedule.OPERATIONS_PER_GROUP * 0.9) {
            throw new Failure.Usage("--reuse takes the namespace that a run of the last ten days has printed.");
        }
        return ageMillis * OPERATIONS_PER_MILLI;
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
        String prefix = ownCluster ? "" : ownName() + ".";
        return new Principals(uris, adminToken)
                .add(prefix, workload.principals(), List.of(namespace(), rehearsalNamespace()));
    }

    private String rehearsalNamespace() {
        return ownName() + "_rehearsal";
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
                0,
                false,
                List.of(),
                null);
        Tables.create(run, sessions);
        return run;
    }

    private String namespace() {
        return reused != null ? reused : ownName();
    }

    private String ownName() {
        return PREFIX + Long.toString(nowMillis, Character.MAX_RADIX);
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
        if (reused != null) {
            notes.add("The tables start with what earlier runs have done to them.");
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
