package io.waybill.upkeep;

import com.google.common.collect.Comparators;
import io.waybill.client.TableUpkeep;
import io.waybill.client.WaybillCatalog;
import io.waybill.upkeep.Visit.Outcome;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** One table that the catalog has ranked: when it is to be visited next, and what its earlier visits have learnt. */
final class Errand {
    private static final Duration SHORTEST_REST = Duration.ofSeconds(5);
    private static final Duration LONGEST_REST = Duration.ofMinutes(10);

    private final WaybillCatalog catalog;
    private final TableIdentifier name;
    private final Consumer<String> report;
    private final Map<String, String> spurned = new ConcurrentHashMap<>();
    private Duration preparation = Duration.ofSeconds(10);
    private Duration rest = SHORTEST_REST;

    private volatile long dueNanos = System.nanoTime();
    private volatile boolean isFinished;
    private volatile boolean hasFailed;

    Errand(WaybillCatalog catalog, TableIdentifier name, Consumer<String> report) {
        this.catalog = catalog;
        this.name = name;
        this.report = report;
    }

    /** The longest overdue goes first, so no table keeps the others waiting. */
    long dueNanos() {
        return dueNanos;
    }

    /** Whether the last visit left nothing that another could do at once. */
    boolean isFinished() {
        return isFinished;
    }

    boolean hasFailed() {
        return hasFailed;
    }

    /** @param longestPause it begins no round on a table that is paused for longer */
    void run(String worker, Resources resources, Duration longestPause) throws InterruptedException {
        isFinished = true;
        Duration pause = rest;
        try {
            pause = visit(worker, resources, longestPause);
        } catch (NoSuchTableException _) {
            report.accept("gone");
        } catch (RuntimeException e) {
            hasFailed = true;
            pause = restLonger();
            report.accept("failed; " + e);
        } finally {
            dueNanos = System.nanoTime() + pause.toNanos();
        }
    }

    /** Returns how long the table is to be left. */
    private Duration visit(String worker, Resources resources, Duration longestPause) throws InterruptedException {
        TableUpkeep table = catalog.upkeep(name);
        TableUpkeep.Lease terms = table.lease(worker, "planning", null);
        if (terms == null || terms.waitsFor() == TableUpkeep.Wait.WORKER) {
            return SHORTEST_REST;
        }
        Duration early = terms.spacing().minus(preparation);
        boolean isPaused = terms.pause().compareTo(longestPause) > 0;
        if (early.isPositive() || isPaused) {
            table.release(worker, null);
            isFinished = isPaused;
            return early.isPositive() ? Comparators.min(early, SHORTEST_REST.multipliedBy(3)) : SHORTEST_REST;
        }
        HeldLease lease = new HeldLease(table, worker, report);
        Visit visit = new Visit(() -> catalog.table(name), lease, terms, resources, spurned);
        Outcome outcome;
        try {
            outcome = visit.run();
        } finally {
            lease.release(visit.report());
        }
        TableUpkeep.Run run = visit.report();
        if (run != null) {
            report.accept(run.outcome() + "; " + run.detail());
        }
        hasFailed = outcome == Outcome.FAILED;
        if (!visit.hasLanded()) {
            return restLonger();
        }
        preparation = visit.preparation().plusSeconds(1);
        rest = SHORTEST_REST;
        // An erasure is found complete by the look after its last rewrite.
        isFinished = outcome != Outcome.MORE && terms.eraseThrough() < 0;
        return Duration.ZERO;
    }

    private Duration restLonger() {
        Duration now = rest;
        rest = Comparators.min(rest.multipliedBy(2), LONGEST_REST);
        return now;
    }
}
