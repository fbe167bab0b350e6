package io.waybill.server.metrics;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.waybill.catalog.health.HealthScan;
import io.waybill.catalog.health.Ranking;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Finding;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The health of all tables by finding, as of the node's last {@link #refresh}, so that a scrape waits for nothing. Until
 * the first, the values are NaN, since 0 would say that all is well.
 */
public final class HealthGauges implements MeterBinder {
    private static final Logger LOG = LoggerFactory.getLogger(HealthGauges.class);
    private static final List<Finding> FINDINGS = List.of(Finding.values());
    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final int PAUSE_PER_WORK = 50;
    private static final Duration NOTABLE_DELAY = Duration.ofMillis(10);

    /** Histories grow fastest in an overload, so even one of hours must not silence the alerts. */
    private static final int MOST_PAUSES = 30;

    private final Supplier<Stream<HealthScan>> scans;
    private volatile Map<Finding, Number> tables = Map.of();
    private volatile Map<Finding, Number> worstScores = Map.of();

    /** @param scans one for each warehouse */
    public HealthGauges(Supplier<Stream<HealthScan>> scans) {
        this.scans = scans;
    }

    /** Comes before each few hundred tables of a refresh. It spreads the work out, and holds it while commits wait for cores. */
    public static void giveWay(Supplier<Duration> commitDelay) {
        int pauses = 0;
        do {
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        } while (++pauses < MOST_PAUSES && commitDelay.get().compareTo(NOTABLE_DELAY) > 0);
    }

    /**
     * The same for the warehouses after the first, which may be many and small. It waits in proportion to the work since its last
     * wait, so a warehouse of two tables costs no pause of seconds.
     */
    public static Runnable giveWayInProportion(Supplier<Duration> commitDelay) {
        Stopwatch working = Stopwatch.createStarted();
        return () -> {
            Duration owed = working.elapsed().multipliedBy(PAUSE_PER_WORK);
            if (owed.compareTo(PAUSE) >= 0) {
                giveWay(commitDelay);
                working.reset().start();
            }
        };
    }

    public void refresh() {
        try {
            Ranking ranking = new Ranking(scans.get()
                    .flatMap(scan -> scan.rankInBackground().tables().stream())
                    .toList());
            tables = Maps.toMap(FINDINGS, ranking::count);
            worstScores = Maps.toMap(FINDINGS, ranking::worstScore);
        } catch (UnavailableException e) {
            LOG.debug("The tables' health is left for the next pass", e);
        }
    }

    /** Null before the first refresh. */
    public @Nullable Number tablesWith(Finding finding) {
        return tables.get(finding);
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        for (Finding finding : FINDINGS) {
            Gauge.builder("waybill.health.tables", () -> tables.getOrDefault(finding, Double.NaN))
                    .description("Tables that have this finding")
                    .tag("finding", finding.label())
                    .register(registry);
            Gauge.builder("waybill.health.worst.score", () -> worstScores.getOrDefault(finding, Double.NaN))
                    .description("How many times this finding's threshold the worst table has reached, or 0")
                    .tag("finding", finding.label())
                    .register(registry);
        }
    }
}
