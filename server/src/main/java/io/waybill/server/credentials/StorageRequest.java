package io.waybill.server.credentials;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.waybill.server.http.Urls;
import io.waybill.storage.s3.MappedBuckets;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.util.JsonUtil;

/**
 * A request to S3 that an engine wants signed, decoded once. Only this form is judged, and only this form is signed.
 *
 * @param origin the scheme, host and port, as a {@code Host} header spells them
 * @param location what the host and path name together, as {@code s3://bucket/key}
 * @param headers in lower case, and only those that can change what the request does, or that a store wants signed
 */
record StorageRequest(
        String method,
        URI origin,
        String path,
        String location,
        Map<String, String> parameters,
        Map<String, String> headers) {
    private static final int MAX_TEXT = 8 << 10;
    private static final int MAX_HEADERS = 100;
    /** Amazon refuses an unsigned digest, and some releases of Ceph an unsigned type. */
    private static final Set<String> OTHER_SIGNED = Set.of("if-none-match", "content-md5", "content-type");

    private static final CharMatcher PRINTABLE = CharMatcher.inRange(' ', '~');

    /** @throws IllegalArgumentException if it is not a request to one of these endpoints */
    static StorageRequest parse(JsonNode json, List<URI> endpoints) {
        checkArgument(json.path("provider").asText("s3").equals("s3"), "Only requests to s3 can be signed");
        URI uri = URI.create(requirePrintable(JsonUtil.getString("uri", json)));
        checkArgument(uri.getScheme() != null && uri.getHost() != null, "The uri must have a scheme and a host");
        URI origin = originOf(uri);
        String path = uri.getRawPath().isEmpty() ? "/" : Urls.decode(uri.getRawPath(), false);
        String bucketAndKey = bucketAndKey(
                origin, path, endpoints.stream().map(StorageRequest::originOf).toList());
        return new StorageRequest(
                JsonUtil.getString("method", json),
                origin,
                path,
                "s3://" + bucketAndKey + (bucketAndKey.contains("/") ? "" : "/"),
                Urls.parameters(uri.getRawQuery()),
                headersIn(JsonUtil.get("headers", json)));
    }

    String bucket() {
        return location.substring("s3://".length(), location.indexOf('/', "s3://".length()));
    }

    /** The same request to the bucket that stands in for its own. Clients send a request where the signer says. */
    StorageRequest sentTo(MappedBuckets buckets) {
        String named = bucket();
        String real = buckets.standInFor(named);
        if (real.equals(named)) {
            return this;
        }
        boolean isInHost = location.equals("s3://" + named + path);
        return new StorageRequest(
                method,
                isInHost
                        ? URI.create(origin.getScheme() + "://" + real
                                + origin.getAuthority().substring(named.length()))
                        : origin,
                isInHost ? path : "/" + real + path.substring(1 + named.length()),
                buckets.locate(location),
                parameters,
                headers);
    }

    boolean isOnBucket() {
        return location.equals("s3://" + bucket() + "/");
    }

    boolean isBatchDelete() {
        return method.equals("POST") && isOnBucket() && parameters.containsKey("delete");
    }

    /** An unknown host may name a bucket, and then the path would mean another file to the store than it does here. */
    private static String bucketAndKey(URI origin, String path, List<URI> endpoints) {
        if (endpoints.contains(origin)) {
            return path.substring(1);
        }
        String host = origin.getAuthority();
        for (URI endpoint : endpoints) {
            if (endpoint.getScheme().equals(origin.getScheme()) && host.endsWith("." + endpoint.getAuthority())) {
                return host.substring(0, host.length() - endpoint.getAuthority().length() - 1) + path;
            }
        }
        throw new IllegalArgumentException(origin
                + " is not the address of the warehouse's store. The node's setting client.s3.endpoint can add one");
    }

    private static URI originOf(URI uri) {
        String scheme = Ascii.toLowerCase(uri.getScheme());
        boolean usualPort = uri.getPort() < 0 || uri.getPort() == (scheme.equals("https") ? 443 : 80);
        return URI.create(scheme + "://" + Ascii.toLowerCase(uri.getHost()) + (usualPort ? "" : ":" + uri.getPort()));
    }

    private static Map<String, String> headersIn(JsonNode json) {
        checkArgument(
                json.isObject() && json.size() <= MAX_HEADERS,
                "headers must be an object with up to %s lists",
                MAX_HEADERS);
        Map<String, String> headers = new HashMap<>();
        json.fieldNames().forEachRemaining(field -> {
            String name = Ascii.toLowerCase(requirePrintable(field));
            if (name.startsWith("x-amz-") || OTHER_SIGNED.contains(name)) {
                String value = JsonUtil.getStringList(field, json).stream()
                        .map(String::strip)
                        .collect(Collectors.joining(","));
                checkArgument(
                        headers.put(name, CharMatcher.is(' ').collapseFrom(requirePrintable(value), ' ')) == null,
                        "The header %s comes twice",
                        name);
            }
        });
        return headers;
    }

    /** A line break would let one signature stand for another request. */
    private static String requirePrintable(String text) {
        checkArgument(
                text.length() <= MAX_TEXT && PRINTABLE.matchesAllOf(text),
                "A uri or header must be up to %s characters of printable ASCII",
                MAX_TEXT);
        return text;
    }
}
