package io.waybill.catalog;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The system's platform, for a test to override a part of. */
public abstract class ForwardingPlatform implements Platform {
    private final Platform system = Platform.system();

    @Override
    public void execute(Runnable task) {
        system.execute(task);
    }

    @Override
    public CompletableFuture<Void> after(Duration delay) {
        return system.after(delay);
    }

    @Override
    public long nanoTime() {
        return system.nanoTime();
    }

    @Override
    public long currentTimeMillis() {
        return system.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return system.random();
    }
}
