package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class StoreThreeUpgradeTest extends UpgradeScenario {
    @Test
    @Fixture.From(Fixture.STORE_THREE)
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore();
        assertWhole();
    }
}
