package io.waybill.server.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.waybill.catalog.Principal;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.Switchboard;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Urls;
import io.waybill.storage.s3.MappedBuckets;
import io.waybill.storage.s3.Sts;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.SharedCaches;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cache of keys and what it asks of STS, with a mock STS and a clock that the test moves. */
class VendingTest {
    private static final String ROLE = "arn:aws:iam::1:role/engines";
    private static final String OWN_ROLE = "arn:aws-cn:iam::2:role/pay";
    private static final String KMS_KEY = "arn:aws-cn:kms:cn-north-1:2:key/pay";

    private final AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2030-01-01T00:00:00Z"));
    private final List<Map<String, String>> calls = new CopyOnWriteArrayList<>();
    private final List<Vending> nodes = new ArrayList<>();
    private final Switchboard network = new Switchboard();
    private volatile boolean refusing;
    private volatile String refusal = "";
    private HttpServer sts;
    private Vending vending;

    @BeforeEach
    void start() throws IOException {
        sts = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        sts.createContext("/", call -> {
            try (call) {
                boolean refuses = refusing;
                String keys = "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>key" + calls.size()
                        + "</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>"
                        + now.get().plus(Duration.ofHours(1))
                        + "</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>";
                calls.add(Urls.parameters(new String(call.getRequestBody().readAllBytes(), UTF_8)));
                call.sendResponseHeaders(refuses ? 403 : 200, 0);
                call.getResponseBody().write((refuses ? refusal : keys).getBytes(UTF_8));
            }
        });
        sts.start();
        vending = node(KeyExchange.alone(), "settings");
    }

    private Vending node(KeyExchange exchange, String settings) {
        String endpoint = "http://127.0.0.1:" + sts.getAddress().getPort();
        Vending node = new Vending(
                new Vending.Source(
                        () -> new Sts(
                                Map.of(
                                        "s3.endpoint",
                                        endpoint,
                                        "client.region",
                                        "us-east-1",
                                        "s3.access-key-id",
                                        "a",
                                        "s3.secret-access-key",
                                        "b"),
                                endpoint),
                        settings,
                        exchange),
                null,
                new Terms(
                        WarehouseId.FIRST,
                        Duration.ofHours(1),
                        new NamespaceSetting(Map.of(List.of(), ROLE, List.of("pay"), OWN_ROLE)),
                        new NamespaceSetting(Map.of(List.of("pay"), KMS_KEY)),
                        null,
                        MappedBuckets.NONE),
                new SharedCaches(),
                now::get);
        nodes.add(node);
        return node;
    }

    @AfterEach
    void stop() {
        nodes.forEach(Vending::close);
        sts.stop(0);
    }

    @Test
    void manyLoadsAtOnceShareOneCallAndPrincipalsShareNone() {
        Stream.generate(() -> vending.handOut(permit("ana", "t")))
                .limit(1000)
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(keyOf("ana")).isEqualTo("key0");
        assertThat(keyOf("oidc:bo b")).isEqualTo("key1");
        assertThat(calls)
                .extracting(call -> call.get("RoleSessionName"))
                .containsExactly("waybill-ana", "waybill-oidc_bo_b");
    }

    @Test
    void keysInUseAreReplacedInTheBackground() {
        assertThat(keyOf("ana")).isEqualTo("key0");
        pass(21);

        await().atMost(Duration.ofMinutes(1)).until(() -> keyOf("ana").equals("key1"));
    }

    @Test
    void whileStsFailsKeysAreGivenOutForHalfOfTheirLifeAndNoLonger() {
        assertThat(keyOf("ana")).isEqualTo("key0");
        refusing = true;
        pass(29);
        assertThat(keyOf("ana")).isEqualTo("key0");
        pass(2);
        assertThatThrownBy(() -> keyOf("ana")).hasCauseInstanceOf(UnavailableException.class);

        refusing = false;
        pass(1);
        assertThat(keyOf("ana")).isNotEqualTo("key0");
    }

