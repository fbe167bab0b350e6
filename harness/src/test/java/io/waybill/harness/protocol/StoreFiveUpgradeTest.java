package io.waybill.harness.protocol;

import io.waybill.cli.LocalService;
import org.junit.jupiter.api.Test;

class StoreFiveUpgradeTest extends UpgradeScenario {
    private static final String RELEASE = "d2cc0ff";

    @Test
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore(RELEASE);
        assertWhole();
    }

    @Test
    void itsNodesServeBesideUpgradedOnes() throws Exception {
        fillOn(Release.at(RELEASE));
        cluster.node("n1").restart();
        cluster.nodes().forEach(LocalService::awaitReady);
        assertWhole();
    }
}
