package io.waybill.harness.bench.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.google.common.io.Closer;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpMethod;
import io.waybill.blob.BlobService;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Run.Target;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Makes a process's clients, and holds what they share: event loops, load balancers and a gateway to storage. */
public final class Clients implements AutoCloseable {
    private static final String TIMEOUT = "rest.client.socket-timeout-ms";

    private final Target target;
    private final Vertx vertx;
    private final Balancer balancer;
    private final Closer helpers = Closer.create();
    private final List<String> notes = new ArrayList<>();
    private @Nullable URI proxy;
    private @Nullable URI gateway;

    public Clients(Target target) {
        // A loop that falls behind with handshakes times its own requests out, and so needs more
        // (journal/scheduler.md).
        int coresPerLoop = "https".equals(target.uris().getFirst().getScheme()) ? 2 : 16;
        int loops = Math.clamp(Runtime.getRuntime().availableProcessors() / coresPerLoop, 1, 4);
        // By default Jackson keeps its buffers with the thread, and each operation has a new one.
        JsonUtil.factory().setRecyclerPool(JsonRecyclerPools.sharedConcurrentDequePool());
        this.target = target;
        this.vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(loops).setUseDaemonThread(true));
        this.balancer = new Balancer(vertx, target.uris());
    }

    /** Fails at once, with the cause, if nothing listens. */
    public void requireAnswer() {
        try (Connections connections = new Connections(vertx, 1, 30_000)) {
            Reply<Body> reply = balancer.send(
                    0,
                    "v1/config",
                    false,
                    (node, _) -> connections.send(HttpMethod.GET, node, "v1/config", Map.of(), null));
            if (reply.status() == 0) {
                throw new Failure("No catalog answers at " + target.uris() + ": " + reply.problem());
            }
        }
    }

    /** A session for set-up and the check. */
    public Session session(int worker) {
        return session(worker, Habits.PATIENT, 100);
    }

    /** Enough of those to spread many requests over all nodes. */
    public List<Session> sessionsWithEachNode() {
        return IntStream.range(0, Math.max(6, target.uris().size()))
                .mapToObj(this::session)
                .toList();
    }

    public Session session(int worker, Habits habits, int connections) {
        return new Session(
                balancer, balancer.connect(connections, habits.timeoutMillis()), worker, target.propertiesFor(habits));
    }

    public static Client standIn(Session session, Layout layout, FileIO io) {
        return new StandIn(session, layout, new StockReads(io));
    }

    public Client realStock(int worker, Habits habits, Layout layout, FileIO io) {
        Map<String, String> properties = stockProperties(target.uris().getFirst(), habits, layout, io);
        // The least that it accepts.
        properties.put("rest.client.max-retries", "1");
        return new RealStock(
                layout, properties, false, (http, restart) -> new GovernedRestClient(http, balancer, worker, restart));
    }

    /** Iceberg's own client with its default retries, behind the proxy that we ship. */
    public Client unaidedStock(boolean keyless, Habits habits, Layout layout, FileIO io) {
        Map<String, String> properties = stockProperties(proxy(), habits, layout, io);
        if (keyless) {
            properties.put(RESTCatalogProperties.TABLE_CACHE_MAX_ENTRIES, "0");
        }
        return new RealStock(layout, properties, true, (http, _) -> new UnaidedRestClient(http, keyless));
    }

    /** Where the clients differ from what was asked for. */
    public synchronized List<String> notes() {
        return List.copyOf(notes);
    }

    private Map<String, String> stockProperties(URI catalog, Habits habits, Layout layout, FileIO io) {
        Map<String, String> properties = target.propertiesFor(habits);
        properties.putAll(io.properties());
        if (properties.containsKey("s3.shards")) {
            properties.put("s3.endpoint", gateway(Run.endpointsOf(properties)).toString());
        }
        properties.put(CatalogProperties.URI, catalog.toString());
        properties.put(
                CatalogProperties.FILE_IO_IMPL,
                layout.location(0).startsWith("s3")
                        ? "org.apache.iceberg.aws.s3.S3FileIO"
                        : io.getClass().getName());
        properties.put(TIMEOUT, Long.toString(habits.timeoutMillis()));
        return properties;
    }

    private synchronized URI proxy() {
        if (proxy == null) {
            try {
                proxy = helpers.register(new ShippedProxy(target.uris())).uri();
            } catch (IOException e) {
                notes.add("The clients with Iceberg's defaults know only the first node: " + e.getMessage() + ".");
                proxy = target.uris().getFirst();
            }
        }
        return proxy;
    }

    private synchronized URI gateway(List<URI> shards) {
        if (gateway == null) {
            try {
                gateway = helpers.register(BlobService.gateway(shards)).uri();
            } catch (IOException e) {
                throw new Failure("Cannot start a gateway to the blob services: " + e.getMessage(), e);
            }
        }
        return gateway;
    }

    public Client waybill(Habits habits, int tablesKept, Layout layout, FileIO io) {
        Map<String, String> properties = target.propertiesFor(habits);
        properties.put(
                CatalogProperties.URI, target.uris().stream().map(URI::toString).collect(joining(",")));
        // The tables that a worker keeps are its cache.
        properties.put("waybill.cache-bytes", "0");
        properties.put(TIMEOUT, Long.toString(habits.timeoutMillis()));
        return new NativeClient(layout, new StockReads(io), properties, habits, tablesKept);
    }

    @Override
    public void close() {
        balancer.close();
        vertx.close();
        try {
            helpers.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
