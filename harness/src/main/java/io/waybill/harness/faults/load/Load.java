package io.waybill.harness.faults.load;

import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.client.WaybillCatalog;
import io.waybill.harness.faults.check.FinalState;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Recorder;
import io.waybill.harness.faults.wire.Network;
import io.waybill.harness.faults.wire.Proxy;
import io.waybill.harness.http.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.RESTCatalog;

/** Starts operations at a steady rate, whether or not earlier ones have ended, on a few busy tables. */
public final class Load {
    /** The kinds of writer that even a short run hears from. */
    public static final Set<String> WRITERS = Set.of(
            "Iceberg client append",
            "Waybill client append",
            "keyed commit",
            "keyless commit",
            "transaction",
            "append endpoint",
            "restarted engine");

    public static final String REMOVED_SNAPSHOTS = "removed snapshots";

    private static final int MAX_IN_FLIGHT = 400;

    static {
        // The client libraries log each failure with a stack trace, and here failures are the point.
        List.of("org.apache", "io.vertx", "io.waybill.client", "io.waybill.storage")
                .forEach(name -> System.setProperty("org.slf4j.simpleLogger.log." + name, "off"));
    }

    private final Site site;
    private final Administrator administrator;
    private final List<Catalog> stockClients;
    private final List<Catalog> ownClients;
    private final ExecutorService operations = Executors.newVirtualThreadPerTaskExecutor();
    private final Multiset<String> failures = ConcurrentHashMultiset.create();

    private final Thread pacer;
    private volatile boolean stopping;

    /** Creates the tables, in a namespace of their own, and starts. */
    public Load(Network network, Proxy proxy, History history, long seed, int rate) {
        site = new Site(
                "faults" + System.currentTimeMillis(),
                network,
                history,
                new AtomicLong(),
                ConcurrentHashMultiset.create());
        administrator = new Administrator(site);
        String doors = network.nodes().stream()
                .map(node -> proxy.doorTo(node).toString())
                .collect(joining(","));
        stockClients = connect(RESTCatalog.class, proxy.balancer().toString(), 12);
        ownClients = connect(WaybillCatalog.class, doors, 4);
        network.setLoss(0);
        ((SupportsNamespaces) stockClients.getFirst()).createNamespace(Namespace.of(site.namespace()));
        Site.TABLES.forEach(this::create);
        network.setLoss(Network.USUAL_LOSS);
        pacer = Thread.ofPlatform().daemon().start(() -> pace(new SplittableRandom(seed), RateLimiter.create(rate)));
    }

    /** Waits for the operations in flight. */
    public void stop() {
        stopping = true;
        joinUninterruptibly(pacer);
        operations.close();
    }

    /** The exceptions that ended operations before their commits, which faults are bound to cause. */
    public Multiset<String> failures() {
        return failures;
    }

    /** How many stock expiries began on tables that the catalog expires too, and how many of them {@link #REMOVED_SNAPSHOTS}. */
    public Multiset<String> racingExpiries() {
        return site.racingExpiries();
    }

    public FinalState readTables(Proxy proxy) {
        Catalog catalog = new RESTCatalog();
        catalog.initialize("audit", Map.of("uri", proxy.balancer().toString()));
        administrator.checkDropped(catalog.listTables(Namespace.of(site.namespace())).stream()
                .map(TableIdentifier::name)
                .toList());
        FileIO io = catalog.loadTable(site.identifier(Site.TABLES.getFirst())).io();
        return new FinalState(
                Site.TABLES.parallelStream()
                        .collect(toMap(name -> name, name -> new Reader(catalog, site, name).readAll())),
                location -> io.newInputFile(location).exists(),
                location -> listsIn(io, location),
                WatchedFileIO.deletions());
    }

    private static List<String> listsIn(FileIO io, String metadataFile) {
        return io.newInputFile(metadataFile).exists()
                ? Lists.transform(
                        TableMetadataParser.read(io, metadataFile).snapshots(), Snapshot::manifestListLocation)
                : List.of();
    }

