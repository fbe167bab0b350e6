package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class StoreFourUpgradeTest extends UpgradeScenario {
    private static final String RELEASE = "a9b2637";

    @Test
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore(RELEASE);
        assertWhole();
    }
}
