package io.waybill.harness.bench.client;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.internal.VertxInternal;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays the load balancer behind a stock client's one address: a worker stays with its own node while that is ready
 * and prompt, by the checks of deploy/haproxy.cfg, and a refused connection goes straight to the next. So do the
 * requests that wait for a node when it falls silent, if HAProxy could resend them. Like HAProxy, it learns from replies
 * who owns a table, and goes there unless that node is saying no to its check. And all workers share its connections to the nodes.
 */
public final class Balancer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final long CHECK_TIMEOUT_MILLIS = 500;
    private static final long TLS_CHECK_TIMEOUT_MILLIS = 2000;
    private static final int MISSES_FOR_SILENCE = 2;
    private static final int RESEND_LIMIT = 120_000;

    private static final int MOST_CONNECTIONS = 8000;
    private static final int OWNERS_KEPT = 1 << 20;
    private static final Pattern OWNED =
            Pattern.compile("v1/(namespaces/[^/]+/tables/[^/]+(/append|/changes)?|transactions/(commit|append))");

    private record Waiter(URI node, CompletableFuture<Void> cut) {}

    private final List<URI> nodes;
    private final Set<URI> down = ConcurrentHashMap.newKeySet();
    private final Set<URI> slow = ConcurrentHashMap.newKeySet();
    private final Set<Waiter> waiting = ConcurrentHashMap.newKeySet();
    private final Map<String, String> ownersByPath = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(OWNERS_KEPT)
            .<String, String>build()
            .asMap();
    private final Map<String, URI> nodesById = new ConcurrentHashMap<>();
    private final Vertx vertx;
    private final Connections checks;
    /** One for each event loop, as HAProxy has for each thread. */
    private final List<Connections> pools;

    private final AtomicInteger workers = new AtomicInteger();
    private volatile boolean closed;

    Balancer(Vertx vertx, List<URI> nodes) {
        this.vertx = vertx;
        this.nodes = nodes;
        this.pools = Stream.generate(() -> new Connections(vertx, MOST_CONNECTIONS, 0))
                .limit(nodes.size() > 1 ? Iterables.size(((VertxInternal) vertx).nettyEventLoopGroup()) : 0)
                .toList();
        boolean tls = "https".equals(nodes.getFirst().getScheme());
        this.checks = new Connections(vertx, 2 * nodes.size(), tls ? TLS_CHECK_TIMEOUT_MILLIS : CHECK_TIMEOUT_MILLIS);
        if (nodes.size() > 1) {
            for (URI node : nodes) {
                Thread.startVirtualThread(() -> watch(node, "readyz", down));
                Thread.startVirtualThread(() -> watch(node, "readyz?min-weight=50", slow));
            }
        }
    }

    /** A worker's way to the nodes. A single address needs no balancer, or is one, so there its connections are its own. */
    Connections connect(int atOnce, long timeoutMillis) {
        return pools.isEmpty()
                ? new Connections(vertx, atOnce, timeoutMillis)
                : new Connections(pools.get(workers.getAndIncrement() % pools.size()), atOnce, timeoutMillis);
    }

    /** Whether HAProxy would take this request from a silent node. */
    static boolean canResend(HttpMethod method, Map<String, String> headers, @Nullable String body) {
        return method.equals(HttpMethod.GET)
                || (headers.containsKey(Headers.KEY) && (body == null || body.length() < RESEND_LIMIT));
    }

    /** @param request is given a node, and what completes if that node falls silent and the request is resendable */
    <T> Reply<T> send(
            int worker, String target, boolean resendable, BiFunction<URI, CompletableFuture<Void>, Reply<T>> request) {
        String path = target.split("\\?", 2)[0];
        for (int left = nodes.size(); ; left--) {
            URI node = pick(worker, path);
            CompletableFuture<Void> cut = new CompletableFuture<>();
            Waiter waiter = new Waiter(node, cut);
            Reply<T> answer;
            if (resendable) {
                waiting.add(waiter);
            }
            try {
                answer = request.apply(node, cut);
            } finally {
                waiting.remove(waiter);
            }
            learn(path, node, answer);
            if (answer.status() != 0
                    || !(cut.isDone() || answer.problem().contains("Connection refused"))
                    || nodes.size() == 1) {
                return answer;
            }
            down.add(node);
            if (left == 1) {
                return answer;
            }
        }
    }

    private void learn(String path, URI node, Reply<?> answer) {
        String id = answer.headers().apply(Headers.NODE);
        if (id == null) {
            return;
        }
        nodesById.put(id, node);
        String owner = answer.headers().apply(Headers.OWNER);
        boolean isOwnersRefusal = owner != null && answer.status() == Problem.OVERLOADED.status();
        if ((answer.succeeded() || isOwnersRefusal) && OWNED.matcher(path).matches()) {
            ownersByPath.put(path, requireNonNullElse(owner, id));
        }
    }

    private URI pick(int worker, String path) {
        URI owner = nodesById.get(ownersByPath.getOrDefault(path, ""));
        if (owner != null && !slow.contains(owner) && !down.contains(owner)) {
            return owner;
        }
        URI own = nodes.get(worker % nodes.size());
        if (!down.contains(own) && !slow.contains(own)) {
            return own;
        }
        List<URI> up = nodes.stream().filter(node -> !down.contains(node)).toList();
        List<URI> prompt = up.stream().filter(node -> !slow.contains(node)).toList();
        List<URI> best = prompt.isEmpty() ? up : prompt;
        return best.isEmpty() || best.contains(own) ? own : best.get(worker / nodes.size() % best.size());
    }

    private void watch(URI node, String check, Set<URI> failing) {
        long misses = 0;
        while (!closed) {
            Reply<Body> reply = checks.send(HttpMethod.GET, node, check, Map.of(), null);
            misses = reply.status() == 0 ? misses + 1 : 0;
            if (reply.isFinal()) {
                failing.remove(node);
            } else if (misses == 0) {
                failing.add(node);
            } else if (misses == MISSES_FOR_SILENCE) {
                failing.add(node);
                LOG.info("{} is silent: {}", node, reply.problem());
                down.add(node);
                waiting.stream()
                        .filter(waiter -> waiter.node().equals(node))
                        .forEach(waiter -> waiter.cut().complete(null));
            }
            sleepUninterruptibly(CHECK_INTERVAL);
        }
    }

    @Override
    public void close() {
        closed = true;
        checks.close();
        pools.forEach(Connections::close);
    }
}