    @Test
    void aNamespacesRoleAndKeyHoldBelowItAndNowhereElse() {
        assertThat(configOf(permit("ana", "t", "pay", "eu"))).containsEntry("s3.sse.key", KMS_KEY);
        assertThat(calls.getLast()).containsEntry("RoleArn", OWN_ROLE).containsEntry("DurationSeconds", "3600");
        assertThat(calls.getLast().get("Policy")).contains(KMS_KEY, "arn:aws-cn:s3:::bucket/t/*");

        assertThat(configOf(permit("ana", "t", "pay.eu"))).doesNotContainKey("s3.sse.key");
        assertThat(calls.getLast()).containsEntry("RoleArn", ROLE);
        assertThat(calls.getLast().get("Policy")).doesNotContain("kms");
    }

    @Test
    void aDirectoryThatNoPolicyCanNameIsRefusedWithoutACall() {
        for (String pattern : List.of("*", "a?", "${aws:username}")) {
            assertThatThrownBy(() -> configOf(permit("ana", pattern))).hasMessageContaining("for a pattern");
        }
        assertThatThrownBy(() -> configOf(permit("ana", "x".repeat(500)))).hasMessageContaining("STS takes 2048");
        assertThat(calls).isEmpty();
    }

    /** No retry helps, and a load goes on without keys only after a refusal. */
    @Test
    void aPolicyThatStsCannotPackIsARefusalAndNoOutage() {
        refusal =
                "<ErrorResponse><Error><Code>PackedPolicyTooLarge</Code><Message>112%</Message></Error></ErrorResponse>";
        refusing = true;

        assertThatThrownBy(() -> keyOf("ana"))
                .rootCause()
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("session tags");
    }

    @Test
    void nodesShareOneCallAndOneRenewalForEachPrincipalAndTable() {
        List<Vending> cluster = cluster("same", "same", "same");

        Set<String> first = keysOnEveryNode(cluster, 30);
        assertThat(calls).hasSize(30);
        pass(21);
        await().atMost(Duration.ofMinutes(1)).until(() -> Collections.disjoint(first, keysOnEveryNode(cluster, 30)));
        assertThat(calls).hasSize(60);

        vending = cluster.getFirst();
        assertThat(configOf(permit("bo", "t0"))).isNotEqualTo(configOf(permit("ana", "t0")));
    }

    @Test
    void aNodeCallsStsItselfIfTheHomeIsDeadOrHasOtherSettings() {
        List<Vending> cluster = cluster("same", "other", "same");
        network.kill("n2");

        assertThat(keysOnEveryNode(cluster.subList(0, 2), 30)).hasSize(60);
    }

    @Test
    void aThrottledCallIsSpacedOutAndEndsInAnAnswerThatClientsRetry() {
        refusal =
                "<ErrorResponse><Error><Code>Throttling</Code><Message>Rate exceeded</Message></Error></ErrorResponse>";
        refusing = true;

        assertThatThrownBy(() -> keyOf("ana"))
                .rootCause()
                .isInstanceOfSatisfying(
                        Rejection.class, it -> assertThat(it.reply().status()).isEqualTo(429));
        assertThat(calls).as("no retries of the library's own").hasSize(3);
    }

    private List<Vending> cluster(String... settings) {
        return IntStream.range(0, settings.length)
                .mapToObj(n -> node(new KeyExchange("n" + n, network::nodes, network.connect("n" + n)), settings[n]))
                .toList();
    }

    private Set<String> keysOnEveryNode(List<Vending> cluster, int tables) {
        Set<String> keys = new HashSet<>();
        for (Vending node : cluster) {
            vending = node;
            IntStream.range(0, tables)
                    .forEach(n -> keys.add(configOf(permit("ana", "t" + n)).get("s3.access-key-id")));
        }
        return keys;
    }

    private void pass(int minutes) {
        now.set(now.get().plus(Duration.ofMinutes(minutes)));
    }

    private String keyOf(String principal) {
        return configOf(permit(principal, "t")).get("s3.access-key-id");
    }

    private Map<String, String> configOf(Permit permit) {
        return JsonUtil.parse(
                new String(vending.handOut(permit).join().alone().body(), UTF_8),
                json -> JsonUtil.getStringMap("config", json));
    }

    private static Permit permit(String principal, String directory, String... namespace) {
        return new Permit(
                Principal.named(principal),
                Privilege.WRITE,
                TableIdentifier.of(Namespace.of(namespace), "t"),
                null,
                new TableDirectories(List.of("s3://bucket/" + directory), List.of(), false),
                false);
    }
}
