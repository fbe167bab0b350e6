package io.waybill.server.routing;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import io.waybill.catalog.Loads;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.tables.TableReads;
import io.waybill.ledger.Messenger;
import io.waybill.ledger.Messenger.Kind;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Problem;
import io.waybill.server.http.BufferLimiter;
import io.waybill.server.http.Threads;
import io.waybill.server.scheduler.Scheduler;
import io.waybill.tables.files.Parallel;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** Has each request served by its table's owner, except the load of an idle table. Every change carries a key, so sending it twice is safe. */
public final class Router {
    private static final long MAX_WHOLE_BYTES = 4 << 20;

    private static final Reply GIVEN_UP = Reply.error(
                    Problem.UNAVAILABLE, "Two nodes failed while they had this request, so it is not sent to a third")
            .with("Retry-After", 1);

    private final Liveness liveness;
    private final Function<Request, @Nullable TableIdentifier> routeOf;
    private final Function<Request, @Nullable Request> withoutOwner;
    private final Scheduler scheduler;
    private final BufferLimiter buffers;
    private final Outbox outbox = new Outbox();
    private final ReplyCache replies;
    /** What to complete if the caller of a request that another node forwarded hangs up. */
    private final Map<Long, CompletableFuture<Void>> callers = new ConcurrentHashMap<>();

    public Router(
            Liveness liveness,
            Function<Request, @Nullable TableIdentifier> routeOf,
            Function<Request, @Nullable Request> withoutOwner,
            Scheduler scheduler,
            Messenger messenger,
            BufferLimiter buffers,
            ReplyCache replies) {
        this.replies = replies;
        this.buffers = buffers;
        this.liveness = liveness;
        this.routeOf = routeOf;
        this.withoutOwner = withoutOwner;
        this.scheduler = scheduler;
        messenger.answer(Kind.REQUEST, this::serveForwarded);
        messenger.answer(Kind.LARGE_REQUEST, this::serveForwarded);
    }

    public CompletableFuture<Reply> route(Request request) {
        TableIdentifier table = routeOf.apply(request);
        if (table == null && request.operation().isOfPlan()) {
            // Even if this node is not live, since another may run a release that lacks the operation.
            return liveness.received.add(scheduler.serve(request));
        }
        Supplier<CompletableFuture<Reply>> atOwner = () -> route(request, table, liveness.live(), true);
        Request here = table != null && mayStandIn(request, table) ? withoutOwner.apply(request) : null;
        return liveness.received.add(
                here != null
                        ? scheduler
                                .serve(here)
                                .thenCompose(reply -> reply.status() == TableReads.FOR_OWNER.status()
                                        ? atOwner.get()
                                        : CompletableFuture.completedFuture(reply))
                        : atOwner.get());
    }

    /** A node that has given up its own tables is in no state to serve those of others. */
    private boolean mayStandIn(Request request, TableIdentifier table) {
        return Loads.serves(request)
                && liveness.live().contains(liveness.self())
                && liveness.weight(liveness.self()) > 0
                && !liveness.owns(table);
    }

    /** For the catalog's own messages and relays. It tells failures by their type, so they are thrown as they are. */
    public Reply ask(Request request) {
        return Parallel.await(route(request));
    }

    /**
     * Tries the candidates in the order in which they would own the table, and this node at the latest. A request may be
     * why its owner died, so the next gives it little memory, and there is no third.
     *
     * @param follows whether it goes after its table if that gets another owner. It does so once, which bounds its wait
     */
    private CompletableFuture<Reply> route(
            Request request, @Nullable TableIdentifier table, Set<String> candidates, boolean follows) {
        if (candidates.isEmpty()) {
            return scheduler.serve(request);
        }
        String owner = table == null ? nearest(candidates) : liveness.ownerOf(table, candidates);
        Peer peer = liveness.peer(owner);
        TableIdentifier followed = follows ? table : null;
        CompletableFuture<Reply> first = peer == null
                ? liveness.servedHere.add(scheduler.serve(request), followed)
                : scheduler
                        .forward(request, owner, admitted -> peer.forward(admitted, followed, replies))
                        .thenCompose(
                                reply -> fetchAhead(reply, request.operation().mutates()));
        return first.exceptionallyComposeAsync(
                failure -> {
                    Throwable cause = Throwables.getRootCause(failure);
                    if (cause instanceof Waiting.TableMoved) {
                        return route(request, table, liveness.live(), false).thenApply(Router::inDoubt);
                    }
                    Set<String> others = stillLive(candidates, owner);
                    if (peer != null && cause instanceof UnavailableException e && e.isUnsent()) {
                        return route(request, table, others, follows);
                    }
                    boolean suspect = peer != null && !peer.isLeaving();
                    return suspect && request.redriven()
                            ? CompletableFuture.completedFuture(GIVEN_UP)
                            : route(suspect ? request.redrive() : request, table, others, follows)
                                    .thenApply(Router::inDoubt);
                },
                Threads.VIRTUAL);
    }

