package io.waybill.client.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Ownership;
import io.waybill.protocol.Problem;
import io.waybill.protocol.Topology;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which nodes serve, by asking them for {@code /v1/nodes}. That question tells a failed node from a busy one,
 * which a timeout cannot: calls leave the first quickly, and add no load to the second.
 */
public final class Nodes {
    private static final Logger LOG = LoggerFactory.getLogger(Nodes.class);
    private static final Duration WATCH_EVERY = Duration.ofMillis(100);
    /** Longer than most calls take on slow storage, and shorter than the cluster takes to give a node up. */
    private static final Duration FIRST_WATCH = Duration.ofMillis(300);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration REFRESH_EVERY = Duration.ofSeconds(1);
    private static final Executor PROBES = Executors.newCachedThreadPool(Nodes::daemon);
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(1, Nodes::daemon);

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private record Probe(long startNanos, CompletableFuture<Boolean> serves) {
        boolean isOld() {
            return serves.isDone() && System.nanoTime() - startNanos > WATCH_EVERY.toNanos();
        }
    }

    private final List<URI> seeds;
    private final String zone;
    private final Transport transport;
    private final Map<URI, Probe> probes = new ConcurrentHashMap<>();
    private final Set<URI> failed = ConcurrentHashMap.newKeySet();
    private final Map<URI, Pulse> pulses = new ConcurrentHashMap<>();
    private final AtomicLong refreshAtNanos = new AtomicLong(System.nanoTime());
    private final Map<URI, String> clustersOfSeeds = new HashMap<>();
    private volatile @Nullable String cluster;
    private volatile Map<String, URI> live = Map.of();
    private volatile Topology topology = Topology.UNKNOWN;
    private volatile Set<URI> givenUp = Set.of();
    private volatile Map<String, Integer> weights = Map.of();
    private volatile Map<String, String> credentials = Map.of();

    public Nodes(List<URI> seeds, Transport transport) {
        this(seeds, "", transport);
    }

    /** @param zone where this process runs, or empty if that is not known */
    public Nodes(List<URI> seeds, String zone, Transport transport) {
        this.zone = zone;
        this.seeds = List.copyOf(seeds);
        this.transport = transport;
    }

    public List<URI> seeds() {
        return seeds;
    }

    /** An address can pass to another cluster, such as a restore drill, so a call says which it means. */
    Call addressed(Call call) {
        String known = cluster;
        return known == null ? call : call.with(Map.of(Headers.CLUSTER, known));
    }

    /** The table's owner, or without a table a node that serves, in our zone if possible; not {@code other}, if there is a choice. */
    URI pick(@Nullable TableIdentifier table, @Nullable URI other) {
        return choose(
                other,
                ids -> table != null
                        ? topology.ownerOf(table, ids, this::weight)
                        : byLot(topology.nearest(zone, ids, this::weight)));
    }

    /** Applies a rule to the ids of the nodes that serve. If there are none, any address may do. */
    private URI choose(@Nullable URI other, Function<Collection<String>, String> rule) {
        Map<String, URI> usable = live;
        if (other != null || !failed.isEmpty()) {
            usable = new HashMap<>(usable);
            usable.values().removeIf(node -> node.equals(other) || failed.contains(node));
        }
        if (usable.isEmpty()) {
            List<URI> known = Stream.concat(seeds.stream(), live.values().stream())
                    .filter(node -> !node.equals(other))
                    .toList();
            List<URI> hopeful =
                    known.stream().filter(node -> !failed.contains(node)).toList();
            return anyOf(!hopeful.isEmpty() ? hopeful : !known.isEmpty() ? known : seeds);
        }
        return usable.getOrDefault(rule.apply(usable.keySet()), seeds.get(0));
    }

    /** The owner of a random name, so that each node's chance follows its weight. */
    private String byLot(Collection<String> ids) {
        TableIdentifier name =
                TableIdentifier.of("t" + ThreadLocalRandom.current().nextInt());
        return Ownership.ownerOf(name, ids, this::weight);
    }

    /**
     * Completes {@code abandoned} once this node has stopped serving and another serves. Cancel the result when the
     * attempt ends. Probes borrow the attempt's token, so an idle client sends nothing.
     */
    Future<?> watch(URI node, Call call, CompletableFuture<Void> abandoned) {
        String authorization = call.headers().get("Authorization");
        // A probe with what a login sends would be refused, and use up the one that a client gets before it idles.
        if (!call.asksForToken()) {
            boolean firstToken = authorization != null && credentials.isEmpty();
            credentials = authorization == null ? Map.of() : Map.of("Authorization", authorization);
            if (firstToken && live.isEmpty()) {
                // A probe that went out during the login had no token, and must not stand in for this one.
                probes.remove(node);
                refreshAtNanos.set(System.nanoTime());
            }
            if (live.isEmpty() || !failed.isEmpty()) {
                refreshIfDue(node);
            }
        }
        Runnable check = () -> {
            var unused = isBetterLeft(node).thenAccept(leave -> {
                if (leave) {
                    abandoned.complete(null);
                }
            });
        };
        return TIMER.scheduleWithFixedDelay(check, FIRST_WATCH.toMillis(), WATCH_EVERY.toMillis(), MILLISECONDS);
    }

