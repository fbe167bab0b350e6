package io.waybill.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.iceberg.util.SerializationUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A worker's use of vended keys, against one mock of both the catalog and storage. */
class DelegatedStorageTest {
    private final HttpServer mock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Queue<String> handouts = new ConcurrentLinkedQueue<>();
    private final List<String> signatures = new CopyOnWriteArrayList<>();

    DelegatedStorageTest() throws IOException {
        mock.createContext("/v1/config", call -> answer(call, 200, "{\"defaults\": {}, \"overrides\": {}}"));
        mock.createContext("/v1/namespaces/n/tables/t/credentials", call -> {
            if (!"Bearer login".equals(call.getRequestHeaders().getFirst("Authorization"))) {
                answer(call, 401, "{}");
            } else if (handouts.isEmpty()) {
                answer(call, 404, "{}");
            } else {
                answer(call, 200, handouts.remove());
            }
        });
        mock.createContext("/bucket", call -> {
            signatures.add(call.getRequestHeaders().getFirst("Authorization"));
            try (call) {
                call.sendResponseHeaders(204, -1);
            }
        });
        mock.start();
    }

    @AfterEach
    void stop() {
        mock.stop(0);
    }

    /** Spark's purge deletes the files after the drop, when the catalog gives no more keys. */
    @Test
    void theKeysOfTheLoadOutlastTheTablesName() throws IOException {
        vend("first", Duration.ofHours(1));

        try (FileIO io = onAWorker()) {
            io.deleteFile("s3://bucket/t/data/rows.parquet");
        }

        assertThat(signatures).singleElement().asString().contains("Credential=first/");
    }

    /** Iceberg 1.10 gives a provider only the properties under its prefix. */
    @Test
    void theProvidersOwnPropertiesAreEnoughToRenewTheKeys() throws IOException {
        vend("first", Duration.ZERO);
        vend("second", Duration.ofHours(1));

        try (FileIO io = onAWorker()) {
            var own = PropertyUtil.propertiesWithPrefix(io.properties(), "client.credentials-provider.");

            assertThat(VendedKeys.create(own).resolveCredentials().accessKeyId())
                    .isEqualTo("second");
        }
    }

    private FileIO onAWorker() throws IOException {
        String uri = "http://127.0.0.1:" + mock.getAddress().getPort();
        Map<String, String> properties = Map.of(
                "uri", uri,
                "token", "login",
                "s3.endpoint", uri,
                "s3.path-style-access", "true",
                "client.region", "us-east-1",
                "s3.access-key-id", "own",
                "s3.secret-access-key", "own");
        try (WaybillCatalog catalog = WaybillCatalog.builder().build("c", properties);
                var storage = new DelegatedStorage(
                        catalog.sender(), ResourcePaths.forCatalogProperties(properties), properties, null)) {
            return SerializationUtil.deserializeFromBytes(
                    SerializationUtil.serializeToBytes(storage.apply(TableIdentifier.of("n", "t"))));
        }
    }

    private void vend(String id, Duration lifetime) {
        handouts.add("""
                {"config": {"client.refresh-credentials-endpoint": "v1/namespaces/n/tables/t/credentials",
                  "s3.access-key-id": "%s", "s3.secret-access-key": "secret", "s3.session-token": "session",
                  "s3.session-token-expires-at-ms": "%d"}}""".formatted(id, System.currentTimeMillis() + lifetime.toMillis()));
    }

    private static void answer(HttpExchange call, int status, String body) throws IOException {
        try (call) {
            call.sendResponseHeaders(status, 0);
            call.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
