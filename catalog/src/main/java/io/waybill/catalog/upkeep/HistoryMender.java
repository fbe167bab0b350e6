package io.waybill.catalog.upkeep;

import com.google.common.primitives.Longs;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Namespaces;
import io.waybill.catalog.owner.Changed;
import io.waybill.catalog.owner.Pipeline;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.tables.cleanup.HistoryWalk;
import io.waybill.tables.commit.register.BrokenSnapshots;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;

/** Takes the {@link BrokenSnapshots} out of a table that an undrop or a restore brings back. */
public record HistoryMender(Ledger ledger, Pipeline pipeline, Warehouse warehouse) {
    /** The row that holds the time of the last restore after which a table was mended. */
    static byte[] key(long tableId) {
        return new Packer().tag('r').number(tableId).pack();
    }

    /** A table that has lost its current snapshot is left as it is, for whoever brings its files back. */
    public void mend(TableState table) {
        mend(table, HistoryWalk.check(snapshots(table), warehouse));
    }

    private void mend(TableState table, HistoryWalk walk) {
        BrokenSnapshots change =
                new BrokenSnapshots(snapshots(table), walk.broken().keySet(), ledger.now());
        if (!change.isEmpty() && hasItsCurrentSnapshot(table)) {
            var _ = pipeline.untilDecided(() -> pipeline.maintain(table.id(), change, List.of()));
        }
        replaceLostMetadataFile(table);
    }

    private boolean hasItsCurrentSnapshot(TableState table) {
        SnapshotRef main = table.refs().get(SnapshotRef.MAIN_BRANCH);
        Stream<SnapshotInfo> current =
                table.heads().stream().filter(it -> main != null && it.id() == main.snapshotId());
        return HistoryWalk.check(current, warehouse).orThrow().broken().isEmpty();
    }

    List<Changed> unmendedSinceRestore() {
        List<Changed> tables = new ArrayList<>();
        if (ledger.restoredAtMillis() != 0) {
            Namespaces.forEach(
                    ledger.rows(),
                    namespace -> Names.forEachTable(ledger.rows(), namespace, (name, id) -> {
                        if (!Arrays.equals(ledger.rows().get(key(id)), restore())) {
                            tables.add(new Changed(id, name));
                        }
                    }));
        }
        return tables;
    }

    void mendAfterRestore(Changed named) {
        TableState table = pipeline.committed(named.tableId());
        Transaction done = new Transaction(ledger.rows());
        // One that lacks its current snapshot is looked at again, since its files may yet come back.
        if (table != null
                && Long.valueOf(table.id()).equals(Names.tableId(done.get(Names.key(named.name()))))
                && hasItsCurrentSnapshot(table)) {
            mend(table, HistoryWalk.check(snapshots(table), warehouse).orThrow());
            done.put(key(table.id()), restore());
            Parallel.await(ledger.propose(done.command(null)));
        }
    }

    /** An engine or the old cluster may have deleted it, and the rows have all that was in it. */
    private void replaceLostMetadataFile(TableState table) {
        String file = table.head().file();
        if (file != null && warehouse.contains(file) && !warehouse.exists(file)) {
            var _ = pipeline.untilDecided(() -> pipeline.maintain(table.id(), (_, _) -> {}, List.of()));
        }
    }

    private byte[] restore() {
        return Longs.toByteArray(ledger.restoredAtMillis());
    }

    private static Stream<SnapshotInfo> snapshots(TableState table) {
        return table.list(ListKind.SNAPSHOTS).streamFrom(0).map(SnapshotInfo::of);
    }
}
