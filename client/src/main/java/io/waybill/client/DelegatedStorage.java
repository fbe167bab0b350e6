package io.waybill.client;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.Sender;
import io.waybill.protocol.Problem;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;
import org.jspecify.annotations.Nullable;

/**
 * Gives each table a {@code FileIO} with the access that the catalog delegates for it. The catalog is asked for every
 * table object, since the name may stand for another table by now, or the grant may have changed.
 */
final class DelegatedStorage implements Function<TableIdentifier, FileIO>, Closeable {
    /** Iceberg's own provider would renew keys there, but only through one node. */
    private static final String REFRESH_ENDPOINT = "client.refresh-credentials-endpoint";

    private static final String OF_UUID = "?table-uuid=";
    private static final String PROVIDER = "client.credentials-provider";
    private static final String CLIENT_FACTORY = "s3.client-factory-impl";
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Sender sender;
    private final ResourcePaths paths;
    private final Map<String, String> properties;
    private final @Nullable Object hadoopConf;

    /** Tables may still use one that is evicted, so it is left to close itself when it is collected. */
    private final Cache<Map<String, String>, FileIO> byConfig = Caffeine.newBuilder()
            .maximumSize(256)
            .expireAfterAccess(Duration.ofHours(1))
            .executor(Runnable::run)
            .build();

    DelegatedStorage(Sender sender, ResourcePaths paths, Map<String, String> properties, @Nullable Object hadoopConf) {
        this.sender = sender;
        this.paths = paths;
        this.properties = properties;
        this.hadoopConf = hadoopConf;
    }

    /** Whether the catalog offers access, and the application has not declined it. */
    static boolean isWanted(Map<String, String> properties) {
        return properties.containsKey("waybill.access-delegation")
                && !"none".equalsIgnoreCase(properties.get("header.X-Iceberg-Access-Delegation"));
    }

    static Map<String, String> configIn(Answer answer) {
        try (InputStream body =
                answer.orThrow(ErrorHandlers.tableErrorHandler()).content()) {
            Map<String, String> config = new HashMap<>();
            JSON.readTree(body)
                    .path("config")
                    .properties()
                    .forEach(it -> config.put(it.getKey(), it.getValue().asText()));
            return config;
        } catch (IOException e) {
            // The parser's message may quote a secret.
            throw new RESTException("The catalog's credentials are not valid JSON");
        }
    }

    @Override
    public FileIO apply(TableIdentifier table) {
        return of(table, null);
    }

    /** Whether the catalog gave this access for a table with another UUID. An earlier release's names none. */
    static boolean isAnothers(FileIO io, String uuid) {
        String endpoint = io.properties()
                .getOrDefault(
                        RemoteSigning.ENDPOINT, io.properties().getOrDefault(PROVIDER + "." + VendedKeys.ENDPOINT, ""));
        return endpoint.contains(OF_UUID) && !endpoint.endsWith(OF_UUID + RESTUtil.encodeString(uuid));
    }

    /** @param uuid of the table that was loaded under the name, or null for whichever has it now */
    FileIO of(TableIdentifier table, @Nullable String uuid) {
        String endpoint =
                paths.table(table) + "/credentials" + (uuid == null ? "" : OF_UUID + RESTUtil.encodeString(uuid));
        Answer answer = sender.send(Call.get(endpoint, table));
        // A table to which no access is given still loads, and its first use of storage says why.
        return byConfig.get(
                answer.status() == Problem.UNPROCESSABLE.status()
                        ? Map.of(REFRESH_ENDPOINT, endpoint)
                        : configIn(answer),
                this::open);
    }

    @Override
    public void close() {
        byConfig.asMap().values().forEach(FileIO::close);
    }

    private FileIO open(Map<String, String> config) {
        Map<String, String> all = new HashMap<>(properties);
        all.keySet().removeIf(DelegatedStorage::isKey);
        all.putAll(config);
        String nodes = sender.nodes().seeds().stream().map(URI::toString).collect(Collectors.joining(","));
        // Keys that come beside a signer only read.
        if (config.containsKey(REFRESH_ENDPOINT) && !config.containsKey(RemoteSigning.ENDPOINT)) {
            // Iceberg prefers plain keys to a provider, and in 1.10 passes a provider only what has its prefix.
            Map<String, String> forProvider = Map.copyOf(all);
            all.keySet().removeIf(DelegatedStorage::isKey);
            forProvider.forEach((name, value) -> all.put(PROVIDER + "." + name, value));
            // It is named in text, so that applications without Amazon's SDK never load it.
            all.put(PROVIDER, "io.waybill.client.VendedKeys");
            all.put(PROVIDER + "." + VendedKeys.ENDPOINT, config.get(REFRESH_ENDPOINT));
            all.put(PROVIDER + "." + VendedKeys.NODES, nodes);
        } else if (config.containsKey(RemoteSigning.ENDPOINT)
                && !all.containsKey(CLIENT_FACTORY)
                && !all.containsKey("client.factory")) {
            all.put(CLIENT_FACTORY, "io.waybill.client.RemoteSigning");
            all.put(CatalogProperties.URI, nodes);
        }
        all.put("init-creation-stacktrace", "false");
        return CatalogUtil.loadFileIO(
                all.getOrDefault(CatalogProperties.FILE_IO_IMPL, "org.apache.iceberg.aws.s3.S3FileIO"),
                all,
                hadoopConf);
    }

    /** Whether a property tells Iceberg where to get keys. */
    private static boolean isKey(String name) {
        return name.equals(REFRESH_ENDPOINT)
                || name.startsWith(PROVIDER)
                || name.matches("s3\\.(access-key-id|secret-access-key|session-token.*)");
    }
}
