package io.waybill.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * The whole catalog, a namespace with all that is below it, or one table or view.
 *
 * @param table the name of a table or view, or empty
 */
record Scope(List<String> namespace, String table) {
    static final Scope CATALOG = new Scope(List.of(), "");

    private static final int MAX_LEVELS = 32;
    private static final int MAX_NAME_LENGTH = 1024;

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

    /** Empty unless it is one table or view, of a name that Iceberg can hold. */
    Optional<TableIdentifier> identifier() {
        return table.isEmpty() || namespace.stream().anyMatch(level -> level.contains("\0"))
                ? Optional.empty()
                : Optional.of(TableIdentifier.of(Namespace.of(namespace.toArray(String[]::new)), table));
    }

    @Override
    public String toString() {
        String path = String.join(".", namespace);
        return equals(CATALOG) ? "the catalog" : table.isEmpty() ? "namespace " + path : path + "." + table;
    }
}
