package io.waybill.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.ServerBootstrapConfig;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;

/** Gives each accepted connection to the event loop that a {@link LoopPacking} chooses, where Netty would take them in turn. */
final class LoopChooser extends ChannelInboundHandlerAdapter {
    private static final AttributeKey<LoopPacking.Loop> LOOP = AttributeKey.valueOf(LoopChooser.class, "loop");
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final LoopPacking packing = new LoopPacking(System::nanoTime);
    private final List<EventLoop> loops = new ArrayList<>();
    private final ServerBootstrapConfig server;

    LoopChooser(ServerBootstrapConfig server) {
        this.server = server;
    }

    /** Counts a request on its loop, and says whether its client should be asked to reconnect. */
    static boolean shouldMove(Channel socket) {
        LoopPacking.Loop loop = socket.attr(LOOP).get();
        return loop != null && loop.shouldMoveAfterRequest();
    }

    @Override
    public void channelRead(ChannelHandlerContext port, Object accepted) {
        Channel socket = (Channel) accepted;
        // The port opens with the first loop, and the others join it.
        for (EventExecutor loop : server.childGroup()) {
            if (!loops.contains(loop)) {
                watch((EventLoop) loop, port.channel());
            }
        }
        if (loops.isEmpty()) {
            socket.unsafe().closeForcibly();
            return;
        }
        LoopPacking.Loop chosen = packing.choose();
        socket.attr(LOOP).set(chosen);
        socket.config().setOptions(server.childOptions());
        socket.pipeline().addLast(server.childHandler());
        var _ = loops.get(chosen.index).register(socket);
        socket.closeFuture().addListener(_ -> chosen.closed());
    }

    private void watch(EventLoop loop, Channel port) {
        LoopPacking.Loop watched = packing.add();
        loops.add(loop);
        long period = LoopPacking.PERIOD.toNanos();
        var samples = loop.scheduleWithFixedDelay(
                () -> watched.sample(THREADS.getCurrentThreadCpuTime()), period, period, NANOSECONDS);
        port.closeFuture().addListener(_ -> samples.cancel(false));
    }
}
