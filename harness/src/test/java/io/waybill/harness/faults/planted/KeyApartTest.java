package io.waybill.harness.faults.planted;

import static org.awaitility.Awaitility.await;

import io.waybill.catalog.Lake;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.faults.node.Switches;
import io.waybill.harness.faults.node.Switches.CrashPoint;
import io.waybill.harness.http.Message;
import org.junit.jupiter.api.Test;

class KeyApartTest extends PlantedBugScenario {
    @Test
    void aCrashBetweenACommitAndItsKeyIsCaughtAsAnotherOutcome() {
        start(PlantedBug.KEY_APART, 1);
        LocalService node = cluster.node("n1");
        Message append = appendOf(Lake.file(table));

        Switches.of(node).crashAt(CrashPoint.BEFORE_SEPARATE_KEY);
        await().atMost(PATIENCE).until(() -> tap.send(node.uri(), append).settled() || !node.isRunning());
        Switches.of(node).crashAt(null);
        settle(node.start().awaitReady(), append);

        assertTheCheckerReports(Promise.SAME_OUTCOME);
    }
}
