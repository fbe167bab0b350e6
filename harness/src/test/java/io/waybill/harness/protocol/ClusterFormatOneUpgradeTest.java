package io.waybill.harness.protocol;

class ClusterFormatOneUpgradeTest extends RollingUpgradeScenario {
    ClusterFormatOneUpgradeTest() {
        super("6335daf", false);
    }
}
