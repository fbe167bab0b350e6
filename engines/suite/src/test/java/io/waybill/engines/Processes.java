package io.waybill.engines;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** What a test has started and must end. Engines are slow to start, so they start side by side. */
final class Processes {
    private final List<AutoCloseable> started = new CopyOnWriteArrayList<>();

    @CanIgnoreReturnValue
    <T extends AutoCloseable> T add(T process) {
        started.add(process);
        return process;
    }

    CompletableFuture<Engine> start(Callable<Engine> launch) {
        CompletableFuture<Engine> engine = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                engine.complete(add(launch.call()));
            } catch (Exception e) {
                engine.completeExceptionally(e);
            }
        });
        return engine;
    }

    void close() throws Exception {
        for (AutoCloseable process : started.reversed()) {
            process.close();
        }
    }
}
