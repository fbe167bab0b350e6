package io.waybill.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.names.LeftGrants;
import io.waybill.protocol.WarehouseId;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;

/**
 * A whole warehouse, a namespace with all that is below it, or one table or view.
 *
 * @param table the name of a table or view, or empty
 */
record Scope(WarehouseId warehouse, List<String> namespace, String table) {
    /** The first warehouse. Its admins are the cluster's, and so those of every warehouse. */
    static final Scope CATALOG = whole(WarehouseId.FIRST);

    /** Whoever may read this namespace may read the metrics. It need not exist, so a scraper needs no access to a table. */
    static final Scope METRICS = new Scope(List.of("none"), "");

    private static final int MAX_LEVELS = 32;
    private static final int MAX_NAME_LENGTH = 1024;

    /** In the first warehouse. */
    Scope(List<String> namespace, String table) {
        this(WarehouseId.FIRST, namespace, table);
    }

    static Scope whole(WarehouseId warehouse) {
        return new Scope(warehouse, List.of(), "");
    }

    Scope in(WarehouseId other) {
        return new Scope(other, namespace, table);
    }

    boolean isWhole() {
        return namespace.isEmpty() && table.isEmpty();
    }

    /** Refuses a scope in which nothing can ever exist. */
    void requireWithinLimits() {
        requireDepth(namespace.size());
        namespace.forEach(Scope::requireName);
        requireName(table);
    }

    static void requireDepth(int levels) {
        checkArgument(levels <= MAX_LEVELS, "A namespace has 1 to %s levels", MAX_LEVELS);
    }

    /** Text that is not Unicode would be stored as some other name. */
    static String requireName(String name) {
        checkArgument(
                name.length() <= MAX_NAME_LENGTH && UTF_8.newEncoder().canEncode(name),
                "A name must be 1 to %s bytes of Unicode text",
                MAX_NAME_LENGTH);
        return name;
    }

    /** Empty for the catalog, and for a name that Iceberg cannot hold. */
    Optional<LeftGrants.Name> name() {
        return namespace.isEmpty() || namespace.stream().anyMatch(level -> level.contains("\0"))
                ? Optional.empty()
                : Optional.of(new LeftGrants.Name(Namespace.of(namespace.toArray(String[]::new)), table));
    }

    /** What creating it may create: itself, and for a namespace its parents too. */
    Stream<Scope> created() {
        return table.isEmpty()
                ? IntStream.rangeClosed(1, namespace.size())
                        .mapToObj(depth -> new Scope(warehouse, namespace.subList(0, depth), ""))
                : Stream.of(this);
    }

    @Override
    public String toString() {
        String path = String.join(".", namespace);
        if (isWhole()) {
            return warehouse.isFirst() ? "the catalog" : "the warehouse";
        }
        return table.isEmpty() ? "namespace " + path : path + "." + table;
    }
}
