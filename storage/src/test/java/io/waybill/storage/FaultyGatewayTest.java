package io.waybill.storage;

import static io.waybill.storage.FileIOContract.read;
import static io.waybill.storage.FileIOContract.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.blob.BlobService;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.io.BulkDeletionFailureException;
import org.apache.iceberg.io.DelegateFileIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What stands before storage can answer in its place. No such answer may pass for a file, its absence or its storing. */
class FaultyGatewayTest {
    private static final String FILE = "s3://warehouse/file";
    private static final String DIGEST = "ETag: \"0cc175b9c0f1b6a831c399e269772661\"";
    private static final String DATED = "Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT";
    private static final String STORED = "HTTP/1.1 200 OK\r\n" + DIGEST + "\r\nContent-Length: 0\r\n\r\n";

    private interface Gateway {
        /** Is asked once a request's head has come. */
        String answer(String method, int connection);
    }

    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile Gateway gateway;
    private volatile boolean readsOn = true;
    private ServerSocket server;
    private DelegateFileIO io;

    @BeforeEach
    void start() throws IOException {
        server = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(this::accept);
        Map<String, String> properties =
                new HashMap<>(BlobService.clientProperties(URI.create("http://127.0.0.1:" + server.getLocalPort())));
        properties.putAll(Map.of("s3.retry.num-retries", "1", "s3.max-connections", "1"));
        io = (DelegateFileIO) Storage.open(FILE, properties);
    }

