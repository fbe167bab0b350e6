package io.waybill.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.collect.Maps;
import io.waybill.ledger.Messenger;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftStatus;
import io.waybill.protocol.Topology;
import io.waybill.server.http.Route;
import io.waybill.server.http.Threads;
import io.waybill.server.metrics.Rates.Second;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** The whole cluster at a glance, for the console and the CLI. It asks each node, and so works without a majority. */
public final class Overview {

    private static final byte[] AUTHENTICATES = {1};
    private static final Duration STORAGE_DOUBTED = Duration.ofSeconds(5);
    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
            // A newer node may say more during an upgrade.
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private final String self;
    private final boolean authenticates;
    private final Supplier<RaftStatus> raft;
    private final Supplier<Duration> storageSilence;
    private final Supplier<Optional<Duration>> archiveLag;
    private final Function<Member, URI> uriOf;
    private final Supplier<Topology> topology;
    private final Metrics metrics;
    private final Vitals vitals;
    private final Predicate<TableIdentifier> owns;
    private final Messenger messenger;
    private final PastRates past = new PastRates();

    /**
     * What one node says of itself.
     *
     * @param storageSilenceSeconds null while it reaches storage
     * @param latencies of the last minute. A node of 0.5.0 sends none, nor its principals and warehouses
     */
    record Report(
            String state,
            long term,
            long committed,
            long applied,
            @Nullable Double archiveLagSeconds,
            @Nullable Double storageSilenceSeconds,
            List<Second> seconds,
            @Nullable Latencies latencies,
            List<TableActivity> tables,
            Vitals.Reading vitals,
            List<StarvingWriter> starving,
            @Nullable List<Callers.Use> principals,
            @Nullable List<Callers.Use> warehouses) {
        Latencies lastMinute() {
            return latencies != null
                    ? latencies
                    : Latencies.estimate(seconds.subList(0, Math.min(Rates.MINUTE, seconds.size())));
        }
    }

    /** @param lag log positions behind the furthest node */
    record NodeView(
            String id,
            URI uri,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String zone,

            String role,
            String state,
            @Nullable Long term,
            @Nullable Long applied,
            @Nullable Long lag,
            @Nullable Double archiveLagSeconds,
            @Nullable Double storageSilenceSeconds,
            Vitals.@Nullable Reading vitals) {}

    /**
     * @param seconds newest first
     * @param latency of all commits that landed in the last minute
     */
    record View(
            List<NodeView> nodes,
            List<Second> seconds,
            Latencies.@Nullable Summary latency,
            List<TableActivity> tables,
            List<StarvingWriter> starving,
            List<Callers.Use> principals,
            List<Callers.Use> warehouses) {}

    public Overview(
            String self,
            boolean authenticates,
            Supplier<RaftStatus> raft,
            Supplier<Duration> storageSilence,
            Supplier<Optional<Duration>> archiveLag,
            Function<Member, URI> uriOf,
            Supplier<Topology> topology,
            Metrics metrics,
            Vitals vitals,
            Predicate<TableIdentifier> owns,
            Messenger messenger) {
        this.self = self;
        this.authenticates = authenticates;
        this.raft = raft;
        this.storageSilence = storageSilence;
        this.archiveLag = archiveLag;
        this.uriOf = uriOf;
        this.topology = topology;
        this.metrics = metrics;
        this.vitals = vitals;
        this.owns = owns;
        this.messenger = messenger;
        messenger.answer(
                Messenger.Kind.REPORT,
                asker -> CompletableFuture.supplyAsync(
                        () -> JSON.valueToTree(report(!authenticates || Arrays.equals(asker, AUTHENTICATES)))
                                .toString()
                                .getBytes(UTF_8),
                        Threads.VIRTUAL));
    }

    public Route route() {
        return Route.admin("GET /v1/admin/overview", _ -> JSON.valueToTree(view()));
    }

