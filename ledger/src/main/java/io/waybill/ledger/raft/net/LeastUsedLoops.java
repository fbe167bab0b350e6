package io.waybill.ledger.raft.net;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Threads that give each new connection to the one that has the fewest. Taking turns would, after a few reconnections, put
 * a peer's heartbeats on the same thread as its forwarded requests.
 */
final class LeastUsedLoops extends MultiThreadIoEventLoopGroup {
    private final Multiset<EventLoop> connections = ConcurrentHashMultiset.create();

    LeastUsedLoops(int count, String name) {
        super(count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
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
