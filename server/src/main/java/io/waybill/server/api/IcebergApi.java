package io.waybill.server.api;

import static com.google.common.base.Strings.emptyToNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.http.HttpHeaders;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Clearance;
import io.waybill.catalog.Deadline;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import io.waybill.server.credentials.Delegation;
import io.waybill.server.http.Call;
import io.waybill.server.http.ClientLibrary;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Route;
import io.waybill.server.http.Route.Access;
import io.waybill.server.http.Threads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** The Iceberg REST protocol and Waybill's additions to it, as requests to the catalog. */
public final class IcebergApi {
    private static final String NAMESPACE = "/v1/namespaces/{namespace}";
    private static final String TABLE = NAMESPACE + "/tables/{table}";
    private static final String VIEW = NAMESPACE + "/views/{view}";
    private static final int MAX_CLIENT_LENGTH = 200;

    /** The headers that the catalog gets as parameters, by names that are hashed once. */
    private static final List<Map.Entry<CharSequence, String>> PASSED_ON = List.of(
            Map.entry(HttpHeaders.IF_NONE_MATCH, "if-none-match"),
            Map.entry(HttpHeaders.createOptimized(Headers.TRACEPARENT), Headers.TRACEPARENT),
            Map.entry(HttpHeaders.createOptimized(Headers.PLAN_FOR), Request.PLAN_FOR),
            Map.entry(HttpHeaders.createOptimized(Headers.HELD), "held"),
            Map.entry(HttpHeaders.createOptimized(Headers.INTENT), "intent"),
            Map.entry(HttpHeaders.createOptimized(Headers.TIMEOUT), Deadline.TIMEOUT),
            Map.entry(HttpHeaders.createOptimized(Headers.SPENT), Deadline.SPENT));

    private final Service catalog;
    private final Supplier<CompletableFuture<UUID>> spareKeys;
    private final WarehouseNames namesOfFirst;
    private final Front.Finder fronts;
    private final List<Route> endpoints = List.of(
            route("GET /v1/namespaces", Operation.LIST_NAMESPACES),
            route("POST /v1/namespaces", Operation.CREATE_NAMESPACE),
            route("GET " + NAMESPACE, Operation.LOAD_NAMESPACE),
            route("HEAD " + NAMESPACE, Operation.NAMESPACE_EXISTS),
            route("DELETE " + NAMESPACE, Operation.DROP_NAMESPACE),
            route("POST " + NAMESPACE + "/properties", Operation.UPDATE_NAMESPACE),
            route("GET " + NAMESPACE + "/tables", Operation.LIST_TABLES),
            route("POST " + NAMESPACE + "/tables", Operation.CREATE_TABLE),
            route("POST " + NAMESPACE + "/register", Operation.REGISTER_TABLE),
            route("GET " + TABLE, Operation.LOAD_TABLE),
            route("HEAD " + TABLE, Operation.TABLE_EXISTS),
            route("POST " + TABLE, Operation.COMMIT_TABLE),
            route("DELETE " + TABLE, Operation.DROP_TABLE),
            route("POST " + TABLE + "/append", Operation.APPEND),
            route("GET " + TABLE + "/changes", Operation.LOAD_CHANGES),
            route("GET " + TABLE + "/history", Operation.LOAD_HISTORY),
            route("POST " + TABLE + "/plan", Operation.PLAN_SCAN),
            route("GET " + TABLE + "/plan/{plan}", Operation.FETCH_PLAN),
            route("DELETE " + TABLE + "/plan/{plan}", Operation.CANCEL_PLAN),
            route("POST " + TABLE + "/tasks", Operation.FETCH_SCAN_TASKS),
            route("POST " + TABLE + "/unregister", Operation.UNREGISTER_TABLE),
            route("POST " + TABLE + "/undrop", Operation.UNDROP_TABLE),
            route("POST " + TABLE + "/accept", Operation.ACCEPT_TABLE),
            route("POST " + NAMESPACE + "/mirrors", Operation.MIRROR_TABLE),
            route("GET /v1/mirrors", Operation.LIST_MIRRORS),
            route("POST " + TABLE + "/cut-over", Operation.CUT_OVER),
            route("POST " + TABLE + "/source/check", Operation.CHECK_SOURCE),
            route("DELETE " + TABLE + "/source", Operation.FORGET_SOURCE),
            route("POST /v1/metadata-file", Operation.READ_METADATA_FILE),
            route("GET " + TABLE + "/collection", Operation.SHOW_COLLECTION),
            route("GET " + TABLE + "/upkeep", Operation.SHOW_UPKEEP),
            route("POST " + TABLE + "/upkeep/lease", Operation.LEASE_UPKEEP),
            route("POST " + TABLE + "/upkeep/release", Operation.RELEASE_UPKEEP),
            route("POST " + TABLE + "/upkeep/pause", Operation.PAUSE_UPKEEP),
            route("POST " + TABLE + "/upkeep/erasure", Operation.ERASE_ROWS),
            route("GET " + TABLE + "/upkeep/erasure", Operation.SHOW_ERASURE),
            Route.instant("POST " + TABLE + "/metrics", Access.READER, _ -> Reply.noContent()),
            route("POST /v1/tables/load", Operation.LOAD_TABLES),
            route("POST /v1/tables/rename", Operation.RENAME_TABLE),
            route("POST /v1/transactions/commit", Operation.COMMIT_TRANSACTION),
            route("POST /v1/transactions/append", Operation.APPEND_TRANSACTION),
            route("POST /v1/transactions/publish", Operation.PUBLISH),
            route("GET " + NAMESPACE + "/views", Operation.LIST_VIEWS),
            route("POST " + NAMESPACE + "/views", Operation.CREATE_VIEW),
            route("POST " + NAMESPACE + "/register-view", Operation.REGISTER_VIEW),
            route("GET " + VIEW, Operation.LOAD_VIEW),
            route("HEAD " + VIEW, Operation.VIEW_EXISTS),
            route("POST " + VIEW, Operation.REPLACE_VIEW),
            route("DELETE " + VIEW, Operation.DROP_VIEW),
            route("POST /v1/views/rename", Operation.RENAME_VIEW),
            route("GET /v1/catalog", Operation.LOAD_NAMESPACE),
            route("POST /v1/catalog/properties", Operation.UPDATE_NAMESPACE),
            route("GET /v1/keys/{key}", Operation.LOOK_UP_KEY));

