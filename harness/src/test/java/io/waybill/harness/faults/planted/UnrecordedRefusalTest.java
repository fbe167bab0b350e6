package io.waybill.harness.faults.planted;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Lake;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Message;
import java.io.IOException;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;

class UnrecordedRefusalTest extends PlantedBugScenario {
    @Test
    void aRefusedAppendThatLandsWhenItIsResentIsCaught() throws IOException {
        start(PlantedBug.UNRECORDED_REFUSAL, 1);
        LocalService node = cluster.node("n1");
        DataFile file = Lake.file(table);
        Message append = appendOf(file);

        table.io().deleteFile(file.location());
        Answer refusal = settle(node, append);
        assertThat(refusal.refused()).as(refusal.text()).isTrue();
        believe(file, refusal);
        try (var restored = table.io().newOutputFile(file.location()).create()) {
            restored.write(0);
        }
        settle(node, append);

        assertTheCheckerReports(Promise.REFUSAL_IS_FINAL);
    }
}
