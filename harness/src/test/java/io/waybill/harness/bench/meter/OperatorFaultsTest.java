package io.waybill.harness.bench.meter;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.harness.bench.meter.OperatorFaults.Absence;
import io.waybill.harness.bench.meter.OperatorFaults.Watched;
import io.waybill.harness.bench.report.Outage;
import io.waybill.harness.bench.workload.Workload.Fault;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OperatorFaultsTest {
    private static final Watched N1 = new Watched("n1", "a", List.of(new Absence(50.5, 85)));
    private static final Watched N2 = new Watched("n2", "a", List.of(new Absence(50.2, 82)));
    private static final Watched ELECTING = new Watched("n3", "b", List.of(new Absence(50.4, 51.5)));

    @Test
    void aZonesLossNamesAllItsNodesAndBeginsWithTheFirst() {
        Outage outage = seen(Fault.Target.LEADER_ZONE, N1, N2, ELECTING).orElseThrow();

        assertThat(outage.victims()).containsExactly("n1", "n2");
        assertThat(outage.beganSeconds()).isEqualTo(50.2);
    }

    @Test
    void aZoneIsNotLostWhileOneOfItsNodesServes() {
        assertThat(seen(Fault.Target.LEADER_ZONE, N1, N2, ELECTING, new Watched("n4", "a", List.of())))
                .isEmpty();
    }

    @Test
    void aNodeWithoutAZoneDoesNotCountAsALostZone() {
        assertThat(seen(Fault.Target.FOLLOWER_ZONE, new Watched("n1", "", N1.absences()), ELECTING))
                .isEmpty();
    }

    @Test
    void aNodesLossNamesTheOneThatWasOutLongest() {
        assertThat(seen(Fault.Target.LEADER, N1, N2, ELECTING).orElseThrow().victims())
                .containsExactly("n1");
    }

    private static Optional<Outage> seen(Fault.Target target, Watched... nodes) {
        return OperatorFaults.outage(new Fault(50, 30, Fault.Action.KILL, target), 120, List.of(nodes), List.of());
    }
}
