package io.waybill.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.IoHandlerFactory;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import io.waybill.storage.PacedPolling;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The transport of a node's HTTP port. It puts an {@link AcceptQueue} and a {@link LoopChooser} before the event loops, and paces their polling. */
public final class Acceptor extends NioTransport implements Transport {
    private final Listener.Limits limits;
    private final boolean packs;
    private final BooleanSupplier serves;

    public Acceptor(Listener.Limits limits) {
        this(limits, Saving.ALL, () -> true);
    }

    /** @param serves whether the node can serve now */
    public Acceptor(Listener.Limits limits, Set<Saving> savings, BooleanSupplier serves) {
        this.serves = serves;
        this.limits = limits;
        packs = savings.contains(Saving.FEW_LOOPS);
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        super.configure(config, domainSocket, bootstrap);
        bootstrap.handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel port) {
                port.pipeline().addLast(new AcceptQueue(limits, serves));
                if (packs) {
                    port.pipeline().addLast(new LoopChooser(bootstrap.config()));
                }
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
