package io.waybill.harness.bench.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.http.HttpMethod;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.apache.iceberg.IcebergBuild;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ConfigResponseParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Plain requests to a catalog, with the paths, headers and keys that its {@code /v1/config} asks of a stock client. */
public final class Session implements AutoCloseable {
    private final Balancer balancer;
    private final Connections connections;
    private final int worker;
    private final Map<String, String> headers = new HashMap<>(Map.of(
            "Accept", "application/json",
            "Accept-Encoding", "gzip, x-gzip, deflate",
            "Content-Type", "application/json",
            "X-Client-Version", IcebergBuild.fullVersion(),
            "X-Client-Git-Commit-Short", IcebergBuild.gitCommitShortId()));
    private final Map<String, String> properties;
    private final ResourcePaths paths;
    private final boolean sendsKeys;
    private final boolean reportsMetrics;

    Session(Balancer balancer, Connections connections, int worker, Map<String, String> given) {
        this.balancer = balancer;
        this.connections = connections;
        this.worker = worker;
        headers.putAll(RESTUtil.configHeaders(given));
        if (given.containsKey("token")) {
            headers.put("Authorization", "Bearer " + given.get("token"));
        }
        String warehouse =
                given.containsKey("warehouse") ? "?warehouse=" + RESTUtil.encodeString(given.get("warehouse")) : "";
        ConfigResponse config = ConfigResponseParser.fromJson(
                read(ResourcePaths.config() + warehouse, Map.of()).content().text());
        properties = config.merge(given);
        headers.putAll(RESTUtil.configHeaders(properties));
        paths = ResourcePaths.forCatalogProperties(properties);
        sendsKeys = config.idempotencyKeyLifetime() != null;
        reportsMetrics = (config.endpoints().isEmpty() || config.endpoints().contains(Endpoint.V1_REPORT_METRICS))
                && Boolean.parseBoolean(properties.getOrDefault("rest-metrics-reporting-enabled", "true"));
    }

    public Map<String, String> properties() {
        return properties;
    }

    public ResourcePaths paths() {
        return paths;
    }

    /** The JSON at a path, which is missing if the catalog refuses the request. */
    public JsonNode get(String path) {
        Reply<Body> answer = read(path, Map.of());
        return answer.succeeded() ? json(answer) : JsonUtil.mapper().missingNode();
    }

    /** The reply to a load, or nothing if there is no such table. */
    public Optional<JsonNode> load(TableIdentifier table) {
        Reply<Body> answer = read(paths.table(table), Map.of());
        return answer.status() == 404 ? Optional.empty() : Optional.of(json(answer));
    }

    /** Makes a change that is no part of the load, and returns the reply. */
    public JsonNode create(String path, Map<String, ?> request) {
        return json(Attempts.current()
                .persist(post(path, JsonUtil.mapper().valueToTree(request).toString())));
    }

    /** As {@link #create}, but does not parse a reply that may be huge. */
    public Reply<?> submit(String path, Map<String, String> extraHeaders, String body) {
        return Attempts.current().persist(() -> send(HttpMethod.POST, path, extraHeaders, body));
    }

    /** The header that gives a request a new key, if the catalog takes keys. */
    public Map<String, String> newKey() {
        return sendsKeys
                ? Map.of(
                        Headers.KEY,
                        Keys.mint(System.currentTimeMillis(), ThreadLocalRandom.current())
                                .toString())
                : Map.of();
    }

    /** The names of a namespace's tables, from all pages. */
    public List<String> list(Namespace namespace) {
        List<String> names = new ArrayList<>();
        for (String token = ""; token != null; ) {
            JsonNode page =
                    json(read(paths.tables(namespace) + "?pageToken=" + RESTUtil.encodeString(token), Map.of()));
            page.path("identifiers")
                    .forEach(table -> names.add(table.path("name").asText()));
            token = page.path("next-page-token").textValue();
        }
        return names;
    }

    /** Makes a change under one key, which it sends again whenever the workload loses the reply. */
    public void change(HttpMethod method, String path, @Nullable String body) {
        Map<String, String> key = newKey();
        Supplier<Reply<Body>> request = () -> send(method, path, key, body);
        Attempts attempts = Attempts.current();
        attempts.persist(sendsKeys ? () -> attempts.sendSaved(request) : () -> attempts.sendKeyless(request))
                .requireSuccess();
    }

    Reply<Body> read(String path, Map<String, String> extraHeaders) {
        return Attempts.current().persist(() -> send(HttpMethod.GET, path, extraHeaders, null));
    }

    /** A request under a new key, which can be sent any number of times. */
    Supplier<Reply<Body>> post(String path, String body) {
        Map<String, String> key = newKey();
        return () -> send(HttpMethod.POST, path, key, body);
    }

    boolean reportsMetrics() {
        return reportsMetrics;
    }

    Reply<Body> send(HttpMethod method, String path, Map<String, String> extraHeaders, @Nullable String body) {
        Map<String, String> all = extraHeaders.isEmpty() ? headers : RESTUtil.merge(headers, extraHeaders);
        return balancer.send(
                worker,
                path,
                Balancer.canResend(method, all, body),
                (node, cut) -> connections.send(method, node, path, all, body, cut));
    }

    private static JsonNode json(Reply<Body> answer) {
        return JsonUtil.parse(answer.content().text(), node -> node);
    }

    @Override
    public void close() {
        connections.close();
    }
}
