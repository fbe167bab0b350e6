package io.waybill.harness.bench.worker;

import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.workload.Operation;
import java.util.List;

/** One operation, from when its worker begins until it is done, refused or given up. */
interface Errand extends Runnable {
    /** What was done in the end. */
    Operation operation();

    List<Effect> effects();
}
