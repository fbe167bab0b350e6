package io.waybill.storage.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.internal.buffer.BufferInternal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** HTTP over a few shared event loops. Each loop has a pool of its own, so a request changes thread only twice. */
final class Connections implements AutoCloseable {
    private static final int LOOP_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    private static final Vertx VERTX = Vertx.vertx(new VertxOptions()
            .setEventLoopPoolSize(LOOP_COUNT)
            .setUseDaemonThread(true)
            .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    private static final List<Context> LOOPS = Stream.<Context>generate(((VertxInternal) VERTX)::createEventLoopContext)
            .limit(LOOP_COUNT)
            .toList();
    /** A further loop is used only beyond this many requests: a busy one is awake already, and batches its work. */
    private static final int REQUESTS_PER_LOOP = 64;
    /** S3 closes connections that have idled for about 20 seconds. */
    private static final int KEEP_ALIVE_SECONDS = 15;

    private final AtomicInteger underWay = new AtomicInteger();
    private final List<HttpClient> clients;
    private final int connectionsPerLoop;
    private final int timeoutMs;
    private final long maxBodyBytes;

    /** The body is empty for a HEAD, and when it is longer than the limit. */
    record Response(
            int status,
            long length,
            @Nullable String date,
            @Nullable String range,
            boolean isStorages,
            boolean isWebPage,
            boolean describesEmptyFile,
            byte[] body) {
        Response(HttpClientResponse http, long length, byte[] body) {
            this(
                    http.statusCode(),
                    length,
                    http.getHeader("date"),
                    http.getHeader("content-range"),
                    StorageReplies.isStorages(http.headers().names(), http::getHeader),
                    StorageReplies.isWebPage(http::getHeader),
                    StorageReplies.describesEmptyFile(http::getHeader),
                    body);
        }
    }

    Connections(S3Settings settings, long maxBodyBytes) {
        this.timeoutMs = settings.timeoutMs();
        this.maxBodyBytes = maxBodyBytes;
        this.connectionsPerLoop = Math.ceilDiv(settings.maxConnections(), LOOP_COUNT);
        HttpClientOptions options = new HttpClientOptions()
                .setConnectTimeout(timeoutMs)
                .setKeepAliveTimeout(KEEP_ALIVE_SECONDS)
                .setMaxChunkSize(1 << 20);
        PoolOptions pool = new PoolOptions().setHttp1MaxSize(connectionsPerLoop);
        clients = LOOPS.stream()
                .<HttpClient>map(_ -> VERTX.createHttpClient(options, pool))
                .toList();
    }

    /** The result completes on an event loop, at the latest when the request times out. */
    CompletableFuture<Response> send(S3Request request, Map<String, String> headers) {
        RequestOptions options = new RequestOptions()
                .setMethod(request.method())
                .setSsl(request.secure())
                .setHost(request.host())
                .setPort(request.port())
                .setURI(request.target())
                .setTimeout(timeoutFor(request.length()));
        headers.forEach(options::putHeader);
        Buffer body = BufferInternal.buffer(Unpooled.wrappedBuffer(Integer.MAX_VALUE, buffersOf(request)));
        int loops =
                Math.min(1 + underWay.getAndIncrement() / Math.min(REQUESTS_PER_LOOP, connectionsPerLoop), LOOP_COUNT);
        int loop = ThreadLocalRandom.current().nextInt(loops);
        CompletableFuture<Response> result = new CompletableFuture<>();
        LOOPS.get(loop)
                .runOnContext(_ -> Future.succeededFuture(clients.get(loop))
                        .compose(client -> client.request(options))
                        .compose(http -> (request.method().equals(HttpMethod.PUT) ? http.send(body) : http.send())
                                .compose(this::receive)
                                .onFailure(_ -> http.connection().close()))
                        .onComplete(_ -> underWay.decrementAndGet())
                        .onComplete(result::complete, result::completeExceptionally));
        return result;
    }

    @Override
    public void close() {
        clients.forEach(HttpClient::close);
    }

    private Future<Response> receive(HttpClientResponse http) {
        if (http.statusCode() < 200) {
            // Vert.x takes it for the final reply, and would hand the real one to the connection's next request.
            http.exceptionHandler(_ -> {}).request().connection().close();
            return Future.failedFuture("it sent the interim status " + http.statusCode());
        }
        String declared = http.getHeader("content-length");
        long length = declared == null ? -1 : Long.parseLong(declared);
        if (length > maxBodyBytes && !http.request().getMethod().equals(HttpMethod.HEAD)) {
            http.exceptionHandler(_ -> {}).request().connection().close();
            return Future.succeededFuture(new Response(http, length, new byte[0]));
        }
        Future<Buffer> body = http.body();
        // The request's own timeout ends with the headers.
        return body.timeout(timeoutFor(length), TimeUnit.MILLISECONDS)
                .onSuccess(_ -> {
                    // A refusal can come before the upload's end, and whatever followed would wait behind the rest.
                    if (http.statusCode() >= 300 && http.request().getMethod().equals(HttpMethod.PUT)) {
                        http.request().connection().close();
                    }
                })
                .map(bytes -> new Response(http, length, bytes.getBytes()));
    }

    private static ByteBuf[] buffersOf(S3Request request) {
        return request.body().stream().map(Unpooled::wrappedBuffer).toArray(ByteBuf[]::new);
    }

    /** A large body gets a further millisecond a kilobyte. */
    private long timeoutFor(long bytes) {
        return timeoutMs + Math.max(0, bytes) / 1000;
    }
}