    private void pace(SplittableRandom seeds, RateLimiter rate) {
        Semaphore room = new Semaphore(MAX_IN_FLIGHT);
        while (!stopping) {
            rate.acquire();
            SplittableRandom random = seeds.split();
            if (room.tryAcquire()) {
                operations.execute(() -> {
                    try {
                        operate(random);
                    } catch (RuntimeException e) {
                        failures.add(Throwables.getRootCause(e).getClass().getSimpleName());
                    } finally {
                        room.release();
                    }
                });
            }
        }
    }

    private void operate(SplittableRandom random) {
        List<String> tables = new ArrayList<>(Site.TABLES);
        Collections.shuffle(tables, random);
        String table = tables.getFirst();
        Catalog stock = stockClients.get(random.nextInt(stockClients.size()));
        Catalog own = ownClients.get(random.nextInt(ownClients.size()));
        LibraryWriter library = random.nextInt(3) == 0
                ? new LibraryWriter("Waybill client", own, site, table, random)
                : new LibraryWriter("Iceberg client", stock, site, table, random);
        RawWriter raw = new RawWriter(stock, site, random);
        // Out of every forty operations.
        switch (random.nextInt(40)) {
            case 0, 1, 2, 3, 4, 5 -> library.append();
            case 6 -> library.overwrite();
            case 7 -> library.compact();
            case 8 -> expireInTime(library);
            case 9 -> new ResumingWriter((WaybillCatalog) own, site, table).appendTwice();
            case 10, 11 -> raw.commit(table, true);
            case 12, 13 -> raw.commit(table, false);
            case 14, 15 -> raw.transaction(List.copyOf(tables.subList(0, random.nextInt(2, 4))));
            case 16, 17, 18, 19 -> raw.append(table, Duration.ZERO);
            case 20 -> raw.append(table, Duration.ofHours(random.nextBoolean() ? 22 : 25));
            case 21, 22 -> raw.appendTwice(table);
            case 23, 24 -> administrator.count(table);
            case 25 -> administrator.cycleTable();
            case 26, 27 -> new Reader(stock, site, table).follow();
            default -> site.network().send(site.network().anyNode(), Message.of("GET", site.path(table)));
        }
    }

    /**
     * Two expiries at once delete each other's manifests, and Iceberg's clean-up then retries each missing one for
     * seconds. That can go on for hours, so it is interrupted.
     */
    private static void expireInTime(LibraryWriter writer) {
        Thread expiry = Thread.currentThread();
        var limit = CompletableFuture.runAsync(expiry::interrupt, CompletableFuture.delayedExecutor(20, SECONDS));
        try {
            writer.expire();
        } finally {
            limit.cancel(false);
        }
    }

    private void create(String name) {
        int number = Site.TABLES.indexOf(name);
        Map<String, String> properties = new HashMap<>(Map.of(
                "format-version",
                number % 2 == 0 ? "2" : "3",
                "commit.manifest.min-count-to-merge",
                "10",
                // Summaries then name their partition, by which the checker knows a real conflict.
                "write.summary.partition-limit",
                "1",
                "waybill.rebase.no-merges",
                "true",
                "waybill.rebase.no-overwrites",
                "true",
                "waybill.rebase.enabled",
                String.valueOf(name.contains(Recorder.REBASED)),
                Recorder.COUNTER + 1,
                "0"));
        if (number % 3 == 2) {
            properties.putAll(Map.of(
                    "waybill.expire.enabled", "true",
                    "history.expire.max-snapshot-age-ms", "5000",
                    "history.expire.min-snapshots-to-keep", "10"));
        }
        Table table =
                stockClients.getFirst().createTable(site.identifier(name), RowFiles.SCHEMA, RowFiles.SPEC, properties);
        table.newFastAppend()
                .appendFile(RowFiles.write(table, 0, List.of("first")))
                .commit();
    }

    /** The load uses the cheap S3 client, and the final reading uses Iceberg's own. */
    private static List<Catalog> connect(Class<? extends Catalog> kind, String uri, int count) {
        Map<String, String> properties = Map.of("uri", uri, "io-impl", WatchedFileIO.class.getName());
        return Stream.generate(() -> CatalogUtil.loadCatalog(kind.getName(), "faults", properties, null))
                .limit(count)
                .toList();
    }
}
