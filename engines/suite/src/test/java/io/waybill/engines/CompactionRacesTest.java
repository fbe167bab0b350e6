package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The compaction job is held after it has planned, while something else happens to its table. No row may change by it. */
class CompactionRacesTest extends CompactionScenario {
    private static final int WRITERS = 6;

    @ParameterizedTest
    @ValueSource(strings = {"2", "3"})
    void theJobLandsBesideSixtyAppendsAndRowDeltasASecond(String format) throws Exception {
        ModelledTable scans = create("scans", 2, Map.of("format-version", format));
        scans.append(50 * WRITERS);
        RateLimiter pace = RateLimiter.create(60);
        AtomicInteger commits = new AtomicInteger();
        List<Future<?>> writers = new ArrayList<>();

        try (ExecutorService pool = Executors.newFixedThreadPool(WRITERS);
                SubmittedCompaction job = submit(1)) {
            job.awaitGate();
            for (int i = 0; i < WRITERS; i++) {
                int writer = i;
                writers.add(pool.submit(() -> {
                    for (Random random = new Random(writer); job.isRunning(); commits.incrementAndGet()) {
                        pace.acquire();
                        switch (random.nextInt(4)) {
                            case 0 -> scans.upsert(50 * writer + random.nextInt(50));
                            case 1 -> scans.addAndDelete();
                            default -> scans.append(1);
                        }
                    }
                    return null;
                }));
            }
            await().atMost(Duration.ofMinutes(5))
                    .until(() -> commits.get() > 200 || writers.stream().anyMatch(Future::isDone));
            job.release();

            assertThat(job.awaitExit(0)).containsPattern("scans: done; \\d{3,} data files .* 0 conflicts");
        }

        for (Future<?> writer : writers) {
            writer.get();
        }
        scans.assertRowsMatchTheModel();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "3"})
    void aRowThatIsDeletedWhileItsFileIsRewrittenStaysDeleted(String format) throws Exception {
        ModelledTable scans = create("scans", 1, Map.of("format-version", format));
        scans.append(120);

        try (SubmittedCompaction job = submit(1)) {
            job.awaitGate();
            scans.delete(7);
            job.release();
            assertThat(job.awaitExit(0)).contains("scans: done", " 1 conflicts");
        }

        scans.assertRowsMatchTheModel();
        assertThat(ranking()).isEmpty();
    }

    @Test
    void aJobThatAnotherHasOvertakenDoublesNoRow() throws Exception {
        ModelledTable scans = create("scans", 2, Map.of());
        scans.append(120);

        try (SubmittedCompaction slow = submit(1)) {
            slow.awaitGate();
            assertThat(compact()).contains("120 data files into 2");
            slow.release();
            assertThat(slow.awaitExit(0)).contains("done; 0 data files", " 2 conflicts");
        }

        scans.assertRowsMatchTheModel();
    }

    @Test
    void aKilledJobKeepsWhatItLandedAndTheNextFinishes() throws Exception {
        ModelledTable scans = create("scans", 4, Map.of());
        scans.append(240);

        try (SubmittedCompaction killed = submit(3)) {
            killed.awaitGate();
            await().atMost(Duration.ofMinutes(5)).until(() -> scans.total("data-files") == 122);
        }
        scans.assertRowsMatchTheModel();
        compact();

        scans.assertRowsMatchTheModel();
        assertThat(scans.total("data-files")).isEqualTo(4);
    }

    @Test
    void deletesThatARollbackPutsBackInForceAreNotRemovedAsDangling() throws Exception {
        ModelledTable scans = create("scans", 1, Map.of());
        scans.append(101);
        for (int id = 1; id <= 100; id++) {
            scans.delete(id);
        }
        long inForce = scans.table.currentSnapshot().snapshotId();
        scans.table
                .newDelete()
                .deleteFromRowFilter(Expressions.greaterThan("id", 0))
                .commit();
        assertThat(scans.total("delete-files")).isEqualTo(100);

        try (SubmittedCompaction job = submit(1)) {
            job.awaitGate();
            scans.table.manageSnapshots().rollbackTo(inForce).commit();
            job.release();
            assertThat(job.awaitExit(0)).contains("scans: done", " 1 conflicts");
        }

        scans.assertRowsMatchTheModel();
        assertThat(scans.total("delete-files")).isZero();
    }
}
