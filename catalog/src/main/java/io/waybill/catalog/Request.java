package io.waybill.catalog;

import static java.util.Objects.requireNonNull;

import io.waybill.protocol.WarehouseId;
import io.waybill.tables.commit.compat.Sender;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * One call to the catalog, free of its transport.
 *
 * @param namespace from the path, or empty
 * @param name the table, view or key in the path, or empty
 * @param parameters the decoded query
 * @param relayed whether its table's owner has passed it on to the node that borrowed the table
 * @param redriven whether a node failed while it had the request
 * @param abandoned completes if nobody waits for the reply any more
 */
public record Request(
        Operation operation,
        Namespace namespace,
        String name,
        Map<String, String> parameters,
        byte[] body,
        Caller caller,
        boolean relayed,
        boolean redriven,
        CompletableFuture<Void> abandoned) {

    /** The parameter that holds the warehouse's prefix. The first warehouse's requests lack it, as those of 0.5.0 do. */
    public static final String PREFIX = "prefix";

    /** The parameter that holds the header {@code Waybill-Plan-For}. */
    public static final String PLAN_FOR = "plan-for";

    public Request(
            Operation operation,
            Namespace namespace,
            String name,
            Map<String, String> parameters,
            byte[] body,
            Caller caller) {
        this(operation, namespace, name, parameters, body, caller, false);
    }

    public Request(
            Operation operation,
            Namespace namespace,
            String name,
            Map<String, String> parameters,
            byte[] body,
            Caller caller,
            boolean relayed) {
        this(operation, namespace, name, parameters, body, caller, relayed, false, new CompletableFuture<>());
    }

    public Sender sender() {
        return new Sender(
                parameters.getOrDefault("library", ""),
                caller.key() != null,
                flag("sees-all-history"),
                parameters.get(PLAN_FOR));
    }

    /** The location that the client has as its warehouse, unless that is the first. */
    public @Nullable String clientLocation() {
        return parameters.get("client-location");
    }

    public WarehouseId warehouse() {
        return requireNonNull(WarehouseId.ofPrefix(parameters.getOrDefault(PREFIX, "")));
    }

    public Request in(WarehouseId warehouse) {
        return warehouse.equals(warehouse()) ? this : with(Map.of(PREFIX, warehouse.prefix()));
    }

    public TableIdentifier table() {
        return TableIdentifier.of(namespace, name);
    }

    public Request by(Caller other) {
        return new Request(operation, namespace, name, parameters, body, other, relayed, redriven, abandoned);
    }

    /** With these parameters added or replaced. */
    public Request with(Map<String, String> more) {
        Map<String, String> all = new HashMap<>(parameters);
        all.putAll(more);
        return new Request(operation, namespace, name, all, body, caller, relayed, redriven, abandoned);
    }

    public Request relay() {
        return new Request(operation, namespace, name, parameters, body, caller, true, redriven, abandoned);
    }

    public Request redrive() {
        return new Request(operation, namespace, name, parameters, body, caller, relayed, true, abandoned);
    }

    /** Whether a parameter is true, in any letter case. */
    public boolean flag(String parameter) {
        return Boolean.parseBoolean(parameters.get(parameter));
    }
}
