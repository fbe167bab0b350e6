package io.waybill.harness.bench.setup;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.catalog.Namespace;

/**
 * Where a catalog keeps tables, and how to reach the place.
 *
 * @param storage properties for the generator's own FileIO
 */
public record Warehouse(String root, Map<String, String> storage) {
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
        JsonNode probe = session.create(
                session.paths().tables(Namespace.of(namespace)),
                Map.of(
                        "name",
                        "probe",
                        "stage-create",
                        false,
                        "schema",
                        Map.of("type", "struct", "fields", List.of(column))));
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
        return new Warehouse(location + "-bench", storage);
    }

    /** Leaves the blob service as a run found it. */
    public static void endDelay(Run run) {
        if (!run.workload().blobLatency().equals(BlobLatency.NONE)) {
            new Warehouse(run.root(), run.storage()).delay(BlobLatency.NONE);
        }
    }

    /** Sets the delay of Waybill's blob service, and returns false if the storage is something else. */
    public boolean delay(BlobLatency latency) {
        String endpoints = storage.getOrDefault("s3.shards", storage.get("s3.endpoint"));
        return endpoints != null
                && List.of(endpoints.split(",")).stream()
                        .allMatch(endpoint -> delay(URI.create(endpoint.strip()), latency));
    }

    private static boolean delay(URI service, BlobLatency latency) {
        String query = latency.equals(BlobLatency.NONE)
                ? ""
                : "?median-ms=" + latency.medianMillis() + "&p99-ms=" + latency.p99Millis();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpRequest.Builder control =
                    HttpRequest.newBuilder(service.resolve("/_control" + query)).timeout(Duration.ofSeconds(30));
            // To another S3 server, the PUT would ask for a bucket.
            return http.send(control.GET().build(), BodyHandlers.discarding()).statusCode() == 200
                    && http.send(control.PUT(BodyPublishers.noBody()).build(), BodyHandlers.discarding())
                                            .statusCode()
                                    / 100
                            == 2;
        } catch (IOException | InterruptedException e) {
            throw new Failure("The blob service at " + service + " does not answer: " + e, e);
        }
    }
}
