package io.waybill.catalog.names;

/**
 * A property's value in force, for people.
 *
 * @param source {@code table}, {@code namespace NAME}, {@code catalog}, {@code profile}, {@code default}, or {@code shown}
 *     for one that the catalog adds to its replies
 */
public record Setting(String name, String value, String source) {
    public static final String PROFILE = "profile";
}
