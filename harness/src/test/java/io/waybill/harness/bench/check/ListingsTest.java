package io.waybill.harness.bench.check;

import static io.waybill.harness.bench.workload.Operation.CREATE;
import static io.waybill.harness.bench.workload.Operation.DROP;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.log.Event.Result;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import io.waybill.harness.bench.workload.Workload.Range;
import io.waybill.harness.bench.workload.Workload.TableSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ListingsTest {
    private final TableSet set = new TableSet("set", 3, new Range(1, 1), new Range(0, 0), 2, false, 2);
    private final Layout layout = new Layout(
            new Workload(1, 1, 0, BlobLatency.NONE, 0, List.of(set), List.of(), List.of()), "run", "", _ -> Map.of());
    private final Findings breaches = new Findings();
    private final Listings listings = new Listings(layout, breaches);

    @Test
    void aListingShowsWhatIsKnownToBeThereAndNothingThatIsKnownToBeGone() {
        tell(CREATE, 1, Result.DONE, true);
        tell(CREATE, 2, Result.DONE, false);
        tell(DROP, 2, Result.DONE, false);
        tell(CREATE, 3, Result.GAVE_UP, true);
        tell(CREATE, 4, Result.GAVE_UP, false);

        assertThat(faultsOf("t0", "t2", "c1")).isZero();
        assertThat(faultsOf("t0", "t2", "c1", "c3")).isZero();
        assertThat(faultsOf("t0", "t2")).isOne();
        assertThat(faultsOf("t0", "c1")).isOne();
        assertThat(faultsOf("t0", "t2", "c1", "c1")).isOne();
        assertThat(faultsOf("t0", "t2", "c1", "c2", "c4")).isEqualTo(2);
    }

    @Test
    void aTableThatIsDroppedDuringAListingMayBeLeftOut() {
        tell(CREATE, 1, Result.DONE, false);

        listings.check(layout.namespaceOf(0), () -> {
            listings.dropping(layout.namespaceOf(0), 1);
            return List.of("t0", "t2");
        });

        assertThat(breaches.count()).isZero();
    }

    private void tell(Operation operation, long created, Result result, boolean inDoubt) {
        Effect effect = new Effect(0, 0, 0, 0, 0, 0, List.of(created), List.of());
        listings.learn(new Event(0, 0, 0, operation, 0, 0, 0, result, inDoubt, false, 1, 0, List.of(effect)));
    }

    private long faultsOf(String... names) {
        long before = breaches.count();
        listings.check(layout.namespaceOf(0), () -> List.of(names));
        return breaches.count() - before;
    }
}