    /** @param withTables false for a node that lacks the secret, since it would show their names to anyone */
    private Report report(boolean withTables) {
        RaftStatus status = raft.get();
        // When no node reaches storage, all stay in service, but none can commit.
        Duration silence = storageSilence.get();
        boolean hasStorage = silence.compareTo(STORAGE_DOUBTED) < 0;
        return new Report(
                Objects.requireNonNullElse(status.problem(), hasStorage ? "ready" : "This node cannot reach storage"),
                status.term(),
                status.commitIndex(),
                status.appliedIndex(),
                archiveLag.get().map(lag -> lag.toMillis() / 1000.0).orElse(null),
                hasStorage ? null : silence.toMillis() / 1000.0,
                metrics.recentSeconds(),
                metrics.latencies(),
                withTables ? metrics.busiestTables() : List.of(),
                vitals.recent(),
                withTables ? starving() : List.of(),
                withTables ? metrics.callers().principals() : List.of(),
                withTables ? metrics.callers().warehouses() : List.of());
    }

    /** Once a table has another owner, this node cannot tell whether its writers have committed. */
    private List<StarvingWriter> starving() {
        return StarvingWriter.worst(metrics.starvingWriters().filter(it -> owns.test(it.route())));
    }

    private View view() {
        RaftStatus status = raft.get();
        Map<String, Report> reports = gather(status.roster().all());
        long furthest =
                reports.values().stream().mapToLong(Report::committed).max().orElse(0);
        Collection<List<Second>> seconds = past.update(
                status.roster().all().stream().map(Member::id).toList(),
                Maps.transformValues(reports, Report::seconds),
                System.nanoTime());
        return new View(
                status.roster().all().stream()
                        .map(member -> describe(member, status, reports.get(member.id()), furthest))
                        .toList(),
                IntStream.range(0, Rates.SECONDS_KEPT)
                        .mapToObj(age -> sum(seconds, age))
                        .toList(),
                Latencies.summarize(reports.values().stream().map(Report::lastMinute)),
                TableActivity.busiest(reports.values().stream().flatMap(report -> report.tables().stream())),
                StarvingWriter.worst(reports.values().stream().flatMap(report -> report.starving().stream())),
                top(reports.values(), Report::principals),
                top(reports.values(), Report::warehouses));
    }

    private static List<Callers.Use> top(
            Collection<Report> reports, Function<Report, @Nullable List<Callers.Use>> kind) {
        return Callers.Use.top(
                reports.stream().map(kind).filter(Objects::nonNull).flatMap(List::stream));
    }

    /** By id, the reports of those who answer promptly. */
    private Map<String, Report> gather(List<Member> members) {
        Map<String, Report> reports = new ConcurrentHashMap<>(Map.of(self, report(true)));
        CompletableFuture.allOf(members.stream()
                        .map(Member::id)
                        .filter(id -> !id.equals(self))
                        .map(id -> messenger
                                .ask(id, Messenger.Kind.REPORT, authenticates ? AUTHENTICATES : new byte[0])
                                .orTimeout(2, TimeUnit.SECONDS)
                                .thenAcceptAsync(body -> reports.put(id, read(body))))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .join();
        return reports;
    }

    private NodeView describe(Member member, RaftStatus status, @Nullable Report report, long furthest) {
        String seat = status.roster().voters().contains(member) ? "voter" : "non-voter";
        String role = member.id().equals(status.leader()) ? "leader" : seat;
        URI uri = uriOf.apply(member);
        String zone = topology.get().zones().get(member.id());
        if (report == null) {
            return new NodeView(member.id(), uri, zone, role, "unreachable", null, null, null, null, null, null);
        }
        long lag = Math.max(0, furthest - report.applied());
        return new NodeView(
                member.id(),
                uri,
                zone,
                role,
                report.state(),
                report.term(),
                report.applied(),
                lag,
                report.archiveLagSeconds(),
                report.storageSilenceSeconds(),
                report.vitals());
    }

    /** Seconds line up by age, since the nodes' clocks need not agree. */
    private static Second sum(Collection<List<Second>> nodes, int age) {
        return nodes.stream()
                .flatMap(seconds -> seconds.stream().skip(age).limit(1))
                .reduce(Second.IDLE, Second::plus);
    }

    static Report read(byte[] body) {
        try {
            return JSON.readValue(body, Report.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
