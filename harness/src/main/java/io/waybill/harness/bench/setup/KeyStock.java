package io.waybill.harness.bench.setup;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Request;
import io.waybill.catalog.keys.Fingerprint;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Ticket;
import io.waybill.catalog.names.Names;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.bench.setup.AgedKeys.OldCommit;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.Fault;
import io.waybill.ledger.store.KeyLoader;
import io.waybill.ledger.store.KeyLoader.Decision;
import io.waybill.ledger.store.Store;
import io.waybill.protocol.Keys;
import io.waybill.tables.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.apache.iceberg.catalog.TableIdentifier;

/** Puts the records of a day's commits to a run's tables into the stores of a stopped cluster. */
public final class KeyStock {
    private static final long BYTES_PER_KEY = 64;
    private static final long SPARE_BYTES = 2L << 30;
    private static final long KEYS_PER_LINE = 50_000_000;
    /** As wide as the catalog's own, so that records have their true size. */
    private static final long MAX_STAMP = 1L << 49;

    private final AgedKeys keys;
    private final Layout layout;
    private final long[] tableIds;

    private KeyStock(Run run) {
        keys = AgedKeys.of(run);
        layout = run.layout();
        tableIds = new long[keys.tables()];
    }

    /** The nodes share one copy of the keys, but one that is wiped may fetch its own. */
    public static void requireRoom(Workload workload, LocalCluster cluster) throws IOException {
        long wipes = workload.faults().stream()
                .filter(fault -> fault.action() == Fault.Action.WIPE)
                .count();
        long needed = workload.existingKeys()
                        * BYTES_PER_KEY
                        * (1 + Math.min(wipes, cluster.nodes().size()))
                + SPARE_BYTES;
        long free = Files.getFileStore(cluster.dir()).getUsableSpace();
        if (free < needed) {
            throw new Failure(
                    "A run with %,d existing keys needs %.1f GB, and %s has %.1f GB free. Use a smaller --scale, or another --dir."
                            .formatted(workload.existingKeys(), needed / 1e9, cluster.dir(), free / 1e9));
        }
    }

    public static void load(Run run, LocalCluster cluster, Consumer<String> say) {
        KeyStock stock = new KeyStock(run);
        List<Path> stores =
                new ArrayList<>(cluster.nodes().stream().map(KeyStock::store).toList());
        stores.forEach(stock::learnTableIds);
        stores.add(spare(cluster));
        say.accept("Loading %,d existing keys".formatted(stock.keys.count()));
        KeyLoader.load(stores, stock.keys.count(), stock::decision, written -> {
            if (written % KEYS_PER_LINE == 0) {
                say.accept("%,d keys".formatted(written));
            }
        });
    }

    /**
     * Links the keys into a wiped node again. No log entry holds them, so they are part of the state on which the log
     * starts. If the node is sent a checkpoint instead, it fetches them like everything else.
     */
    public static void restock(LocalCluster cluster, LocalService wiped) {
        if (Files.exists(spare(cluster))) {
            try (Store spare = Store.open(spare(cluster))) {
                Files.createDirectories(wiped.data());
                spare.checkpoint(store(wiped));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** A follower may have stopped before it applied the last registration, so every store is asked. */
    private void learnTableIds(Path directory) {
        try (Store store = Store.open(directory)) {
            for (int table = 0; table < tableIds.length; table++) {
                Long id = Names.tableId(store.rows().get(Names.key(layout.name(table))));
                tableIds[table] = id == null ? tableIds[table] : id;
            }
        }
    }

    private Decision decision(long n) {
        OldCommit commit = keys.nth(n);
        SplittableRandom random = new SplittableRandom(~n);
        long sequence = commit.sequenceNumber();
        Receipt receipt = new Receipt(
                tableIds[commit.table()], sequence, random.nextLong(1, MAX_STAMP), commit.snapshotId(), sequence);
        Ticket ticket = new Ticket(commit.key(), keys.isResent(n) ? fingerprint(commit) : random.nextLong());
        return new Decision(
                ticket.claim(new Outcome.Committed(receipt)), Keys.mintedAtMillis(commit.key()) + random.nextInt(20));
    }

    private long fingerprint(OldCommit commit) {
        TableIdentifier table = layout.name(commit.table());
        Operation operation = commit.client() == Group.Client.NATIVE ? Operation.APPEND : Operation.COMMIT_TABLE;
        Caller caller = new Caller("", "", null, commit.key(), null);
        Request request = new Request(operation, table.namespace(), table.name(), Map.of(), new byte[0], caller);
        return Fingerprint.of(request, commit.request()).high();
    }

    private static Path store(LocalService node) {
        return node.data().resolve("store");
    }

    private static Path spare(LocalCluster cluster) {
        return cluster.dir().resolve("aged-keys");
    }
}
