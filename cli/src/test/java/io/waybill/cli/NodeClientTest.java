package io.waybill.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NodeClientTest {
    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void aChangePassesOverAFrozenNodeAndAnUnreadyOne() throws IOException {
        HttpServer frozen = listen();
        frozen.createContext("/", _ -> {});

        assertThat(changedAt(uriOf(frozen), node("cut off", 503), node("first", 200), node("second", 200)))
                .isEqualTo("first");
    }

    @Test
    void ifNoNodeIsReadyTheFirstGetsTheChange() throws IOException {
        assertThat(changedAt(node("first", 503), node("second", 503))).isEqualTo("first");
    }

    private static String changedAt(URI... nodes) {
        return new NodeClient(List.of(nodes), Duration.ofMinutes(1))
                .preferringReady()
                .post("/v1/admin/leader", Map.of())
                .asText();
    }

    private URI node(String name, int readiness) throws IOException {
        HttpServer server = listen();
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(exchange.getRequestURI().getPath().equals("/readyz") ? readiness : 200, 0);
                exchange.getResponseBody().write(('"' + name + '"').getBytes(UTF_8));
            }
        });
        return uriOf(server);
    }

    private HttpServer listen() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(Ports.HOST), 0), 0);
        servers.add(server);
        server.start();
        return server;
    }

    private static URI uriOf(HttpServer server) {
        return URI.create("http://" + Ports.HOST + ":" + server.getAddress().getPort());
    }
}
