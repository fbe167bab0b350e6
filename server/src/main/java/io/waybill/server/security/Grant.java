package io.waybill.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.waybill.protocol.WarehouseId;
import java.util.List;
import java.util.Locale;
import org.apache.iceberg.util.JsonUtil;

/** A level of access to a scope, which a principal or group holds or a request needs. */
record Grant(String principal, Level level, Scope scope) {
    /** Each level includes those before it. */
    enum Level {
        /** To see that something exists. Any grant gives this on the namespaces that lead to it. */
        NONE,
        READ,
        /** To commit what only adds rows. */
        APPEND,
        WRITE,
        ADMIN;

        boolean includes(Level other) {
            return compareTo(other) >= 0;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A request's path says which warehouse is meant, and so does a row's key. */
    static Grant parse(WarehouseId warehouse, JsonNode json) {
        String name = Ascii.toUpperCase(JsonUtil.getString("level", json));
        Level level = Enums.getIfPresent(Level.class, name).orNull();
        checkArgument(level != null, "A level is read, append, write, admin or none");
        List<String> namespace = JsonUtil.getStringList("namespace", json);
        String table = json.hasNonNull("table") ? JsonUtil.getString("table", json) : "";
        checkArgument(!json.hasNonNull("table") || !table.isEmpty(), "A table's name cannot be empty");
        checkArgument(table.isEmpty() || !namespace.isEmpty(), "A table needs a namespace");
        return new Grant(JsonUtil.getString("principal", json), level, new Scope(warehouse, namespace, table));
    }

    ObjectNode toJson() {
        ObjectNode json = JsonUtil.mapper().createObjectNode();
        json.put("principal", principal).put("level", level.toString());
        scope.namespace().forEach(json.putArray("namespace")::add);
        return scope.table().isEmpty() ? json : json.put("table", scope.table());
    }

    String describeLack() {
        return level == Level.NONE
                ? "Principal '%s' has no grant in %s".formatted(principal, scope)
                : "Principal '%s' needs the grant '%s' on %s".formatted(principal, level, scope);
    }
}
