package io.waybill.harness.faults.load;

import io.waybill.harness.faults.history.Write.Belief;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/** Uses a catalog through Iceberg's Java API as Spark does, which includes deleting the data of a refused commit. */
record LibraryWriter(String client, Catalog catalog, Site site, String name, RandomGenerator random) {
    private static final Duration KEPT_HISTORY = Duration.ofSeconds(10);

    void append() {
        Table table = load();
        String row = site.newRow();
        DataFile file = RowFiles.write(table, RowFiles.anyPartition(random), List.of(row));
        var append = random.nextBoolean() ? table.newAppend() : table.newFastAppend();
        site.believe(client + " append", row, List.of(name), commit(table, append.appendFile(file), file));
    }

    /** Replaces a partition with its own rows and one more. If that wins on a stale base, rows are lost. */
    void overwrite() {
        Table table = load();
        Expression filter = Expressions.equal("part", RowFiles.QUIET_PARTITION);
        long base = table.currentSnapshot().snapshotId();
        String row = site.newRow();
        List<String> rows = new ArrayList<>(RowFiles.read(table, files(table, base, filter)));
        rows.add(row);
        DataFile file = RowFiles.write(table, RowFiles.QUIET_PARTITION, rows);
        var overwrite = table.newOverwrite()
                .overwriteByRowFilter(filter)
                .addFile(file)
                .validateFromSnapshot(base)
                .conflictDetectionFilter(filter)
                .validateNoConflictingData()
                .validateNoConflictingDeletes();
        site.believe(client + " overwrite", row, List.of(name), commit(table, overwrite, file));
    }

    void compact() {
        Table table = load();
        int partition = RowFiles.anyPartition(random);
        long base = table.currentSnapshot().snapshotId();
        List<DataFile> small = files(table, base, Expressions.equal("part", partition));
        if (small.size() > 1) {
            DataFile large = RowFiles.write(table, partition, RowFiles.read(table, small));
            RewriteFiles rewrite = table.newRewrite().validateFromSnapshot(base).addFile(large);
            small.forEach(rewrite::deleteFile);
            commit(table, rewrite, large);
        }
    }

    /** Removes old snapshots, and deletes the files that only they named. */
    void expire() {
        Table table = load();
        if (Heedless.wouldMissSomething(table)) {
            site.racingExpiries().add("begun");
            table = Heedless.viewOf(table, () -> site.racingExpiries().add(Load.REMOVED_SNAPSHOTS));
        }
        table.expireSnapshots()
                .expireOlderThan(System.currentTimeMillis() - KEPT_HISTORY.toMillis())
                .retainLast(20)
                .planWith(RowFiles.THIS_THREAD)
                .commit();
    }

    private Table load() {
        return catalog.loadTable(site.identifier(name));
    }

    private static List<DataFile> files(Table table, long snapshot, Expression filter) {
        return RowFiles.plan(table.newScan().useSnapshot(snapshot).filter(filter));
    }

    private static Belief commit(Table table, SnapshotUpdate<?> update, DataFile written) {
        try {
            update.scanManifestsWith(RowFiles.THIS_THREAD);
            update.writeManifestsWith(RowFiles.THIS_THREAD, 1);
            update.commit();
            return Belief.ACKNOWLEDGED;
        } catch (RuntimeException e) {
            if (e instanceof CleanableFailure) {
                table.io().deleteFile(written.location());
                return Belief.REFUSED;
            }
            return Belief.UNKNOWN;
        }
    }
}
