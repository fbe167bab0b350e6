package io.waybill.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.owner.Stages;
import io.waybill.catalog.owner.Stages.Stage;
import io.waybill.protocol.Headers;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.api.Service;
import io.waybill.server.http.Route;
import io.waybill.server.http.Route.Access;
import io.waybill.server.scheduler.Bound;
import io.waybill.server.scheduler.Scheduler;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watches requests pass, from outside the catalog. No label names a table or a writer, so the series stay few. */
public final class Metrics implements AutoCloseable {
    public static final String SERVER_TIMING = "Server-Timing";
    private static final Duration[] BUCKETS = LongStream.of(
                    2, 5, 10, 20, 50, 100, 150, 250, 500, 1000, 3000, 10_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private static final Map<Stage, String> STAGE_LABELS =
            Maps.immutableEnumMap(Maps.toMap(EnumSet.allOf(Stage.class), Metrics::label));

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<Kind, Timer> requests = new ConcurrentHashMap<>();
    private final Timer waits = timer(
                    "waybill.writer.wait", "From a writer's first attempt to its commit, through any conflicts")
            .register(registry);
    private final Map<Stage, Timer> stages = Maps.toMap(
            EnumSet.allOf(Stage.class),
            stage -> timer("waybill.commit.stage", "A commit's time in each stage, at its table's owner")
                    .tag("stage", label(stage))
                    .register(registry));
    private final Costs costs = new Costs(registry);
    private final Callers callers = new Callers();
    private final Rates rates = new Rates();
    /** The registry holds a counter's source only weakly. */
    private final List<LongSupplier> sources = new CopyOnWriteArrayList<>();

    private final HotTables hotTables = new HotTables();
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("metrics").daemon().factory());

    private record Kind(Operation operation, Ending outcome) {}

    public Metrics() {
        // A rate over a series that first appears with the trouble would miss its beginning.
        for (Ending outcome : Ending.values()) {
            Ending.COMMITS.forEach(operation -> timerOf(new Kind(operation, outcome)));
        }
        var _ = clock.scheduleAtFixedRate(() -> rates.endSecond(stageTimes()), 1, 1, SECONDS);
        var _ = clock.scheduleAtFixedRate(hotTables::endSlice, 1, HotTables.SLICE_SECONDS, SECONDS);
    }

    public static boolean isCommit(Request request) {
        return Ending.COMMITS.contains(request.operation());
    }

    public Costs costs() {
        return costs;
    }

    public Callers callers() {
        return callers;
    }

    /** @param nameOf gives a warehouse's name, or null if there is no such */
    public void watchCallers(Scheduler scheduler, Function<WarehouseId, @Nullable String> nameOf) {
        watch(callers);
        for (Bound bound : Bound.values()) {
            FunctionCounter.builder(
                            "waybill.held.seconds",
                            scheduler,
                            held -> held.timeHeldBy(bound).toNanos() / 1e9)
                    .description("How long requests have waited to start, by what held the line")
                    .tag("bound", label(bound))
                    .register(registry);
        }
        long pause = Callers.SLICE.toSeconds();
        var _ = clock.scheduleAtFixedRate(
                () -> callers.endSlice(scheduler.usage().join(), nameOf), pause, pause, SECONDS);
    }

    public void watch(MeterBinder gauges) {
        gauges.bindTo(registry);
    }

    public void watch(Vitals vitals) {
        var _ = clock.scheduleAtFixedRate(vitals::sample, 1, 1, SECONDS);
    }

    /** Counts a reply as it leaves, so that those to requests which never reached the catalog count too. */
    public void countReply(int status) {
        rates.countReply(status);
    }

    /** @param to clients, storage or nodes */
    public void watchBytesSent(String to, LongSupplier bytes) {
        sources.add(bytes);
        FunctionCounter.builder("waybill.sent.bytes", bytes, LongSupplier::getAsLong)
                .description("Bytes that this node has sent")
                .tag("to", to)
                .register(registry);
    }

