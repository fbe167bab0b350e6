package io.waybill.server;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.waybill.catalog.Catalog;
import io.waybill.catalog.ClusterFormat;
import io.waybill.catalog.MemberZones;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Rehearsal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.events.Events;
import io.waybill.catalog.health.HealthScan;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.WatchedLedger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.RaftLedger;
import io.waybill.ledger.raft.archive.RestoreRequest;
import io.waybill.ledger.raft.guard.DataDirectory;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.api.ClusterApi;
import io.waybill.server.api.HealthApi;
import io.waybill.server.api.IcebergApi;
import io.waybill.server.api.Service;
import io.waybill.server.console.Console;
import io.waybill.server.credentials.KeyExchange;
import io.waybill.server.http.Acceptor;
import io.waybill.server.http.Batching;
import io.waybill.server.http.CarrierWatchdog;
import io.waybill.server.http.Listener;
import io.waybill.server.http.Route;
import io.waybill.server.metrics.CertificateGauges;
import io.waybill.server.metrics.Gauges;
import io.waybill.server.metrics.HealthGauges;
import io.waybill.server.metrics.Metrics;
import io.waybill.server.metrics.Overview;
import io.waybill.server.metrics.StorageProbe;
import io.waybill.server.metrics.Vitals;
import io.waybill.server.quotas.QuotaApi;
import io.waybill.server.quotas.QuotaBook;
import io.waybill.server.quotas.Throttle;
import io.waybill.server.routing.DryRun;
import io.waybill.server.routing.Liveness;
import io.waybill.server.routing.ReplyCache;
import io.waybill.server.routing.Router;
import io.waybill.server.scheduler.CatalogBackend;
import io.waybill.server.scheduler.Jvm;
import io.waybill.server.scheduler.Scheduler;
import io.waybill.server.security.AccessControl;
import io.waybill.server.security.AuditLog;
import io.waybill.server.security.Certificates;
import io.waybill.server.sources.OpenSources;
import io.waybill.server.trace.SlowCommits;
import io.waybill.server.trace.Spans;
import io.waybill.server.trace.Tracing;
import io.waybill.server.warehouses.Catalogs;
import io.waybill.server.warehouses.Fronts;
import io.waybill.server.warehouses.OpenWarehouse;
import io.waybill.server.warehouses.OpenWarehouses;
import io.waybill.server.warehouses.Rounds;
import io.waybill.server.warehouses.Secrets;
import io.waybill.server.warehouses.WarehouseApi;
import io.waybill.server.warehouses.WarehouseEditor;
import io.waybill.storage.LocalFileIO;
import io.waybill.storage.PacedPolling;
import io.waybill.storage.Storage;
import io.waybill.storage.WholeFileIO;
import io.waybill.storage.s3.LeanS3FileIO;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Uploads;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running member of a cluster: a ledger, the catalog on top of it, and HTTP in front. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration TIME_TO_FINISH = Duration.ofSeconds(15);
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(30);
    private static final Duration NEGOTIATION_PAUSE = Duration.ofMillis(500);

    private final NodeConfig config;
    private final SecurityConfig security;
    private final @Nullable Certificates certificates;
    private final @Nullable AuditLog audit;
    private final Duration stopDelay;
    private final String zone;
    private final FileIO storage;
    private final OwnStorage ownStorage;
    private final ArchiveLocation archive;
    private final OriginStorage origin;
    private final StorageProbe storageProbe;
    private final Batching batching;
    private final RaftLedger raft;
    private final ClusterFormat format;
    private final WarehouseSeals seals;
    private final WarehouseSeals archiveSeals;
    private final AccessControl access;
    private final Vertx vertx;
    private final Liveness liveness;
    private final Scheduler scheduler;
    private final Router router;
    private final Platform platform;
    private final Secrets secrets;
    private final OpenSources sources;
    private final OpenWarehouses warehouses;
    private final WarehouseEditor warehouseEditor;
    private final Catalogs catalogs;
    private final HealthGauges healthGauges;
    private final Events events;
    private final QuotaBook quotas;
    private final Metrics metrics = new Metrics();
    private final CarrierWatchdog carriers = new CarrierWatchdog(Node::halt);
    private final Tracing tracing;
    private final Listener listener;
    private final List<Route> routes;

    private Node(NodeConfig config, Seams seams) {
        this.config = config;
        security = new SecurityConfig(config);
        certificates = security.loadCertificates();
        var _ = new CredentialsConfig(config, security.authenticates()); // To check it before anything is opened.
        secrets = new Secrets(config.list(Option.SECRETS_KEYS));
        stopDelay = config.duration(Option.STOP_DELAY);
        zone = config.zone();
        Duration slowCommit = config.duration(Option.SLOW_COMMIT);
        String collector = config.tracingEndpoint();
        Listener.Limits limits = config.limits();
        storage = openMountedStorage(config);
        ownStorage = new OwnStorage(config);
        archive = new ArchiveLocation(config);
        origin = OriginStorage.of(config);
        raft = RaftLedger.open(seams.raft()
                .apply(raftConfig(config, storage)
                        .clock(MachineClock.withWall(seams.clock()))
                        .tls(certificates == null ? null : certificates::forNodes)
                        .archive(archive.config())
                        .origin(origin.marks(), null)
                        .batching(PacedPolling::pause, PacedPolling::new)
                        .mayReach(seams.mayReach())));
        Ledger ledger = new WatchedLedger(seams.ledger().apply(raft), metrics.costs());
        format = new ClusterFormat(raft, config.id());
        seals = new WarehouseSeals(raft, storage, config.catalog().warehouses());
        seals.enforce();
        archiveSeals = archive.seals(raft);
        archiveSeals.enforce();
        access = accessControl(ledger);
        vertx = Vertx.builder()
                .withTransport(new Acceptor(limits, seams.savings(), this::serves))
                .with(new VertxOptions()
                        .setEventLoopPoolSize(limits.threads())
                        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
                .build();
        quotas = new QuotaBook(ledger, raft.messenger(), this::otherLiveNodes, System::nanoTime);
        liveness = new Liveness(config.id(), this::memberIds, this::catchUp, raft.messenger());
        storageProbe = new StorageProbe(marks(config, storage), config.id());
        liveness.watchStorage(storageProbe::silence);
        batching = new Batching(storageProbe::requestTime, seams.savings());
        metrics.watch(batching);
        healthGauges = new HealthGauges(this::healthScans);
        ClusterApi cluster = new ClusterApi(
                config.id(),
                raft,
                liveness,
                security::uriOf,
                config.backupDirectory(),
                healthGauges,
                () -> ownStorage.requireOldHome(raft.rows(), storage, raft.epoch()));

        platform = Platform.system(this::commitDelay, metrics.costs()::payerOfCaller);
        WarehouseOpener opener = new WarehouseOpener(
                config,
                security,
                secrets,
                ledger,
                access,
                metrics,
                new KeyExchange(config.id(), this::homesOfKeys, raft.messenger()),
                halfOfTheCores(),
                seams.clock());
        sources = new OpenSources(ledger, secrets, this::memberIds);
        warehouses = openWarehouses(ledger, opener);
        warehouseEditor = new WarehouseEditor(
                ledger, access, new WarehouseSites(config, security.authenticates()), secrets, this::memberIds);
        catalogs = new Catalogs(ledger, warehouses);
        events = new Events(ledger, platform);
        scheduler = new Scheduler(
                new Jvm(),
                new CatalogBackend(
                        ledger,
                        access.atOwner(metrics.atOwner(catalogs::handle)),
                        catalogs::isReplay,
                        catalogs.asking(Catalog::mayBeAwaited),
                        catalogs::storageBacklog),
                config.catalog().maxInFlight());
        liveness.watchSpeed(
                new DryRun(scheduler::delay, List.of(storageProbe::read, raft::awaitDisk)),
                raft.membership()::handOver);
        router = new Router(
                liveness,
                catalogs::routeOf,
                catalogs::withoutOwner,
                scheduler,
                raft.messenger(),
                limits.buffers(),
                new ReplyCache());
        metrics.watch(new Gauges(config.id(), cluster::health, raft, catalogs, config.dataDirectory(), storageProbe));
        metrics.watch(healthGauges);
        metrics.watchCallers(scheduler, warehouses::nameOf);
        metrics.watch(new CertificateGauges(certificates));
        audit = security.auditLog(seams.clock());
        tracing = new Tracing(
                config.id(),
                slowCommit,
                new SlowCommits(
                        config.id(),
                        security.authenticates(),
                        config.dataDirectory().resolve("traces"),
                        this::memberIds,
                        raft.messenger()),
                collector.isEmpty() ? null : new Spans(config.id(), collector),
                seams.clock(),
                System::nanoTime);
        routes = routes(cluster, new SpareKeys(ledger, seams.clock()));
        listener = new Listener(config.id(), routes, cluster.inFrontOf(access.gate()), limits);
        listener.watchStatuses(metrics::countReply);
        metrics.watchMemory("working", catalogs::reservedBytes);
        metrics.watchMemory("buffered", limits.buffers()::used);
        metrics.watchBytesSent("clients", listener::bytesSent);
        metrics.watchBytesSent("nodes", raft.messenger()::bytesSent);
        if (storage instanceof WholeFileIO builtIn) {
            metrics.watchBytesSent("storage", builtIn::bytesWritten);
        }
    }

    /** Returns once the node listens. {@code /readyz} says when it can serve. */
    public static Node start(NodeConfig config, Seams seams) {
        try {
            Standby.requireNoneUnpromotedIn(config.dataDirectory());
            if (DataDirectory.wasUsed(config.dataDirectory())) {
                Thread.ofPlatform().daemon().name("rehearsal").start(Node::rehearse);
            }
            Node node = new Node(config, seams);
            node.listen();
            return node;
        } catch (IllegalArgumentException e) {
            throw new ConfigException(String.valueOf(e.getMessage()));
        }
    }

    /** Makes a backup the start of a new cluster, on one founder that has not run yet. */
    public static void restore(NodeConfig config, Path backup, RestoreRequest.Fencing fencing) {
        try (FileIO storage = openStorage(config)) {
            RaftLedger.restore(backup, fencing, restoreConfig(config, storage, fencing));
        }
    }

    /** The same from the archive. */
    public static RestoreReport restore(NodeConfig config, RestoreRequest request) {
        try (FileIO storage = openStorage(config);
                ArchiveLocation archive = new ArchiveLocation(config)) {
            RestoreReport report = new RestoreReport();
            RaftLedger.restore(
                    request, restoreConfig(config, storage, request.fencing()).archive(archive.config()), report);
            return report;
        }
    }

    /** Saves all that a stopped node holds as a backup. */
    public static void salvage(NodeConfig config, Path backup) {
        try (FileIO storage = openMountedStorage(config)) {
            RaftLedger.salvage(raftConfig(config, storage), backup);
        }
    }

    /** Everything that the node answers. */
    public List<Route> routes() {
        return routes;
    }

    /** Turns unready, gives its tables to the other nodes, finishes its requests and hands over leadership. */
    @Override
    public void close() {
        LOG.info("Node {} is stopping", config.id());
        liveness.leave();
        listener.drain();
        events.stop();
        Uninterruptibles.sleepUninterruptibly(stopDelay);
        listener.stop(TIME_TO_FINISH);
        release();
    }

    private AccessControl accessControl(Ledger ledger) {
        try {
            return security.accessControl(
                    ledger, marks(config, storage), () -> raft.status().leader() != null, Node::halt);
        } catch (ConfigException e) {
            raft.close();
            archive.close();
            storage.close();
            throw e;
        }
    }

    private List<Route> routes(ClusterApi cluster, SpareKeys spareKeys) {
        List<Route> all = new ArrayList<>();
        Service routed = metrics.atEntry(metrics.callers()
                .atEntry(new Throttle(
                        quotas,
                        access::groupsOf,
                        metrics.callers()::countOverQuota,
                        Throttle.Timer.SYSTEM,
                        router::route)));
        all.addAll(cluster.routes());
        all.addAll(access.routes());
        all.addAll(new QuotaApi(raft, access, quotas).routes());
        all.addAll(new WarehouseApi(warehouseEditor, warehouses).routes());
        all.add(sources.route(warehouses::require));
        all.add(Route.of(
                "GET /v1/events",
                Route.Access.READER,
                call -> events.read(
                        warehouses.require(call.warehouse()).id(),
                        call.query(),
                        access.eventsFor(call.warehouse(), call.principal()),
                        call.abandoned())));
        Service entry = audit == null ? access.atEntry(routed) : audit.watch(access::atEntry, routed);
        Fronts fronts = new Fronts(raft, warehouses, config.warehouseNames(), access);
        all.addAll(new IcebergApi(tracing.watch(entry), spareKeys, config.warehouseNames(), fronts).routes());
        Vitals vitals = new Vitals(
                storageProbe::requestTime, raft.logSyncs(), scheduler::delay, () -> liveness.weight(config.id()));
        metrics.watch(vitals);
        all.add(new Overview(
                        config.id(),
                        security.authenticates(),
                        cluster::health,
                        storageProbe::silence,
                        raft::archiveLag,
                        security::uriOf,
                        liveness::topology,
                        metrics,
                        vitals,
                        liveness::owns,
                        raft.messenger())
                .route());
        all.addAll(new HealthApi(id -> warehouses.require(id).health(), access).routes());
        all.addAll(Console.routes());
        all.add(metrics.route());
        all.add(tracing.kept().route());
        all.replaceAll(route -> audit == null ? access.guard(route) : audit.watch(access::guard, route));

        return List.copyOf(all);
    }

    private void listen() {
        refreshWarehouses(problem -> {
            release();
            throw new ConfigException(problem);
        });
        int port = config.self().httpPort();
        try {
            listener.listen(vertx, security.serverOptions(certificates));
        } catch (Exception e) {
            release();
            // The port may be free soon, and a service manager gives up on wrong settings.
            throw new IllegalStateException(
                    "Cannot listen on %s:%d: %s".formatted(config.bind(), port, e.getMessage()));
        }

        if (certificates != null) {
            certificates.watch(listener::present);
        }
        storageProbe.start();
        batching.start();
        readZones();
        liveness.start();
        repeat(NEGOTIATION_PAUSE, this::introduce);
        repeat(QuotaBook.PAUSE, quotas::tick);
        repeat(OpenWarehouses.REFRESH_PAUSE, () -> refreshWarehouses(Node::halt));
        repeat(SWEEP_PAUSE, () -> warehouseEditor.eraseDropped(warehouses.rows()));
        Stream.of(Chore.values())
                .flatMap(chore -> inEachWarehouse(liveness::owns, (catalog, owns) -> catalog.sweep(chore, owns)))
                .forEach(sweep -> repeat(SWEEP_PAUSE, sweep));
        inEachWarehouse(liveness::owns, Catalog::watchSources).forEach(sweep -> repeat(SWEEP_PAUSE, sweep));
        // The others are about to hand this node's tables back, so it cannot wait for a pause to pass.
        inEachWarehouse(liveness::isFirstOrNextOwner, this::standBy).forEach(this::repeatFromTheStart);
        repeatFromTheStart(healthGauges::refresh);
        LOG.info("Node {} listens on {}", config.id(), security.uriOf(config.self()));
    }

    /** Most cores are idle until a restarted node has opened its ledger and applied its log. */
    private static void rehearse() {
        int commits = new Rehearsal(Platform.system()).run(() -> new MemoryLedger(System::currentTimeMillis));
        LOG.info("Rehearsed {} commits, since a backlog may wait for this node", commits);
    }

    private void standBy(Catalog catalog, Predicate<TableIdentifier> isNextOwner) {
        if (catalog.standBy(isNextOwner)) {
            int commits = catalog.rehearse(() -> new MemoryLedger(platform::currentTimeMillis));
            if (commits > 0) {
                LOG.info("Rehearsed {} commits, since a hot table may come to this node", commits);
            }
        }
    }

    private void repeat(Duration pause, Runnable work) {
        Runnable pass = () -> {
            try {
                if (liveness.isServing()) {
                    work.run();
                }
            } finally {
                repeat(pause, work);
            }
        };
        try {
            vertx.setTimer(pause.toMillis(), _ -> Thread.startVirtualThread(pass));
        } catch (RejectedExecutionException _) {
            // The node has closed during the last pass.
        }
    }

    /** The first pass comes as soon as the node serves. */
    private void repeatFromTheStart(Runnable work) {
        RateLimiter passes = RateLimiter.create(1.0 / SWEEP_PAUSE.toSeconds());
        repeat(NEGOTIATION_PAUSE, () -> {
            if (passes.tryAcquire()) {
                work.run();
            }
        });
    }

    /** The first warehouse's part of some background work, and the others'. */
    private Stream<Runnable> inEachWarehouse(
            Predicate<TableIdentifier> routes, BiConsumer<Catalog, Predicate<TableIdentifier>> work) {
        return Stream.of(
                () -> work.accept(warehouses.first().catalog(), routes),
                new Rounds(warehouses, platform, routes, work));
    }

    private OpenWarehouses openWarehouses(Ledger ledger, WarehouseOpener opener) {
        Catalog first = new Catalog(ledger, storage, config.catalog(), platform, this::askOwner, sources);
        Runnable inProportion = HealthGauges.giveWayInProportion(this::commitDelay);
        return new OpenWarehouses(
                ledger,
                opener.open(WarehouseId.FIRST, config, storage, first, () -> HealthGauges.giveWay(this::commitDelay)),
                row -> opener.open(row, first, this::askOwner, inProportion));
    }

    /** This node's settings may have come to name what is a warehouse's, which would let the first one reach its files. */
    private void refreshWarehouses(Consumer<String> stop) {
        try {
            if (warehouses.refresh()) {
                warehouses.rows().stream()
                        .filter(row -> !row.isDropped())
                        .forEach(row -> warehouseEditor.sites().requireApart(row.name(), row.location()));
            }
        } catch (IllegalArgumentException e) {
            stop.accept("This node's settings clash with a warehouse of the cluster. " + e.getMessage());
        }
    }

    private Stream<HealthScan> healthScans() {
        return warehouses.stream().map(OpenWarehouse::health);
    }

    /** Tells the cluster which formats this node knows, and where it is. */
    private void introduce() {
        try {
            Parallel.await(format.negotiate(memberIds()));
            MemberZones.declare(raft, config.id(), zone);
        } catch (UnavailableException e) {
            LOG.debug("The cluster's format and this node's zone are left for the next try", e);
        }
    }

    /** A node serves only while this keeps succeeding, so it never reads rows in a format that it does not know. */
    private CompletableFuture<Void> catchUp() {
        return raft.sync()
                .thenRun(() -> Optional.ofNullable(format.problem()).ifPresent(Node::halt))
                .thenCompose(_ -> format.negotiateOnce(memberIds()))
                .thenCompose(_ -> raft.sign())
                .thenRun(this::readZones)
                .thenRun(quotas::refresh)
                .thenCompose(_ -> secrets.declare(raft, config.id()))
                .thenCompose(_ -> seals.agreeWithCluster())
                .thenCompose(_ -> ownStorage.declare(raft, memberIds(), storage))
                .thenCompose(_ -> archiveSeals.agreeWithCluster())
                .thenCompose(_ -> access.agreeWithCluster());
    }

    private void readZones() {
        liveness.setTopology(MemberZones.read(raft.rows(), memberIds()));
    }

    private void release() {
        liveness.close();
        batching.close();
        storageProbe.close();
        if (certificates != null) {
            certificates.close();
        }
        vertx.close().await();
        metrics.close();
        tracing.close();
        carriers.close();
        raft.close();
        archive.close();
        origin.close();
        warehouses.close();
        sources.close();
        if (audit != null) {
            audit.close();
        }
    }

    private boolean serves() {
        return liveness.isServing();
    }

    private Duration commitDelay() {
        return scheduler.delay();
    }

    private Reply askOwner(Request request) {
        return router.ask(request);
    }

    private Set<String> homesOfKeys() {
        return FormatLevel.inForce(raft.rows()).sharesVendedKeys() ? liveness.live() : Set.of();
    }

    private Set<String> otherLiveNodes() {
        return Sets.difference(liveness.live(), Set.of(config.id()));
    }

    private Set<String> memberIds() {
        return raft.status().roster().all().stream().map(Member::id).collect(toSet());
    }

    /** Its threads end when they are idle, so it needs no closing. */
    private static Executor halfOfTheCores() {
        return Executors.newWorkStealingPool(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
    }

    private static FileIO openMountedStorage(NodeConfig config) {
        FileIO storage = openStorage(config);
        if (storage instanceof LocalFileIO directories) {
            directories.requireMounted(config.catalog().warehouses(), config.dataDirectory());
        } else if (storage instanceof LeanS3FileIO s3) {
            s3.hedge(Uploads::isWrittenOnce);
            s3.keepNoVersionsOf(marks(config, storage)::isShortLived);
        }
        return storage;
    }

    static FileIO openStorage(NodeConfig config) {
        return Storage.open(config.catalog().warehouses(), config.storage());
    }

    private static BlobMarks marks(NodeConfig config, FileIO storage) {
        return new BlobMarks(storage, config.catalog().warehouses());
    }

    private static RaftConfig restoreConfig(NodeConfig config, FileIO storage, RestoreRequest.Fencing fencing) {
        RaftConfig raft = raftConfig(config, storage);
        return fencing.needsOldHome()
                ? raft.restoreCheck(rows -> new OwnStorage(config).requireOldHome(rows, storage, null))
                : raft;
    }

    static RaftConfig raftConfig(NodeConfig config, FileIO storage) {
        return new RaftConfig(config.self(), config.founders(), config.dataDirectory(), marks(config, storage))
                .electionTimeout(config.duration(Option.ELECTION_TIMEOUT))
                .marksEveryCommit(config.flag(Option.MARK_EVERY_COMMIT))
                .hashInterval(config.duration(Option.HASH_INTERVAL))
                // An epoch that is claimed on an empty mount point would fence nobody.
                .restoreCheck(rows ->
                        WarehouseSeals.enforce(rows, storage, config.catalog().warehouses()))
                .onHalt(Node::halt);
    }

    /** Skips the graceful stop, which would wait for a ledger that no longer moves. */
    private static void halt(String reason) {
        LOG.error("The node halts: {}", reason);
        Runtime.getRuntime().halt(1);
    }
}
