package io.waybill.ledger.raft.net;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;

/**
 * Threads that give each new connection to the one that has the fewest. Taking turns would, after a few reconnections, put
 * a peer's heartbeats on the same thread as its forwarded requests.
 */
final class LeastUsedLoops extends MultiThreadIoEventLoopGroup {
    private static final ThreadLocal<Boolean> CARRIES_REQUESTS = ThreadLocal.withInitial(() -> false);

    private final Multiset<EventLoop> connections = ConcurrentHashMultiset.create();

    /** @param forRequests how a thread polls while it carries forwarded requests */
    LeastUsedLoops(int count, String name, SelectStrategyFactory forRequests) {
        super(count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory(SelectorProvider.provider(), () -> {
            SelectStrategy paced = forRequests.newSelectStrategy();
            SelectStrategy prompt = DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy();
            return (poll, hasTasks) -> (CARRIES_REQUESTS.get() ? paced : prompt).calculateStrategy(poll, hasTasks);
        }));
    }

    /** Says whether the calling loop carries forwarded requests. The log's rounds are batches already, and must not wait again. */
    static void carriesRequests(boolean value) {
        CARRIES_REQUESTS.set(value);
    }

    @Override
    public ChannelFuture register(Channel channel) {
        EventLoop loop = Streams.stream(this)
                .map(EventLoop.class::cast)
                .min(comparingInt(connections::count))
                .orElseThrow();
        connections.add(loop);
        ChannelFuture registered = loop.register(channel);
        channel.closeFuture().addListener(_ -> connections.remove(loop));
        return registered;
    }
}
