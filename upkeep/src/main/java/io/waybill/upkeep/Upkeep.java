package io.waybill.upkeep;

import com.google.common.collect.Comparators;
import com.sun.net.httpserver.HttpServer;
import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Compacts the tables that ask for upkeep, whenever the catalog finds that they need it. It keeps no state, and each of its
 * commits leaves the rows as they are, so it may be killed at any moment. Any number may run at once.
 */
public final class Upkeep implements AutoCloseable {
    /** Most of them only wait, for a thread that rewrites or for their turn. */
    private static final int MAX_VISITS = 128;

    private static final Duration SHORTEST_RANKING_PAUSE = Duration.ofSeconds(3);
    private static final Duration LONGEST_RANKING_PAUSE = Duration.ofMinutes(5);

    /** A ranking reads a row of every table, so a large catalog is asked seldom. */
    private static final int PAUSE_PER_RANKING = 100;

    /** That of a statement in Waybill's client. A round that is ready can commit between two such, however short the gap. */
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(15);

    private static final Duration TICK = Duration.ofMillis(500);

    /**
     * @param client the properties of Waybill's Java client. Unless they name a warehouse, all are visited
     * @param namespace only tables in or below it are visited
     * @param threads how many groups are rewritten at once, or 0 for as many as the cores and the heap allow
     */
    public record Settings(
            Supplier<WaybillCatalog.Builder> builders, Map<String, String> client, Namespace namespace, int threads) {}

    private final Consumer<String> report;
    private final String worker;
    private final Agenda agenda;
    private final Resources resources;

    private final Map<Errand, Thread> running = new ConcurrentHashMap<>();
    private final Semaphore ends = new Semaphore(0);
    private long lastRankingNanos;
    private @Nullable HttpServer metrics;

    /** @param report takes a line for each visit, from any thread */
    public Upkeep(Settings settings, String host, Consumer<String> report) {
        this.report = report;
        this.worker = host + "/" + UUID.randomUUID().toString().substring(0, 8);
        this.agenda = new Agenda(settings, report);
        this.resources = new Resources(Runtime.getRuntime().maxMemory(), settings.threads);
        resources.meters.gauge("tables.in.hand", running::size);
        resources.meters.gauge(
                "longest.run.seconds",
                () -> running.keySet().stream()
                        .mapToLong(errand -> errand.overdue().toSeconds())
                        .max()
                        .orElse(0));
    }

    /** Serves {@code /metrics} until it is closed. */
    public void serveMetrics(InetSocketAddress address) throws IOException {
        metrics = resources.meters.serve(address);
    }

    /** Works until its thread is interrupted. */
    public void run() throws InterruptedException {
        report.accept("Upkeep runs as %s, with %d threads.".formatted(worker, resources.threads));
        for (long nextRanking = System.nanoTime(); ; ) {
            long start = System.nanoTime();
            if (start - nextRanking >= 0) {
                nextRanking = start + tryRanking().toNanos();
            }
            startVisits(agenda.errands(), LONGEST_PAUSE);
        }
    }

    /** Compacts the tables that need it now, and returns whether none of them failed. */
    public boolean runOnce() throws InterruptedException {
        boolean isWhole = agenda.rank(running::containsKey);
        List<Errand> errands = agenda.errands();
        report.accept("Tables to compact: %d.".formatted(errands.size()));
        while (!running.isEmpty() || !errands.stream().allMatch(Errand::isFinished)) {
            startVisits(errands.stream().filter(it -> !it.isFinished()).toList(), Duration.ZERO);
        }
        return isWhole && errands.stream().noneMatch(Errand::hasFailed);
    }

    @Override
    public void close() throws IOException {
        running.values().forEach(Thread::interrupt);
        if (metrics != null) {
            metrics.stop(0);
        }
        resources.close();
        agenda.close();
    }

    /** Returns the pause until the next. */
    private Duration tryRanking() {
        long start = System.nanoTime();
        try {
            var _ = agenda.rank(errand -> running.containsKey(errand) || errand.isBusy());
        } catch (RuntimeException e) {
            report.accept("The catalog gave no ranking. " + e.getMessage());
            return SHORTEST_RANKING_PAUSE.multipliedBy(5);
        }
        // One slow answer, as from a cold start or an election, says nothing of the catalog's size.
        long nanos = System.nanoTime() - start;
        Duration pause = Duration.ofNanos(Math.min(nanos, lastRankingNanos)).multipliedBy(PAUSE_PER_RANKING);
        lastRankingNanos = nanos;
        return Comparators.min(Comparators.max(pause, SHORTEST_RANKING_PAUSE), LONGEST_RANKING_PAUSE);
    }

    /** Starts the visits that are due, and waits a moment or until one ends. */
    private void startVisits(Collection<Errand> candidates, Duration longestPause) throws InterruptedException {
        long now = System.nanoTime();
        candidates.stream()
                .filter(errand -> !running.containsKey(errand) && now - errand.dueNanos() >= 0)
                .sorted(Comparator.comparingLong(errand -> errand.dueNanos() - now))
                .limit(MAX_VISITS - running.size())
                .forEach(errand -> start(errand, longestPause));
        if (ends.tryAcquire(TICK.toMillis(), TimeUnit.MILLISECONDS)) {
            ends.drainPermits();
        }
    }

    private void start(Errand errand, Duration longestPause) {
        Thread thread = Thread.ofPlatform().name("visit").daemon().unstarted(() -> {
            try {
                errand.run(worker, resources, longestPause);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                running.remove(errand);
                ends.release();
            }
        });
        running.put(errand, thread);
        thread.start();
    }
}
