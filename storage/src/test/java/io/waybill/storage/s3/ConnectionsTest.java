package io.waybill.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.PfxOptions;
import io.vertx.core.parsetools.RecordParser;
import io.waybill.blob.BlobService;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ConnectionsTest {
    private static final String HOME = "127.0.0.1";

    private final Vertx vertx = Vertx.vertx();
    private final AtomicInteger accepted = new AtomicInteger();
    private BiConsumer<NetSocket, String> answer = (socket, path) -> socket.write(ok(path));

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    @Test
    void requestsBeyondTheLimitWaitAndEachGetsItsOwnReply() {
        URI endpoint = listen();
        try (Connections connections = open(endpoint, 1, HOME)) {
            List<CompletableFuture<String>> replies = IntStream.range(0, 200)
                    .mapToObj(i -> send(connections, get(endpoint, "k" + i)))
                    .toList();
            for (int i = 0; i < replies.size(); i++) {
                assertThat(replies.get(i).join()).isEqualTo("/b/k" + i);
            }
            assertThat(accepted).as("one for each loop").hasValueLessThanOrEqualTo(4);
        }
    }

    @Test
    void aSecondReplyToOneRequestIsNotGivenToTheNext() {
        answer = (socket, path) -> socket.write(ok(path) + ok("stray"));
        URI endpoint = listen();
        try (Connections connections = open(endpoint, 1, HOME)) {
            List<CompletableFuture<String>> replies = IntStream.range(0, 20)
                    .mapToObj(_ -> send(connections, get(endpoint, "k")))
                    .toList();
            assertThat(replies).map(CompletableFuture::join).containsOnly("/b/k");
        }
    }

    @Test
    void aChunkedReplyIsCutOffAtTheLimit() {
        answer = (socket, _) ->
                socket.write("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(1001));
        URI endpoint = listen();
        try (Connections connections = open(endpoint, 1, HOME)) {
            assertThatThrownBy(send(connections, get(endpoint, "k"))::join).hasMessageContaining("over the limit");
        }
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "It needs a second loopback address")
    void eachTryOfARequestGoesToAnotherAddressThanTheLast() {
        answer = (socket, _) -> socket.write(ok(socket.localAddress().hostAddress()));
        URI endpoint = listen();
        listen(new NetServerOptions().setHost("127.0.0.2").setPort(endpoint.getPort()));
        try (Connections connections = open(endpoint, 100, HOME, "127.0.0.2")) {
            S3Request request = get(endpoint, "k");
            assertThat(Stream.generate(() -> send(connections, request).join()).limit(4))
                    .containsExactly(HOME, "127.0.0.2", HOME, "127.0.0.2");
        }
    }

    @Test
    void tlsNeedsACertificateThatTheJvmTrustsForThatName(@TempDir Path directory) throws Exception {
        String store = directory.resolve("store.p12").toString();
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Process making = new ProcessBuilder(
                        keytool,
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=storage.test",
                        "-keystore",
                        store,
                        "-storepass",
                        "secret")
                .start();
        assertThat(making.waitFor()).isZero();
        int port = listen(new NetServerOptions()
                .setHost(HOME)
                .setSsl(true)
                .setKeyCertOptions(new PfxOptions().setPath(store).setPassword("secret")));

        assertThatThrownBy(() -> fetchOnce("https://storage.test:" + port)).hasMessageContaining("certification path");
        System.setProperty("javax.net.ssl.trustStore", store);
        System.setProperty("javax.net.ssl.trustStorePassword", "secret");
        try {
            assertThat(fetchOnce("https://storage.test:" + port)).isEqualTo("/b/k");
            assertThatThrownBy(() -> fetchOnce("https://other.test:" + port)).hasMessageContaining("other.test");
        } finally {
            System.clearProperty("javax.net.ssl.trustStore");
            System.clearProperty("javax.net.ssl.trustStorePassword");
        }
    }

    private static String fetchOnce(String uri) {
        URI endpoint = URI.create(uri);
        try (Connections connections = open(endpoint, 1, HOME)) {
            return send(connections, get(endpoint, "k")).join();
        }
    }

    private URI listen() {
        return URI.create("http://storage.test:" + listen(new NetServerOptions().setHost(HOME)));
    }

    private int listen(NetServerOptions options) {
        return vertx.createNetServer(options)
                .connectHandler(socket -> {
                    accepted.incrementAndGet();
                    RecordParser.newDelimited("\r\n\r\n", socket)
                            .handler(head ->
                                    answer.accept(socket, head.toString().split(" ", 3)[1]));
                })
                .listen()
                .await()
                .actualPort();
    }

    /** Every name has the given addresses, so nothing is looked up. */
    private static Connections open(URI endpoint, int maxConnections, String... addresses) {
        Map<String, String> properties = new HashMap<>(BlobService.clientProperties(endpoint));
        properties.put("s3.max-connections", Integer.toString(maxConnections));
        properties.put("s3.timeout-ms", "120000");
        return new Connections(
                S3Settings.of(properties),
                1000,
                _ -> Stream.of(addresses).map(InetAddress::ofLiteral).toArray(InetAddress[]::new));
    }

    private static S3Request get(URI endpoint, String key) {
        return S3Request.of(
                HttpMethod.GET, endpoint, true, new S3Location("s3", "b", key), Map.of(), Map.of(), List.of());
    }

    private static CompletableFuture<String> send(Connections connections, S3Request request) {
        EventLoop loop = connections.chooseLoop();
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(it -> connections.send(it, it.headers(), loop), loop)
                .thenApply(response -> new String(response.body(), UTF_8));
    }

    private static String ok(String body) {
        return "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }
}
