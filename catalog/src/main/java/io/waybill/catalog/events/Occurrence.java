package io.waybill.catalog.events;

import static com.google.common.base.Strings.emptyToNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.ledger.Feed;
import io.waybill.protocol.WarehouseId;
import io.waybill.tables.state.Alteration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An event at its place in the log.
 *
 * @param cursor the place just after it
 * @param transaction the place after its command's last event, if that command has several
 */
record Occurrence(
        WarehouseId warehouse,
        Event event,
        String principal,
        Cursor cursor,
        @Nullable Cursor transaction) {

    static List<Occurrence> allIn(Feed.Block block, String cluster) {
        List<Announcement> commands =
                block.values().stream().map(Announcement::read).toList();
        int left = commands.stream().mapToInt(it -> it.events().size()).sum();
        List<Occurrence> all = new ArrayList<>(left);
        for (Announcement command : commands) {
            int count = command.events().size();
            Cursor end = count == 1 ? null : new Cursor(cluster, block.number(), block.timeMillis(), left - count);
            for (Event event : command.events()) {
                Cursor after = new Cursor(cluster, block.number(), block.timeMillis(), --left);
                all.add(new Occurrence(command.warehouse(), event, command.principal(), after, end));
            }
        }
        return all;
    }

    /** As much of it as someone may see who may read these names, or null if that is nothing. */
    @Nullable
    Occurrence shownTo(Predicate<Event.Name> mayRead) {
        Event.Name former = event.renamedFrom();
        boolean readsName = mayRead.test(event.name());
        if (former == null || mayRead.test(former) == readsName) {
            return readsName ? this : null;
        }
        return new Occurrence(
                warehouse, event.onlyAs(readsName ? event.name() : former), principal, cursor, transaction);
    }

    void describe(ObjectNode json) {
        json.put("cursor", cursor.in(warehouse).toString()).put("time-ms", cursor.timeMillis());
        describe(event, principal, json);
        if (transaction != null) {
            json.put("transaction", transaction.in(warehouse).toString());
        }
    }

    static void describe(Event event, String principal, ObjectNode json) {
        describe(event.name(), json.put("operation", event.kind().operation))
                .put("table-uuid", event.tableUuid())
                .put("snapshot-id", event.snapshotId())
                .put("principal", emptyToNull(principal));
        if (event.branch() != null) {
            json.put("branch", event.branch());
        }
        if (event.renamedFrom() != null) {
            describe(event.renamedFrom(), json.putObject("renamed-from"));
        }
        Alteration.describe(event.alterations(), json);
    }

    private static ObjectNode describe(Event.Name name, ObjectNode json) {
        name.namespace().forEach(json.putArray("namespace")::add);
        return json.put("name", emptyToNull(name.name()));
    }
}
