package io.waybill.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster's warehouses apart. An id is drawn at random, so that not even a restore makes one come again, and nothing
 * that a client or a cache has kept of a dropped warehouse fits the next of its name.
 */
public record WarehouseId(long value) {
    /** The one that the nodes' settings describe. */
    public static final WarehouseId FIRST = new WarehouseId(0);

    /** No endpoint begins like this, so a path shows by itself whether it has a prefix. */
    private static final Pattern PREFIX = Pattern.compile("w-(?!0{16})[0-9a-f]{16}");

    private static final String START = "w-";

    /** Null if no warehouse can have that prefix. */
    public static @Nullable WarehouseId ofPrefix(String prefix) {
        if (prefix.isEmpty()) {
            return FIRST;
        }
        return prefix.startsWith(START) && PREFIX.matcher(prefix).matches()
                ? new WarehouseId(HexFormat.fromHexDigitsToLong(prefix, START.length(), prefix.length()))
                : null;
    }

    public boolean isFirst() {
        return value == 0;
    }

    /** What follows {@code /v1/} in its paths. The first warehouse's is empty. */
    public String prefix() {
        return isFirst() ? "" : START + HexFormat.of().toHexDigits(value);
    }

    /** How its paths begin, relative to the catalog's URI and with a closing slash. */
    public String path() {
        return isFirst() ? "v1/" : "v1/" + prefix() + "/";
    }
}
