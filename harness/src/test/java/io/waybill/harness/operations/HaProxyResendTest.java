package io.waybill.harness.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waybill.cli.Ports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What HAProxy does when a node takes a request and dies without answering. */
class HaProxyResendTest {
    private static final Ports PORTS = Ports.claimFree();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET    | /v1/namespaces/a/tables/t | false | ''                                      | 2
            DELETE | /v1/namespaces/a/tables/t | true  | ''                                      | 2
            POST   | /v1/namespaces/a/tables   | true  | {}                                      | 2
            POST   | /v1/namespaces/a/tables/t | false | {"updates":[{"action":"add-snapshot"}]} | 2
            POST   | /v1/transactions/commit   | false | [{"action": "add-snapshot"}]            | 2
            DELETE | /v1/admin/members/n3      | true  | ''                                      | 1
            DELETE | /v1/namespaces/a/tables/t | false | ''                                      | 1
            POST   | /v1/namespaces/a/tables   | false | {"properties":{"action":"add-snapshot"}} | 1
            POST   | /v1/namespaces/a/tables/t | false | {"updates":[{"action":"add-schema"}]}   | 1
            """)
    void resendsOnlyWhatCannotTakeEffectTwice(
            String method, String path, boolean keyed, String body, int copies, @TempDir Path dir) throws Exception {
        AtomicInteger received = new AtomicInteger();
        InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral(Ports.HOST), PORTS.http(1));
        HttpServer node = HttpServer.create(address, 0, "/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                if (!exchange.getRequestURI().getPath().equals(path) || received.incrementAndGet() > 1) {
                    exchange.sendResponseHeaders(204, -1);
                }
            }
        });
        node.start();
        URI uri = URI.create("http://" + Ports.HOST + ":" + PORTS.http(1));
        try (HaProxy proxy = new HaProxy(PORTS.spare(0), List.of(uri, uri, uri), dir, Map.of("PATIENCE", "1m"));
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            var request =
                    HttpRequest.newBuilder(proxy.uri().resolve(path)).method(method, BodyPublishers.ofString(body));
            if (keyed) {
                request.header("Idempotency-Key", "0198c0de-0000-7000-8000-000000000000");
            }

            int status = http.send(request.build(), BodyHandlers.discarding()).statusCode();

            assertThat(received).hasValue(copies);
            assertThat(status).isEqualTo(copies == 2 ? 204 : 502);
        } finally {
            node.stop(0);
        }
    }
}
