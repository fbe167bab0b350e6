package io.waybill.engines;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class AllEnginesWithOwnStreamsTest extends AllEnginesScenario {
    @Test
    void everyRowLandsExactlyOnceWhenStreamsUseWaybillsClient() throws IOException {
        assertEveryRowLandsOnce(Site.Backend.BLOB_SERVICE, Client.WAYBILL, Client.STOCK, /* rebase= */ false);
    }
}
