package io.waybill.harness.protocol;

import io.waybill.cli.LocalService;
import org.junit.jupiter.api.Test;

class LastReleaseUpgradeTest extends UpgradeScenario {
    private static final String LAST_RELEASE = "d2cc0ff";

    @Test
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore(LAST_RELEASE);
        assertWhole();
    }

    @Test
    void itsNodesServeBesideUpgradedOnes() throws Exception {
        fillOn(Release.at(LAST_RELEASE));
        cluster.node("n1").restart();
        cluster.nodes().forEach(LocalService::awaitReady);
        assertWhole();
    }
}
