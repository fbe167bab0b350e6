package io.waybill.server;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServerOptions;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.tables.TableReads;
import io.waybill.ledger.Messenger;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Keys;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.api.Front;
import io.waybill.server.api.IcebergApi;
import io.waybill.server.api.WarehouseNames;
import io.waybill.server.http.Acceptor;
import io.waybill.server.http.AccessGate;
import io.waybill.server.http.Call;
import io.waybill.server.http.Listener;
import io.waybill.server.http.Route;
import io.waybill.server.routing.Liveness;
import io.waybill.server.routing.ReplyCache;
import io.waybill.server.routing.Router;
import io.waybill.server.scheduler.Backend;
import io.waybill.server.scheduler.Jvm;
import io.waybill.server.scheduler.Scheduler;
import io.waybill.server.security.OpenGate;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's HTTP and routing, in front of a catalog and a ledger that do as the test says. */
final class FakeNode implements Messenger, Backend, AutoCloseable {
    static final Listener.Limits ROOMY = new Listener.Limits(2, 1000, 1 << 30);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    final BlockingQueue<Request> served = new LinkedBlockingQueue<>();
    final Liveness liveness;
    final Router router;
    final URI uri;
    final Queue<Kind> forwardedAs = new ConcurrentLinkedQueue<>();
    /** The sizes of the answers that it has had, by the lane that they took. */
    final Multimap<Kind, Integer> answerBytes = Multimaps.synchronizedMultimap(ArrayListMultimap.create());

    volatile Consumer<Kind> beforeAnswering = _ -> {};
    /** Like a node that has just died, whose pings have not been missed yet. */
    volatile boolean refusesRequests;

    volatile boolean busy;
    volatile boolean tablesMayBeIdle;
    private volatile boolean silent;
    volatile Function<Request, Reply> catalog;
    volatile AccessGate gate = new OpenGate(List.of());
    volatile boolean hasLeader = true;
    /** Each read from the ledger then succeeds only once it has been given up for the next. */
    volatile boolean behind;
    /** The same then holds for each of its pings. */
    volatile boolean farAway;

    private volatile CompletableFuture<Void> lastSync = new CompletableFuture<>();

    private final Map<String, FakeNode> members;
    private final Map<String, CompletableFuture<Void>> lastPings = new ConcurrentHashMap<>();
    private final Map<Kind, Function<byte[], CompletableFuture<byte[]>>> handlers = new ConcurrentHashMap<>();
    private final CompletableFuture<byte[]> hungUp = new CompletableFuture<>();
    private final Vertx vertx;
    private final CountDownLatch thaw = new CountDownLatch(1);

    FakeNode(String id, Map<String, FakeNode> members, Listener.Limits limits) {
        this.members = members;
        vertx = Vertx.builder()
                .withTransport(new Acceptor(limits))
                .with(new VertxOptions().setEventLoopPoolSize(1))
                .build();
        catalog = _ -> Reply.noContent().with("Node", id);
        liveness = new Liveness(id, () -> Set.copyOf(members.keySet()), this::sync, this);
        router = new Router(
                liveness,
                request -> request.name().isEmpty() ? null : request.table(),
                request -> tablesMayBeIdle ? request.with(Map.of(TableReads.IF_IDLE, "true")) : null,
                new Scheduler(
                        new Jvm() {
                            @Override
                            public long runnable() {
                                return busy ? Long.MAX_VALUE : 0;
                            }
                        },
                        this,
                        4096),
                this,
                limits.buffers(),
                new ReplyCache());
        List<Route> routes = new ArrayList<>(new IcebergApi(
                        router::route,
                        () -> CompletableFuture.completedFuture(
                                Keys.mint(System.currentTimeMillis(), ThreadLocalRandom.current())),
                        new WarehouseNames(List.of("s3://warehouse", "s3://süd/wh/"), List.of("prod")),
                        new OnlyFirst(
                                new Front(WarehouseId.FIRST, Map.of("s3.endpoint", "http://127.0.0.1:1"), null, null)))
                .routes());
        routes.add(Route.instant("GET /livez", Route.Access.ANYONE, _ -> Reply.noContent()));
        int port = new Listener(id, routes, (route, call) -> gate.admit(route, call), limits)
                .listen(vertx, new HttpServerOptions().setHost("127.0.0.1").setPort(0));
        uri = URI.create("http://127.0.0.1:" + port);
        liveness.start();
        members.put(id, this);
    }

