package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class StoreFiveUpgradeTest extends UpgradeScenario {
    @Test
    @Fixture.From(Fixture.STORE_FIVE)
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore();
        assertWhole();
    }
}
