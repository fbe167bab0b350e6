package io.waybill.harness.operations;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.names.Names;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.store.Backups;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Store;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryFileIO;

/**
 * Gives tables of one snapshot the rows that many appends would have left, far faster than a cluster could. All share its
 * manifest list. Main's log never goes back in time, so only a staged one gives a history that is dated in the past.
 */
public final class LongHistories {
    private static final int APPENDS_PER_COMMAND = 1000;

    private final Store store;
    private final Ledger reads;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Uploads none = new Uploads(
            new Warehouse(new InMemoryFileIO(), List.of(), false, new Parallel(Runnable::run), () -> false));

    @SuppressWarnings("unchecked")
    private LongHistories(Store store) {
        this.store = store;
        this.reads = Reflection.newProxy(Ledger.class, (_, method, arguments) -> switch (method.getName()) {
            case "rows" -> store.rows();
            case "read" -> store.read((Function<Rows, Object>) arguments[0]);
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    /** Restarts a cluster from a backup of itself, in which these tables have so many snapshots. */
    public static void restoreWith(LocalCluster cluster, Map<TableIdentifier, Integer> lengths) throws Exception {
        Operator operator = new Operator(cluster.uris().getFirst());
        Path empty = Path.of(
                operator.json("backup", "save", "empty").path("directory").asText());
        Path work = cluster.dir().resolve("work");
        Path full = cluster.dir().resolve("full");
        cluster.nodes().forEach(LocalService::wipe);
        Backups.restore(empty, work);
        try (Store store = Store.open(work)) {
            lengths.forEach(new LongHistories(store)::fill);
            Backups.save(store, full);
        }
        Operator.waybill("backup", "restore", full, "--config", cluster.dir().resolve("n1.properties"))
                .output();
        cluster.start();
        operator.run("cluster", "take-over").output();
        lengths.keySet().forEach(name -> operator.run("table", "accept", name).output());
    }

    /** The snapshots are 16 ms apart, and the last is a minute old. */
    private void fill(TableIdentifier name, int snapshots) {
        long id = Names.tableId(store.rows().get(Names.key(name)));
        TableState first = TableState.read(reads, id, null);
        SnapshotInfo model =
                SnapshotInfo.of(first.list(ListKind.SNAPSHOTS).stream().toList().getFirst());
        long start = store.timeMillis() - 60_000 - 16L * snapshots;
        for (int done = 0; done < snapshots; done += APPENDS_PER_COMMAND) {
            TableState table = TableState.read(reads, id, null);
            Overlay rows = new Overlay(store.rows(), List.of());
            for (int n = done; n < Math.min(snapshots, done + APPENDS_PER_COMMAND); n++) {
                Draft draft = new Draft(id, table, rows, random.nextLong(1L << 49), start + 16L * n);
                append(draft, model);
                if (n == 0 && first.refs().isEmpty()) {
                    draft.removeSnapshots(List.of(model.id()));
                }
                table = draft.finish(false, none);
            }
            byte[] command = Commands.encode(
                    new Command(null, List.of(), List.copyOf(rows.edits().all())));
            var _ = store.apply(
                    List.of(new Entry(store.appliedIndex() + 1, store.timeMillis(), ByteBuffer.wrap(command))));
        }
    }

    private void append(Draft draft, SnapshotInfo model) {
        long snapshotId = random.nextLong(1, Long.MAX_VALUE);
        SnapshotInfo snapshot = new SnapshotInfo(
                snapshotId,
                draft.headOf("main"),
                draft.lastSequenceNumber() + 1,
                draft.nowMillis(),
                model.summary(),
                model.manifestList(),
                0,
                null,
                null,
                null);
        draft.addSnapshot(snapshot, random.nextLong());
        draft.setRef("main", SnapshotRef.branchBuilder(snapshotId).build());
    }
}
