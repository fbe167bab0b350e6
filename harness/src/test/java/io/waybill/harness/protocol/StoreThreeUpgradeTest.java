package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class StoreThreeUpgradeTest extends UpgradeScenario {
    @Test
    void dataAndBackupsOf27a0e44OpenWhole() throws Exception {
        upgradeAndRestore("27a0e44");
        assertWhole();
    }
}
