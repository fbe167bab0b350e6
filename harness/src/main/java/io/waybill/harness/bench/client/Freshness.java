package io.waybill.harness.bench.client;

import io.waybill.harness.bench.log.Breach;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.workload.Layout;
import java.util.concurrent.atomic.AtomicLongArray;

/** Checks that no load shows a table older than anything this process had been told before the load began. */
public final class Freshness {
    private final Layout layout;
    private final Findings breaches;
    private final AtomicLongArray known;

    public Freshness(Layout layout, Findings breaches) {
        this.layout = layout;
        this.breaches = breaches;
        this.known = new AtomicLongArray(layout.size());
    }

    long known(int table) {
        return known.get(table);
    }

    void check(int table, long knownBefore, long shown) {
        if (shown < knownBefore) {
            breaches.add(Breach.STALE_LOAD, layout.name(table) + " showed sequence " + shown + " after " + knownBefore);
        }
        learn(table, shown);
    }

    void learn(int table, long sequence) {
        known.accumulateAndGet(table, sequence, Math::max);
    }
}
