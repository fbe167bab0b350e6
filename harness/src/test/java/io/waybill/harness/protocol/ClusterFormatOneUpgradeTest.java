package io.waybill.harness.protocol;

import org.junit.jupiter.api.Test;

class ClusterFormatOneUpgradeTest extends UpgradeScenario {
    @Test
    @Fixture.From(Fixture.CLUSTER_FORMAT_ONE)
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore();
        assertWhole();
    }
}
