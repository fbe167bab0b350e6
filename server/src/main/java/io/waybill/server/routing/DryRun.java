package io.waybill.server.routing;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What the {@link Canary} times: the waits of a commit, one after another, on a virtual thread as a commit has. None of
 * them is for the leader, since a slow leader would then make every node look as slow as itself.
 *
 * @param admission how long a commit that arrived now would wait to be admitted
 */
public record DryRun(Supplier<Duration> admission, List<Wait> waits) {
    public interface Wait {
        void await() throws InterruptedException;
    }

    /** @param roundTrip a commit makes two, for its read index and for its proposal */
    Canary.Run start(Wait roundTrip) {
        Canary.Run run = new Canary.Run(new CompletableFuture<>(), new CompletableFuture<>());
        Thread thread = Thread.startVirtualThread(() -> {
            try {
                Thread.sleep(admission.get());
                run.admittedAt().complete(System.nanoTime());
                roundTrip.await();
                for (Wait wait : waits) {
                    wait.await();
                }
                roundTrip.await();
                run.endedAt().complete(System.nanoTime());
            } catch (InterruptedException | RuntimeException e) {
                run.endedAt().completeExceptionally(e);
            }
        });
        var _ = run.endedAt().whenComplete((_, failure) -> {
            if (failure != null) {
                thread.interrupt();
            }
        });
        return run;
    }
}