    private record OnlyFirst(Front front) implements Front.Finder {
        @Override
        public CompletableFuture<Front> of(WarehouseId id) {
            return CompletableFuture.completedFuture(front);
        }

        @Override
        public Front askedBy(Call call) {
            return front;
        }
    }

    private CompletableFuture<Void> sync() {
        if (!hasLeader) {
            return new CompletableFuture<>();
        }
        lastSync.complete(null);
        lastSync = behind ? new CompletableFuture<>() : CompletableFuture.completedFuture(null);
        return lastSync;
    }

    @Override
    public Work workOf(Request request) {
        return means -> CompletableFuture.supplyAsync(
                () -> {
                    served.add(request);
                    return catalog.apply(request);
                },
                means);
    }

    @Override
    public boolean isReplay(Request request) {
        return "decided".equals(request.caller().key());
    }

    @Override
    public boolean mayBeAwaited(Request request) {
        return false;
    }

    @Override
    public boolean isStorageBehind(Request request) {
        return false;
    }

    @Override
    public void answer(Kind kind, Function<byte[], CompletableFuture<byte[]>> handler) {
        handlers.put(kind, handler);
    }

    @Override
    public CompletableFuture<byte[]> ask(String member, Kind kind, byte[] message) {
        if (kind != Kind.PING) {
            forwardedAs.add(kind);
        }
        FakeNode peer = members.get(member);
        if (peer.refusesRequests && kind != Kind.PING) {
            return CompletableFuture.failedFuture(UnavailableException.unsent("Connection refused"));
        }
        if (peer.hungUp.isDone() || peer.silent) {
            return peer.hungUp.copy();
        }
        return arrivalAt(member, kind)
                .thenCompose(_ -> peer.handlers.get(kind).apply(message))
                .thenApplyAsync(
                        reply -> {
                            peer.beforeAnswering.accept(kind);
                            return reply;
                        },
                        kind == Kind.LARGE_REQUEST ? Thread::startVirtualThread : Runnable::run)
                .applyToEither(peer.hungUp, reply -> {
                    answerBytes.put(kind, reply.length);
                    return reply;
                });
    }

    private CompletableFuture<Void> arrivalAt(String member, Kind kind) {
        if (!farAway || kind != Kind.PING) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> arrival = new CompletableFuture<>();
        Optional.ofNullable(lastPings.put(member, arrival)).ifPresent(earlier -> earlier.complete(null));
        return arrival;
    }

    CompletableFuture<HttpResponse<byte[]>> start(String method, String path, byte[] body, String... headers) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(uri + path)).method(method, BodyPublishers.ofByteArray(body));
        return HTTP.sendAsync(
                (headers.length == 0 ? request : request.headers(headers)).build(), BodyHandlers.ofByteArray());
    }

    HttpResponse<byte[]> get(String path, String... headers) {
        return start("GET", path, new byte[0], headers).join();
    }

    /** Keeps its connections open and answers nothing, like a stopped process. */
    void freeze() {
        silent = true;
        clog();
    }

    /** Leaves its event loop no time for requests, from when the future completes. */
    @CanIgnoreReturnValue
    CompletableFuture<Void> clog() {
        CompletableFuture<Void> stuck = new CompletableFuture<>();
        vertx.runOnContext(_ -> {
            stuck.complete(null);
            Uninterruptibles.awaitUninterruptibly(thaw);
        });
        return stuck;
    }

    /** Makes every round of its event loop slow, and returns after two. A busy machine can only make them slower. */
    void fallBehind() throws InterruptedException {
        CountDownLatch rounds = new CountDownLatch(2);
        vertx.setPeriodic(1, _ -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            rounds.countDown();
        });
        rounds.await();
    }

    void unclog() {
        thaw.countDown();
    }

    /** Unlike a frozen node, a dead one fails its callers at once. */
    @Override
    public void close() {
        hungUp.completeExceptionally(new IOException("The connection closed"));
        liveness.close();
        thaw.countDown();
        vertx.close().await();
    }
}
