package io.waybill.harness.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import io.waybill.cli.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A full node drops the work of a client that has hung up, which it can do only if the proxy hangs up too. */
class HaProxyHangUpTest {
    private static final Ports PORTS = Ports.claimFree();
    private static final String PATH = "/v1/namespaces/a/tables/t";

    private final CompletableFuture<Void> arrived = new CompletableFuture<>();
    private final CompletableFuture<Void> left = new CompletableFuture<>();

    @ParameterizedTest
    @CsvSource({"GET, Accept", "POST, Idempotency-Key", "POST, Accept"})
    void theNodeSeesItsClientHangUp(String method, String header, @TempDir Path dir) throws IOException {
        Vertx vertx = Vertx.vertx();
        vertx.createHttpServer()
                .requestHandler(this::hold)
                .exceptionHandler(_ -> {})
                .listen(PORTS.http(1), Ports.HOST)
                .await();
        URI node = URI.create("http://" + Ports.HOST + ":" + PORTS.http(1));
        try (HaProxy proxy = new HaProxy(PORTS.spare(0), List.of(node, node, node), dir, Map.of("PATIENCE", "1m"))) {
            try (Socket client =
                    new Socket(InetAddress.ofLiteral(Ports.HOST), proxy.uri().getPort())) {
                String request = "%s %s HTTP/1.1\r\nHost: h\r\n%s: x\r\nContent-Length: 0\r\n\r\n"
                        .formatted(method, PATH, header);
                client.getOutputStream().write(request.getBytes(US_ASCII));
                arrived.join();
            }

            // The proxy's own timeout would end the request after 40 s.
            assertThat(left).succeedsWithin(Duration.ofSeconds(35));
        } finally {
            vertx.close().await();
        }
    }

    private void hold(HttpServerRequest request) {
        request.connection().exceptionHandler(_ -> {});
        if (PATH.equals(request.path())) {
            request.response().closeHandler(left::complete);
            arrived.complete(null);
        } else {
            request.response().end();
        }
    }
}
