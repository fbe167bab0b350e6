package io.waybill.harness.bench.client;

import java.util.List;
import java.util.function.Consumer;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.catalog.TableIdentifier;

/** One worker's way to the catalog, with connections and caches of its own. Tables are named by their numbers. */
public interface Client extends AutoCloseable {
    /** How much of a table an operation looks at, which tells a client what it can leave out. */
    enum Need {
        /** The table as it stands, with the snapshots since the operation's first load. */
        RECENT,
        HISTORY
    }

    record NewFiles(Witness witness, List<DataFile> files) {}

    /** Loads a table, and returns its last sequence number. */
    long load(int table);

    /** Gets hold of a table in order to change it. */
    Table open(Witness witness, Need need);

    static AppendFiles appending(Table table, List<DataFile> files) {
        AppendFiles append = table.newAppend();
        files.forEach(append::appendFile);
        return append;
    }

    default void append(Witness witness, List<DataFile> files) {
        commit(witness, open(witness, Need.RECENT), table -> {
            AppendFiles append = witness.labelled(appending(table, files));
            tune(append);
            append.commit();
        });
    }

    /** Has {@code change} make one commit to an opened table. */
    default void commit(Witness witness, Table table, Consumer<Table> change) {
        change.accept(table);
    }

    /** Appends files to each of several tables, in one transaction. */
    void appendAll(List<NewFiles> files);

    /** Has Iceberg's library build one table's part of a transaction. */
    default TableCommit stage(TableIdentifier name, Table table, NewFiles added) {
        BaseTransaction staged = (BaseTransaction) table.newTransaction();
        AppendFiles append = added.witness().labelled(appending(staged.table(), added.files()));
        tune(append);
        append.commit();
        return TableCommit.create(name, staged.startMetadata(), staged.currentMetadata());
    }

    /** Whether a conflict that reaches the caller ends the operation, since the client has spent its own retries. */
    default boolean hasOwnBudget() {
        return false;
    }

    /** The sequences on one of which the change had to land, or none if it let the catalog rebase it. */
    default List<Long> strictBases(Witness witness, boolean tableMayRebase) {
        return tableMayRebase ? List.of() : witness.loaded();
    }

    /** Chooses the threads on which Iceberg reads and writes manifests. */
    default void tune(SnapshotUpdate<?> update) {}

    @Override
    void close();
}
