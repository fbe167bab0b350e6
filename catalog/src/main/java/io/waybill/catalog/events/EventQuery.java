package io.waybill.catalog.events;

import com.google.common.primitives.Longs;
import io.waybill.protocol.WarehouseId;
import io.waybill.tables.Refusal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a follower asks for.
 *
 * @param sinceMillis where to begin without a cursor
 * @param namespace takes in those below it, and is empty for the whole catalog
 * @param table the one name in that namespace, or null for all
 */
record EventQuery(
        WarehouseId warehouse,
        @Nullable Cursor after,
        @Nullable Long sinceMillis,
        Duration patience,
        List<String> namespace,
        @Nullable String table) {
    /** Proxies commonly give a silent request a minute. */
    private static final long MAX_WAIT_MILLIS = 30_000;

    static EventQuery parse(WarehouseId warehouse, Map<String, String> parameters) {
        String after = parameters.get("after");
        Long since = millis(parameters, "since-ms");
        Long wait = millis(parameters, "wait-ms");
        String namespace = parameters.getOrDefault("namespace", "");
        String table = parameters.get("name");
        if (after != null && since != null) {
            throw Refusal.badRequest("Give after or since-ms, not both");
        }
        if (table != null && (table.isEmpty() || namespace.isEmpty())) {
            throw Refusal.badRequest("name must be that of a table or view, and needs its namespace");
        }
        return new EventQuery(
                warehouse,
                after == null ? null : Cursor.parse(after).in(warehouse),
                since,
                Duration.ofMillis(wait == null ? 0 : Math.min(wait, MAX_WAIT_MILLIS)),
                namespace.isEmpty() ? List.of() : List.of(namespace.split("\u001f", -1)),
                table);
    }

    /** A rename concerns both of its names. */
    boolean matches(Occurrence one) {
        Event event = one.event();
        return one.warehouse().equals(warehouse)
                && (matches(event.name()) || (event.renamedFrom() != null && matches(event.renamedFrom())));
    }

    private boolean matches(Event.Name name) {
        List<String> levels = name.namespace();
        return table != null
                ? table.equals(name.name()) && levels.equals(namespace)
                : levels.size() >= namespace.size()
                        && levels.subList(0, namespace.size()).equals(namespace);
    }

    private static @Nullable Long millis(Map<String, String> parameters, String name) {
        String text = parameters.get(name);
        Long number = text == null ? null : Longs.tryParse(text);
        if (text != null && (number == null || number < 0)) {
            throw Refusal.badRequest(name + " must be a number of milliseconds, 0 or more");
        }
        return number;
    }
}
