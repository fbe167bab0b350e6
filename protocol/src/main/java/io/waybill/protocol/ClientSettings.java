package io.waybill.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The properties that configure the client which loads them: its endpoints, signer, proxy, login, and the classes that
 * it loads. Whoever sets one can have a reader's token or keys sent to any host. They are named by family, so that a
 * client's next release is covered too.
 */
public final class ClientSettings {
    /** Put before the name of one that no admin is known to have set, so that no client obeys it. */
    public static final String UNCHECKED = "waybill.unchecked.";

    /** By the part of a name before its first dot. */
    private static final Set<String> FAMILIES = Set.of(
            // PyIceberg builds a table's FileIO and signer from the table's properties, over the application's.
            "s3",
            "client",
            "gcs",
            "adls",
            "oss",
            "hdfs",
            "hf",
            "signer",
            "header",
            "auth",
            "rest",
            // Java's Parquet and ORC writers copy them all into Hadoop's configuration.
            "fs",
            "dfs",
            "hadoop");

    private static final List<String> PREFIXES =
            List.of("encryption.kms-", "parquet.encryption.", "orc.key.provider", "io.compression.");
    private static final List<String> SUFFIXES = List.of("-impl", ".impl", ".factory.class");
    private static final Set<String> NAMES =
            Set.of("uri", "token", "credential", "oauth2-server-uri", "ssl", "DEFAULT_SCHEME", "DEFAULT_NETLOC");

    /** These end in a column's name, which may be any text. */
    private static final Pattern OF_A_COLUMN = Pattern.compile("write\\.(metadata|parquet)\\.[a-z-]+\\.column\\.");

    private ClientSettings() {}

    public static boolean include(String name) {
        String property = name.trim(); // As Hadoop's configuration does.
        return !property.startsWith(UNCHECKED)
                && !OF_A_COLUMN.matcher(property).lookingAt()
                && (NAMES.contains(property)
                        || FAMILIES.contains(property.substring(0, Math.max(0, property.indexOf('.'))))
                        || PREFIXES.stream().anyMatch(property::startsWith)
                        || SUFFIXES.stream().anyMatch(property::endsWith));
    }

    /** The other properties. */
    public static Map<String, String> removedFrom(Map<String, String> properties) {
        Map<String, String> others = new HashMap<>(properties);
        others.keySet().removeIf(ClientSettings::include);
        return others;
    }
}
