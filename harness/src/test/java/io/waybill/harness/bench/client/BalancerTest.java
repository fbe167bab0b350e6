package io.waybill.harness.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpMethod;
import io.waybill.cli.Ports;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The generator's figures hold behind HAProxy only if its balancer rescues no request that HAProxy would leave. */
class BalancerTest {
    private static final Ports PORTS = Ports.claimFree();

    private final CompletableFuture<Integer> frozen = new CompletableFuture<>();
    private final CompletableFuture<Void> thawed = new CompletableFuture<>();
    private final AtomicInteger copies = new AtomicInteger();
    private final Set<InetSocketAddress> workersConnections = ConcurrentHashMap.newKeySet();
    private final List<HttpServer> nodes = new ArrayList<>();
    private final List<URI> uris = new ArrayList<>();
    private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));

    @BeforeEach
    void start() throws IOException {
        for (int number : List.of(1, 2)) {
            var address = new InetSocketAddress(InetAddress.ofLiteral(Ports.HOST), PORTS.http(number));
            nodes.add(HttpServer.create(address, 0, "/", exchange -> serve(number, exchange)));
            nodes.getLast().start();
            uris.add(URI.create("http://" + Ports.HOST + ":" + PORTS.http(number)));
        }
    }

    @AfterEach
    void stop() {
        thawed.complete(null);
        nodes.forEach(node -> node.stop(0));
        vertx.close().await();
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "true, 200000"})
    void aChangeThatHaProxyCannotResendStaysAtASilentNode(boolean keyed, int bytes) {
        try (Balancer balancer = new Balancer(vertx, uris);
                Session session = new Session(balancer, new Connections(vertx, 1, 4000), 0, Map.of())) {
            Map<String, String> key = keyed ? Map.of(Headers.KEY, "key") : Map.of();

            Reply<Body> reply = session.send(HttpMethod.POST, "v1/namespaces", key, " ".repeat(bytes));

            assertThat(reply.status()).isZero();
            assertThat(copies).hasValue(1);
        }
    }

    @Test
    void workersTakeTurnsOnTheBalancersConnections() {
        try (Balancer balancer = new Balancer(vertx, uris)) {
            for (int worker = 0; worker < 40; worker++) {
                new Session(balancer, balancer.connect(4, 60_000), worker, Map.of()).close();
            }
        }

        // A reply may reach its worker just before its connection is free again.
        assertThat(workersConnections).hasSizeBetween(1, 20);
    }

    private void serve(int number, HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestURI().getPath().equals("/v1/config")) {
                workersConnections.add(exchange.getRemoteAddress());
            }
            if (exchange.getRequestMethod().equals("POST")) {
                copies.incrementAndGet();
                frozen.complete(number);
            }
            if (frozen.getNow(0) == number) {
                thawed.join();
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"defaults\":{},\"overrides\":{}}".getBytes(UTF_8));
        }
    }
}
