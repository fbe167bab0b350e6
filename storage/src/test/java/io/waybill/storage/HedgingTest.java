package io.waybill.storage;

import static io.waybill.storage.FileIOContract.read;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.blob.BlobService;
import io.waybill.storage.s3.LeanS3FileIO;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Storage here answers a request only when the test does, so every request is slow. */
class HedgingTest {
    private static final String BUCKET = "s3://warehouse/";
    private static final byte[] BYTES = "bytes".getBytes(UTF_8);

    private final Map<String, BlockingQueue<HttpExchange>> arrived = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<LeanS3FileIO> opened = new ArrayList<>();
    private HttpServer storage;
    private LeanS3FileIO io;

    @BeforeEach
    void start() throws IOException {
        storage = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 16);
        storage.setExecutor(threads);
        storage.createContext("/", request -> {
            var _ = request.getRequestBody().readAllBytes();
            String key = request.getRequestURI().getPath().substring("/warehouse/".length());
            queueOf(request.getRequestMethod() + " " + key).add(request);
        });
        storage.start();
        io = open(Map.of());
    }

    @AfterEach
    void stop() {
        threads.shutdownNow();
        opened.forEach(LeanS3FileIO::close);
        storage.stop(0);
    }

    @Test
    void aSlowReadIsAnsweredByItsSecondTry() throws Exception {
        Future<byte[]> read = threads.submit(() -> read(io, BUCKET + "file"));
        var _ = next("GET file");
        answer(next("GET file"), 200, BYTES);

        assertThat(read.get(1, MINUTES)).isEqualTo(BYTES);
    }

    @Test
    void aFailedTryDoesNotHideTheOthersAnswer() throws Exception {
        Future<byte[]> read = threads.submit(() -> read(io, BUCKET + "file"));
        HttpExchange first = next("GET file");
        HttpExchange second = next("GET file");
        answer(second, 403, BYTES);
        letHedgesFallDue();
        answer(first, 200, BYTES);

        assertThat(read.get(1, MINUTES)).isEqualTo(BYTES);
    }

    @Test
    void aRequestWhoseTriesBothFailIsRetried() throws Exception {
        Future<byte[]> read = threads.submit(() -> read(io, BUCKET + "file"));
        for (HttpExchange attempt : List.of(next("GET file"), next("GET file"))) {
            answer(attempt, 500, BYTES);
        }
        answer(next("GET file"), 200, BYTES);

        assertThat(read.get(1, MINUTES)).isEqualTo(BYTES);
    }

    @Test
    void aHedgeThatHangsDoesNotHoldUpTheRetryOfAFailedFirstTry() throws Exception {
        Future<byte[]> read = threads.submit(() -> read(io, BUCKET + "file"));
        HttpExchange first = next("GET file");
        var _ = next("GET file");
        answer(first, 500, BYTES);
        answer(next("GET file"), 200, BYTES);

        assertThat(read.get(1, MINUTES)).isEqualTo(BYTES);
    }

    @Test
    void aRetryIsNeverHedged() throws Exception {
        var _ = threads.submit(() -> read(io, BUCKET + "file"));
        for (HttpExchange attempt : List.of(next("GET file"), next("GET file"))) {
            answer(attempt, 500, BYTES);
        }
        assertSentOnce("GET file");
    }

    @Test
    void aWriteThatKmsThrottlesIsRetried() throws Exception {
        Future<?> write = threads.submit(writing("mark", BYTES));
        answer(next("PUT mark"), 400, "<Code>KMS.ThrottlingException</Code>".getBytes(UTF_8));
        answer(next("PUT mark"), 200, new byte[0]);

        assertThat(write).succeedsWithin(1, MINUTES);
    }

    @Test
    void aBucketThatAsksForADigestGetsOne() throws Exception {
        var _ = threads.submit(writing("mark", "123456789".getBytes(UTF_8)));
        String refusal = "<Code>InvalidRequest</Code><Message>Content-MD5 is required</Message>";
        answer(next("PUT mark"), 400, refusal.getBytes(UTF_8));

        assertThat(next("PUT mark").getRequestHeaders().getFirst("Content-MD5")).isEqualTo("JfnnlDI7RTiF9RgfG2JNCw==");
    }

    @Test
    void aDeletionWaitsForTheLoserOfAWrite() throws Exception {
        Future<?> write = threads.submit(writing("once", BYTES));
        HttpExchange loser = next("PUT once");
        answer(next("PUT once"), 200, new byte[0]);
        write.get(1, MINUTES);

        Future<?> deletion = threads.submit(() -> io.deleteFile(BUCKET + "once"));
        letHedgesFallDue();
        assertThat(queueOf("DELETE once")).isEmpty();

        answer(loser, 200, new byte[0]);
        answer(next("DELETE once"), 204, new byte[0]);
        deletion.get(1, MINUTES);
    }

    @Test
    void aDeletionIsNeverHedged() throws Exception {
        var _ = threads.submit(() -> io.deleteFile(BUCKET + "once"));
        assertSentOnce("DELETE once");
    }

    @Test
    void aFileThatMayBeWrittenAgainIsNeverHedged() throws Exception {
        var _ = threads.submit(writing("mark", BYTES));
        assertSentOnce("PUT mark");
    }

    @Test
    void aLargeUploadIsNeverHedged() throws Exception {
        var _ = threads.submit(writing("once", new byte[(256 << 10) + 1]));
        assertSentOnce("PUT once");
    }

    @Test
    void nothingIsHedgedIfThePropertySaysSo() throws Exception {
        io = open(Map.of("s3.hedge", "false"));
        var _ = threads.submit(() -> read(io, BUCKET + "file"));
        assertSentOnce("GET file");
    }

    @Test
    void nothingIsHedgedAfterASlowDown() throws Exception {
        var _ = threads.submit(writing("mark", BYTES));
        HttpExchange refused = next("PUT mark");
        long refusedAt = System.nanoTime();
        answer(refused, 503, BYTES);
        var _ = next("PUT mark");

        var _ = threads.submit(() -> read(io, BUCKET + "file"));
        var _ = next("GET file");
        letHedgesFallDue();

        // A machine that stalls for the whole pause makes a hedge right.
        assertThat(queueOf("GET file").isEmpty() || System.nanoTime() - refusedAt >= 5_000_000_000L)
                .isTrue();
    }

    private LeanS3FileIO open(Map<String, String> more) {
        URI endpoint = URI.create("http://127.0.0.1:" + storage.getAddress().getPort());
        Map<String, String> properties = new HashMap<>(BlobService.clientProperties(endpoint));
        properties.put("s3.timeout-ms", "600000");
        properties.putAll(more);
        LeanS3FileIO client = (LeanS3FileIO) Storage.open(BUCKET, properties);
        client.hedge(location -> location.endsWith("/once"));
        opened.add(client);
        return client;
    }

    private Callable<Void> writing(String key, byte[] bytes) {
        return () -> {
            try (var out = io.newOutputFile(BUCKET + key).createOrOverwrite()) {
                out.write(bytes);
            }
            return null;
        };
    }

    private void assertSentOnce(String request) throws Exception {
        var _ = next(request);
        letHedgesFallDue();
        assertThat(queueOf(request)).isEmpty();
    }

    /** Waits until another client has hedged two reads in a row, which is twice as long as any earlier request waits. */
    private void letHedgesFallDue() throws Exception {
        LeanS3FileIO other = open(Map.of());
        for (String key : List.of("clock-1", "clock-2")) {
            var _ = threads.submit(() -> read(other, BUCKET + key));
            var _ = next("GET " + key);
            var _ = next("GET " + key);
        }
    }

    private BlockingQueue<HttpExchange> queueOf(String request) {
        return arrived.computeIfAbsent(request, _ -> new LinkedBlockingQueue<>());
    }

    private HttpExchange next(String request) throws InterruptedException {
        HttpExchange exchange = queueOf(request).poll(1, MINUTES);
        assertThat(exchange).as(request).isNotNull();
        return exchange;
    }

    private static void answer(HttpExchange request, int status, byte[] body) throws IOException {
        request.getResponseHeaders().add("ETag", "\"0cc175b9c0f1b6a831c399e269772661\"");
        request.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        if (body.length > 0) {
            request.getResponseBody().write(body);
        }
        request.close();
    }
}
