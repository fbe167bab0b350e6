package io.waybill.storage;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Has an event loop look at its sockets and tasks at most once in each pause, as a network card coalesces interrupts.
 * Nothing can wake the loop meanwhile, and it then serves all that has gathered. The pause counts from the start of the
 * last look, so a loop that is full of work never sleeps. All loops of a process share one pause, as they share its cores.
 */
public final class PacedPolling implements SelectStrategy {
    public static final IoHandlerFactory LOOPS =
            NioIoHandler.newFactory(SelectorProvider.provider(), PacedPolling::new);

    private static final SelectStrategy PROMPT = DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy();
    private static volatile Duration pause = Duration.ZERO;

    private long lookedAt = System.nanoTime();

    public static Duration pause() {
        return pause;
    }

    public static void setPause(Duration value) {
        pause = value;
    }

    @Override
    public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
        Duration current = pause;
        if (!current.isZero()) {
            LockSupport.parkNanos(lookedAt + current.toNanos() - System.nanoTime());
            lookedAt = System.nanoTime();
        }
        return PROMPT.calculateStrategy(poll, hasTasks);
    }
}
