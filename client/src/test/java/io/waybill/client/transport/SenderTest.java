package io.waybill.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Ownership;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.auth.OAuth2Util;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against three stand-in nodes. The request timeout is an hour, so a test that ends did not wait for it. */
@Timeout(60)
class SenderTest {
    private static final TableIdentifier TABLE = TableIdentifier.of("freight", "scans");
    private static final Call CHANGE = Call.post("v1/change", "{}", TABLE).with(Map.of(Headers.KEY, "the-key"));
    private static final Duration HOUR = Duration.ofHours(1);

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpTransport http = new HttpTransport(Map.of());
    private final List<FakeNode> nodes = new ArrayList<>();
    private final Queue<String> keys = new ConcurrentLinkedQueue<>();
    private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> probeRefused = new CompletableFuture<>();
    private FakeNode owner;
    private Sender sender;

    private final class FakeNode {
        final String id = "n" + nodes.size();
        final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64);
        final URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        volatile CompletableFuture<Void> changesHeld = CompletableFuture.completedFuture(null);
        volatile CompletableFuture<Void> probesHeld = changesHeld;
        volatile boolean hasLeader = true;
        volatile boolean live = true;
        volatile boolean justWoken;
        volatile boolean secured;
        volatile String cluster = "first";
        volatile String zone = id;
        volatile int weight = Ownership.FULL_WEIGHT;

