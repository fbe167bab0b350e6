package io.waybill.ledger.raft.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.AttributeKey;
import io.waybill.ledger.raft.RaftConfig;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands each incoming request to its topic's handler, unless it is meant for another node or cluster. */
@Sharable
public final class Dispatcher extends SimpleChannelInboundHandler<Frame> {
    /** Runs on a network thread. An IllegalArgumentException reaches the caller as such. */
    public interface Handler {
        CompletableFuture<byte[]> handle(String from, byte[] body) throws IOException;
    }

    /** What tells the caller on one connection that its bytes arrive, however long a request or its work takes. */
    private record Receipts(Frame probe, RateLimiter pace) {}

    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
    private static final AttributeKey<String> HEARTBEATS_FROM = AttributeKey.valueOf("heartbeats-from");
    private static final AttributeKey<Receipts> RECEIPTS = AttributeKey.valueOf("receipts");
    private static final CompletableFuture<byte[]> DONE = CompletableFuture.completedFuture(new byte[0]);

    private final RaftConfig config;
    private final Network network;
    private final Consumer<String> onHeartbeatsEnded;
    private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
    private final RateLimiter complaints = RateLimiter.create(0.1);

    public Dispatcher(RaftConfig config, Network network, Consumer<String> onHeartbeatsEnded) {
        this.config = config;
        this.network = network;
        this.onHeartbeatsEnded = onHeartbeatsEnded;
    }

    public void answer(Topic topic, Handler handler) {
        handlers.put(topic.code, handler);
    }

    public void hear(Topic topic, BiConsumer<String, byte[]> listener) {
        answer(topic, (from, body) -> {
            listener.accept(from, body);
            return DONE;
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame request) {
        if (request.code() == Frame.PROBE) {
            context.channel().attr(RECEIPTS).setIfAbsent(new Receipts(request, RateLimiter.create(2)));
            return;
        }
        LeastUsedLoops.carriesRequests(request.code() == Topic.REQUEST.code);
        if (request.code() == Topic.HEARTBEAT.code) {
            context.channel().attr(HEARTBEATS_FROM).set(request.from());
        }
        var _ = replyTo(request).thenAccept(reply -> {
            if (request.call() != Frame.NO_REPLY && mayReply(request)) {
                network.reachability().sends(request.from(), request.code(), reply.body());
                var _ = context.writeAndFlush(reply);
            }
        });
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        Receipts receipts = context.channel().attr(RECEIPTS).get();
        if (receipts != null && receipts.pace.tryAcquire() && mayReply(receipts.probe)) {
            var _ = context.writeAndFlush(receipts.probe.reply(Frame.OK, new byte[0]));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        String peer = context.channel().attr(HEARTBEATS_FROM).get();
        if (peer != null) {
            onHeartbeatsEnded.accept(peer);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException) && complaints.tryAcquire()) {
            LOG.warn("Refused a connection from {}: {}", context.channel().remoteAddress(), cause.getMessage());
        }
        var _ = context.close();
    }

    private boolean mayReply(Frame request) {
        return request.from().equals(request.to()) || config.mayReach().test(request.from());
    }

    private CompletableFuture<Frame> replyTo(Frame request) {
        String objection = objectionTo(request);
        return objection != null
                ? CompletableFuture.completedFuture(request.reply(Frame.TURNED_AWAY, objection.getBytes(UTF_8)))
                : handle(request).handle((answer, failure) -> reply(request, answer, failure));
    }

    private @Nullable String objectionTo(Frame request) {
        String self = config.self().id();
        if (!handlers.containsKey(request.code()) || !request.to().equals(self)) {
            return "This is node %s, which knows no such request".formatted(config.self());
        }
        boolean sameCluster = request.cluster() == network.cluster() && request.cluster() != Frame.NO_CLUSTER;
        if (!sameCluster && request.code() != Topic.PROFILE.code) {
            return "Node %s is not in the caller's cluster".formatted(self);
        }
        return network.reachability().allowsFrom(request.from(), request.code())
                ? null
                : "Messages to %s get lost".formatted(self);
    }

    private CompletableFuture<byte[]> handle(Frame request) {
        try {
            return requireNonNull(handlers.get(request.code())).handle(request.from(), request.body());
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static Frame reply(Frame request, byte[] answer, @Nullable Throwable failure) {
        if (failure == null) {
            return request.reply(Frame.OK, answer);
        }
        Throwable cause = Throwables.getRootCause(failure);
        int outcome = cause instanceof IllegalArgumentException ? Frame.REFUSED : Frame.FAILED;
        return request.reply(outcome, String.valueOf(cause.getMessage()).getBytes(UTF_8));
    }
}
