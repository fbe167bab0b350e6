package io.waybill.engines;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class AllEnginesWithOwnBatchesTest extends AllEnginesScenario {
    @Test
    void everyRowLandsExactlyOnceOnMinioWhenBatchesUseWaybillsClient() throws IOException {
        assertEveryRowLandsOnce(Site.Backend.MINIO, Client.STOCK, Client.WAYBILL, /* rebase= */ false);
    }
}