    /** @param spareKeys mints a key from the ledger's time */
    public IcebergApi(
            Service catalog,
            Supplier<CompletableFuture<UUID>> spareKeys,
            WarehouseNames namesOfFirst,
            Front.Finder fronts) {
        this.catalog = catalog;
        this.spareKeys = spareKeys;
        this.namesOfFirst = namesOfFirst;
        this.fronts = fronts;
    }

    public List<Route> routes() {
        List<Route> routes = new ArrayList<>(endpoints);
        Delegation.ENDPOINTS.forEach(endpoint -> routes.add(delegated(endpoint)));
        routes.add(Route.of("GET /v1/config", Access.READER, this::config));
        return routes;
    }

    private Route delegated(String endpoint) {
        return Route.async(
                endpoint,
                Access.READER,
                call -> fronts.of(call.warehouse()).thenCompose(front -> {
                    if (front == null
                            || front.delegation() == null
                            || !front.delegation().endpoints().contains(endpoint)) {
                        // As on every other route of a table, a caller without a grant hears of that first.
                        return catalog.handle(request(Operation.TABLE_EXISTS, call, new UUID(0, 0)))
                                .thenApply(_ -> Reply.error(
                                        Problem.NOT_FOUND,
                                        "This warehouse's credentials.mode has no endpoint " + endpoint));
                    }
                    return front.delegation()
                            .serve(
                                    endpoint,
                                    call,
                                    TableIdentifier.of(namespace(call.variable("namespace")), call.variable("table")));
                }));
    }

    private Reply config(Call call) {
        Front front = fronts.askedBy(call);
        Delegation delegation = front.delegation();
        String prefix = front.id().prefix();
        ObjectNode config = JsonUtil.mapper().createObjectNode();
        // Reports would be dropped, and a stock client sends one for every commit and scan.
        ObjectNode defaults = config.putObject("defaults")
                .put("rest-metrics-reporting-enabled", "false")
                .put("header." + Headers.CLIENT, UUID.randomUUID().toString());
        if (delegation != null) {
            delegation.clientDefaults().forEach(defaults::put);
        }
        front.clientProperties().forEach(defaults::put);
        (front.id().isFirst()
                        ? namesOfFirst.overridesFor(call)
                        : Map.of(Call.PREFIX, prefix, "header." + Headers.PREFIX, prefix))
                .forEach(config.putObject("overrides")::put);
        config.put("idempotency-key-lifetime", Ledger.KEY_LIFETIME.toString());
        ArrayNode listed = config.putArray("endpoints");
        Stream.concat(
                        endpoints.stream().map(route -> route.method() + " " + route.path()),
                        delegation == null ? Stream.empty() : delegation.endpoints().stream())
                .forEach(endpoint ->
                        listed.add(endpoint.replace("/v1/", "/v1/{prefix}/").replace("{plan}", "{plan-id}")));
        return Reply.json(config).with("Cache-Control", "no-store");
    }

