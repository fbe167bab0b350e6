package io.waybill.harness.bench.meter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waybill.cli.Ports;
import io.waybill.harness.bench.meter.OperatorFaults.Absence;
import io.waybill.harness.bench.meter.OperatorFaults.Watched;
import io.waybill.harness.bench.report.Outage;
import io.waybill.harness.bench.worker.RunClock;
import io.waybill.harness.bench.workload.Mode;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.Fault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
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

    @Test
    void aReadyNodeWithoutWeightCountsAsSlowedButNotAsFrozen() throws IOException {
        Fault frozen = new Fault(0, 5, Fault.Action.PAUSE, Fault.Target.LEADER);
        Fault slowed = new Fault(0, 5, Fault.Action.STARVE, Fault.Target.LEADER);

        assertThat(onASecuredNodeWithoutWeight(frozen, slowed))
                .extracting(Outage::fault)
                .containsExactly(slowed);
    }

    @Test
    void aSecuredClustersZonesAreKnown() throws IOException {
        assertThat(onASecuredNodeWithoutWeight(new Fault(0, 5, Fault.Action.STARVE, Fault.Target.LEADER_ZONE)))
                .flatExtracting(Outage::victims)
                .containsExactly("n1");
    }

    private static List<Outage> onASecuredNodeWithoutWeight(Fault... faults) throws IOException {
        var address = new InetSocketAddress(
                InetAddress.ofLiteral(Ports.HOST), Ports.claimFree().http(1));
        URI uri = URI.create("http://" + Ports.HOST + ":" + address.getPort());
        HttpServer node = HttpServer.create(address, 0, "/", exchange -> {
            try (exchange) {
                boolean isKnown = "Bearer t".equals(exchange.getRequestHeaders().getFirst("Authorization"));
                String nodes = "{\"nodes\": [{\"id\": \"n1\", \"uri\": \"" + uri + "\", \"zone\": \"a\"}]}";
                exchange.sendResponseHeaders(exchange.getRequestURI().getQuery() == null ? 200 : 503, 0);
                exchange.getResponseBody().write((isKnown ? nodes : "{}").getBytes(UTF_8));
            }
        });
        node.start();
        try {
            var workload = new Workload(1, 5, 0, Workload.BlobLatency.NONE, 0, List.of(), List.of(), List.of(faults));
            var target = new Run.Target(List.of(uri), true, Map.of("token", "t"));
            Run run = new Run("", workload, Mode.plain(false), target, "", "", Map.of(), 0, 0, true, List.of(), null);
            return new OperatorFaults(run, RunClock.startingAt(Instant.now().plusSeconds(2))).observe();
        } finally {
            node.stop(0);
        }
    }

    private static Optional<Outage> seen(Fault.Target target, Watched... nodes) {
        return OperatorFaults.outage(new Fault(50, 30, Fault.Action.KILL, target), 120, List.of(nodes), List.of());
    }
}
