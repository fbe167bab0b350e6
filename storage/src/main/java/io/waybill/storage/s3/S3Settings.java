package io.waybill.storage.s3;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;

/** The properties that {@link LeanS3FileIO} understands, under Iceberg's names wherever Iceberg has one. */
record S3Settings(
        List<URI> endpoints,
        boolean pathStyle,
        MappedBuckets buckets,
        String region,
        AwsCredentialsProvider credentials,
        Map<String, String> writeHeaders,
        int retries,
        int minWaitMs,
        int maxWaitMs,
        int timeoutMs,
        int maxConnections,
        boolean hedge,
        boolean deletes) {

    private static final Set<String> KNOWN = Set.of(
            "client.region",
            "s3.region",
            "s3.endpoint",
            "s3.shards",
            "s3.path-style-access",
            "s3.access-key-id",
            "s3.secret-access-key",
            "s3.session-token",
            "s3.sse.type",
            "s3.sse.key",
            "s3.acl",
            "s3.write.storage-class",
            "s3.retry.num-retries",
            "s3.retry.min-wait-ms",
            "s3.retry.max-wait-ms",
            "s3.timeout-ms",
            "s3.max-connections",
            "s3.hedge",
            "s3.delete-enabled");
    private static final Map<String, String> ENCRYPTIONS =
            Map.of("s3", "AES256", "kms", "aws:kms", "dsse-kms", "aws:kms:dsse");

    /** One for the process, since each renews its keys by itself, and a node may have a client for each of many warehouses. */
    private static final Supplier<AwsCredentialsProvider> OWN_IDENTITY =
            Suppliers.memoize(() -> DefaultCredentialsProvider.builder()
                    .asyncCredentialUpdateEnabled(true)
                    .build());

    static S3Settings of(Map<String, String> properties) {
        refuseUnknown(properties.keySet());
        String named = properties.getOrDefault("client.region", properties.get("s3.region"));
        String region = named == null ? regionFromEnvironment() : named;
        return new S3Settings(
                endpoints(properties, region),
                flag(properties, "s3.path-style-access", false),
                MappedBuckets.of(properties),
                region,
                credentials(properties),
                writeHeaders(properties),
                number(properties, "s3.retry.num-retries", 5, 0),
                number(properties, "s3.retry.min-wait-ms", 20, 1),
                number(properties, "s3.retry.max-wait-ms", 1000, 1),
                number(properties, "s3.timeout-ms", 5000, 1),
                number(properties, "s3.max-connections", 2048, 1),
                flag(properties, "s3.hedge", true),
                flag(properties, "s3.delete-enabled", true));
    }

    /** Only who the node is, and where. Its other properties may be those of another FileIO. */
    static S3Settings ofIdentity(Map<String, String> properties) {
        return of(Maps.filterKeys(
                properties,
                name -> name.matches(
                        "client\\.region|s3\\.(region|endpoint|access-key-id|secret-access-key|session-token)")));
    }

    /** Ignoring a property could write files unencrypted, or as the wrong principal. */
    private static void refuseUnknown(Set<String> names) {
        for (String name : names) {
            if ((name.startsWith("s3.") || name.startsWith("client."))
                    && !KNOWN.contains(name)
                    && !name.startsWith(MappedBuckets.PREFIX)) {
                throw unsupported("%s (it knows %s)".formatted(name, new TreeSet<>(KNOWN)));
            }
        }
    }

    private static String regionFromEnvironment() {
        try {
            return new DefaultAwsRegionProviderChain().getRegion().id();
        } catch (SdkClientException e) {
            throw new IllegalStateException("The AWS SDK finds no region. Set the storage property client.region.", e);
        }
    }

    private static List<URI> endpoints(Map<String, String> properties, String region) {
        String listed = properties.getOrDefault("s3.shards", properties.get("s3.endpoint"));
        if (listed == null) {
            String domain = PartitionMetadata.of(Region.of(region)).dnsSuffix();
            return List.of(URI.create("https://s3.%s.%s".formatted(region, domain)));
        }
        return Splitter.on(',')
                .trimResults()
                .splitToStream(listed)
                .map(S3Settings::endpoint)
                .toList();
    }

    static URI endpoint(String text) {
        if (!text.matches("https?://[^/?#@\\s]+/?") || URI.create(text).getHost() == null) {
            throw new IllegalArgumentException(
                    "The S3 endpoint '%s' is not of the form http[s]://host[:port]".formatted(text));
        }
        return URI.create(text);
    }

    private static AwsCredentialsProvider credentials(Map<String, String> properties) {
        String id = properties.get("s3.access-key-id");
        String secret = properties.get("s3.secret-access-key");
        String token = properties.get("s3.session-token");
        if (id == null && secret == null && token == null) {
            return OWN_IDENTITY.get();
        }
        if (id == null || secret == null) {
            throw new IllegalArgumentException(
                    "Set both s3.access-key-id and s3.secret-access-key, or neither and no s3.session-token");
        }
        return StaticCredentialsProvider.create(
                token == null
                        ? AwsBasicCredentials.create(id, secret)
                        : AwsSessionCredentials.create(id, secret, token));
    }

    private static Map<String, String> writeHeaders(Map<String, String> properties) {
        String encryption = properties.getOrDefault("s3.sse.type", "none");
        if (!encryption.equals("none") && !ENCRYPTIONS.containsKey(encryption)) {
            throw unsupported("s3.sse.type=" + encryption);
        }
        if (properties.containsKey("s3.sse.key") && !encryption.endsWith("kms")) {
            throw new IllegalArgumentException("s3.sse.key has no effect unless s3.sse.type is kms or dsse-kms");
        }
        Map<String, String> headers = new HashMap<>();
        headers.put("x-amz-server-side-encryption", ENCRYPTIONS.get(encryption));
        headers.put("x-amz-server-side-encryption-aws-kms-key-id", properties.get("s3.sse.key"));
        headers.put("x-amz-acl", properties.get("s3.acl"));
        headers.put("x-amz-storage-class", properties.get("s3.write.storage-class"));
        headers.values().removeIf(Objects::isNull);
        return Map.copyOf(headers);
    }

    private static boolean flag(Map<String, String> properties, String name, boolean absent) {
        String value = properties.getOrDefault(name, Boolean.toString(absent)).strip();
        if (!value.matches("(?i)true|false")) {
            throw new IllegalArgumentException(name + " must be true or false");
        }
        return Boolean.parseBoolean(value);
    }

    private static int number(Map<String, String> properties, String name, int absent, int least) {
        Integer value = properties.containsKey(name)
                ? Ints.tryParse(properties.get(name).strip())
                : Integer.valueOf(absent);
        if (value == null || value < least) {
            throw new IllegalArgumentException("%s must be a whole number, at least %d".formatted(name, least));
        }
        return value;
    }

    private static IllegalArgumentException unsupported(String what) {
        return new IllegalArgumentException(
                "The built-in S3 client does not support %s. For Iceberg's, set io-impl=org.apache.iceberg.aws.s3.S3FileIO."
                        .formatted(what));
    }
}
