package io.waybill.server.http;

import io.netty.handler.codec.TooLongFrameException;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.core.net.impl.ConnectionBase;
import io.waybill.catalog.Reply;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import io.waybill.server.scheduler.Overflow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Serves routes on one port, from several event loops. */
public final class Listener {
    private static final int MAX_HEAD = 32 << 10;
    private static final int IDLE_IN_PATIENCES = 30;
    private static final Reply CROWDED =
            Reply.error(Problem.OVERLOADED, "This node has too many connections (limits.connections)");

    private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
    private final ConnectionLimiter connections;
    private final CharSequence node;
    private final Routes routes;
    private final AccessGate gate;
    private final Limits limits;
    private final Overflow overflow;
    private final LongAdder sent = new LongAdder();
    private volatile IntConsumer statuses = _ -> {};
    private volatile boolean draining;

    /** @param patience for a transfer that makes no real progress */
    public record Limits(int threads, int connections, BufferLimiter buffers, Duration patience) {
        public Limits(int threads, int connections, long bufferedBytes) {
            this(threads, connections, new BufferLimiter(bufferedBytes), Duration.ofSeconds(20));
        }
    }

    public Listener(String node, List<Route> routes, AccessGate gate, Limits limits) {
        this.node = HttpHeaders.createOptimized(node);
        this.routes = new Routes(routes);
        this.gate = gate;
        this.limits = limits;
        this.overflow = new Overflow(limits.threads());
        this.connections = new ConnectionLimiter(
                limits.connections(), limits.patience().multipliedBy(IDLE_IN_PATIENCES), System::nanoTime);
    }

    /**
     * Returns the port.
     *
     * @param options the address, and TLS if any
     */
    public int listen(Vertx vertx, HttpServerOptions options) {
        // With HTTP/1.1 alone, the limit on connections also bounds the requests in flight.
        options.setHttp2ClearTextEnabled(false)
                .setMaxInitialLineLength(MAX_HEAD)
                .setMaxHeaderSize(MAX_HEAD)
                .setMaxChunkSize(64 << 10)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setAcceptBacklog(4096);
        Supplier<Deployable> server = () -> _ -> {
            LoopLag lag = new LoopLag(vertx);
            return vertx.createHttpServer(options)
                    .connectionHandler(this::connected)
                    .invalidRequestHandler(Listener::malformed)
                    .requestHandler(request -> requested(request, lag))
                    .exceptionHandler(_ -> {})
                    .listen()
                    .onSuccess(servers::add);
        };
        vertx.deployVerticle(server, new DeploymentOptions().setInstances(limits.threads()))
                .await();
        vertx.setPeriodic(1000, _ -> connections.dropIdle());
        return servers.getFirst().actualPort();
    }

    /** The bytes of all replies so far, with their headers and before TLS. */
    public long bytesSent() {
        return sent.sum();
    }

    /** Reports the status of each reply to a client's work. Probes, monitoring and operators' requests are left out. */
    public void watchStatuses(IntConsumer watcher) {
        statuses = watcher;
    }

    private void connected(HttpConnection connection) {
        new StallGuard(limits.patience(), sent)
                .watch(((ConnectionBase) connection).channel().pipeline());
        connections.arrived(connection);
    }

    private void requested(HttpServerRequest request, LoopLag lag) {
        String path = String.valueOf(request.path());
        boolean isApi = path.startsWith("/v1/");
        if (isApi && !path.startsWith("/v1/admin/") && !path.equals("/v1/nodes")) {
            request.response()
                    .headersEndHandler(_ -> statuses.accept(request.response().getStatusCode()));
        }
        boolean isOneTooMany = !connections.admits(request.connection());
        // A load balancer whose check was refused would take the node for sick, and send all its requests again.
        if (isOneTooMany && isApi) {
            Exchange.hangUp(request, overflow.appoint(CROWDED));
            return;
        }
        if (draining || isOneTooMany || LoopChooser.shouldMove(((ConnectionBase) request.connection()).channel())) {
            request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        }
        Duration waited = WaitingSocket.takeWait(((ConnectionBase) request.connection()).channel());
        if (waited != null) {
            request.headers().set(Headers.SPENT, Long.toString(waited.toMillis()));
        }
        request.response().putHeader(Headers.NODE, node);
        new Exchange(request, limits.buffers(), gate, lag, overflow).begin(routes);
    }

    private static void malformed(HttpServerRequest request) {
        String tooLong = "A request's URL and its headers may be %d KB each at most".formatted(MAX_HEAD >> 10);
        Exchange.hangUp(
                request,
                request.decoderResult().cause() instanceof TooLongFrameException
                        ? new Rejection(Problem.TOO_LARGE, tooLong)
                        : new Rejection(Problem.BAD_REQUEST, "The request is not valid HTTP/1.1"));
    }

    /** Shows another certificate on the connections that open from now on. */
    public void present(KeyCertOptions certificate) {
        ServerSSLOptions options = new ServerSSLOptions().setKeyCertOptions(certificate);
        servers.forEach(server -> server.updateSSLOptions(options).await());
    }

    /** Asks each client, in its next reply, to reconnect. */
    public void drain() {
        draining = true;
    }

    /** Stops listening, and waits for the requests in flight. */
    public void stop(Duration patience) {
        Future.join(servers.stream().map(server -> server.shutdown(patience)).toList())
                .await();
    }
}
