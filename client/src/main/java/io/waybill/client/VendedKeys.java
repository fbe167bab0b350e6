package io.waybill.client;

import static java.util.Objects.requireNonNull;

import io.waybill.client.transport.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.util.PropertyUtil;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.utils.cache.CachedSupplier;
import software.amazon.awssdk.utils.cache.RefreshResult;

/**
 * One table's temporary keys, renewed through any node before they expire. Iceberg's {@code S3FileIO} creates it from
 * properties alone, so it works on an engine's workers too. Applications have no use for it.
 */
public final class VendedKeys implements AwsCredentialsProvider {
    static final String NODES = "waybill.nodes";
    static final String ENDPOINT = "waybill.credentials-endpoint";

    private static final String EXPIRY = "s3.session-token-expires-at-ms";
    private static final Duration MARGIN = Duration.ofMinutes(5);

    private final Map<String, String> properties;
    private final CachedSupplier<AwsCredentials> keys;

    private VendedKeys(Map<String, String> properties) {
        this.properties = new HashMap<>(properties);
        // Iceberg adds its own refresh endpoint even when it has none.
        this.properties.values().removeIf(Objects::isNull);
        this.properties.put(CatalogProperties.URI, requireNonNull(properties.get(NODES)));
        this.keys = CachedSupplier.builder(this::next).build();
    }

    public static VendedKeys create(Map<String, String> properties) {
        return new VendedKeys(properties);
    }

    @Override
    public AwsCredentials resolveCredentials() {
        return keys.get();
    }

    private RefreshResult<AwsCredentials> next() {
        Map<String, String> config = Instant.now().plus(MARGIN).isBefore(expiryOf(properties)) ? properties : fetch();
        AwsCredentials fresh = AwsSessionCredentials.create(
                config.get("s3.access-key-id"), config.get("s3.secret-access-key"), config.get("s3.session-token"));
        Instant expiry = expiryOf(config);
        return RefreshResult.builder(fresh)
                .prefetchTime(expiry.minus(MARGIN))
                .staleTime(expiry)
                .build();
    }

    /** The catalog that loaded the table may be closed, or in another process. */
    private Map<String, String> fetch() {
        try (WaybillCatalog catalog = WaybillCatalog.builder().build("credentials", properties)) {
            String endpoint = requireNonNull(properties.get(ENDPOINT));
            return DelegatedStorage.configIn(catalog.sender().send(Call.get(endpoint, null)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Instant expiryOf(Map<String, String> config) {
        return Instant.ofEpochMilli(PropertyUtil.propertyAsLong(config, EXPIRY, 0));
    }
}
