package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.sun.management.UnixOperatingSystemMXBean;
import io.waybill.catalog.Deadline;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Listener;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ConfigResponseParser;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.ErrorResponseParser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTest {
    private static final String TABLE = "/v1/namespaces/db/tables/t";

    @AutoClose
    private final FakeNode node = node(FakeNode.ROOMY);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Apache Iceberg 1.5.0  | a+b%2Bc    | a b+c
            Apache Iceberg 1.12.0 | a%20b%2Bc  | a b+c
            PyIceberg 0.11.1      | a%20b%2Bc  | a b+c
            0.14.1                | a%20b+c    | a b+c
            0.14.1                | %C3%A9     | é
            0.14.1                | é          | é
            0.14.1                | a%2Fb%3F;c | a/b?;c
            0.14.1                | %252F      | %2F
            0.14.1                | ..         | ..
            0.14.1                | metrics    | metrics
            """)
    void namesAreDecodedAsTheirClientEncodedThem(String client, String sent, String name) throws Exception {
        raw(node, "GET /v1/namespaces/%s%%1f%s/tables/%s".formatted(sent, sent, sent), "X-Client-Version: " + client);

        Request request = node.served.remove();
        assertThat(request.operation()).isEqualTo(Operation.LOAD_TABLE);
        assertThat(request.namespace()).isEqualTo(Namespace.of(name, name));
        assertThat(request.name()).isEqualTo(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%", "%zz", "%FF", "%C0%AF", "a%00b", "a?x=%"})
    void anUndecodableUrlIsRefused(String sent) throws IOException {
        assertThat(raw(node, "GET /v1/namespaces/" + sent, "Accept: */*"))
                .startsWith("HTTP/1.1 400")
                .contains("BadRequestException");
        assertThat(node.served).isEmpty();
    }

    @Test
    void headersAndQueryReachTheCatalog() {
        node.get(TABLE + "?snapshots=refs&parent=a+b%1Fc", "If-None-Match", "\"7\"", "Waybill-Rebase", "True");
        node.get(TABLE, "Waybill-Client", "me", "Idempotency-Key", "K");

        Request first = node.served.remove();
        Request second = node.served.remove();
        assertThat(first.parameters())
                .isEqualTo(Map.of("snapshots", "refs", "parent", "a b\u001fc", "if-none-match", "\"7\""));
        assertThat(first.caller().rebase()).isTrue();
        assertThat(first.caller().client()).startsWith("127.0.0.1:");
        assertThat(second.caller().client()).isEqualTo("me");
        assertThat(second.caller().key()).isEqualTo("K");
    }

    @Test
    void eachChangeWithoutAKeyGetsItsOwn() {
        node.start("POST", TABLE, new byte[1]).join();
        node.start("POST", TABLE, new byte[1]).join();

        assertThat(node.served)
                .extracting(request -> request.caller().spareKey())
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void configGivesEachClientAnIdentity() {
        ConfigResponse first = ConfigResponseParser.fromJson(text(node.get("/v1/config")));
        ConfigResponse second = ConfigResponseParser.fromJson(text(node.get("/v1/config")));

        assertThat(first.idempotencyKeyLifetime()).isEqualTo("PT24H");
        assertThat(first.defaults()).containsKey("s3.endpoint");
        assertThat(first.defaults().get("header.Waybill-Client"))
                .isNotEqualTo(second.defaults().get("header.Waybill-Client"));
        assertThat(first.endpoints())
                .contains(Endpoint.V1_UPDATE_TABLE, Endpoint.V1_COMMIT_TRANSACTION, Endpoint.V1_REPORT_METRICS)
                .doesNotContain(Endpoint.V1_TABLE_CREDENTIALS);
    }

    @Test
    void gzipIsInflatedOnlyForClientsThatNeedIt() throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(zipped)) {
            out.write("{}".getBytes(UTF_8));
        }
        node.catalog = _ -> new Reply(200, Map.of(), zipped.toByteArray(), true);

        HttpResponse<byte[]> passed = node.get(TABLE, "Accept-Encoding", "deflate, gzip;q=0.5");
        assertThat(passed.body()).isEqualTo(zipped.toByteArray());
        assertThat(passed.headers().firstValue("Content-Encoding")).hasValue("gzip");
        assertThat(text(node.get(TABLE))).isEqualTo("{}");
        assertThat(text(node.get(TABLE, "Accept-Encoding", "gzip;q=0, br"))).isEqualTo("{}");
    }

    @Test
    void aDeadlineReachesTheCatalog() throws InterruptedException {
        var _ = node.get(TABLE, "Waybill-Timeout-Ms", "5000", "Waybill-Spent-Ms", "30");

        assertThat(Deadline.of(node.served.take())).isEqualTo(new Deadline(5_000_000_000L, 30_000_000));
    }

    @Test
    void whatIsTooLargeIsRefusedWithTheLimit() throws IOException {
        assertThat(error(node.start("POST", TABLE, new byte[33 << 20]).join()).message())
                .contains("32 MB");
        assertThat(raw(node, "POST " + TABLE, "Expect: 100-continue\r\nContent-Length: 99999999999"))
                .startsWith("HTTP/1.1 413");
        assertThat(raw(node, "GET " + TABLE, "Cookie: " + "x".repeat(33 << 10))).contains(" 413 ", "32 KB");
        assertThat(node.served).isEmpty();
    }

    @Test
    void whomTheCatalogHasNoRoomForIsToldWhenToComeBack() {
        try (FakeNode full = node(new Listener.Limits(1, 10, 1 << 20))) {
            full.catalog = _ -> Reply.error(Problem.OVERLOADED, "No memory");

            HttpResponse<byte[]> refusal =
                    full.start("POST", TABLE, new byte[10]).join();

            assertThat(refusal.statusCode()).isEqualTo(429);
            assertThat(refusal.headers().firstValue("Retry-After")).hasValue("1");
        }
    }

    @Test
    void largeBodiesWaitForRoomWhileSmallOnesPass() throws InterruptedException {
        try (FakeNode tight = node(new Listener.Limits(1, 10, 1 << 20))) {
            CompletableFuture<Reply> slow = new CompletableFuture<>();
            tight.catalog = request -> request.body().length > 1000 ? slow.join() : Reply.noContent();
            var first = tight.start("POST", TABLE, new byte[2 << 20]);
            tight.served.take();

            HttpResponse<byte[]> second =
                    tight.start("POST", TABLE, new byte[1 << 20]).join();
            assertThat(error(second).code()).isEqualTo(429);
            assertThat(second.headers().firstValue("Retry-After")).isPresent();
            assertThat(tight.start("POST", TABLE, new byte[1000]).join().statusCode())
                    .isEqualTo(204);

            slow.complete(Reply.noContent());
            assertThat(first.join().statusCode()).isEqualTo(204);
            await().until(() ->
                    tight.start("POST", TABLE, new byte[1 << 20]).join().statusCode() == 204);
        }
    }

    @Test
    void anUploadThatBreaksOffGivesItsRoomBack() throws IOException {
        try (FakeNode tight = node(new Listener.Limits(1, 10, 1 << 20))) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), tight.uri.getPort())) {
                socket.getOutputStream().write(head("POST " + TABLE, "Content-Length: 9000000"));
                socket.getOutputStream().write(new byte[2 << 20]);
                // A probe that filled the room by itself could overtake the upload and have that refused instead.
                await().until(() ->
                        tight.start("POST", TABLE, new byte[1 << 17]).join().statusCode() == 429);
            }
            await().until(() ->
                    tight.start("POST", TABLE, new byte[1 << 20]).join().statusCode() == 204);
        }
    }

    @Test
    void aConnectionTooManyIsToldSo() throws IOException {
        try (FakeNode tight = node(new Listener.Limits(1, 1, 1 << 20))) {
            assertThat(tight.get(TABLE).statusCode()).isEqualTo(204);
            assertThat(raw(tight, "GET " + TABLE, "Accept: */*")).contains(" 429 ", "limits.connections");
        }
    }

    @Test
    void aHealthCheckIsAnsweredOnAConnectionTooMany() throws IOException {
        try (FakeNode tight = node(new Listener.Limits(1, 1, 1 << 20))) {
            assertThat(tight.get(TABLE).statusCode()).isEqualTo(204);
            assertThat(raw(tight, "GET /livez", "Accept: */*")).contains(" 204 ");
        }
    }

    @Test
    void anIdleConnectionGivesWayWhenThereAreTooMany() throws IOException {
        try (FakeNode tight = node(new Listener.Limits(1, 1, 1 << 20))) {
            assertThat(tight.get(TABLE).statusCode()).isEqualTo(204);

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> raw(tight, "GET " + TABLE, "Accept: */*").contains(" 204 "));
        }
    }

    @Test
    void aFloodTakesFewOpenFilesEvenWhileTheEventLoopsAreStuck() throws IOException {
        var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
        try (FakeNode tight = node(new Listener.Limits(1, 10, 1 << 20));
                Closer flood = Closer.create()) {
            tight.clog();
            long before = system.getOpenFileDescriptorCount();

            for (int i = 0; i < 1500; i++) {
                flood.register(new Socket(InetAddress.getLoopbackAddress(), tight.uri.getPort()));
            }

            // The flood's own ends of the sockets are in this process too.
            await().during(Duration.ofMillis(500))
                    .until(() -> system.getOpenFileDescriptorCount() - before - 1500 < 700);

            flood.close();
            tight.unclog();
            await().until(() -> raw(tight, "GET " + TABLE, "Accept: */*").contains(" 204 "));
        }
    }

    @Test
    void aBugIsAnUnknownOutcomeAndAnUnknownPathIsNotFound() {
        node.catalog = _ -> {
            throw new IllegalArgumentException("planted");
        };
        assertThat(error(node.get(TABLE)).code()).isEqualTo(500);
        assertThat(error(node.get("/v1/namespaces//tables")).code()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            Origin: https://other.example,  403
            Origin: null,                   403
            Origin: http://localhost:1,     403
            Content-Type: text/plain,       403
            Origin: http://localhost,       204
            Content-Type: application/json, 204
            """)
    void otherSitesPagesAreNotObeyed(String header, int status) throws IOException {
        assertThat(raw(node, "POST " + TABLE, header + "\r\nContent-Length: 2\r\n\r\n{}"))
                .startsWith("HTTP/1.1 " + status);
    }

    @Test
    void aNameThatAnotherSitePointsHereIsRefused() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.uri.getPort())) {
            socket.getOutputStream()
                    .write("GET /v1/config HTTP/1.0\r\nHost: 127.0.0.1.other.example\r\n\r\n".getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains(" 403 ", "http.allowed-hosts");
        }
    }

    @Test
    void aClientThatAsksForAnotherWarehouseIsNotGivenThisOne() {
        for (String ours : List.of("", "prod", "s3://warehouse", "s3a://warehouse/")) {
            assertThat(node.get("/v1/config?warehouse=" + ours).statusCode())
                    .as(ours)
                    .isEqualTo(200);
        }
        for (String other : List.of("dev", "warehouse", "s3://warehouse-dev", "s3://warehouse/dev")) {
            assertThat(text(node.get("/v1/config?warehouse=" + other))).contains("404", "NoSuchWarehouseException");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "X-Client-Version, Apache Iceberg 1.10.0",
        "User-Agent, PyIceberg/0.9.1",
        "User-Agent, Apache-HttpClient/5.5"
    })
    void aClientThatNamesAFurtherLocationRepeatsItOrIsRefused(String header, String client) {
        String config = "/v1/config?warehouse=s3://s%C3%BCd/wh";
        node.catalog = request -> Reply.noContent().with("Asked", "" + "s3://süd/wh".equals(request.clientLocation()));

        String location = ConfigResponseParser.fromJson(
                        new String(node.get(config, header, client).body(), UTF_8))
                .overrides()
                .get("header.Waybill-Location");

        assertThat(node.get(TABLE, "Waybill-Location", location).headers().firstValue("Asked"))
                .contains("true");
        assertThat(node.get(TABLE, "Waybill-Location", "%z").statusCode()).isEqualTo(400);
        assertThat(text(node.get(config, "User-Agent", "duckdb/v1.5"))).contains("400", "s3://warehouse");
    }

    static FakeNode node(Listener.Limits limits) {
        return new FakeNode("n1", new ConcurrentHashMap<>(), limits);
    }

    private static String raw(FakeNode to, String line, String header) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), to.uri.getPort())) {
            socket.setSoTimeout(20_000);
            socket.getOutputStream().write(head(line, header));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static byte[] head(String line, String header) {
        return (line + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n" + header + "\r\n\r\n").getBytes(UTF_8);
    }

    private static String text(HttpResponse<byte[]> response) {
        return new String(response.body(), UTF_8);
    }

    private static ErrorResponse error(HttpResponse<byte[]> response) {
        ErrorResponse error = ErrorResponseParser.fromJson(text(response));
        assertThat(error.code()).isEqualTo(response.statusCode());
        return error;
    }
}