    @AfterEach
    void stop() throws IOException {
        io.close();
        server.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 404, 416})
    void anErrorPageIsNoAnswer(int status) {
        gateway = (method, _) -> reply(method, status, "<html>No backend is available</html>");
        assertEveryCallFails();
    }

    @Test
    void aStaticPageWithAnETagIsNoAnswer() {
        gateway = (method, _) -> staticFile(method, "Content-Type: text/html; charset=utf-8", "<html>Back soon</html>");
        assertEveryCallFails();
    }

    @Test
    void aStaticPageOfAnyTypeIsNoStoredFile() {
        gateway = (method, _) -> staticFile(method, "Content-Type: application/json", "{}");
        assertThatThrownBy(() -> write(io, FILE, new byte[0])).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aStaticPageOfAnyTypeIsNoPresentFile() {
        gateway = (method, _) -> staticFile(method, "Content-Type: application/json", "{}");
        assertThatThrownBy(() -> io.newInputFile(FILE).exists()).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aPageThatIsItselfInS3IsNoPresentFile() {
        gateway = (method, _) ->
                staticFile(method, "Content-Type: text/html\r\nx-amz-request-id: 1", "<html>Back soon</html>");
        assertThatThrownBy(() -> io.newInputFile(FILE).exists()).isInstanceOf(UncheckedIOException.class);
    }

    /** Stores that are also a file system give none to a file that came in that way. */
    @Test
    void aFileNeedsNoETagIfStorageDatesIt() {
        gateway = (method, _) -> withoutETag(method, "x-amz-request-id: 1\r\n" + DATED);

        assertThat(io.newInputFile(FILE).exists()).isTrue();
        assertThat(read(io, FILE)).asString(UTF_8).isEqualTo("rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {DATED, "x-amz-request-id: 1", "x-amz-request-id: 1\r\nContent-Type: text/html\r\n" + DATED})
    void noOtherReplyWithoutAnETagIsAFile(String headers) {
        gateway = (method, _) -> withoutETag(method, headers);

        assertThatThrownBy(() -> io.newInputFile(FILE).exists()).hasStackTraceContaining("gateway's page");
    }

    @Test
    void anUploadStillNeedsAnETag() {
        gateway = (_, _) -> STORED.replace(DIGEST, "x-amz-request-id: 1\r\n" + DATED);

        assertThatThrownBy(() -> write(io, FILE, new byte[0])).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void anEmptyPageThatIsItselfInS3IsNoStoredFile() {
        gateway = (_, _) -> STORED.replace(DIGEST, "ETag: \"d41d8cd98f00b204e9800998ecf8427e\"");

        assertThatThrownBy(() -> write(io, FILE, new byte[1])).isInstanceOf(UncheckedIOException.class);
        write(io, FILE, new byte[0]);
    }

    /** The first try may yet reach storage, which its caller must know. */
    @ParameterizedTest
    @ValueSource(ints = {502, 504})
    void aDeletionThatAGatewayGaveUpOnIsNotQuietlyTriedAgain(int status) {
        AtomicInteger tries = new AtomicInteger();
        gateway = (method, _) -> reply(method, tries.getAndIncrement() == 0 ? status : 204, "");
        assertThatThrownBy(() -> io.deleteFile(FILE)).isInstanceOf(UncheckedIOException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 502, 504})
    void aBatchOfDeletionsThatOnlyAGatewayAnswersFailsAndIsNotSentAgain(int status) {
        AtomicInteger tries = new AtomicInteger();
        gateway = (method, _) -> reply(method, tries.getAndIncrement() == 0 ? status : 200, "");
        assertThatThrownBy(() -> io.deleteFiles(List.of(FILE, FILE + 2)))
                .isInstanceOf(BulkDeletionFailureException.class);
        assertThat(tries).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"400, ''", "501, ''", "200, <DeleteResult><Error><Code>InternalError</Code></Error></DeleteResult>"})
    void aBatchOfDeletionsThatStorageRefusesGoesOneFileAtATime(int status, String body) {
        AtomicInteger tries = new AtomicInteger();
        gateway = (method, _) -> tries.getAndIncrement() == 0 ? reply(method, status, body) : reply(method, 204, "");
        io.deleteFiles(List.of(FILE, FILE + 2));
        assertThat(tries).hasValue(3);
    }

    @Test
    void aDeletionThatStorageTurnedAwayIsTriedAgain() {
        AtomicInteger tries = new AtomicInteger();
        gateway = (method, _) -> tries.getAndIncrement() == 0
                ? reply(method, 503, "<Error><Code>SlowDown</Code></Error>")
                : reply(method, 204, "");
        io.deleteFile(FILE);
        assertThat(tries).hasValue(2);
    }

    @ParameterizedTest
    @CsvSource({"403, 403, true", "429, 403, true", "408, 408, false", "503, 503, false", "500, 403, false"})
    void aDeletionIsDeniedOnlyIfEveryTryWasRefused(int first, int later, boolean denied) {
        AtomicInteger tries = new AtomicInteger();
        gateway = (method, _) -> reply(method, tries.getAndIncrement() == 0 ? first : later, "");
        assertThatThrownBy(() -> io.deleteFile(FILE))
                .matches(it -> it.getCause() instanceof AccessDeniedException == denied);
    }

    @Test
    void anEmptyStaticPageIsNoStoredFile() {
        gateway = (method, _) -> staticFile(method, "Content-Type: text/html", "");
        assertThatThrownBy(() -> write(io, FILE, new byte[0])).isInstanceOf(UncheckedIOException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"200 InternalError", "404 NoSuchBucket", "500 NoSuchKey"})
    void anErrorOfStorageIsNoAnswer(String error) {
        gateway = (method, _) -> reply(
                method,
                Integer.parseInt(error.substring(0, 3)),
                "<Error><Code>" + error.substring(4) + "</Code></Error>");
        assertEveryCallFails();
    }

    @Test
    void aListingThatIsCutShortIsNoAnswer() {
        gateway = (method, _) ->
                reply(method, 200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>");
        assertThatThrownBy(() -> io.listPrefix(FILE).iterator().hasNext()).isInstanceOf(UncheckedIOException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "206 X\r\nContent-Range: bytes 4-7/4\r\nContent-Length: 4\r\n\r\nhalf",
                "206 X\r\nContent-Range: bytes 0-3/*\r\nContent-Length: 4\r\n\r\nhalf",
                "206 X\r\nContent-Range: bytes 0-3/2\r\nContent-Length: 4\r\n\r\nhalf",
                "200 X\r\nConnection: close\r\n\r\nhalf"
            })
    void bytesThatMayNotBeTheFileAreNoAnswer(String reply) {
        gateway = (_, _) -> "HTTP/1.1 " + reply.replace("X", "X\r\n" + DIGEST);
        assertThatThrownBy(() -> read(io, FILE)).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void anInterimReplyEndsItsConnection() {
        gateway = (_, connection) -> connection == 1 ? "HTTP/1.1 102 Processing\r\n\r\n" : STORED;
        assertThat(io.newInputFile(FILE).exists()).isTrue();
        assertThat(sockets).hasSize(2);
    }

    @Test
    void anUploadThatIsRefusedEarlyGoesOnOverAnotherConnection() {
        readsOn = false;
        gateway = (method, connection) -> connection == 1 ? reply(method, 503, "") : STORED;
        write(io, FILE, new byte[16 << 20]);
    }

    private void assertEveryCallFails() {
        assertThatThrownBy(() -> write(io, FILE, new byte[0])).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> read(io, FILE)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> io.newInputFile(FILE).exists()).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> io.deleteFile(FILE)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> io.listPrefix(FILE).iterator().hasNext()).isInstanceOf(UncheckedIOException.class);
    }

    private static String reply(String method, int status, String body) {
        return "HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(status, body.length(), method.equals("HEAD") ? "" : body);
    }

    private static String staticFile(String method, String headers, String body) {
        return reply(method, 200, body).replaceFirst("\r\n", "\r\nETag: \"1\"\r\n" + headers + "\r\n");
    }

    private static String withoutETag(String method, String headers) {
        return reply(method, 200, "rows").replaceFirst("\r\n", "\r\n" + headers + "\r\n");
    }

    private void accept() {
        try {
            while (true) {
                Socket socket = server.accept();
                sockets.add(socket);
                int connection = sockets.size();
                Thread.startVirtualThread(() -> serve(socket, connection));
            }
        } catch (IOException _) {
            // the test is over
        }
    }

    private void serve(Socket socket, int connection) {
        try {
            BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            do {
                List<String> head =
                        in.lines().takeWhile(line -> !line.isEmpty()).toList();
                if (head.isEmpty()) {
                    return;
                }
                String method = head.getFirst().substring(0, head.getFirst().indexOf(' '));
                String answer = gateway.answer(method, connection);
                socket.getOutputStream().write(answer.getBytes(UTF_8));
                if (answer.contains("Connection: close")) {
                    socket.close();
                }
            } while (readsOn);
        } catch (IOException | UncheckedIOException _) {
            // the client has hung up
        }
    }
}