    private Route route(String endpoint, Operation operation) {
        Access access = operation.mutates() ? Access.WRITER : Access.READER;
        return Route.async(
                endpoint,
                access,
                call -> spareKey(operation, call).thenCompose(key -> {
                    Request request = request(operation, call, key);
                    CompletableFuture<Reply> reply = Delegation.isAskedFor(call, operation)
                            ? withAccess(call, request)
                            : catalog.handle(request);
                    return operation == Operation.LOAD_TABLE && MappedTables.mayLoseItsWay(call)
                            ? unlessMapped(call, request, reply)
                            : reply;
                }));
    }

    /** Only a caller that may load the table hears where it is. */
    private CompletableFuture<Reply> unlessMapped(Call call, Request request, CompletableFuture<Reply> load) {
        return fronts.of(call.warehouse()).thenCompose(front -> {
            MappedTables mapped = front == null ? null : front.mapped();
            return mapped == null
                    ? load
                    : load.thenApplyAsync(
                            reply -> reply.status() >= 400 ? reply : mapped.screen(call, request.table(), reply),
                            Threads.VIRTUAL);
        });
    }

    private CompletableFuture<Reply> withAccess(Call call, Request request) {
        return fronts.of(call.warehouse())
                .thenCompose(front -> front == null || front.delegation() == null
                        ? catalog.handle(request)
                        : front.delegation().handle(call, request, catalog));
    }

    /** Minting may wait for the ledger, and a node that is catching up should forward what it can meanwhile. */
    private CompletableFuture<UUID> spareKey(Operation operation, Call call) {
        return operation.mutates() && call.header(Headers.KEY) == null
                ? spareKeys.get()
                : CompletableFuture.completedFuture(new UUID(0, 0));
    }

    private Request request(Operation operation, Call call, UUID spareKey) {
        Map<String, String> parameters = new HashMap<>(call.query());
        // The query cannot say which warehouse is meant.
        parameters.compute(
                Request.PREFIX, (_, _) -> emptyToNull(call.warehouse().prefix()));
        for (Map.Entry<CharSequence, String> passed : PASSED_ON) {
            String value = call.headers().get(passed.getKey());
            if (value != null) {
                parameters.put(passed.getValue(), value);
            }
        }
        String library = ClientLibrary.of(call.headers());
        if (library != null) {
            parameters.put("library", library);
        }
        String location = WarehouseNames.locationIn(call);
        if (location != null) {
            parameters.put("client-location", location);
        }
        // A path has one of these at most.
        String name = call.variable("table") + call.variable("view") + call.variable("key");
        return new Request(
                operation,
                namespace(call.variable("namespace")),
                name,
                parameters,
                call.body(),
                caller(call, spareKey),
                false,
                false,
                call.abandoned());
    }

    static Namespace namespace(String levels) {
        if (levels.indexOf('\0') >= 0) {
            throw new Rejection(Problem.BAD_REQUEST, "A namespace cannot hold the NUL character");
        }
        return levels.isEmpty() ? Namespace.empty() : Namespace.of(levels.split("\u001f", -1));
    }

    private Caller caller(Call call, UUID spareKey) {
        String client = call.header(Headers.CLIENT, call.connection());
        return new Caller(
                call.principal(),
                client.substring(0, Math.min(client.length(), MAX_CLIENT_LENGTH)),
                call.header(Headers.KEY),
                spareKey,
                rebase(call.header(Headers.REBASE)),
                Clearance.FULL);
    }

    private static @Nullable Boolean rebase(@Nullable String header) {
        return switch (header == null ? "" : header.toLowerCase(Locale.ROOT)) {
            case "" -> null;
            case "true" -> true;
            case "false" -> false;
            default -> throw new Rejection(Problem.BAD_REQUEST, Headers.REBASE + " must be true or false");
        };
    }
}
