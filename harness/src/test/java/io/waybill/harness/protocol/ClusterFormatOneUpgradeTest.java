package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class ClusterFormatOneUpgradeTest extends UpgradeScenario {
    @Test
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore("6335daf");
        assertWhole();
    }
}
