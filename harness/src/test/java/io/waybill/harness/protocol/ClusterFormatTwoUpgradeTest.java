package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class ClusterFormatTwoUpgradeTest extends UpgradeScenario {
    @Test
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore("60f72f1d");
        assertWhole();
    }
}
