package io.waybill.harness.bench.setup;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Request;
import io.waybill.catalog.keys.Fingerprint;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Ticket;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.bench.setup.AgedKeys.OldCommit;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.Fault;
import io.waybill.ledger.store.KeyLoader;
import io.waybill.ledger.store.KeyLoader.Decision;
import io.waybill.protocol.Keys;
import io.waybill.tables.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** Puts the records of the day before a run into the stores of a cluster that has not started yet. */
public record KeyStock(AgedKeys keys) {
    private static final long BYTES_PER_KEY = 64;
    private static final long SPARE_BYTES = 2L << 30;
    private static final long KEYS_PER_LINE = 50_000_000;

    // As wide as the catalog's own, so that records have their true size.
    private static final long MAX_STAMP = 1L << 49;
    private static final long MAX_TABLE_ID = 1L << 35;

    /** Whether a directory has room for the archive's copy of the keys, and for as much again of the run's own files. */
    public static boolean fitsWithArchive(Workload workload, int nodes, Path dir) throws IOException {
        return workload.existingKeys() == 0
                || Files.getFileStore(dir).getUsableSpace()
                        >= bytesNeeded(workload, nodes) + 2 * workload.existingKeys() * BYTES_PER_KEY;
    }

    /** The nodes share one copy of the keys, but one that is wiped fetches its own. */
    private static long bytesNeeded(Workload workload, int nodes) {
        long wipes = workload.faults().stream()
                .filter(fault -> fault.action() == Fault.Action.WIPE || fault.action() == Fault.Action.REMOVE)
                .count();
        return workload.existingKeys() * BYTES_PER_KEY * (1 + Math.min(wipes, nodes)) + SPARE_BYTES;
    }

    public void load(LocalCluster cluster, Workload workload, Consumer<String> say) throws IOException {
        long needed = bytesNeeded(workload, cluster.nodes().size());
        long free = Files.getFileStore(cluster.dir()).getUsableSpace();
        if (free < needed) {
            throw new Failure(
                    "A run with %,d existing keys needs %.1f GB, and %s has %.1f GB free. Use a smaller --scale, or another --dir."
                            .formatted(keys.count(), needed / 1e9, cluster.dir(), free / 1e9));
        }
        load(cluster, say);
    }

    /** The same without a look at the disk's room. */
    public void load(LocalCluster cluster, Consumer<String> say) {
        say.accept("Loading %,d existing keys".formatted(keys.count()));
        List<Path> stores = cluster.nodes().stream()
                .map(node -> node.data().resolve("store"))
                .toList();
        KeyLoader.load(stores, keys.count(), this::decision, written -> {
            if (written % KEYS_PER_LINE == 0) {
                say.accept("%,d keys".formatted(written));
            }
        });
    }

    private Decision decision(long n) {
        OldCommit commit = keys.nth(n);
        SplittableRandom random = new SplittableRandom(~n);
        long tableId = new SplittableRandom(commit.table()).nextLong(1, MAX_TABLE_ID);
        long sequence = commit.sequenceNumber();
        Receipt receipt = new Receipt(tableId, sequence, random.nextLong(1, MAX_STAMP), commit.snapshotId(), sequence);
        Ticket ticket = new Ticket(commit.key(), keys.isResent(n) ? fingerprint(commit) : random.nextLong());
        return new Decision(
                ticket.claim(new Outcome.Committed(receipt)), Keys.mintedAtMillis(commit.key()) + random.nextInt(20));
    }

    private long fingerprint(OldCommit commit) {
        TableIdentifier table = commit.name();
        Caller caller = new Caller("", "", null, commit.key(), null);
        Request request = commit.client() == Group.Client.NATIVE
                ? new Request(Operation.APPEND, table.namespace(), table.name(), Map.of(), new byte[0], caller)
                : new Request(Operation.COMMIT_TRANSACTION, Namespace.empty(), "", Map.of(), new byte[0], caller);
        return Fingerprint.of(request, commit.request()).high();
    }
}