        FakeNode() throws IOException {
            server.createContext("/v1/nodes", exchange -> {
                probesHeld.join();
                if (secured && !exchange.getRequestHeaders().containsKey("Authorization")) {
                    probeRefused.complete(null);
                    reply(exchange, 401, "{}");
                    return;
                }
                String members = nodes.stream()
                        .map(node -> "{\"id\":\"%s\",\"uri\":\"%s\",\"live\":%s,\"weight\":%s,\"zone\":\"%s\"}"
                                .formatted(
                                        node.id,
                                        node.uri,
                                        justWoken ? node == this : node.live,
                                        justWoken ? 0 : node.weight,
                                        node.zone))
                        .collect(joining(","));
                reply(
                        exchange,
                        200,
                        "{\"cluster\":\"%s\",\"leader\":%s,\"nodes\":[%s]}"
                                .formatted(cluster, hasLeader ? "\"n0\"" : null, members));
            });
            server.createContext("/v1/change", exchange -> {
                keys.add(exchange.getRequestHeaders().getFirst(Headers.KEY) + "");
                changesHeld.join();
                Integer status = statuses.poll();
                exchange.getResponseHeaders().add("Retry-After", "1");
                if (!owner.id.equals(id)) {
                    exchange.getResponseHeaders().add(Headers.OWNER, owner.id);
                }
                String meant = exchange.getRequestHeaders().getFirst(Headers.CLUSTER);
                reply(exchange, meant != null && !meant.equals(cluster) ? 503 : status == null ? 200 : status, id);
            });
            server.setExecutor(threads);
            server.start();
        }
    }

    @BeforeEach
    void learnTheClusterFromOneNodeThatIsNotTheOwner() throws IOException {
        for (int i = 0; i < 3; i++) {
            nodes.add(new FakeNode());
        }
        owner = nodes.get(Integer.parseInt(
                Ownership.ownerOf(TABLE, List.of("n0", "n1", "n2")).substring(1)));
        URI seed = nodes.get((nodes.indexOf(owner) + 1) % 3).uri;
        start(new Nodes(List.of(seed), http));
        keys.clear();
    }

    @AfterEach
    void stop() throws IOException {
        for (FakeNode node : nodes) {
            node.changesHeld.complete(null);
            node.probesHeld.complete(null);
            node.server.stop(0);
        }
        http.close();
        threads.shutdownNow();
    }

    @Test
    void followsATableThatItsOwnerSheds() {
        FakeNode former = owner;
        former.weight = 1;
        owner = nodes.get(Integer.parseInt(Ownership.ownerOf(
                        TABLE, List.of("n0", "n1", "n2"), id -> id.equals(former.id) ? 1 : Ownership.FULL_WEIGHT)
                .substring(1)));

        assertThat(owner).isNotSameAs(former);
        sendUntilTheOwnerAnswers();
    }

    @Test
    void doesNotBelieveAWakingNodeThatItAloneIsLive() {
        owner.changesHeld = new CompletableFuture<>();
        owner.justWoken = true;
        assertThat(sender.send(CHANGE).text()).isNotEqualTo(owner.id);
    }

    @Test
    void aCallWithoutATableStaysInItsZoneUntilThatFails() {
        FakeNode near = nodes.get((nodes.indexOf(owner) + 2) % 3);
        startAgainIn(near.zone);
        Call anyNodeWillDo = Call.get("v1/change", null);

        for (int i = 0; i < 30; i++) {
            assertThat(sender.send(anyNodeWillDo).text()).isEqualTo(near.id);
        }
        near.server.stop(0);
        assertThat(sender.send(anyNodeWillDo).text()).isNotEqualTo(near.id);
    }

    @Test
    void followsADeadOwnersTableToAnotherZone() {
        List<String> others = nodes.stream()
                .filter(node -> node != owner)
                .map(node -> node.id)
                .toList();
        FakeNode neighbour =
                nodes.get(Integer.parseInt(Ownership.ownerOf(TABLE, others).substring(1)));
        neighbour.zone = owner.zone;
        owner.live = false;
        owner = nodes.stream()
                .filter(node -> node.live && node != neighbour)
                .findAny()
                .orElseThrow();

        start(new Nodes(List.of(neighbour.uri), http));

        assertThat(sender.nodes().pick(TABLE, null)).isEqualTo(owner.uri);
    }

    private void startAgainIn(String zone) {
        start(new Nodes(sender.nodes().seeds(), zone, http));
    }

    private void start(Nodes known) {
        var patient = new RetryPolicy.Persistent(HOUR, HOUR, HOUR);
        sender = new Sender(known, http, patient, Map.of(), AuthSession.EMPTY, new Login());
        sendUntilTheOwnerAnswers();
    }

    @Test
    void leavesADeadNode() {
        owner.server.stop(0);
        assertThat(sender.send(CHANGE).text()).isNotEqualTo(owner.id);
    }

    @Test
    void leavesAFrozenNodeWithTheSameKeyAndReturnsWhenItWakes() {
        owner.changesHeld = owner.probesHeld = new CompletableFuture<>();
        assertThat(sender.send(CHANGE).text()).isNotEqualTo(owner.id);
        assertThat(keys).containsOnly("the-key");

        owner.probesHeld.complete(null);
        sendUntilTheOwnerAnswers();
    }

    @Test
    void followsTheClusterWhenItGivesANodeUpAndTakesItBack() {
        owner.changesHeld = owner.probesHeld = new CompletableFuture<>();
        owner.live = false;
        assertThat(sender.send(CHANGE).text()).isNotEqualTo(owner.id);

        owner.probesHeld.complete(null);
        owner.live = true;
        sendUntilTheOwnerAnswers();
    }

    @Test
    void staysWithASlowNodeThatItsPeersStillCountOn() {
        owner.changesHeld =
                owner.probesHeld = new CompletableFuture<Void>().completeOnTimeout(null, 700, TimeUnit.MILLISECONDS);

        assertThat(sender.send(CHANGE).text()).isEqualTo(owner.id);
        assertThat(keys).hasSize(1);
    }

    @Test
    void leavesANodeThatIsCutOffFromTheOthers() {
        owner.changesHeld = new CompletableFuture<>();
        owner.hasLeader = false;
        assertThat(sender.send(CHANGE).text()).isNotEqualTo(owner.id);
    }

    @Test
    void staysPutWhileNoNodeHasALeader() {
        nodes.forEach(node -> node.hasLeader = false);
        var election = new CompletableFuture<Void>().completeOnTimeout(null, 700, TimeUnit.MILLISECONDS);
        nodes.forEach(node -> node.changesHeld = election);

        assertThat(sender.send(CHANGE).status()).isEqualTo(200);
        assertThat(keys).hasSize(1);
    }

    @Test
    void waitsAsLongAsAnOverloadedNodeAsks() {
        statuses.add(429);
        long start = System.nanoTime();
        assertThat(sender.send(CHANGE).status()).isEqualTo(200);
        assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void aRefusedTokenIsFinalOnlyIfNothingWasSentBefore() {
        statuses.add(401);
        assertThat(sender.send(CHANGE).status()).isEqualTo(401);

        statuses.addAll(List.of(503, 401));
        assertThatThrownBy(() -> sender.send(CHANGE)).isInstanceOf(CommitStateUnknownException.class);
    }

    @Test
    void anotherClusterIsFollowedOnlyOnceTheConfiguredAddressLeadsToIt() {
        owner.cluster = "restored";
        for (int call = 0; call < 5; call++) {
            assertThat(sender.send(CHANGE).text()).isNotEqualTo(owner.id);
        }

        nodes.forEach(node -> node.cluster = "restored");

        assertThat(sender.send(CHANGE).isSuccess()).isTrue();
    }

    @Test
    void aClientThatLogsInAndThenIdlesLearnsTheOtherNodes() throws InterruptedException {
        nodes.forEach(node -> node.secured = true);
        var fresh = new Sender(
                new Nodes(sender.nodes().seeds(), http),
                http,
                sender.policy(),
                Map.of(),
                AuthSession.EMPTY,
                new Login());
        fresh.send(Call.get("v1/change", null).with(Map.of("Content-Type", Call.FORM)));
        // The worst order: a probe goes out before there is a token for it.
        probeRefused.join();
        fresh.send(Call.get("v1/change", null).with(Map.of("Authorization", "Bearer token")));

        while (!fresh.nodes().pick(TABLE, null).equals(owner.uri)) {
            Thread.sleep(10);
        }
    }

    @Test
    void givingUpNeverInvitesACleanUp() {
        var impatient = new RetryPolicy.Persistent(HOUR, Duration.ZERO, Duration.ZERO);
        var once = new Sender(sender.nodes(), http, impatient, Map.of(), AuthSession.EMPTY, new Login());
        statuses.addAll(List.of(503, 503));

        assertThatThrownBy(() -> once.send(CHANGE))
                .isInstanceOf(CommitStateUnknownException.class)
                .hasMessageContaining("the-key");
        assertThatThrownBy(() -> once.send(Call.get("v1/change", TABLE))).isNotInstanceOf(CleanableFailure.class);
    }

    @Test
    void aTokenRequestForAnOutsideProviderGoesThereAndNotToANode() throws IOException {
        HttpServer provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1);
        provider.createContext("/token", exchange -> {
            String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            reply(exchange, 200, "{\"access_token\":\"for %s\",\"token_type\":\"bearer\"}".formatted(form));
        });
        provider.start();
        try {
            String uri = "http://127.0.0.1:" + provider.getAddress().getPort() + "/token";
            var token =
                    OAuth2Util.fetchToken(new RestAdapter(sender), Map.of(), "etl:secret", "catalog", uri, Map.of());
            assertThat(token.token()).contains("client_id=etl", "client_secret=secret");
        } finally {
            provider.stop(0);
        }
    }

    private void sendUntilTheOwnerAnswers() {
        while (!sender.send(CHANGE).text().equals(owner.id)) {
            Thread.onSpinWait();
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
