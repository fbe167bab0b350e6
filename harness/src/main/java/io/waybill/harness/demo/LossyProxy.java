package io.waybill.harness.demo;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.cli.Ports;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** A bad load balancer. It spreads requests over the nodes, and hangs up on some commits after they have landed. */
public final class LossyProxy implements AutoCloseable {
    static final int LOSES_ONE_IN = 10;
    private static final Set<String> PER_CONNECTION =
            Set.of("connection", "content-length", "expect", "host", "transfer-encoding", "upgrade");

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HttpServer server;
    private final List<URI> nodes;
    private final AtomicInteger requests = new AtomicInteger();
    private final AtomicInteger commits = new AtomicInteger();
    private final Queue<HttpResponse<byte[]>> lost = new ConcurrentLinkedQueue<>();

    public LossyProxy(int port, List<URI> nodes) throws IOException {
        this.nodes = nodes;
        System.setProperty("sun.net.httpserver.nodelay", "true");
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral(Ports.HOST), port), 128, "/", this::relay);
        server.setExecutor(task -> Thread.ofPlatform().daemon().start(task));
        server.start();
    }

    public URI uri() {
        return URI.create("http://" + Ports.HOST + ":" + server.getAddress().getPort());
    }

    /** The successes that their clients never heard of. */
    public List<HttpResponse<byte[]>> lostReplies() {
        return List.copyOf(lost);
    }

    /** Sends the very same request again. */
    HttpResponse<byte[]> resend(HttpRequest request) throws IOException, InterruptedException {
        return http.send(request, BodyHandlers.ofByteArray());
    }

    @Override
    public void close() {
        server.stop(0);
        http.shutdownNow();
    }

    /** Closing an exchange with no reply, as this does when a node dies under it, drops the connection. */
    private void relay(HttpExchange exchange) throws IOException {
        try (exchange) {
            HttpResponse<byte[]> reply = forward(exchange);
            if (isFirstSuccess(reply) && commits.incrementAndGet() % LOSES_ONE_IN == 0) {
                lost.add(reply);
                return;
            }
            reply.headers().map().forEach((name, values) -> {
                if (isEndToEnd(name)) {
                    exchange.getResponseHeaders().put(name, values);
                }
            });
            exchange.sendResponseHeaders(reply.statusCode(), reply.body().length == 0 ? -1 : reply.body().length);
            exchange.getResponseBody().write(reply.body());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private HttpResponse<byte[]> forward(HttpExchange exchange) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .timeout(Duration.ofMinutes(1))
                .method(
                        exchange.getRequestMethod(),
                        BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
        exchange.getRequestHeaders().forEach((name, values) -> {
            if (isEndToEnd(name)) {
                values.forEach(value -> request.header(name, value));
            }
        });
        int first = requests.getAndIncrement();
        for (int tried = 0; ; tried++) {
            URI node = nodes.get((first + tried) % nodes.size());
            try {
                return resend(
                        request.uri(node.resolve(exchange.getRequestURI())).build());
            } catch (ConnectException e) {
                if (tried == nodes.size()) {
                    throw e;
                }
            }
        }
    }

    private static boolean isFirstSuccess(HttpResponse<?> reply) {
        return reply.statusCode() / 100 == 2
                && reply.request().headers().firstValue(Headers.KEY).isPresent()
                && !isReplay(reply);
    }

    static boolean isReplay(HttpResponse<?> reply) {
        return reply.headers().firstValue(Headers.REPLAYED).orElse("").equals("true");
    }

    private static boolean isEndToEnd(String header) {
        return !PER_CONNECTION.contains(header.toLowerCase(Locale.ROOT));
    }
}
