package io.waybill.harness.faults.planted;

import io.waybill.cli.LocalService;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.faults.node.Switches;
import io.waybill.harness.http.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

class StaleReadsTest extends PlantedBugScenario {
    @Test
    void aLoadFromANodeThatIsCutOffIsCaughtAsStale() {
        start(PlantedBug.STALE_READS, 3);
        LocalService cutOff = cluster.node("n3");
        // The first load of a version records its metadata file, which a node cannot do alone.
        settle(cutOff, Message.of("GET", TABLE));
        settle(cutOff, Message.of("GET", "/v1/admin/hashes")); // This waits until every node has applied that.
        cutOff.stop();
        append(cluster.node("n1"));

        // A node that has met no peer since it started answers for every table itself.
        Switches.split(List.of(cutOff), cluster.nodes().subList(0, 2));
        settle(cutOff.start(), Message.of("GET", TABLE));

        assertTheCheckerReports(Promise.LINEARIZABLE);
    }
}
