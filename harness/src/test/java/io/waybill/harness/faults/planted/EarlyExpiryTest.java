package io.waybill.harness.faults.planted;

import static org.awaitility.Awaitility.await;

import io.waybill.catalog.Lake;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.http.Message;
import org.junit.jupiter.api.Test;

class EarlyExpiryTest extends PlantedBugScenario {
    @Test
    void aRetryAfterItsKeyWasForgottenIsCaughtAsAnotherOutcome() {
        start(PlantedBug.EARLY_EXPIRY, 1);
        LocalService node = cluster.node("n1");
        Message append = appendOf(Lake.file(table));
        settle(node, append);

        Message lookUp = Message.of("GET", "/v1/keys/" + append.key());
        await("the key's record to go")
                .atMost(PATIENCE)
                .until(() ->
                        !settle(node, lookUp).json().path("outcome").asText().equals("committed"));
        settle(node, append);

        assertTheCheckerReports(Promise.SAME_OUTCOME);
    }
}
