package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class StoreFourUpgradeTest extends UpgradeScenario {
    @Test
    @Fixture.From(Fixture.STORE_FOUR)
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore();
        assertWhole();
    }
}
