package io.waybill.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.IoHandlerFactory;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import io.waybill.storage.PacedPolling;
import org.jspecify.annotations.Nullable;

/**
 * Stops accepting while too many sockets are open, and leaves the rest in the kernel's backlog. Event loops that are
 * behind would count sockets too late, and a node that runs out of open files halts.
 */
public final class Acceptor extends NioTransport implements Transport {
    private final int maxSockets;

    public Acceptor(Listener.Limits limits) {
        maxSockets = limits.connections() + ConnectionLimiter.MAX_TURNED_AWAY;
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        super.configure(config, domainSocket, bootstrap);
        bootstrap.handler(new ChannelInboundHandlerAdapter() {
            private int open;

            @Override
            public void channelRead(ChannelHandlerContext port, Object socket) {
                count(port, 1);
                ((Channel) socket).closeFuture().addListener(_ -> count(port, -1));
                port.fireChannelRead(socket);
            }

            private synchronized void count(ChannelHandlerContext port, int change) {
                open += change;
                port.channel().config().setAutoRead(open < maxSockets);
            }
        });
    }

    @Override
    public IoHandlerFactory ioHandlerFactory() {
        return PacedPolling.LOOPS;
    }

    @Override
    public String name() {
        return NIO.name();
    }

    @Override
    public boolean available() {
        return true;
    }

    @Override
    public @Nullable Throwable unavailabilityCause() {
        return null;
    }

    @Override
    public NioTransport implementation() {
        return this;
    }
}
