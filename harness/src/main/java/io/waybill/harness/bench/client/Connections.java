package io.waybill.harness.bench.client;

import static com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly;
import static java.util.Objects.requireNonNullElse;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.OpenSSLEngineOptions;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One worker's HTTP connections, for callers that block. Replies stay compressed. */
final class Connections implements AutoCloseable {
    private final Context context;
    private final HttpClientAgent http;
    private final long timeoutMillis;
    private final Semaphore free;
    private final boolean isShared;

    /** @param atOnce the most requests to all nodes together, since a stock client has one pool, to its load balancer */
    Connections(Vertx vertx, int atOnce, long timeoutMillis) {
        this.context = ((VertxInternal) vertx).createEventLoopContext();
        // A few event loops carry every worker, and the JDK's handshakes would fill them.
        HttpClientOptions options = new HttpClientOptions().setSslEngineOptions(new OpenSSLEngineOptions());
        this.http = vertx.createHttpClient(options.setMaxChunkSize(1 << 16), new PoolOptions().setHttp1MaxSize(atOnce));
        this.timeoutMillis = timeoutMillis;
        this.free = new Semaphore(atOnce, true);
        this.isShared = false;
    }

    /** Has a limit and a timeout of its own, but sends on whichever of a proxy's connections is free. */
    Connections(Connections proxy, int atOnce, long timeoutMillis) {
        this.context = proxy.context;
        this.http = proxy.http;
        this.timeoutMillis = timeoutMillis;
        this.free = new Semaphore(atOnce, true);
        this.isShared = true;
    }

    Reply<Body> send(HttpMethod method, URI base, String path, Map<String, String> headers, @Nullable String body) {
        return send(method, base, path, headers, body, new CompletableFuture<>());
    }

    /** @param cut ends the request without a reply, if it completes first */
    Reply<Body> send(
            HttpMethod method,
            URI base,
            String path,
            Map<String, String> headers,
            @Nullable String body,
            CompletableFuture<Void> cut) {
        boolean tls = "https".equals(base.getScheme());
        RequestOptions options = new RequestOptions()
                .setMethod(method)
                .setSsl(tls)
                .setHost(base.getHost())
                .setPort(base.getPort() > 0 ? base.getPort() : tls ? 443 : 80)
                .setURI(base.getRawPath() + "/" + path);
        headers.forEach(options::putHeader);
        CompletableFuture<Reply<Body>> answer = new CompletableFuture<>();
        // As in Iceberg's client, the wait for one of the worker's own connections is no part of a request's timeout.
        if (!tryAcquireUninterruptibly(free, Attempts.current().timeLeft())) {
            return Reply.none(new TimeoutException("All the worker's connections stayed busy"));
        }
        var _ = cut.thenRun(() -> answer.complete(Reply.none(new TimeoutException("The node fell silent"))));
        context.runOnContext(_ -> exchange(options, body, answer));
        return answer.whenComplete((_, _) -> free.release()).join();
    }

    private void exchange(RequestOptions options, @Nullable String body, CompletableFuture<Reply<Body>> answer) {
        Future<HttpClientRequest> request = Future.succeededFuture(options).compose(http::request);
        long timer = context.owner()
                .setTimer(
                        timeoutMillis,
                        _ -> answer.complete(Reply.none(new TimeoutException("No reply in " + timeoutMillis + " ms"))));
        var _ = answer.thenAccept(reply -> {
            if (reply.status() == 0) {
                request.onSuccess(HttpClientRequest::reset);
            }
        });
        request.compose(open -> answer.isDone() ? Future.failedFuture("Timed out") : send(open, body))
                .compose(response -> receive(response).map(content -> answer(response, content)))
                .onComplete((reply, failure) -> {
                    context.owner().cancelTimer(timer);
                    answer.complete(failure == null ? reply : Reply.none(failure));
                });
    }

    private static Future<HttpClientResponse> send(HttpClientRequest request, @Nullable String body) {
        // The response's future reports a failure too, and without a handler Vert.x would log each one.
        request.exceptionHandler(_ -> {});
        return body == null ? request.send() : request.send(body);
    }

    /** Vert.x would grow its buffer chunk by chunk, copying a long history many times. */
    private static Future<Buffer> receive(HttpClientResponse response) {
        Buffer content = Buffer.buffer(Integer.parseInt(requireNonNullElse(response.getHeader("Content-Length"), "0")));
        return response.exceptionHandler(_ -> {})
                .handler(content::appendBuffer)
                .end()
                .map(content);
    }

    private static Reply<Body> answer(HttpClientResponse response, Buffer content) {
        Body body = new Body(content.getBytes(), "gzip".equals(response.getHeader("Content-Encoding")));
        int status = response.statusCode();
        return new Reply<>(status, response::getHeader, content.length(), body, status < 400 ? "" : body.text());
    }

    @Override
    public void close() {
        if (!isShared) {
            http.close();
        }
    }
}
