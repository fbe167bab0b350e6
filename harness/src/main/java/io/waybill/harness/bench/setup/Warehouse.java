package io.waybill.harness.bench.setup;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Where a catalog keeps tables, and how to reach the place.
 *
 * @param storage properties for the generator's own FileIO
 */
public record Warehouse(String root, Map<String, String> storage) {
    /** The access key by which Waybill's blob service tells the generator's requests from the catalog's. */
    public static final String CALLER = "bench";

    private static final String PROBE = "probe";
    private static final Set<String> ACCESS = Set.of(
            "client.region",
            "s3.endpoint",
            "s3.shards",
            "s3.path-style-access",
            "s3.access-key-id",
            "s3.secret-access-key",
            "s3.session-token");

    /** Makes the run's namespace, and learns the rest from where the catalog puts a first table in it. */
    public static Warehouse discover(Session session, String namespace) {
        session.create(session.paths().namespaces(), Map.of("namespace", List.of(namespace), "properties", Map.of()));
        Map<String, Object> column = Map.of("id", 1, "name", "id", "required", true, "type", "long");
        return of(
                session,
                session.create(
                        session.paths().tables(Namespace.of(namespace)),
                        Map.of(
                                "name",
                                PROBE,
                                "stage-create",
                                false,
                                "schema",
                                Map.of("type", "struct", "fields", List.of(column)))));
    }

    /** That of an earlier run. */
    public static Warehouse rediscover(Session session, String namespace) {
        return of(
                session,
                session.load(TableIdentifier.of(namespace, PROBE))
                        .orElseThrow(() -> new Failure("The catalog has no run's tables in " + namespace + ".")));
    }

    private static Warehouse of(Session session, JsonNode probe) {
        Map<String, String> storage = new TreeMap<>();
        probe.path("config")
                .properties()
                .forEach(entry -> storage.put(entry.getKey(), entry.getValue().asText()));
        storage.putAll(session.properties());
        storage.keySet().retainAll(ACCESS);
        String location = probe.path("metadata").path("location").asText().replaceAll("/+$", "");
        if (location.startsWith("s3") && !storage.keySet().containsAll(Set.of("client.region", "s3.access-key-id"))) {
            throw new Failure(
                    "The catalog does not say how to reach " + location
                            + ". Give s3.endpoint, s3.path-style-access, client.region, s3.access-key-id and s3.secret-access-key with --property.");
        }
        if (!blobServices(storage).isEmpty()) {
            storage.put("s3.access-key-id", CALLER);
        }
        return new Warehouse(location + "-bench", storage);
    }

    /** Gives the blob service the run's delay, once the tables are there. */
    public static void beginDelay(Run run) {
        delay(run, run.workload().blobLatency());
    }

    /** Leaves the blob service as a run found it. */
    public static void endDelay(Run run) {
        delay(run, BlobLatency.NONE);
    }

    private static void delay(Run run, BlobLatency latency) {
        if (!run.workload().blobLatency().equals(BlobLatency.NONE)) {
            new Warehouse(run.root(), run.storage()).delay(latency);
        }
    }

    /** Sets the delay of Waybill's blob service, and does nothing if the storage is something else. */
    public void delay(BlobLatency latency) {
        String query = latency.equals(BlobLatency.NONE)
                ? ""
                : "?median-ms=" + latency.medianMillis() + "&p99-ms=" + latency.p99Millis();
        for (URI service : blobServices(storage)) {
            if (!control(service, "PUT", query)) {
                throw new Failure("The blob service at " + service + " refuses the delay.");
            }
        }
    }

    /** The storage's endpoints if they are Waybill's blob services, and otherwise none. */
    public static List<URI> blobServices(Map<String, String> storage) {
        List<URI> endpoints = Run.endpointsOf(storage);
        return endpoints.stream().allMatch(endpoint -> control(endpoint, "GET", "")) ? endpoints : List.of();
    }

    private static boolean control(URI service, String method, String query) {
        try (Courier courier = new Courier(Duration.ofSeconds(30))) {
            return courier.send(service.resolve("/"), Message.of(method, "_control" + query))
                    .succeeded();
        } catch (IOException | InterruptedException e) {
            throw new Failure("The storage at " + service + " does not answer: " + e, e);
        }
    }
}
