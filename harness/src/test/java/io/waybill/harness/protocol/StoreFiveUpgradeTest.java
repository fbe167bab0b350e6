package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class StoreFiveUpgradeTest extends UpgradeScenario {
    private static final String RELEASE = "d2cc0ff";

    @Test
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore(RELEASE);
        assertWhole();
    }
}
