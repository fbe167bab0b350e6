package io.waybill.harness.operations;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sun.net.httpserver.HttpServer;
import io.waybill.cli.Ports;
import io.waybill.protocol.Keys;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What HAProxy does when a node takes a request and dies without answering. */
class HaProxyResendTest {
    private static final Ports PORTS = Ports.claimFree();
    private static final String KEY = "0198c0de-0000-7000-8000-000000000000";

    /** The key of each copy that the node received, which is empty if it had none. */
    private final List<String> keys = new CopyOnWriteArrayList<>();

    private volatile int answer = 204;
    private String library = "Apache Iceberg 1.12.0";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET    | /v1/namespaces/a/tables/t | false | ''                                      | 2
            DELETE | /v1/namespaces/a/tables/t | true  | ''                                      | 2
            POST   | /v1/namespaces/a/tables   | true  | {}                                      | 2
            POST   | /v1/namespaces/a/tables/t | false | {"updates":[{"action":"add-snapshot"}]} | 2
            POST   | /v1/transactions/commit   | false | [{"action": "add-snapshot"}]            | 2
            POST   | /v1/oauth/tokens          | false | grant_type=client_credentials           | 2
            POST   | /v1/tables/load           | false | {}                                      | 2
            POST   | /v1/namespaces/a/tables/t/sign | false | {}                                 | 2
            POST   | /v1/namespaces/a/tables/sign | false | {}                                   | 1
            DELETE | /v1/admin/members/n3      | true  | ''                                      | 1
            DELETE | /v1/admin/members/n3      | false | ''                                      | 1
            POST   | /v1/tables/rename         | false | {}                                      | 1
            POST   | /v1/namespaces/a/tables   | false | {"properties":{"action":"add-snapshot"}} | 1
            POST   | /v1/namespaces/a/tables/t | false | {"updates":[{"action":"add-schema"}]}   | 1
            """)
    void resendsOnlyWhatCannotTakeEffectTwice(
            String method, String path, boolean keyed, String body, int copies, @TempDir Path dir) throws Exception {
        int status = send(method, path, keyed, body, dir);

        assertThat(keys).hasSize(copies).containsOnly(keyed ? KEY : "");
        assertThat(status).isEqualTo(copies == 2 ? 204 : 502);
    }

    @Test
    void givesEachDropWithoutAKeyANewOneAndResendsItUnderThat(@TempDir Path dir) throws Exception {
        Set<String> given = new HashSet<>();
        for (int i = 0; i < 2; i++) {
            keys.clear();

            assertThat(send("DELETE", "/v1/namespaces/a/tables/t", false, "", dir))
                    .isEqualTo(204);

            String key = keys.getFirst();
            assertThat(keys).containsExactly(key, key);
            assertThat(Keys.mintedAtMillis(requireNonNull(Keys.parse(key), key)))
                    .isCloseTo(System.currentTimeMillis(), within(120_000L));
            given.add(key);
        }
        assertThat(given).hasSize(2);
    }

    @Test
    void aFullNodesRefusalOfASecondCopyMeansUnknown(@TempDir Path dir) throws Exception {
        answer = 429;

        assertThat(send("POST", "/v1/namespaces", true, "{}", dir)).isEqualTo(503);
        assertThat(send("POST", "/v1/namespaces", true, "{}", dir))
                .as("the answer to a first copy")
                .isEqualTo(429);
    }

    @ParameterizedTest
    @CsvSource({"429, 2", "503, 4", "504, 4"})
    void pyIcebergsCommitIsResentAndThenToldUnknownInItsOwnTerms(int nodesAnswer, int copies, @TempDir Path dir)
            throws Exception {
        answer = nodesAnswer;
        library = "PyIceberg 0.11.1";

        assertThat(send("POST", "/v1/namespaces/a/tables/t", false, "[{\"action\": \"add-snapshot\"}]", dir))
                .isEqualTo(504);
        assertThat(keys).hasSize(copies);
    }

    private int send(String method, String path, boolean keyed, String body, Path dir) throws Exception {
        InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral(Ports.HOST), PORTS.http(1));
        HttpServer node = HttpServer.create(address, 0, "/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                boolean isCheck = !exchange.getRequestURI().getPath().equals(path);
                if (!isCheck) {
                    keys.add(requireNonNullElse(exchange.getRequestHeaders().getFirst("Idempotency-Key"), ""));
                }
                if (isCheck || keys.size() > 1) {
                    exchange.sendResponseHeaders(isCheck ? 204 : answer, -1);
                }
            }
        });
        node.start();
        URI uri = URI.create("http://" + Ports.HOST + ":" + PORTS.http(1));
        try (HaProxy proxy = new HaProxy(PORTS.spare(0), List.of(uri, uri, uri), dir, Map.of("PATIENCE", "1m"));
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            var request =
                    HttpRequest.newBuilder(proxy.uri().resolve(path)).method(method, BodyPublishers.ofString(body));
            request.header("X-Client-Version", library);
            if (keyed) {
                request.header("Idempotency-Key", KEY);
            }

            return http.send(request.build(), BodyHandlers.discarding()).statusCode();
        } finally {
            node.stop(0);
        }
    }
}
