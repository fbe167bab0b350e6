package io.waybill.harness.differential;

import com.google.common.collect.Iterables;
import java.util.List;
import org.apache.iceberg.BaseOverwriteFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;

/** Mends Iceberg's copy-on-write statements, which overlook a new delete of a row that they copy but their filter excludes. */
final class MendedStatements extends BaseOverwriteFiles {
    private MendedStatements(Table table) {
        super(table.name(), ((HasTableOperations) table).operations());
    }

    static void mindAllDeletes(SnapshotUpdate<?> statement, Table table, long startId, DataFile copied) {
        MendedStatements checks = new MendedStatements(table);
        statement.validateWith(ancestors -> {
            checks.validateNoNewDeletesForDataFiles(
                    checks.ops().current(), startId, List.of(copied), Iterables.getFirst(ancestors, null));
            return true;
        });
    }
}
