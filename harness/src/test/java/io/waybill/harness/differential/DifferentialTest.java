package io.waybill.harness.differential;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Waybill and Iceberg's own library get the same work, and must agree. A seed names the work. */
class DifferentialTest extends OnADirectory {
    private static final ExecutorService THREADS =
            Executors.newFixedThreadPool(Math.clamp(Runtime.getRuntime().availableProcessors(), 3, 9));
    /**
     * An overwrite that meets a newer spec, a spec that only empty manifests hold, a drop that meets a commit to its branch,
     * a cherry-pick of a snapshot that has just expired, and a replace that narrows a partition's type.
     */
    private static final long[] HARD_SEEDS = {42, 243, 257, 1056, 1075};

    @AfterAll
    static void stopThreads() {
        THREADS.shutdownNow();
    }

    /** A scenario has one thread and mostly waits, so several run at once. */
    @TestFactory
    List<DynamicTest> waybillAgreesWithIceberg() {
        long first = Long.getLong("differential.first", 0);
        return LongStream.concat(
                        LongStream.range(first, first + Long.getLong("differential.seeds", 18)),
                        LongStream.of(HARD_SEEDS))
                .distinct()
                .mapToObj(seed -> {
                    Future<?> outcome = THREADS.submit(() -> play(seed));
                    return dynamicTest("seed " + seed, () -> await(outcome));
                })
                .toList();
    }

    private static void await(Future<?> outcome) throws Throwable {
        try {
            outcome.get(10, TimeUnit.MINUTES);
        } catch (ExecutionException e) {
            throw e.getCause();
        }
    }

    private static long play(long seed) throws IOException {
        try (Scenario scenario = new Scenario(seed, cluster.uris())) {
            scenario.run();
        }
        return seed;
    }
}
