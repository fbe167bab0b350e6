package io.waybill.harness.bench.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** A proxy that writes down each request, and can let a rival in just ahead of the next commit. */
final class Wiretap implements AutoCloseable {
    /** These differ between HTTP libraries, and mean nothing to a catalog. */
    private static final Set<String> TRANSPORT =
            Set.of("connection", "content-length", "host", "transfer-encoding", "upgrade", "user-agent");

    record Heard(String method, String path, Map<String, String> headers, String body, int status) {}

    final List<Heard> heard = new CopyOnWriteArrayList<>();
    final AtomicReference<Runnable> rival = new AtomicReference<>(() -> {});
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HttpServer server;
    private final URI catalog;

    Wiretap(int port, URI catalog) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        this.catalog = catalog;
        this.server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 16, "/", this::relay);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    URI uri() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private void relay(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            Map<String, String> headers = new TreeMap<>();
            exchange.getRequestHeaders()
                    .forEach((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.getFirst()));
            headers.keySet().removeAll(TRANSPORT);
            if (headers.containsKey("idempotency-key")) {
                rival.getAndSet(() -> {}).run();
            }
            HttpRequest.Builder request = HttpRequest.newBuilder(catalog.resolve(exchange.getRequestURI()))
                    .method(exchange.getRequestMethod(), BodyPublishers.ofString(body));
            headers.forEach(request::header);
            HttpResponse<byte[]> reply =
                    http.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
            heard.add(new Heard(
                    exchange.getRequestMethod(),
                    exchange.getRequestURI().toString(),
                    headers,
                    body,
                    reply.statusCode()));
            exchange.getResponseHeaders().putAll(reply.headers().map());
            TRANSPORT.forEach(exchange.getResponseHeaders()::remove);
            exchange.sendResponseHeaders(reply.statusCode(), reply.body().length == 0 ? -1 : reply.body().length);
            exchange.getResponseBody().write(reply.body());
        }
    }

    @Override
    public void close() {
        server.stop(0);
        http.shutdownNow();
    }
}
