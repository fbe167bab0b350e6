package io.waybill.tables.files;

import java.util.regex.Pattern;

/** Compares locations whatever way a client spells their scheme. */
public final class Locations {
    private static final Pattern DOT_SEGMENT = Pattern.compile("/\\.\\.?(/|$)");

    private Locations() {}

    /** Whether a location lies below a directory, with no way to climb out of it. */
    public static boolean isUnder(String directory, String location) {
        String parent = canonical(directory);
        String child = canonical(location);
        return child.startsWith(parent)
                && child.startsWith("/", parent.length())
                && !(child.contains("/.") && DOT_SEGMENT.matcher(child).find());
    }

    public static String canonical(String location) {
        if (location.startsWith("s3a://") || location.startsWith("s3n://")) {
            return "s3" + location.substring(3);
        }
        if (location.startsWith("file:")) {
            return location.substring(location.startsWith("file:///") ? 7 : 5);
        }
        return location;
    }
}
