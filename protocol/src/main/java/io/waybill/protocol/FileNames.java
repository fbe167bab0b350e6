package io.waybill.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Storage finds one file under several names. Whoever asks whether two names are one file's compares {@link #identity}. */
public final class FileNames {
    private static final String S3 = "s3://";
    private static final List<String> S3_SCHEMES = List.of(S3, "s3a://", "s3n://");
    private static final List<String> LOCAL_SCHEMES = List.of("", "file:", "file://");
    private static final Pattern INNER_SLASHES = Pattern.compile("(?<=[^/])//+");
    private static final Pattern SLASHES_AFTER_BUCKET = Pattern.compile("^(s3://[^/]+/)/+");

    private FileNames() {}

    /**
     * Equal for names that any supported store takes for one file. MinIO drops the slashes with which a key begins and
     * Amazon does not, so this is a reason to keep a file or refuse a name, and never to open or delete one.
     */
    public static String identity(String location) {
        String name = canonical(location);
        return name.indexOf("//", S3.length()) < 0
                ? name
                : SLASHES_AFTER_BUCKET.matcher(name).replaceFirst("$1");
    }

    /** The one among its names that is the same file in every store: with {@code s3://}, or a plain path. */
    public static String canonical(String location) {
        if (location.startsWith("s3a://") || location.startsWith("s3n://")) {
            return "s3" + location.substring(3);
        }
        if (location.startsWith("file:")) {
            return withSingleSlashes(location.substring(location.startsWith("file:///") ? 7 : 5));
        }
        return location.startsWith("/") ? withSingleSlashes(location) : location;
    }

    /** A file's names under each scheme that reaches it, in a fixed order. Any other name has surplus slashes. */
    public static Stream<String> spellings(String location) {
        String name = identity(location);
        if (name.startsWith(S3)) {
            return S3_SCHEMES.stream().map(scheme -> scheme + name.substring(S3.length()));
        }
        return name.startsWith("/") ? LOCAL_SCHEMES.stream().map(scheme -> scheme + name) : Stream.of(name);
    }

    /** The start of a name by which its {@link #spellings} differ. */
    public static String schemeOf(String location) {
        return Stream.concat(LOCAL_SCHEMES.stream(), S3_SCHEMES.stream())
                .filter(location::startsWith)
                .max(Comparator.comparingInt(String::length))
                .orElseThrow();
    }

    /** A file system takes several slashes for one, as S3 does not. Two at the start come before a host's name. */
    private static String withSingleSlashes(String path) {
        return path.contains("//") ? INNER_SLASHES.matcher(path).replaceAll("/") : path;
    }
}