    /**
     * Until its first byte has left, a reply can come from another node. So a change's is fetched whole, to disk if the
     * heap has no room. A read can be asked for again, so it takes only spare room, and a large one only its first piece.
     */
    private CompletableFuture<Reply> fetchAhead(Reply reply, boolean toChange) {
        if (!(reply.content() instanceof RemoteContent content)) {
            return CompletableFuture.completedFuture(reply);
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    BufferLimiter.Share share = buffers.new Share();
                    try {
                        boolean whole = toChange
                                ? share.growIfFree(content.length())
                                : content.length() <= MAX_WHOLE_BYTES && share.growIfSpare(content.length());
                        content.fetchUpTo(whole ? content.length() : 1);
                        if (toChange) {
                            content.spoolRest();
                        }
                        return reply;
                    } catch (IOException e) {
                        content.discard();
                        // Without its cause, which may be a refused connection although the request was served.
                        throw new UnavailableException(String.valueOf(e.getMessage()));
                    } finally {
                        share.release();
                    }
                },
                Threads.VIRTUAL);
    }

    /** Here, whoever this node takes to be the owner. */
    private CompletableFuture<byte[]> serveForwarded(byte[] message) {
        Wire.Pull pull = Wire.pull(message);
        if (pull != null) {
            return CompletableFuture.supplyAsync(() -> serve(pull), Threads.VIRTUAL);
        }
        Wire.HangUp hangUp = Wire.hangUp(message);
        if (hangUp != null) {
            Optional.ofNullable(callers.get(hangUp.id())).ifPresent(abandoned -> abandoned.complete(null));
            return CompletableFuture.completedFuture(new byte[0]);
        }
        BufferLimiter.Share share = buffers.new Share();
        if (!share.grow(message.length)) {
            return CompletableFuture.completedFuture(
                    Wire.pack(BufferLimiter.full().reply(), null, outbox, share::release));
        }
        return CompletableFuture.completedFuture(message)
                .thenApply(Wire::forward)
                .thenCompose(forward -> serve(forward)
                        .thenApply(reply -> share.admit(
                                reply, !forward.request().operation().mutates()))
                        .thenApply(reply -> Wire.pack(reply, forward.offer(), outbox, share::release)))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        share.release();
                    }
                });
    }

    private CompletableFuture<Reply> serve(Wire.Forward forward) {
        callers.put(forward.id(), forward.request().abandoned());
        return scheduler.serve(forward.request()).whenComplete((_, _) -> callers.remove(forward.id()));
    }

    private byte[] serve(Wire.Pull pull) {
        if (pull.wanted()) {
            return outbox.take(pull.id());
        }
        outbox.drop(pull.id());
        return new byte[0];
    }

    /** A 429 says that nothing was changed, but the first owner may yet have decided the request. */
    private static Reply inDoubt(Reply second) {
        return second.status() != Problem.OVERLOADED.status()
                ? second
                : Reply.error(
                                Problem.UNAVAILABLE,
                                "The table's owner failed or changed, and the next one is overloaded")
                        .with("Retry-After", 1);
    }

    private Set<String> stillLive(Set<String> candidates, String failed) {
        return Set.copyOf(Sets.difference(Sets.intersection(candidates, liveness.live()), Set.of(failed)));
    }

    private String nearest(Set<String> candidates) {
        return candidates.contains(liveness.self())
                ? liveness.self()
                : candidates.iterator().next();
    }
}
