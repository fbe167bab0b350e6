package io.waybill.server.routing;

import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** Pooled connections to other nodes. A request has one to itself, so a huge or slow reply delays no other. */
public final class Links {
    private static final int CONNECTIONS_PER_PEER = 8192;

    private final List<Lane> lanes = new CopyOnWriteArrayList<>();

    /** A pool that stays on one event loop, so that an exchange changes threads only at its ends. */
    private record Lane(Context loop, HttpClient client) {}

    public Links(Vertx vertx, HttpClientOptions options, int threads) {
        options.setConnectTimeout(2000).setMaxChunkSize(64 << 10);
        PoolOptions pool = new PoolOptions().setHttp1MaxSize(CONNECTIONS_PER_PEER / threads);
        Deployable lane = loop -> {
            lanes.add(new Lane(loop, vertx.createHttpClient(options, pool)));
            return Future.succeededFuture();
        };
        vertx.deployVerticle(() -> lane, new DeploymentOptions().setInstances(threads))
                .await();
    }

    /** Completes with the body of a 200. Failing the future from outside hangs up. */
    CompletableFuture<Buffer> post(URI node, String path, byte[] body) {
        Lane lane = lanes.get(ThreadLocalRandom.current().nextInt(lanes.size()));
        CompletableFuture<Buffer> reply = new CompletableFuture<>();
        Buffer buffer = Buffer.buffer(body);
        lane.loop()
                .runOnContext(_ -> lane.client()
                        .request(HttpMethod.POST, node.getPort(), node.getHost(), path)
                        .compose(request -> send(request, buffer, reply))
                        .onComplete(reply::complete, reply::completeExceptionally));
        return reply;
    }

    private static Future<Buffer> send(HttpClientRequest request, Buffer body, CompletableFuture<Buffer> reply) {
        var _ = reply.whenComplete((_, failure) -> {
            if (failure != null) {
                request.reset();
            }
        });
        return request.exceptionHandler(_ -> {})
                .send(body)
                .expecting(HttpResponseExpectation.SC_OK)
                .compose(HttpClientResponse::body);
    }
}
