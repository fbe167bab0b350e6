package io.waybill.blob;

import com.google.common.primitives.Ints;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives each request, puts it through the current {@link Conditions}, and sends the reply. */
final class FrontDoor implements Handler<HttpServerRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(FrontDoor.class);

    private final Vertx vertx;
    private final Backend api;
    private final ConnectionLimit connections;
    /** A quarter of the heap, since a body is briefly there twice. */
    private final Semaphore bodyBudget =
            new Semaphore(Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 4));

    private final RequestCounts requests = new RequestCounts();
    private volatile Quotas quotas = new Quotas(Conditions.HEALTHY);
    private volatile Map<String, Integer> extraMillisByCaller = Map.of();

    FrontDoor(Vertx vertx, Backend api, ConnectionLimit connections) {
        this.connections = connections;
        this.vertx = vertx;
        this.api = api;
    }

    void setConditions(Conditions conditions) {
        quotas = new Quotas(conditions);
    }

    long requests(String method) {
        return requests.all().getOrDefault(method, 0L);
    }

    @Override
    public void handle(HttpServerRequest http) {
        String length = http.getHeader("content-length");
        if (http.headers().contains("origin")) {
            send(http, new S3Error(403, "AccessDenied", "This service does not obey web pages").toReply());
        } else if (length != null && Long.parseLong(length) > Intake.MAX_BODY_BYTES) {
            send(http, S3Error.tooLarge(Intake.MAX_BODY_BYTES).toReply());
        } else if (http.path().equals("/_control")) {
            send(http, control(http));
        } else if (http.path().equals("/_control/delay") && http.method().equals(HttpMethod.PUT)) {
            send(http, delayOneCaller(http));
        } else {
            receive(http);
        }
    }

    private void receive(HttpServerRequest http) {
        String caller = RequestCounts.callerOf(http.getHeader("authorization"));
        requests.add(http.method().name(), caller);
        if (http.headers().contains("expect", "100-continue", true)) {
            http.response().writeContinue();
        }
        Intake body = new Intake(bodyBudget);
        http.handler(body::add).exceptionHandler(_ -> body.release()).endHandler(_ -> {
            long delayMs = quotas.conditions().drawDelayMs(ThreadLocalRandom.current())
                    + extraMillisByCaller.getOrDefault(caller, 0);
            if (delayMs == 0) {
                answer(http, body);
            } else {
                vertx.setTimer(delayMs, _ -> answer(http, body));
            }
        });
    }

    private void answer(HttpServerRequest http, Intake body) {
        CompletionStage<Reply> served = serve(http, body).exceptionally(FrontDoor::explain);
        Future.fromCompletionStage(served, vertx.getOrCreateContext()).onSuccess(reply -> {
            body.release();
            if (happens(quotas.conditions().lostReplyRate())) {
                http.connection().close();
            } else {
                send(http, reply);
            }
        });
    }

    private CompletionStage<Reply> serve(HttpServerRequest http, Intake body) {
        try {
            if (happens(quotas.conditions().failureRate())) {
                throw S3Error.slowDown("This failure was asked for at /_control");
            }
            S3Request request = S3Request.of(http, body.take());
            quotas.charge(request);
            return api.serve(request);
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Reply control(HttpServerRequest http) {
        try {
            if (http.method().equals(HttpMethod.PUT)) {
                setConditions(Conditions.parse(http.params()));
            }
        } catch (IllegalArgumentException e) {
            return explain(e);
        }
        Conditions now = quotas.conditions();
        JsonObject status = new JsonObject()
                .put("median-ms", now.medianMs())
                .put("p99-ms", now.p99Ms())
                .put("failure-rate", now.failureRate())
                .put("lost-reply-rate", now.lostReplyRate())
                .put("max-rate", now.maxRate())
                .put("max-versions", now.maxVersions())
                .put("requests", requests.all())
                .put("callers", requests.byCaller())
                .put("refused-connections", connections.refused());
        return response ->
                response.putHeader("content-type", "application/json").end(status.encode() + "\n");
    }

    private Reply delayOneCaller(HttpServerRequest http) {
        String caller = http.getParam("access-key");
        Integer millis = Ints.tryParse(http.getParam("ms", ""));
        if (caller == null || millis == null || millis < 0) {
            return S3Error.invalid("Give an access-key, and ms as a whole number from 0")
                    .toReply();
        }
        extraMillisByCaller = Map.of(caller, millis);
        return response -> response.end();
    }

    private static void send(HttpServerRequest http, Reply reply) {
        reply.sendTo(http.response()).onFailure(_ -> http.connection().close());
    }

    private static Reply explain(Throwable failure) {
        return switch (failure) {
            case CompletionException wrapper when wrapper.getCause() != null -> explain(wrapper.getCause());
            case S3Error error -> error.toReply();
            case IllegalArgumentException e ->
                S3Error.invalid(String.valueOf(e.getMessage())).toReply();
            case RejectedExecutionException e ->
                S3Error.slowDown(String.valueOf(e.getMessage())).toReply();
            default -> {
                LOG.warn("A request failed", failure);
                yield new S3Error(500, "InternalError", failure.toString()).toReply();
            }
        };
    }

    private static boolean happens(double probability) {
        return ThreadLocalRandom.current().nextDouble() < probability;
    }
}
