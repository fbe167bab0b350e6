package io.waybill.client;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.client.transport.HttpTransport;
import io.waybill.client.transport.Nodes;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.util.PropertyUtil;

/** What the catalogs of one process can share: pooled sockets, the list of nodes, and table versions seen lately. */
public final class Connection implements Closeable {
    final HttpTransport http;
    final Nodes nodes;

    /** Only ever the starting point of a load, so neither an old entry nor another principal's gives a wrong answer. */
    final Cache<TableIdentifier, Version> versions;

    private Connection(List<URI> seeds, Map<String, String> properties) {
        http = new HttpTransport(properties);
        nodes = new Nodes(seeds, properties.getOrDefault("waybill.zone", "").strip(), http);
        versions = Caffeine.newBuilder()
                .maximumWeight(PropertyUtil.propertyAsLong(properties, "waybill.cache-bytes", 64 << 20))
                .weigher((TableIdentifier table, Version version) -> version.bytes())
                .executor(Runnable::run)
                .build();
    }

    /** Reads {@code uri}, which lists one or more nodes separated by commas. Sends nothing yet. */
    public static Connection open(Map<String, String> properties) {
        String uris = properties.getOrDefault(CatalogProperties.URI, "");
        return new Connection(
                Arrays.stream(uris.strip().split(",")).map(Connection::node).toList(), properties);
    }

    @Override
    public void close() throws IOException {
        http.close();
    }

    private static URI node(String text) {
        if (!text.strip().matches("https?://[^/\\s]+(/\\S*)?")) {
            throw new IllegalArgumentException(
                    "The property uri must list addresses such as http://host:8181, but has '" + text + "'");
        }
        return URI.create(RESTUtil.stripTrailingSlash(text.strip()));
    }
}
