package io.waybill.storage.s3;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.DefaultRetryStrategy;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.Credentials;
import software.amazon.awssdk.services.sts.model.PackedPolicyTooLargeException;
import software.amazon.awssdk.services.sts.model.StsException;

/** Asks a Security Token Service for temporary keys, as the identity with which the node reaches storage. */
public final class Sts implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final StsClient client;

    /** Temporary keys. Their text form shows no secret. */
    public record Keys(String id, String secret, String token, Instant expiry) {
        @Override
        public String toString() {
            return id;
        }
    }

    /** Amazon limits the packed size of a policy together with the caller's session tags, by a rule that only it knows. */
    public static final class PolicyTooLarge extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** The account is over its rate of calls. */
    public static final class Throttled extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** @param endpoint null for Amazon's in the storage's region */
    public Sts(Map<String, String> storage, @Nullable String endpoint) {
        S3Settings settings = S3Settings.ofIdentity(storage);
        client = StsClient.builder()
                .endpointOverride(endpoint == null ? null : S3Settings.endpoint(endpoint))
                .region(Region.of(settings.region()))
                .credentialsProvider(settings.credentials())
                .httpClientBuilder(ApacheHttpClient.builder())
                .overrideConfiguration(call -> call.apiCallTimeout(TIMEOUT)
                        .retryStrategy(DefaultRetryStrategy.standardStrategyBuilder()
                                .useClientDefaults(false)
                                .retryOnException(Sts::isPassing)
                                .build()))
                .build();
    }

    /**
     * Blocks until it has keys that may do what both the role and the policy allow.
     *
     * @param role null on a store that narrows the caller's own rights, as MinIO does
     * @param user whom the store's own log should name
     */
    public Keys assumeRole(@Nullable String role, String user, String policy, Duration lifetime) throws IOException {
        String session = Ascii.truncate("waybill-" + user.replaceAll("[^\\w+=,.@-]", "_"), 64, "");
        Credentials keys;
        try {
            keys = client.assumeRole(request -> request.roleArn(role)
                            .roleSessionName(session)
                            .policy(policy)
                            .durationSeconds(Math.toIntExact(lifetime.toSeconds())))
                    .credentials();
        } catch (PackedPolicyTooLargeException _) {
            throw new PolicyTooLarge();
        } catch (StsException e) {
            throw e.isThrottlingException() ? new Throttled() : new IOException("STS refused: " + e.getMessage());
        } catch (SdkException e) {
            // A parser's message may quote the reply, which holds secrets.
            throw new IOException("STS gave no usable answer: "
                    + Throwables.getRootCause(e).getClass().getSimpleName());
        }
        if (keys == null
                || Stream.of(keys.accessKeyId(), keys.secretAccessKey(), keys.sessionToken(), keys.expiration())
                        .anyMatch(Objects::isNull)) {
            throw new IOException("STS answered without credentials");
        }
        return new Keys(keys.accessKeyId(), keys.secretAccessKey(), keys.sessionToken(), keys.expiration());
    }

    /** A call that was throttled is left to the caller, since a retry at once would only use up more of the rate. */
    private static boolean isPassing(Throwable failure) {
        return failure instanceof StsException refusal
                ? refusal.statusCode() >= 500 && !refusal.isThrottlingException()
                : Throwables.getRootCause(failure) instanceof IOException;
    }

    @Override
    public void close() {
        client.close();
    }
}
