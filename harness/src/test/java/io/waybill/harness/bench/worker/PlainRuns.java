package io.waybill.harness.bench.worker;

import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.setup.Tables;
import io.waybill.harness.bench.setup.Warehouse;
import io.waybill.harness.bench.workload.Mode;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Run.Target;
import io.waybill.harness.bench.workload.Workload;
import java.util.List;

/** Sets up the tables of a run that has no keys and no worker processes. */
final class PlainRuns {
    private PlainRuns() {}

    static Run create(Workload workload, boolean strict, Target target, String namespace, Session session) {
        Warehouse warehouse = Warehouse.discover(session, namespace);
        Run run = new Run(
                "",
                workload,
                Mode.plain(strict),
                target,
                namespace,
                warehouse.root(),
                warehouse.storage(),
                0,
                0,
                false,
                List.of(),
                null);
        Tables.create(run, List.of(session));
        return run;
    }
}