    /** @param use working or buffered, as in the settings that limit them */
    public void watchMemory(String use, Supplier<Number> bytes) {
        Gauge.builder("waybill.reserved.bytes", bytes)
                .description("Memory that requests hold")
                .tag("use", use)
                .register(registry);
    }

    /** Wraps the way in from clients, so that times include forwarding and waiting out an election. */
    public Service atEntry(Service router) {
        return request -> {
            long start = System.nanoTime();
            return router.handle(request).thenApply(reply -> {
                long took = System.nanoTime() - start;
                Ending outcome = Ending.of(reply);
                timerOf(new Kind(request.operation(), outcome)).record(took, NANOSECONDS);
                if (isCommit(request)) {
                    rates.record(outcome, took);
                }
                if (reply.headers().containsKey(Headers.OWNER)) {
                    costs.forwarded(request.operation());
                }
                if (reply.headers().containsKey(SERVER_TIMING)) {
                    rates.recordAnswer(took);
                }
                return reply;
            });
        };
    }

    /** Wraps this node's catalog. A table's owner sees all of a writer's attempts, whichever nodes they came through. */
    public Function<Request, Reply> atOwner(Function<Request, Reply> untimed) {
        Function<Request, Reply> catalog = request -> {
            Reply reply = costs.charge(request.operation(), () -> untimed.apply(request));
            return request.operation().mutates() ? withStages(reply) : reply;
        };
        return request -> {
            if (request.relayed() || !isCommit(request)) {
                return catalog.apply(request);
            }
            long start = System.nanoTime();
            Reply reply = catalog.apply(request);
            Ending outcome = Ending.of(reply);
            if (HotTables.counts(outcome, reply.status())) {
                long waited = hotTables.record(request, outcome, start, System.nanoTime());
                if (outcome == Ending.OK) {
                    waits.record(waited, NANOSECONDS);
                }
            }
            return reply;
        };
    }

    public Route route() {
        Map<String, String> headers = Map.of("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
        return Route.of(
                "GET /metrics",
                Access.READER,
                _ -> new Reply(200, headers, registry.scrape().getBytes(UTF_8), false));
    }

    @Override
    public void close() {
        clock.shutdownNow();
        registry.close();
    }

    List<Rates.Second> recentSeconds() {
        return rates.recent();
    }

    Latencies latencies() {
        return rates.lastMinute();
    }

    List<TableActivity> busiestTables() {
        return hotTables.lastMinute();
    }

    Stream<StarvingWriter> starvingWriters() {
        return hotTables.starving(System.nanoTime());
    }

    private Rates.StageTimes stageTimes() {
        Map<String, Long> micros = new HashMap<>();
        stages.forEach((stage, timer) -> micros.put(label(stage), (long) timer.totalTime(MICROSECONDS)));
        return new Rates.StageTimes(requireNonNull(stages.get(Stage.REPLY)).count(), micros);
    }

    /** Records the stages of a commit that went through this node's pipeline, and shows them to its client. */
    private Reply withStages(Reply reply) {
        Stages watch = Stages.current();
        watch.end(Stage.REPLY);
        Map<Stage, Long> nanos = watch.nanos();
        if (!nanos.containsKey(Stage.FETCH)) {
            return reply;
        }
        StringJoiner header = new StringJoiner(", ");
        nanos.forEach((stage, took) -> {
            requireNonNull(stages.get(stage)).record(took, NANOSECONDS);
            header.add(STAGE_LABELS.get(stage) + ";dur=" + took / 1_000_000 + "." + took / 100_000 % 10);
        });
        return reply.with(SERVER_TIMING, header);
    }

    private Timer timerOf(Kind kind) {
        return requests.computeIfAbsent(
                kind,
                _ -> timer("waybill.requests", "Requests from clients")
                        .tags("operation", label(kind.operation()), "outcome", label(kind.outcome()))
                        .register(registry));
    }

    private static Timer.Builder timer(String name, String description) {
        return Timer.builder(name).description(description).serviceLevelObjectives(BUCKETS);
    }

    static String label(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
