package io.waybill.catalog.names;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Request;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.CheckedProperties;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.catalog.Namespace;

/**
 * A namespace's {@code location}, for one request.
 *
 * @param rows must be current
 */
public record NamespaceLocations(Rows rows, Warehouse warehouse, Request request) {
    Caller caller() {
        return request.caller();
    }

    /** A new namespace goes to the location that its client has as its warehouse, if the caller may choose one. */
    Map<String, String> withDefault(Namespace namespace, Map<String, String> sent) {
        String asked = request.clientLocation();
        if (asked == null
                || caller().confined()
                || Locations.isUnder(asked, Homes.of(namespace, rows, warehouse) + "/")) {
            return sent;
        }
        Map<String, String> properties = new TreeMap<>(sent);
        properties.putIfAbsent(Homes.LOCATION, Homes.under(asked, namespace));
        return properties;
    }

    /** Every namespace reports one. Without it Trino creates a table before its query has run, and leaves it if that fails. */
    Map<String, String> addTo(Namespace namespace, Map<String, String> stored) {
        Map<String, String> shown = new TreeMap<>(stored);
        if (!namespace.isEmpty()) {
            shown.compute(
                    Homes.LOCATION,
                    (_, own) ->
                            own != null && Homes.isUsable(own, warehouse) ? own : Homes.of(namespace, rows, warehouse));
        }
        return shown;
    }

    /**
     * A confined caller sets nothing that configures a client, and may only write back the location that is reported. Any
     * other could lie in another team's table.
     */
    void requireAllowed(Namespace namespace, Map<String, String> stored, Map<String, String> updates) {
        if (caller().confined()) {
            CheckedProperties.requireNoNewSetting(stored, updates);
        }
        String wanted = updates.get(Homes.LOCATION);
        if (wanted != null
                && caller().confined()
                && !wanted.equals(addTo(namespace, stored).get(Homes.LOCATION))) {
            throw new Refusal(
                    Problem.FORBIDDEN, "Only an admin of the whole catalog may choose a namespace's location");
        }
        if (wanted != null && !Homes.isUsable(wanted, warehouse)) {
            throw Refusal.badRequest("A namespace's location must be in a warehouse, and %s is not".formatted(wanted));
        }
    }
}
