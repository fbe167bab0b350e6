package io.waybill.server.metrics;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.waybill.catalog.Request;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.api.Service;
import io.waybill.server.scheduler.Usage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who has asked how much of this node in the last minute, by principal and by warehouse. */
public final class Callers implements MeterBinder {
    /** Between two calls of {@link #endSlice}. */
    public static final Duration SLICE = Duration.ofSeconds(2);

    private static final int SLICES = 30;

    /** Of each kind, in a node's report and in the cluster's. */
    private static final int MOST_SHOWN = 100;

    /** Each is a series. */
    private static final int MOST_IN_METRICS = 10;

    /**
     * A principal's or a warehouse's use, each second on average.
     *
     * @param name empty for the one principal of a cluster without authentication
     * @param requests those that the node received from clients
     * @param overloaded those of them that got 429 for any cause but a quota
     * @param cores the scheduler's estimate, which it keeps only for principals
     */
    public record Use(String name, double requests, double overloaded, double overQuota, double cores, double bytes) {
        Use plus(Use other) {
            return new Use(
                    name,
                    requests + other.requests,
                    overloaded + other.overloaded,
                    overQuota + other.overQuota,
                    cores + other.cores,
                    bytes + other.bytes);
        }

        Use times(double factor) {
            return new Use(
                    name, requests * factor, overloaded * factor, overQuota * factor, cores * factor, bytes * factor);
        }

        /** Adds up those of each name, and gives the costliest first. */
        static List<Use> top(Stream<Use> uses) {
            return uses.collect(Collectors.toMap(Use::name, use -> use, Use::plus)).values().stream()
                    .sorted(Comparator.comparingDouble(Use::cores)
                            .thenComparingDouble(Use::requests)
                            .reversed())
                    .limit(MOST_SHOWN)
                    .toList();
        }
    }

    private record Who(WarehouseId warehouse, String principal) {}

    private static final class Counts {
        final LongAdder requests = new LongAdder();
        final LongAdder refused = new LongAdder();
        final LongAdder overQuota = new LongAdder();

        Use as(String name) {
            return new Use(name, requests.sum(), Math.max(0, refused.sum() - overQuota.sum()), overQuota.sum(), 0, 0);
        }
    }

    private record Slice(List<Use> principals, List<Use> warehouses) {}

    private final Queue<Slice> slices = EvictingQueue.create(SLICES);
    private final LongAdder overQuota = new LongAdder();

    /** A request that races with the end of a slice may go uncounted. */
    private volatile Map<Who, Counts> counts = new ConcurrentHashMap<>();

    private Map<String, Usage> usageSeen = Map.of();
    private @Nullable MultiGauge cores;

    /** Wraps the way in from clients. */
    public Service atEntry(Service next) {
        return request -> next.handle(request).thenApply(reply -> {
            Counts its = countsOf(request);
            its.requests.increment();
            its.refused.add(reply.status() == Problem.OVERLOADED.status() ? 1 : 0);
            return reply;
        });
    }

    public void countOverQuota(Request request) {
        countsOf(request).overQuota.increment();
        overQuota.increment();
    }

    /** @param nameOf gives a warehouse's name, or null if there is no such */
    public synchronized void endSlice(List<Usage> usage, Function<WarehouseId, @Nullable String> nameOf) {
        Map<Who, Counts> ended = counts;
        counts = new ConcurrentHashMap<>();
        List<Use> principals = new ArrayList<>();
        List<Use> warehouses = new ArrayList<>();
        ended.forEach((who, its) -> {
            principals.add(its.as(who.principal()));
            Optional.ofNullable(nameOf.apply(who.warehouse())).map(its::as).ifPresent(warehouses::add);
        });
        usage.stream().map(this::sinceLastSlice).filter(use -> use.cores() > 0).forEach(principals::add);
        usageSeen = Maps.uniqueIndex(usage, Usage::principal);
        slices.add(new Slice(Use.top(principals.stream()), Use.top(warehouses.stream())));
        if (cores != null) {
            cores.register(
                    principals().stream()
                            .limit(MOST_IN_METRICS)
                            .map(use -> MultiGauge.Row.of(Tags.of("principal", use.name()), use.cores()))
                            .toList(),
                    true);
        }
    }

    @Override
    public synchronized void bindTo(MeterRegistry registry) {
        cores = MultiGauge.builder("waybill.principal.cores")
                .description(
                        "The estimated cores that each of this node's ten costliest principals took in the last minute")
                .register(registry);
        FunctionCounter.builder("waybill.over.quota", overQuota, LongAdder::sum)
                .description("Requests that were refused for a quota of requests")
                .register(registry);
    }

    List<Use> principals() {
        return lastMinute(Slice::principals);
    }

    List<Use> warehouses() {
        return lastMinute(Slice::warehouses);
    }

    private synchronized List<Use> lastMinute(Function<Slice, List<Use>> kind) {
        double seconds = slices.size() * SLICE.toSeconds();
        return Use.top(
                slices.stream().flatMap(slice -> kind.apply(slice).stream()).map(use -> use.times(1 / seconds)));
    }

    /** The scheduler counts from 0 again for a principal that it had forgotten. */
    private Use sinceLastSlice(Usage now) {
        Usage seen = usageSeen.get(now.principal());
        Usage before = seen != null && seen.costNanos() <= now.costNanos() ? seen : new Usage("", 0, 0, 0, 0);
        return new Use(
                now.principal(), 0, 0, 0, (now.costNanos() - before.costNanos()) / 1e9, now.bytes() - before.bytes());
    }

    private Counts countsOf(Request request) {
        return counts.computeIfAbsent(
                new Who(request.warehouse(), request.caller().principal().name()), _ -> new Counts());
    }
}
