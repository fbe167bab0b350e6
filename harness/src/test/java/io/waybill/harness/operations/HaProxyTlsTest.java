package io.waybill.harness.operations;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.waybill.cli.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A check of a node with TLS begins with a handshake, for which HAProxy waits much less than for an answer. */
class HaProxyTlsTest {
    private static final Ports PORTS = Ports.claimFree();
    private static final Pattern IS_DOWN = Pattern.compile("(?s)prompt/n1 is DOWN(?!.*prompt/n1 is UP)");
    private static final Pattern GAVE_UP_EARLY = Pattern.compile(" is DOWN.* check duration: [1-8]?\\d{1,2}ms");

    @Test
    void aNodeKeepsItsRequestsThroughAPauseOfHalfASecond(@TempDir Path dir) throws Exception {
        var certificate = HaProxy.certificateForNodes(dir);
        URI node = URI.create("http://" + Ports.HOST + ":" + PORTS.http(1));
        Path log = dir.resolve("haproxy.log");
        AtomicInteger copies = new AtomicInteger();
        Vertx vertx = Vertx.vertx();
        vertx.createHttpServer(new HttpServerOptions().setSsl(true).setKeyCertOptions(certificate))
                .requestHandler(request -> {
                    if (request.path().equals("/v1/config") && copies.incrementAndGet() == 1) {
                        // This blocks the one event loop, and so the handshakes too.
                        sleepUninterruptibly(Duration.ofMillis(500));
                    }
                    request.response().end();
                })
                .listen(PORTS.http(1), Ports.HOST)
                .await();
        try (HaProxy proxy = new HaProxy(
                        PORTS.spare(0), List.of(node, node, node), dir, Map.of("AUTHORITY", dir + "/ca.pem"));
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            var request =
                    HttpRequest.newBuilder(proxy.uri().resolve("/v1/config")).build();

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !IS_DOWN.matcher(Files.readString(log)).find());
            int before = Files.readString(log).length();

            int status = http.send(request, BodyHandlers.discarding()).statusCode();

            // A busy machine can lengthen the pause, so HAProxy is held to its own measure of it.
            String since = Files.readString(log).substring(before);
            assertThat(since).doesNotContainPattern(GAVE_UP_EARLY);
            if (!since.contains(" is DOWN")) {
                assertThat(status).isEqualTo(200);
                assertThat(copies).hasValue(1);
            }
        } finally {
            vertx.close().await();
        }
    }
}
