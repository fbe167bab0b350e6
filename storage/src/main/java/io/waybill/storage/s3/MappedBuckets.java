package io.waybill.storage.s3;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import java.util.regex.Pattern;
import org.apache.iceberg.util.PropertyUtil;

/**
 * The buckets that stand in for those which locations name, as replicas do. Tables keep their paths, and only requests go
 * elsewhere. The properties are those of Iceberg's S3FileIO, so engines that use it take the same ones.
 *
 * @param standIns by the bucket that a location names
 */
public record MappedBuckets(Map<String, String> standIns) {
    public static final String PREFIX = "s3.access-points.";
    public static final MappedBuckets NONE = new MappedBuckets(Map.of());

    private static final Pattern BUCKET = Pattern.compile("[a-zA-Z0-9][\\w.-]*");

    public static MappedBuckets of(Map<String, String> properties) {
        Map<String, String> standIns = Map.copyOf(PropertyUtil.propertiesWithPrefix(properties, PREFIX));
        standIns.forEach((named, standIn) -> {
            checkArgument(
                    BUCKET.matcher(named).matches() && BUCKET.matcher(standIn).matches(),
                    "%s%s must map a bucket's name to another's, or to an access point's alias",
                    PREFIX,
                    named);
            checkArgument(!standIns.containsKey(standIn), "%s%s maps to a bucket that is mapped itself", PREFIX, named);
        });
        return new MappedBuckets(standIns);
    }

    public String standInFor(String bucket) {
        return standIns.getOrDefault(bucket, bucket);
    }

    /** Where the file or directory with a name really is. */
    public String locate(String location) {
        if (standIns.isEmpty() || !S3Location.hasScheme(location)) {
            return location;
        }
        int start = location.indexOf("//") + 2;
        int slash = location.indexOf('/', start);
        int end = slash < 0 ? location.length() : slash;
        return location.substring(0, start) + standInFor(location.substring(start, end)) + location.substring(end);
    }

    public boolean moves(String location) {
        return !locate(location).equals(location);
    }
}
