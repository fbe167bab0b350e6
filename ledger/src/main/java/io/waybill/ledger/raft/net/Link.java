package io.waybill.ledger.raft.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.MachineClock;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import javax.net.ssl.SSLHandshakeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One outgoing connection, and the calls that wait on it. Frames go out in the order of the calls. */
final class Link extends SimpleChannelInboundHandler<Frame> {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final RateLimiter COMPLAINTS = RateLimiter.create(0.1);
    private static final long CHECK_MILLIS = 500;
    private static final int MAX_QUIET_CHECKS = 10;

    /** Without this pause, each of hundreds of messages a second to a dead peer would try a connection of its own. */
    private static final long RECONNECT_NANOS = MILLISECONDS.toNanos(25);

    private final long openedAt = MachineClock.REAL_TIME.nanoTime();
    private final Map<Long, CompletableFuture<byte[]>> calls = new ConcurrentHashMap<>();
    private final MachineClock clock;
    private final ScheduledExecutorService thread;
    private final ChannelFuture connection;
    private volatile long heardAt;
    private int quietChecks;
    private volatile String failure = "The connection closed";

    Link(MachineClock clock, ScheduledExecutorService thread, Function<ChannelHandler, ChannelFuture> connect) {
        this.clock = clock;
        this.thread = thread;
        heardAt = clock.nanoTime();
        connection = connect.apply(this);
        connection.addListener(_ -> {
            if (connection.isSuccess()) {
                connection
                        .channel()
                        .closeFuture()
                        .addListener(_ -> calls.values().forEach(this::fail));
            } else {
                calls.values().forEach(this::fail);
                close();
            }
        });
    }

    /**
     * Probes the connection while it is quiet, and closes it if it stays so, as one does that a firewall has forgotten.
     * Time is counted in checks, so that a pause of this process is not taken for silence.
     */
    void watch(Runnable probe) {
        probe.run(); // so that the peer knows whom to send receipts to, even if the first request is long in coming
        Future<?> checks = thread.scheduleWithFixedDelay(
                () -> {
                    if (++quietChecks > MAX_QUIET_CHECKS) {
                        failure = "The connection fell silent";
                        close();
                    } else if (quietChecks > 1) {
                        probe.run();
                    }
                },
                CHECK_MILLIS,
                CHECK_MILLIS,
                MILLISECONDS);
        connection.channel().closeFuture().addListener(_ -> checks.cancel(false));
    }

    void tell(Frame frame) {
        connection.addListener(_ -> {
            if (connection.isSuccess()) {
                var _ = connection.channel().writeAndFlush(frame);
            }
        });
    }

    CompletableFuture<byte[]> call(Frame frame, long timeoutMillis) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        calls.put(frame.call(), reply);
        Future<?> timeout = thread.schedule(
                () -> reply.completeExceptionally(new TimeoutException(frame.to() + " did not answer")),
                timeoutMillis,
                MILLISECONDS);
        var _ = reply.whenComplete((_, _) -> {
            calls.remove(frame.call());
            timeout.cancel(false);
        });
        if (isClosed()) {
            fail(reply);
        } else {
            tell(frame);
        }
        return reply;
    }

    long silentNanos() {
        return clock.nanoTime() - heardAt;
    }

    boolean shouldReopen() {
        return isClosed() && MachineClock.REAL_TIME.nanoTime() - openedAt > RECONNECT_NANOS;
    }

    private boolean isClosed() {
        return connection.channel().closeFuture().isDone() || connection.cause() != null;
    }

    void close() {
        connection.addListener(_ -> {
            if (connection.channel().isRegistered()) {
                var _ = connection.channel().close();
            }
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        heardAt = clock.nanoTime();
        CompletableFuture<byte[]> reply = calls.get(frame.call());
        if (reply == null) {
            return;
        }
        switch (frame.code()) {
            case Frame.OK -> reply.complete(frame.body());
            case Frame.REFUSED ->
                reply.completeExceptionally(new IllegalArgumentException(new String(frame.body(), UTF_8)));
            case Frame.TURNED_AWAY ->
                reply.completeExceptionally(UnavailableException.unsent(new String(frame.body(), UTF_8)));
            default -> reply.completeExceptionally(new UnavailableException(new String(frame.body(), UTF_8)));
        }
    }

    /** Any bytes end a silence, since a large reply may take long to arrive whole. */
    @Override
    public void handlerAdded(ChannelHandlerContext own) {
        own.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                quietChecks = 0;
                context.fireChannelRead(bytes);
            }
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failure = cause.toString();
        // Only the caller learns what is wrong with a certificate. Its owner hears "certificate_unknown".
        if (cause.getCause() instanceof SSLHandshakeException && COMPLAINTS.tryAcquire()) {
            LOG.warn(
                    "No TLS connection with {}: {}",
                    context.channel().remoteAddress(),
                    Throwables.getRootCause(cause).getMessage());
        }
        close();
    }

    private void fail(CompletableFuture<byte[]> reply) {
        Throwable cause = connection.cause();
        reply.completeExceptionally(
                cause == null ? new UnavailableException(failure) : UnavailableException.unsent(cause.toString()));
    }
}
