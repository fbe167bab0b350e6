package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.storage.Storage;
import io.waybill.tables.files.FileCheck;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that uses Iceberg's S3FileIO takes no gateway's page for storage's answer either. */
class IcebergS3GatewayTest {
    private static final String ROOT = "s3://warehouse";
    private static final String FILE = ROOT + "/file";
    private static final String ICEBERGS = "org.apache.iceberg.aws.s3.S3FileIO";
    private static final String OURS = "io.waybill.storage.s3.LeanS3FileIO";

    private final AtomicInteger requests = new AtomicInteger();
    private volatile int firstStatus;
    private volatile int status;
    private volatile String body = "";
    private volatile Map<String, String> headers = Map.of();
    private HttpServer gateway;
    private FileIO io;
    private Warehouse warehouse;
    private BlobMarks marks;

    @BeforeEach
    void start() throws IOException {
        gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 8, "/", this::answer);
        gateway.start();
        open(ICEBERGS);
    }

    private void open(String type) {
        io = Storage.open(
                List.of(ROOT),
                Map.of(
                        "io-impl", type,
                        "s3.endpoint",
                                "http://127.0.0.1:" + gateway.getAddress().getPort(),
                        "s3.path-style-access", "true",
                        "client.region", "us-east-1",
                        "s3.access-key-id", "key",
                        "s3.secret-access-key", "secret",
                        "s3.retry.num-retries", "1",
                        "s3.retry.min-wait-ms", "1"));
        warehouse = new Warehouse(io, List.of(ROOT), true, new Parallel(Thread::startVirtualThread), () -> true);
        marks = new BlobMarks(io, List.of(ROOT));
    }

    @AfterEach
    void stop() {
        io.close();
        gateway.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"200, <html>Back soon</html>", "200, ''", "404, <html>No backend</html>"})
    void aPageIsNoAnswer(int status, String page) {
        this.status = status;
        body = page;
        headers = Map.of("ETag", "\"65a1f2c3-16\"");

        assertThatThrownBy(() -> warehouse.exists(FILE)).isInstanceOf(StorageException.class);
        assertThatThrownBy(() -> warehouse.readIfPresent(FILE)).isInstanceOf(StorageException.class);
        assertThatThrownBy(() -> marks.read("mark")).isInstanceOf(RuntimeException.class);
        assertThatThrownBy(() -> marks.write("mark", new byte[1])).isInstanceOf(RuntimeException.class);
    }

    /** Such a page has the headers of any stored file, so only its size gives it away. */
    @ParameterizedTest
    @MethodSource("pagesAndClients")
    void aPageThatIsItselfInS3DoesNotPassForACommitsDataFile(String page, String client) {
        io.close();
        open(client);
        status = 200;
        body = page;
        headers = Map.of("ETag", "\"1\"", "x-amz-request-id", "1", "Content-Type", "application/json");

        FileCheck check = warehouse.dataFiles().check(List.of(FILE), Map.of(FILE, 4096L));

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThatThrownBy(check::forecast).isInstanceOf(StorageException.class));
    }

    static Stream<Arguments> pagesAndClients() {
        return Stream.of("{}", "").flatMap(page -> Stream.of(ICEBERGS, OURS).map(it -> Arguments.of(page, it)));
    }

    @Test
    void anEmptyPageThatIsItselfInS3IsNoStoredFile() {
        status = 200;
        headers = Map.of("ETag", "\"d41d8cd98f00b204e9800998ecf8427e\"", "x-amz-request-id", "1");

        assertThatThrownBy(() -> marks.write("mark", new byte[1])).hasStackTraceContaining("a gateway's page");
        marks.write("mark", new byte[0]);
    }

    @Test
    void aMissingFileIsMissingThoughItsStoreSendsNoHeaderOfItsOwn() {
        status = 404;
        body = "<Error><Code>NoSuchKey</Code></Error>";

        assertThat(warehouse.exists(FILE)).isFalse();
        assertThat(warehouse.readIfPresent(FILE)).isNull();
        assertThat(marks.read("mark")).isNull();
    }

    @Test
    void aFileIsPresent() {
        status = 200;
        body = "file";
        headers = Map.of("ETag", "\"1\"", "x-amz-request-id", "1");

        assertThat(warehouse.exists(FILE)).isTrue();
        assertThat(warehouse.read(FILE)).asString(UTF_8).isEqualTo("file");
    }

    /** The first try may yet reach storage, which its caller must know. */
    @Test
    void aDeletionThatAGatewayGaveUpOnIsNotQuietlyTriedAgain() {
        status = 504;

        assertThatThrownBy(() -> warehouse.delete(FILE)).isInstanceOf(StorageException.class);

        assertThat(requests).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"403, 403, true", "408, 408, false", "503, 503, false", "504, 504, false", "500, 403, false"})
    void aDeletionIsDeniedOnlyIfEveryTryWasRefused(int first, int later, boolean denied) {
        firstStatus = first;
        status = later;

        assertThatThrownBy(() -> warehouse.delete(FILE))
                .matches(it -> it instanceof StorageException failure && failure.wasDenied() == denied);
    }

    @Test
    void aPageDoesNotCompleteAnUploadInParts() {
        status = 200;
        gateway.createContext("/warehouse/large", exchange -> {
            String query = exchange.getRequestURI().getQuery();
            boolean completes = exchange.getRequestMethod().equals("POST") && query.contains("uploadId");
            headers = completes ? Map.of() : Map.of("ETag", "\"1\"", "x-amz-request-id", "1");
            body = completes
                    ? "<html>Back soon</html>"
                    : "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>";
            answer(exchange);
        });

        assertThatThrownBy(() -> {
                    try (OutputStream out = io.newOutputFile(ROOT + "/large").createOrOverwrite()) {
                        out.write(new byte[49 << 20]);
                    }
                })
                .hasStackTraceContaining("CompleteMultipartUpload");
    }

    @ParameterizedTest
    @ValueSource(strings = {ICEBERGS, OURS})
    void anEmptyPageIsNoDeletion(String client) {
        io.close();
        open(client);
        status = 200;

        assertThatThrownBy(() -> warehouse.delete(FILE)).isInstanceOf(StorageException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {ICEBERGS, OURS})
    void aReadThatStorageForbidsIsDenied(String client) {
        io.close();
        open(client);
        status = 403;
        for (String code : List.of("AccessDenied", "SignatureDoesNotMatch", "InvalidAccessKeyId", "")) {
            body = "<Error><Code>" + code + "</Code></Error>";
            Predicate<Throwable> isClassed =
                    it -> it instanceof StorageException failure && failure.wasDenied() == code.equals("AccessDenied");

            assertThatThrownBy(() -> warehouse.read(FILE)).matches(isClassed);
            assertThatThrownBy(() -> warehouse.exists(FILE)).matches(isClassed);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {ICEBERGS, OURS})
    void aPageIsNeitherAListingNorABulkDeletion(String client) {
        io.close();
        open(client);
        status = 200;
        for (String page : List.of("", "<html>Back soon</html>")) {
            body = page;

            assertThatThrownBy(() -> warehouse.list(FILE, 1, _ -> {})).isInstanceOf(StorageException.class);
            assertThatThrownBy(() -> warehouse.deleteInBulk(List.of(FILE, FILE + 2)))
                    .isInstanceOf(StorageException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"403, true", "504, false"})
    void aBulkDeletionIsDeniedOnlyIfNoFileIsInDoubt(int answerToEach, boolean denied) {
        io.close();
        open(OURS);
        firstStatus = 200;
        status = answerToEach;
        body = "<DeleteResult><Error><Key>file</Key><Code>AccessDenied</Code></Error></DeleteResult>";

        assertThatThrownBy(() -> warehouse.deleteInBulk(List.of(FILE, FILE + 2)))
                .matches(it -> it instanceof StorageException failure && failure.wasDenied() == denied);
    }

    private void answer(HttpExchange exchange) throws IOException {
        int code = requests.incrementAndGet() == 1 && firstStatus != 0 ? firstStatus : status;
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            headers.forEach(exchange.getResponseHeaders()::set);
            if (exchange.getRequestMethod().equals("HEAD") || body.isEmpty()) {
                exchange.getResponseHeaders().set("Content-Length", "" + body.length());
                exchange.sendResponseHeaders(code, -1);
            } else {
                exchange.sendResponseHeaders(code, body.length());
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        }
    }
}
