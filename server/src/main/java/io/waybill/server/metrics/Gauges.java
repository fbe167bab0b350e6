package io.waybill.server.metrics;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.waybill.ledger.raft.RaftStatus;
import io.waybill.ledger.store.Store;
import java.nio.file.Path;
import java.util.function.Supplier;

/** The state of a node's log, store, disk and JVM, read at each scrape. */
public record Gauges(String self, Supplier<RaftStatus> raft, Supplier<Store.Stats> store, Path data)
        implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry to) {
        add(to, "ready", "1 if this node can serve", () -> raft.get().ready() ? 1 : 0);
        add(
                to,
                "has.leader",
                "1 if this node is in touch with a leader",
                () -> raft.get().leader() == null ? 0 : 1);
        add(to, "is.leader", "1 on the leader", () -> self.equals(raft.get().leader()) ? 1 : 0);
        add(
                to,
                "term",
                "The Raft term, which rises with each election",
                () -> raft.get().term());
        add(
                to,
                "log.committed",
                "The last log position known to be decided",
                () -> raft.get().commitIndex());
        add(
                to,
                "log.applied",
                "The last log position in this node's rows",
                () -> raft.get().appliedIndex());
        add(
                to,
                "proposals.pending",
                "Commands proposed here and not yet decided",
                () -> raft.get().pending());
        add(to, "keys", "Idempotency records, estimated", () -> store.get().keys());
        add(
                to,
                "keys.disk.bytes",
                "Disk that idempotency records take",
                () -> store.get().keyBytes());
        add(
                to,
                "rows.disk.bytes",
                "Disk that namespaces, tables and history take",
                () -> store.get().rowBytes());
        add(to, "disk.free.bytes", "Free space under data.dir", data.toFile()::getUsableSpace);
        add(to, "disk.total.bytes", "The size of the disk under data.dir", data.toFile()::getTotalSpace);
        new JvmMemoryMetrics().bindTo(to);
        new ProcessorMetrics().bindTo(to);
        new FileDescriptorMetrics().bindTo(to);
    }

    private static void add(MeterRegistry registry, String name, String description, Supplier<Number> value) {
        Gauge.builder("waybill." + name, value).description(description).register(registry);
    }
}
