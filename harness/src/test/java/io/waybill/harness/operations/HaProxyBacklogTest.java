package io.waybill.harness.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.io.Resources;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.waybill.cli.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a backlog costs in handshakes between HAProxy and a node with TLS, which answers only when a test lets it. */
@Timeout(120)
class HaProxyBacklogTest {
    private static final Ports PORTS = Ports.claimFree();
    private static final URI STATS = URI.create("http://" + Ports.HOST + ":" + PORTS.spare(1) + "/;csv");
    private static final String PATH = "/v1/namespaces";
    private static final String EVENTS = "/v1/events";
    private static final int SPARE = 100;
    private static final int BACKLOG = 2500;
    private static final int CONNECTIONS = 400;

    private final Closer opened = Closer.create();
    private final BlockingQueue<HttpServerRequest> held = new LinkedBlockingQueue<>();
    private final Set<HttpConnection> used = ConcurrentHashMap.newKeySet();
    private final List<Socket> clients = new ArrayList<>();

    @BeforeEach
    void buildABacklog(@TempDir Path dir) throws Exception {
        var certificate = HaProxy.certificateForNodes(dir);
        Vertx vertx = Vertx.vertx();
        opened.register(() -> vertx.close().await());
        vertx.createHttpServer(new HttpServerOptions()
                        .setSsl(true)
                        .setSslEngineOptions(new OpenSSLEngineOptions())
                        .setKeyCertOptions(certificate))
                .exceptionHandler(_ -> {})
                .requestHandler(this::hold)
                .listen(PORTS.http(1), Ports.HOST)
                .await();
        List<URI> node = List.of(URI.create("http://" + Ports.HOST + ":" + PORTS.http(1)));
        Path config = Path.of(HaProxy.configFor(node, dir));
        // On a busy machine, a node that is taken for silent would lose its connections.
        String patient =
                Files.readString(config).replaceAll("(presetenv PATIENCE|timeout connect|inter) \\ds", "$1 2m");
        Files.writeString(config, patient + "\nlisten stats\n bind " + STATS.getAuthority() + "\n stats uri /\n");
        HaProxy proxy = new HaProxy(PORTS.spare(0), node, dir, Map.of("AUTHORITY", dir + "/ca.pem"), config.toString());
        opened.register(proxy::close);
        for (int client = 0; client < BACKLOG; client++) {
            send("flood", PATH);
        }
        awaitAllHeldOrQueued();
    }

    @AfterEach
    void close() throws IOException {
        opened.close();
    }

    @Test
    void aBacklogTakesTurnsOnAFewConnections() throws Exception {
        for (int answered = 0; answered < BACKLOG; answered++) {
            assertThat(held.size()).isLessThanOrEqualTo(CONNECTIONS);
            held.take().response().end();
        }

        for (Socket client : clients) {
            assertThat(new String(client.getInputStream().readNBytes(12), US_ASCII))
                    .isEqualTo("HTTP/1.1 200");
        }
        // One thread of HAProxy may open a connection while another has one that is about to be free.
        assertThat(used.size()).isLessThan(3 * CONNECTIONS);
    }

    @Test
    void aTokenWithFewRequestsNeedsNoneOfAnotherToEnd() throws Exception {
        send("modest", PATH);
        awaitAllHeldOrQueued();

        assertThat(held).anyMatch(request -> "modest".equals(request.getHeader("Authorization")));
    }

    @Test
    void norDoesTheSameTokenInAnotherWarehouse() throws Exception {
        String elsewhere = "/v1/w-0123456789abcdef/namespaces";
        send("flood", elsewhere);
        awaitAllHeldOrQueued();

        assertThat(held).anyMatch(request -> elsewhere.equals(request.path()));
    }

    @Test
    void followersOfEventsWaitForNoConnection() throws Exception {
        for (int follower = 0; follower < CONNECTIONS + 50; follower++) {
            send("flood", EVENTS + "?wait-ms=30000");
        }
        awaitAllHeldOrQueued();

        assertThat(held).filteredOn(request -> EVENTS.equals(request.path())).hasSize(CONNECTIONS + 50);
    }

    @Test
    void aTokenWithFewRequestsPassesOneThatFloodsWhenTheSpareConnectionsAreTaken() throws Exception {
        for (int other = 0; other < SPARE; other++) {
            send("other-" + other, PATH);
        }
        awaitAllHeldOrQueued();
        send("modest", PATH);
        awaitAllHeldOrQueued();

        int before = 0;
        for (HttpServerRequest next = held.take();
                !"modest".equals(next.getHeader("Authorization"));
                next = held.take()) {
            next.response().end();
            before++;
        }

        assertThat(before).isLessThan(BACKLOG - CONNECTIONS);
    }

    private void awaitAllHeldOrQueued() {
        await().atMost(Duration.ofMinutes(1)).until(() -> held.size() + queued() == clients.size());
    }

    private static int queued() throws IOException {
        return Resources.readLines(STATS.toURL(), US_ASCII).stream()
                .filter(line -> line.startsWith("prompt,"))
                .mapToInt(line -> Integer.parseInt(line.split(",", -1)[2]))
                .sum();
    }

    private void send(String token, String path) throws IOException {
        Socket client = opened.register(new Socket(InetAddress.ofLiteral(Ports.HOST), PORTS.spare(0)));
        String request = "GET " + path + " HTTP/1.1\r\nHost: h\r\nAuthorization: " + token + "\r\n\r\n";
        client.getOutputStream().write(request.getBytes(US_ASCII));
        clients.add(client);
    }

    private void hold(HttpServerRequest request) {
        request.connection().exceptionHandler(_ -> {});
        if (String.valueOf(request.path()).startsWith("/v1/")) {
            used.add(request.connection());
            held.add(request);
        } else {
            request.response().end();
        }
    }
}
