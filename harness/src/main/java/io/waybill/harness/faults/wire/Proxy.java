package io.waybill.harness.faults.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.harness.faults.history.Answer;
import io.waybill.harness.faults.history.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Local addresses that lead into the {@link Network}, so that unmodified client libraries are recorded too. */
public final class Proxy implements AutoCloseable {
    private static final Set<String> PER_HOP =
            Set.of("host", "connection", "content-length", "transfer-encoding", "upgrade", "expect");

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final Network network;
    private final HttpServer balancer;
    private final Map<URI, HttpServer> doors = new ConcurrentHashMap<>();

    public Proxy(Network network) {
        this.network = network;
        this.balancer = listen(network::anyNode);
    }

    /** An address whose every request goes to a node drawn at random. */
    public URI balancer() {
        return address(balancer);
    }

    public URI doorTo(URI node) {
        return address(doors.computeIfAbsent(node, _ -> listen(() -> node)));
    }

    private HttpServer listen(Supplier<URI> node) {
        try {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 1024);
            server.createContext("/", exchange -> relay(exchange, node.get()));
            server.setExecutor(Thread::startVirtualThread);
            server.start();
            return server;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void relay(HttpExchange exchange, URI node) throws IOException {
        try (exchange) {
            Map<String, String> headers = new HashMap<>();
            exchange.getRequestHeaders()
                    .forEach((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.getFirst()));
            headers.keySet().removeAll(PER_HOP);
            String path = exchange.getRequestURI().toString();
            Answer answer = network.send(
                    node,
                    new Message(
                            exchange.getRequestMethod(),
                            path,
                            headers,
                            exchange.getRequestBody().readAllBytes()));
            if (answer.status() == 0) {
                // This breaks the connection. So would returning, but the server would then keep its buffers for good.
                throw new IOException("No reply");
            }
            byte[] body = path.equals("/v1/nodes") ? redirectToDoors(answer.json()) : answer.body();
            answer.headers().forEach((name, value) -> {
                if (!PER_HOP.contains(name)) {
                    exchange.getResponseHeaders().set(name, value);
                }
            });
            exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private byte[] redirectToDoors(JsonNode members) {
        for (JsonNode member : members.path("nodes")) {
            ((ObjectNode) member)
                    .put("uri", doorTo(URI.create(member.path("uri").asText())).toString());
        }
        return members.toString().getBytes(UTF_8);
    }

    private static URI address(HttpServer server) {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        balancer.stop(0);
        doors.values().forEach(door -> door.stop(0));
    }
}
