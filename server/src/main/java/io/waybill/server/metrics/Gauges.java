package io.waybill.server.metrics;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.waybill.catalog.mirrors.ForkWatch;
import io.waybill.ledger.raft.LogSyncs;
import io.waybill.ledger.raft.RaftLedger;
import io.waybill.ledger.raft.RaftStatus;
import io.waybill.ledger.store.Store;
import io.waybill.server.warehouses.Catalogs;
import io.waybill.tables.Invariant;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.Supplier;

/** The state of a node's log, store, catalog, disk and JVM, read at each scrape. */
public record Gauges(
        String self, Supplier<RaftStatus> health, RaftLedger ledger, Catalogs catalog, Path data, StorageProbe storage)
        implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry to) {
        ofLog(to, "ready", "1 if this node can serve", log -> log.ready() ? 1 : 0);
        ofLog(to, "has.leader", "1 if this node is in touch with a leader", log -> log.leader() == null ? 0 : 1);
        ofLog(to, "is.leader", "1 on the leader", log -> self.equals(log.leader()) ? 1 : 0);
        ofLog(to, "term", "The Raft term, which rises with each election", RaftStatus::term);
        ofLog(to, "log.committed", "The last log position known to be decided", RaftStatus::commitIndex);
        ofLog(to, "log.applied", "The last log position in this node's rows", RaftStatus::appliedIndex);
        ofLog(to, "proposals.pending", "Commands proposed here and not yet decided", RaftStatus::pending);
        ofStore(to, "keys", "Idempotency records, estimated", Store.Stats::keys);
        ofStore(to, "keys.disk.bytes", "Disk that idempotency records take", Store.Stats::keyBytes);
        ofStore(to, "rows.disk.bytes", "Disk that namespaces, tables and history take", Store.Stats::rowBytes);
        add(
                to,
                "replicas.differ",
                "1 if the replicas' last hashes differed",
                () -> ledger.lastComparison().differs() ? 1 : 0);
        add(
                to,
                "replicas.compared",
                "The replicas that gave a hash then",
                () -> ledger.lastComparison().hashes().size());
        add(
                to,
                "replicas.compared.at.seconds",
                "When that was, or 0",
                () -> ledger.lastComparison().atMillis() / 1000);
        add(to, "deletes.files", "0 until a takeover, if restored or replaced", () -> ledger.mayDeleteFiles() ? 1 : 0);
        add(
                to,
                "archive.enabled",
                "1 if this node has an archive.location",
                () -> ledger.archiveLag().isPresent() ? 1 : 0);
        add(
                to,
                "archive.lag.seconds",
                "How far the archive trails this node",
                () -> ledger.archiveLag().orElse(Duration.ZERO).toMillis() / 1000.0);
        add(to, "disk.free.bytes", "Free space under data.dir", data.toFile()::getUsableSpace);
        add(to, "disk.total.bytes", "The size of the disk under data.dir", data.toFile()::getTotalSpace);
        FunctionTimer.builder("waybill.log.sync", ledger.logSyncs(), LogSyncs::count, LogSyncs::totalNanos, NANOSECONDS)
                .description("Writing and syncing a batch of log entries")
                .register(to);
        FunctionCounter.builder("waybill.commits.rebased", catalog, Catalogs::rebasedCommits)
                .description("Commits that landed on a newer snapshot than their writers saw")
                .register(to);
        FunctionCounter.builder("waybill.invariants.broken", catalog, _ -> Invariant.brokenCount())
                .description("Changes that the catalog stopped because it found a bug of its own")
                .register(to);
        FunctionCounter.builder(
                        "waybill.collector.deleted.files",
                        catalog,
                        it -> it.upkeep().deletedFiles())
                .description("Files that this node has deleted, for managed tables, purges and old versions")
                .register(to);
        FunctionCounter.builder(
                        "waybill.collector.requests", catalog, it -> it.upkeep().requests())
                .description("Requests to storage that this took")
                .register(to);
        add(
                to,
                "collector.overdue.seconds",
                "How long ago the expired files of one of this node's tables should have been gone",
                () -> catalog.upkeep().overdueMillis() / 1000);
        add(
                to,
                "retention.waiting.tables",
                "This node's managed tables whose retention waits for a sink",
                () -> catalog.upkeep().waitingRetentions());
        add(
                to,
                "forked.tables",
                "Tables whose source has taken a commit since their cut-over",
                () -> catalog.sumOfForks(ForkWatch.Stats::forks));
        add(
                to,
                "unwatched.tables",
                "This node's tables whose source could not be asked for forks at the last try",
                () -> catalog.sumOfForks(ForkWatch.Stats::unwatched));
        storage.bindTo(to);
        new JvmMemoryMetrics().bindTo(to);
        new UptimeMetrics().bindTo(to);
        new ProcessorMetrics().bindTo(to);
        new FileDescriptorMetrics().bindTo(to);
    }

    private void ofLog(MeterRegistry registry, String name, String description, Function<RaftStatus, Number> value) {
        add(registry, name, description, () -> value.apply(health.get()));
    }

    private void ofStore(MeterRegistry registry, String name, String description, Function<Store.Stats, Number> value) {
        add(registry, name, description, () -> value.apply(ledger.stats()));
    }

    private static void add(MeterRegistry registry, String name, String description, Supplier<Number> value) {
        Gauge.builder("waybill." + name, value).description(description).register(registry);
    }
}
