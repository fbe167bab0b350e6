package io.waybill.harness.protocol;

class LastReleaseUpgradeTest extends RollingUpgradeScenario {
    LastReleaseUpgradeTest() {
        super("60f72f1d", true);
    }
}
