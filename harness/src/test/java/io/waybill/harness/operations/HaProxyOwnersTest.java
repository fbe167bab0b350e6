package io.waybill.harness.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.cli.Ports;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** HAProxy learns from replies who owns a table, and sends its requests there for as long as that helps. */
class HaProxyOwnersTest {
    private static final Ports PORTS = Ports.claimFree();
    private static final List<String> IDS = List.of("east", "west", "north", "south");
    private static final String TABLE = "/v1/namespaces/a/tables/t";
    private static final String OTHER = "/v1/namespaces/a/tables/other";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<HttpServer> nodes = new ArrayList<>();
    private final List<String> reached = new CopyOnWriteArrayList<>();
    private volatile Function<String, String> owners = path -> path.equals(OTHER) ? "west" : "south";
    private volatile boolean namesItself = true;
    private volatile String slow = "";
    private volatile String failing = "";
    /** Or 0 for no answer. */
    private volatile int failure;

    private HaProxy proxy;

    @TempDir
    Path dir;

    @BeforeEach
    void start() throws IOException {
        List<URI> uris = new ArrayList<>();
        for (String id : IDS) {
            int port = PORTS.http(IDS.indexOf(id) + 1);
            var address = new InetSocketAddress(InetAddress.ofLiteral(Ports.HOST), port);
            nodes.add(HttpServer.create(address, 0, "/", exchange -> serve(id, exchange)));
            nodes.getLast().start();
            uris.add(URI.create("http://" + Ports.HOST + ":" + port));
        }
        proxy = new HaProxy(PORTS.spare(0), uris, dir, Map.of("PATIENCE", "1m"));
        // Every node has to answer once, and say who it is.
        await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(1)).until(() -> {
            send("GET", "/v1/config");
            return reached.containsAll(IDS);
        });
    }

    @AfterEach
    void stop() {
        proxy.close();
        nodes.forEach(node -> node.stop(0));
        http.close();
    }

    /** The POSTs cannot be resent, and so take another way through HAProxy. */
    @ParameterizedTest
    @CsvSource({"GET, " + TABLE, "POST, " + TABLE, "POST, " + TABLE + "/append", "POST, /v1/transactions/commit"})
    void oneReplyTeachesItAnOwnerAndOneMoreTheNext(String method, String path) throws Exception {
        send(method, path);
        send(method, OTHER);
        assertThat(reachedBy(method, path)).containsOnly("south");
        assertThat(reachedBy(method, OTHER)).containsOnly("west");

        owners = _ -> "north";
        send(method, path);

        assertThat(reachedBy(method, path)).containsOnly("north");
    }

    @Test
    void aRefusalThatWasForwardedTeachesItTheNextOwner() throws Exception {
        send("GET", TABLE);
        owners = _ -> "north";
        failure = 429;
        failing = "south";

        assertThat(send("GET", TABLE)).isEqualTo(429);

        assertThat(reachedBy("GET", TABLE)).containsOnly("north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/config", TABLE + "/sign"})
    void whatAnyNodeServesStaysSpread(String path) throws Exception {
        send("GET", TABLE);

        assertThat(reachedBy("GET", path).stream().distinct()).hasSizeGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 503})
    void aRequestThatItsOwnerFailsGoesToAnotherNode(int status) throws Exception {
        send("GET", TABLE);
        failure = status;
        failing = "south";
        reached.clear();

        assertThat(send("GET", TABLE)).isEqualTo(204);

        assertThat(reached).hasSize(2).startsWith("south").doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "POST"})
    void aSlowOwnerIsPassedOver(String method) throws Exception {
        send(method, TABLE);
        slow = "south";
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(log()).contains("once/n4 is stopping"));

        assertThat(reachedBy(method, TABLE)).doesNotContain("south");
    }

    /** A node that has just come back has little weight, and the others have no cores to spare for forwarding. */
    @ParameterizedTest
    @ValueSource(strings = {"GET", "POST"})
    void theOtherOwnersAreStillReachedBesideASlowNode(String method) throws Exception {
        send(method, TABLE);
        slow = "west";
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(log()).contains("once/n2 is stopping"));

        assertThat(reachedBy(method, TABLE)).containsOnly("south");
    }

    @Test
    void anOwnerThatDoesNotNameItselfIsReachedByForwarding() throws Exception {
        namesItself = false;
        owners = _ -> "earlier";

        assertThat(reachedBy("GET", TABLE).stream().distinct()).hasSizeGreaterThan(1);
        assertThat(log()).doesNotContain("ALERT");
    }

    @Test
    void aNodeWhoseNameAppearsLaterGetsItsTablesWithNoReload() throws Exception {
        Set<String> named = ConcurrentHashMap.newKeySet();
        named.addAll(IDS.subList(0, 3));
        List<URI> uris = IDS.stream()
                .map(id -> URI.create("http://" + id + ".test:" + PORTS.http(IDS.indexOf(id) + 1)))
                .toList();
        try (var dns = new NameServer(id -> named.contains(id) ? InetAddress.ofLiteral(Ports.HOST) : null)) {
            proxy.close();
            proxy = new HaProxy(PORTS.spare(0), uris, dir, Map.of("PATIENCE", "1m"), dns);
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(reachedBy("GET", TABLE)).doesNotContain("south"));

            named.add("south");

            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(reachedBy("GET", TABLE)).containsOnly("south"));
        }
    }

    private List<String> reachedBy(String method, String path) throws Exception {
        reached.clear();
        for (int i = 0; i < 12; i++) {
            assertThat(send(method, path)).isEqualTo(204);
        }
        return List.copyOf(reached);
    }

    private int send(String method, String path) throws Exception {
        var request = HttpRequest.newBuilder(proxy.uri().resolve(path)).method(method, BodyPublishers.noBody());
        return http.send(request.build(), BodyHandlers.discarding()).statusCode();
    }

    private String log() throws IOException {
        return Files.readString(dir.resolve("haproxy.log"));
    }

    private void serve(String id, HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            if (!path.startsWith("/v1/")) {
                boolean asksForWeight = exchange.getRequestURI().getQuery() != null;
                exchange.sendResponseHeaders(asksForWeight && id.equals(slow) ? 503 : 204, -1);
                return;
            }
            reached.add(id);
            if (namesItself) {
                exchange.getResponseHeaders().add(Headers.NODE, id);
            }
            boolean isRouted = !path.equals("/v1/config") && !path.endsWith("/sign");
            if (isRouted && !id.equals(owners.apply(path))) {
                exchange.getResponseHeaders().add(Headers.OWNER, owners.apply(path));
            }
            int status = id.equals(failing) ? failure : 204;
            if (status != 0) {
                exchange.sendResponseHeaders(status, -1);
            }
        }
    }
}
