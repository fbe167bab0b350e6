package io.waybill.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** AWS Signature Version 4. It covers the body, so storage refuses bytes that changed on the way. */
final class Signer {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String HASH_OF_NOTHING = hashOf(List.of());
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

    private final AwsCredentialsProvider provider;
    private final String region;
    private volatile @Nullable Stamp latest;

    /** What all requests of one second share. Deriving the key costs more than the rest of a signature. */
    private record Stamp(long second, AwsCredentials credentials, String time, String scope, HashFunction mac) {}

    Signer(AwsCredentialsProvider provider, String region) {
        this.provider = provider;
        this.region = region;
    }

    /** The request's headers, with those that authenticate it. */
    SortedMap<String, String> sign(S3Request request, Instant now) {
        return sign(
                request.method().name(),
                request.path(),
                request.query(),
                request.headers(),
                request.body().isEmpty() ? HASH_OF_NOTHING : hashOf(request.body()),
                now);
    }

    /** The same for a request whose path and query are canonical, and whose body someone else sends. */
    SortedMap<String, String> sign(
            String method, String path, String query, Map<String, String> covered, String bodyHash, Instant now) {
        Stamp stamp = stampAt(now);
        SortedMap<String, String> headers = new TreeMap<>(covered);
        headers.put("x-amz-content-sha256", bodyHash);
        headers.put("x-amz-date", stamp.time());
        if (stamp.credentials() instanceof AwsSessionCredentials session) {
            headers.put("x-amz-security-token", session.sessionToken());
        }
        String names = String.join(";", headers.keySet());
        StringBuilder canonical = new StringBuilder(512);
        canonical
                .append(method)
                .append('\n')
                .append(path)
                .append('\n')
                .append(query)
                .append('\n');
        headers.forEach((name, value) ->
                canonical.append(name).append(':').append(value.strip()).append('\n'));
        canonical.append('\n').append(names).append('\n').append(bodyHash);
        String signed = ALGORITHM + "\n" + stamp.time() + "\n" + stamp.scope() + "\n"
                + hashOf(List.of(canonical.toString().getBytes(UTF_8)));
        headers.put(
                "authorization",
                ALGORITHM + " Credential=" + stamp.credentials().accessKeyId() + "/" + stamp.scope()
                        + ", SignedHeaders=" + names + ", Signature="
                        + stamp.mac().hashString(signed, UTF_8));
        return headers;
    }

    private static String hashOf(List<byte[]> body) {
        Hasher hasher = Hashing.sha256().newHasher();
        body.forEach(hasher::putBytes);
        return HexFormat.of().formatHex(hasher.hash().asBytes());
    }

    private Stamp stampAt(Instant now) {
        Stamp stamp = latest;
        if (stamp == null || stamp.second() != now.getEpochSecond()) {
            AwsCredentials credentials = provider.resolveCredentials();
            String time = TIME.format(now);
            List<String> scope = List.of(time.substring(0, 8), region, "s3", "aws4_request");
            HashFunction mac = Hashing.hmacSha256(("AWS4" + credentials.secretAccessKey()).getBytes(UTF_8));
            for (String part : scope) {
                mac = Hashing.hmacSha256(mac.hashString(part, UTF_8).asBytes());
            }
            stamp = new Stamp(now.getEpochSecond(), credentials, time, String.join("/", scope), mac);
            latest = stamp;
        }
        return stamp;
    }
}
