package io.waybill.engines;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class AllEnginesRebasedTest extends AllEnginesScenario {
    @Test
    void everyRowLandsExactlyOnceWhenStockClientsAreRebased() throws IOException {
        assertEveryRowLandsOnce(Site.Backend.BLOB_SERVICE, Client.STOCK, Client.STOCK, /* rebase= */ true);
    }
}
