package io.waybill.ledger.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.guard.DiskGuard;
import io.waybill.ledger.raft.guard.LedgerClock;
import io.waybill.ledger.raft.net.Frame;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import io.waybill.ledger.raft.net.Topic.Lane;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** One TCP connection that a node has open to another. Its faults last as long as it does, and spare its successor. */
record Connection(String to, Lane lane, Channel channel) {
    static List<Connection> allOf(RaftLedger node) {
        return allOf(networkOf(node));
    }

    static Engine engineOf(RaftLedger node) {
        return (Engine) reach(node, "replication", "engine");
    }

    static DiskGuard guardOf(RaftLedger node) {
        return (DiskGuard) reach(node, "replication", "guard");
    }

    static LedgerClock clockOf(RaftLedger node) {
        return (LedgerClock) reach(node, "replication", "clock");
    }

    static Network networkOf(RaftLedger node) {
        return (Network) reach(node, "replication", "network");
    }

    static List<Connection> allOf(Network network) {
        Map<?, ?> links = (Map<?, ?>) reach(network, "links");
        return links.entrySet().stream()
                .map(link -> new Connection(
                        ((Member) reach(link.getKey(), "peer")).id(),
                        (Lane) reach(link.getKey(), "lane"),
                        ((ChannelFuture) reach(link.getValue(), "connection")).channel()))
                .filter(connection -> connection.channel.isActive())
                .sorted(Comparator.comparing(Connection::to).thenComparing(Connection::lane))
                .toList();
    }

    static List<Connection> between(RaftLedger node, String to, Lane lane) {
        return allOf(node).stream()
                .filter(connection -> connection.to.equals(to) && connection.lane == lane)
                .toList();
    }

    /** From the first request that matches on, nothing sent arrives. */
    void loseRequestsFrom(Predicate<Frame> first) {
        channel.pipeline().addLast(new ChannelDuplexHandler() {
            private boolean lost;

            @Override
            public void write(ChannelHandlerContext context, Object frame, ChannelPromise written) {
                lost = lost || first.test((Frame) frame);
                var _ = lost ? written.setSuccess() : context.write(frame, written);
            }
        });
    }

    /** Takes a step just before the first order to take over goes out, which still arrives. */
    void beforeHandOver(Runnable step) {
        AtomicBoolean taken = new AtomicBoolean();
        loseRequestsFrom(frame -> {
            if (reach(Topic.TAKE_OVER, "code").equals(frame.code()) && !taken.getAndSet(true)) {
                step.run();
            }
            return false;
        });
    }

    /** Keeps back the next request on a topic. The result then holds what sends it after all. */
    CompletableFuture<Runnable> holdNext(Topic topic) {
        CompletableFuture<Runnable> held = new CompletableFuture<>();
        channel.pipeline().addLast(new ChannelDuplexHandler() {
            @Override
            public void write(ChannelHandlerContext context, Object frame, ChannelPromise written) {
                boolean matches = reach(topic, "code").equals(((Frame) frame).code());
                Runnable send = () -> {
                    var _ = context.writeAndFlush(frame);
                };
                var _ = matches && held.complete(send) ? written.setSuccess() : context.write(frame, written);
            }
        });
        return held;
    }

    void loseRequests() {
        loseRequestsFrom(_ -> true);
    }

    void loseReplies() {
        channel.pipeline().addFirst(new ChannelDuplexHandler() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                ReferenceCountUtil.release(bytes);
            }
        });
    }

    void delayReplies(long millis) {
        channel.config().setAutoRead(false);
        var _ = channel.eventLoop().schedule(() -> channel.config().setAutoRead(true), millis, MILLISECONDS);
    }

    /** Flips a bit in the next reply. */
    void damageReply() {
        channel.pipeline().addFirst(new ChannelDuplexHandler() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object read) {
                ByteBuf bytes = (ByteBuf) read;
                int middle = bytes.readerIndex() + bytes.readableBytes() / 2;
                context.fireChannelRead(bytes.setByte(middle, bytes.getByte(middle) ^ 1));
                context.pipeline().remove(this);
            }
        });
    }

    void close() {
        var _ = channel.close();
    }

    /** The product has no switch for these faults, so the way to its sockets leads through private fields. */
    private static Object reach(Object start, String... fields) {
        Object at = start;
        for (String name : fields) {
            try {
                Field field = at.getClass().getDeclaredField(name);
                field.setAccessible(true);
                at = field.get(at);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(name, e);
            }
        }
        return at;
    }
}
