package io.waybill.server.routing;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Messenger;
import io.waybill.ledger.Messenger.Kind;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Headers;
import io.waybill.server.http.Threads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** Another node, and the forwarded requests that wait for it. */
final class Peer {
    private static final int LARGE_BYTES = 512 << 10;

    /** A reply that has begun cannot be driven again, so it outlasts a missed ping. */
    private static final Duration PATIENCE_FOR_PIECE = Duration.ofSeconds(2);

    final Waiting forwarded = new Waiting();

    private final Waiting pieces = new Waiting();
    private final String id;
    private final Messenger messenger;
    private volatile Load load = Load.NEW;
    private volatile boolean leaving;

    Peer(String id, Messenger messenger) {
        this.id = id;
        this.messenger = messenger;
    }

    CompletableFuture<FailureDetector.State> ping() {
        CompletableFuture<FailureDetector.State> answer = echo().thenApply(packed -> {
            Report report = Wire.report(packed);
            load = report.load();
            return report.state();
        });
        var _ = answer.whenComplete((state, failure) ->
                leaving = failure == null && (state == FailureDetector.State.GONE || load.weight() == 0));
        return answer;
    }

    /** Completes once it has answered a message that takes it no work. */
    CompletableFuture<byte[]> echo() {
        return messenger.ask(id, Kind.PING, new byte[0]);
    }

    /** Whether it has itself said that it gives up its tables, and still answers. */
    boolean isLeaving() {
        return leaving;
    }

    Load load() {
        return load;
    }

    CompletableFuture<Reply> forward(Request request, @Nullable TableIdentifier followed, ReplyCache cache) {
        ReplyCache.Held held = cache.heldFor(request);
        Kind kind = request.body().length > LARGE_BYTES ? Kind.LARGE_REQUEST : Kind.REQUEST;
        long number = ThreadLocalRandom.current().nextLong();
        CompletableFuture<byte[]> answer = messenger.ask(
                id, kind, Wire.pack(new Wire.Forward(number, request, held == null ? null : held.offer())));
        var _ = request.abandoned().thenRun(() -> {
            if (!answer.isDone()) {
                // In the request's lane, so as not to overtake it.
                var _ = messenger.ask(id, kind, Wire.pack(new Wire.HangUp(number)));
            }
        });
        return forwarded.add(
                answer.thenCompose(packed -> supplyAsync(
                        () -> Wire.reply(packed, held, this).with(Headers.OWNER, id), Threads.forSize(packed.length))),
                followed);
    }

    /** The next piece of a reply in its outbox. */
    CompletableFuture<byte[]> take(long reply) {
        return pieces.add(pull(reply, true).copy());
    }

    void drop(long reply) {
        var _ = pull(reply, false);
    }

    /** Stops waiting for it, so that the requests are driven again. */
    void abandon() {
        forwarded.cancelAll();
        if (!leaving) {
            pieces.failOlderThan(PATIENCE_FOR_PIECE, new UnavailableException("Node " + id + " does not answer"));
        }
    }

    private CompletableFuture<byte[]> pull(long reply, boolean wanted) {
        return messenger.ask(id, Kind.LARGE_REQUEST, Wire.pack(new Wire.Pull(reply, wanted)));
    }
}
