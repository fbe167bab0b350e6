package io.waybill.server.credentials;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.waybill.catalog.Principal;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.protocol.WarehouseId;
import io.waybill.storage.s3.MappedBuckets;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;

/**
 * What one principal may do in storage through one table. Every {@link Mechanism} enforces exactly this.
 *
 * @param uuid null if the table has yet to be created, or was not found
 * @param staged whether the table has yet to be created
 */
record Permit(
        Principal principal,
        Privilege privilege,
        TableIdentifier table,
        @Nullable String uuid,
        TableDirectories directories,
        boolean staged) {
    /** The parameter by which a staged table's client names its directory. */
    static final String STAGED = "staged";

    /** The parameter by which a client names the table that it loaded, whatever that is called by now. */
    static final String UUID = "table-uuid";

    enum Action {
        /** Includes listing. */
        READ,
        WRITE,
        DELETE
    }

    boolean writes() {
        return privilege != Privilege.READ;
    }

    Permit readOnly() {
        return new Permit(principal, Privilege.READ, table, uuid, directories, staged);
    }

    /** With its directories where they really are, which is how storage knows them. */
    Permit inStorage(MappedBuckets buckets) {
        TableDirectories real = new TableDirectories(
                Lists.transform(directories.own(), buckets::locate),
                Lists.transform(directories.former(), buckets::locate),
                directories.managed());
        return buckets.standIns().isEmpty() ? this : new Permit(principal, privilege, table, uuid, real, staged);
    }

    /** The directories below which an action is allowed. */
    List<String> where(Action action) {
        return switch (action) {
            case READ -> directories.readable();
            case WRITE -> writes() ? directories.own() : List.of();
            case DELETE -> privilege == Privilege.WRITE && !directories.managed() ? where(Action.WRITE) : List.of();
        };
    }

    /** Settings by which a client does not try what it would be denied. */
    Map<String, String> clientConfig() {
        return directories.managed() ? Managed.CLIENT_CONFIG : Map.of();
    }

    boolean allows(Action action, String location) {
        return TableDirectories.hold(where(action), location);
    }

    /** The path of one of the table's endpoints, relative to the catalog's URI. */
    String endpoint(WarehouseId warehouse, String name) {
        return "%snamespaces/%s/tables/%s/%s%s"
                .formatted(
                        warehouse.path(),
                        encode(String.join("\u001f", table.namespace().levels())),
                        encode(table.name()),
                        name,
                        identity().entrySet().stream()
                                .map(only -> "?" + only.getKey() + "=" + encode(only.getValue()))
                                .collect(joining()));
    }

    /** What a client says besides the name, to tell which table it means. It has one entry at most. */
    Map<String, String> identity() {
        if (staged) {
            return Map.of(STAGED, directories.own().getFirst());
        }
        return uuid == null ? Map.of() : Map.of(UUID, uuid);
    }

    static String encode(String text) {
        return RESTUtil.encodeString(text).replace("+", "%20");
    }
}
