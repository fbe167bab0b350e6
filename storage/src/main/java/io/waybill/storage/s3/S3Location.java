package io.waybill.storage.s3;

import com.google.common.base.CharMatcher;

/** A location in S3. The key is taken as it stands, with no decoding. */
record S3Location(String scheme, String bucket, String key) {
    private static final CharMatcher ALPHANUMERIC = CharMatcher.inRange('a', 'z')
            .or(CharMatcher.inRange('A', 'Z'))
            .or(CharMatcher.inRange('0', '9'))
            .precomputed();
    private static final CharMatcher IN_BUCKET =
            ALPHANUMERIC.or(CharMatcher.anyOf("_.-")).precomputed();

    static boolean hasScheme(String location) {
        return location.startsWith("s3://") || location.startsWith("s3a://") || location.startsWith("s3n://");
    }

    static S3Location ofPrefix(String location) {
        if (hasScheme(location)) {
            int cut = location.indexOf(':');
            int slash = location.indexOf('/', cut + 3);
            String bucket = location.substring(cut + 3, slash < 0 ? location.length() : slash);
            if (!bucket.isEmpty() && ALPHANUMERIC.matches(bucket.charAt(0)) && IN_BUCKET.matchesAllOf(bucket)) {
                return new S3Location(
                        location.substring(0, cut), bucket, slash < 0 ? "" : location.substring(slash + 1));
            }
        }
        throw new IllegalArgumentException(location + " is not of the form s3://bucket/key");
    }

    static S3Location ofFile(String location) {
        S3Location file = ofPrefix(location);
        if (file.key().isEmpty()) {
            throw new IllegalArgumentException(location + " names a bucket, not a file");
        }
        return file;
    }

    S3Location withKey(String other) {
        return new S3Location(scheme, bucket, other);
    }

    @Override
    public String toString() {
        return scheme + "://" + bucket + "/" + key;
    }
}