    /** Any answer but a failure shows that the node serves, and a forwarded or refused call that the tables may have moved. */
    void answered(URI node, Answer answer, long sentNanos) {
        if (answer.status() < 500) {
            pulseOf(node).answeredCall(sentNanos, System.nanoTime());
        }
        if (answer.header(Headers.OWNER) != null || answer.status() == Problem.OVERLOADED.status()) {
            refreshIfDue(node);
        }
    }

    /** Looks into a node that gave no answer. */
    void suspect(URI node) {
        var unused = serves(node);
    }

    /** A flooded node is slow to answer probes too, and leaving it would add to the flood. So its peers are asked, in every zone, since ours may be the one that has failed. */
    private CompletableFuture<Boolean> isBetterLeft(URI node) {
        if (!pulseOf(node).isSilent(System.nanoTime())) {
            return completedFuture(false);
        }
        return serves(node)
                .copy()
                .completeOnTimeout(false, WATCH_EVERY.toMillis(), MILLISECONDS)
                .thenCompose(serves -> serves ? completedFuture(false) : serves(choose(node, this::byLot)))
                .thenApply(anotherServes -> anotherServes && (failed.contains(node) || givenUp.contains(node)));
    }

    private Pulse pulseOf(URI node) {
        return pulses.computeIfAbsent(node, key -> new Pulse(System.nanoTime()));
    }

    private int weight(String id) {
        return weights.getOrDefault(id, Ownership.FULL_WEIGHT);
    }

    private void refreshIfDue(URI node) {
        long due = refreshAtNanos.get();
        long now = System.nanoTime();
        if (now - due >= 0 && refreshAtNanos.compareAndSet(due, now + REFRESH_EVERY.toNanos())) {
            suspect(node);
            failed.forEach(this::suspect);
        }
    }

    /** However many calls wait on a node, it gets one probe at a time. */
    private CompletableFuture<Boolean> serves(URI node) {
        Probe latest = probes.compute(
                node,
                (key, last) -> last == null || last.isOld()
                        ? new Probe(System.nanoTime(), CompletableFuture.supplyAsync(() -> probe(node), PROBES))
                        : last);
        return latest.serves();
    }

    private boolean probe(URI node) {
        var late = new CompletableFuture<Void>().completeOnTimeout(null, PROBE_TIMEOUT.toMillis(), MILLISECONDS);
        boolean serves = false;
        try {
            Call call = Call.get("v1/nodes", null).with(credentials);
            Answer answer = transport.send(new Attempt(node, call, PROBE_TIMEOUT, late));
            if (Sender.refusesToken(answer) && cluster != null) {
                // No login gets through to another cluster, but it names itself when it turns a call away.
                answer = transport.send(new Attempt(node, addressed(call), PROBE_TIMEOUT, late));
            }
            String named = answer.header(Headers.CLUSTER);
            serves = answer.isSuccess()
                    ? learn(node, answer.json())
                    : named != null ? isOurs(node, named) : answer.status() < 500;
        } catch (IOException | RuntimeException e) {
            LOG.debug("No answer from {}", node, e);
        }
        if (serves) {
            pulseOf(node).answeredProbe(System.nanoTime());
        }
        if (serves ? failed.remove(node) : failed.add(node)) {
            LOG.info("Catalog node {} {}", node, serves ? "serves again" : "does not serve");
        }
        return serves;
    }

    /**
     * A node without a leader may be in a minority, and one that knows of no node with any weight has just woken from a
     * pause. Their views of the others are ignored.
     */
    private synchronized boolean learn(URI from, JsonNode view) {
        if (!view.hasNonNull("leader") || !isOurs(from, view.path("cluster").textValue())) {
            return false;
        }
        Map<String, URI> members = new HashMap<>();
        Map<String, Integer> asked = new HashMap<>();
        Set<URI> others = new HashSet<>();
        Map<String, String> zones = new HashMap<>();
        for (JsonNode node : view.path("nodes")) {
            URI uri = URI.create(RESTUtil.stripTrailingSlash(node.path("uri").asText()));
            if (node.hasNonNull("zone")) {
                zones.put(node.path("id").asText(), node.path("zone").asText());
            }
            if (node.path("live").asBoolean()) {
                members.put(node.path("id").asText(), uri);
                asked.put(node.path("id").asText(), node.path("weight").asInt(Ownership.FULL_WEIGHT));
            } else {
                others.add(uri);
            }
        }
        if (!asked.isEmpty() && Collections.max(asked.values()) == 0) {
            return false;
        }
        topology = new Topology(Set.copyOf(view.path("nodes").findValuesAsText("id")), zones);
        givenUp = others;
        live = members;
        weights = asked;
        // A node that the cluster has given up on is probed again only once it is listed again.
        failed.removeIf(node -> !seeds.contains(node) && !members.containsValue(node));
        return true;
    }

    /** A restored cluster has a new id. It is taken for ours once most of the configured addresses lead to it. */
    private synchronized boolean isOurs(URI node, @Nullable String id) {
        if (id == null) {
            return true;
        }
        if (seeds.contains(node)) {
            clustersOfSeeds.put(node, id);
        }
        if (cluster == null
                || 2 * Collections.frequency(clustersOfSeeds.values(), id)
                        > Set.copyOf(seeds).size()) {
            cluster = id;
        }
        return id.equals(cluster);
    }

    private static URI anyOf(List<URI> nodes) {
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }

    private static Thread daemon(Runnable task) {
        Thread thread = new Thread(task, "waybill-nodes");
        thread.setDaemon(true);
        return thread;
    }
}
