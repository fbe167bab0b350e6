package io.waybill.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.waybill.client.transport.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.aws.AwsClientProperties;
import org.apache.iceberg.aws.HttpClientProperties;
import org.apache.iceberg.aws.s3.S3FileIOAwsClientFactory;
import org.apache.iceberg.aws.s3.S3FileIOProperties;
import org.apache.iceberg.rest.ErrorHandlers;
import software.amazon.awssdk.core.client.config.SdkAdvancedClientOption;
import software.amazon.awssdk.http.SdkHttpFullRequest;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Makes one table's S3 client, whose requests are signed by any node that answers. Iceberg's own signer knows only one.
 * Iceberg's {@code S3FileIO} creates it from properties alone, so it works on an engine's workers too. Applications have no use for it.
 */
public final class RemoteSigning implements S3FileIOAwsClientFactory {
    static final String ENDPOINT = "signer.endpoint";

    private static final long serialVersionUID = 1;

    /** The catalog that loaded a table may be closed, or in another process. Tables with the same login share one of these. */
    private static final LoadingCache<Map<String, String>, WaybillCatalog> CATALOGS = Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(10))
            .scheduler(Scheduler.systemScheduler())
            .<Map<String, String>, WaybillCatalog>removalListener(
                    (login, catalog, cause) -> close(Objects.requireNonNull(catalog)))
            .build(login -> WaybillCatalog.builder().build("signer", login));

    private final HashMap<String, String> properties = new HashMap<>();

    @Override
    public void initialize(Map<String, String> given) {
        properties.putAll(given);
    }

    @Override
    @SuppressWarnings("deprecation") // Iceberg's own signer uses the same hook.
    public S3Client s3() {
        S3FileIOProperties s3 = new S3FileIOProperties(properties);
        AwsClientProperties aws = new AwsClientProperties(properties);
        S3ClientBuilder builder = S3Client.builder();
        new HttpClientProperties(properties).applyHttpClientConfigurations(builder);
        aws.applyClientRegionConfiguration(builder);
        s3.applyEndpointConfigurations(builder);
        s3.applyServiceConfigurations(builder);
        s3.applyCredentialConfigurations(aws, builder);
        s3.applyRetryConfigurations(builder);

        String endpoint = Objects.requireNonNull(properties.get(ENDPOINT));
        Map<String, String> login = new HashMap<>(properties);
        login.keySet().removeIf(name -> name.equals(ENDPOINT) || name.startsWith("s3."));
        return builder.overrideConfiguration(builder.overrideConfiguration().toBuilder()
                        .putAdvancedOption(
                                SdkAdvancedClientOption.SIGNER, (request, context) -> sign(request, endpoint, login))
                        .build())
                .build();
    }

    @Override
    public S3AsyncClient s3Async() {
        throw new UnsupportedOperationException("Remote signing does not work with s3.analytics-accelerator.enabled");
    }

    private static SdkHttpFullRequest sign(SdkHttpFullRequest request, String endpoint, Map<String, String> login) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("method", request.method().name())
                .put("uri", request.getUri().toString());
        ObjectNode headers = json.putObject("headers");
        request.forEachHeader((name, values) -> values.forEach(headers.putArray(name)::add));
        JsonNode reply = Objects.requireNonNull(CATALOGS.get(login))
                .sender()
                .send(Call.post(endpoint, json.toString(), null))
                .orThrow(ErrorHandlers.defaultErrorHandler())
                .json();

        SdkHttpFullRequest.Builder signed = request.toBuilder()
                .encodedPath("")
                .clearQueryParameters()
                .uri(URI.create(reply.path("uri").asText()));
        reply.path("headers")
                .properties()
                .forEach(header -> signed.putHeader(
                        header.getKey(), header.getValue().path(0).asText()));
        return signed.build();
    }

    private static void close(WaybillCatalog catalog) {
        try {
            catalog.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
