package io.waybill.engines.trino;

import io.trino.metadata.InternalFunctionBundle;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.testing.DistributedQueryRunner;
import io.trino.testing.MaterializedRow;
import io.trino.testing.QueryRunner;
import io.trino.testing.TestingSession;
import io.waybill.engines.shell.Shell;

/** A one-node Trino with the Iceberg connector. Catalogs come from {@code CREATE CATALOG}. */
public final class TrinoShell {
    private TrinoShell() {}

    public static void main(String[] args) throws Exception {
        QueryRunner trino = DistributedQueryRunner.builder(
                        TestingSession.testSessionBuilder().build())
                .setWorkerCount(0)
                .build();
        trino.installPlugin(new IcebergPlugin());
        trino.addFunctions(InternalFunctionBundle.builder().scalars(Nap.class).build());
        Shell.serve(statement -> trino.execute(statement).getMaterializedRows().stream()
                .map(MaterializedRow::getFields)
                .toList());
    }
}
