package io.waybill.harness.protocol;

import io.waybill.cli.LocalService;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterFormatTwoUpgradeTest extends UpgradeScenario {
    @Test
    @Fixture.From(Fixture.CLUSTER_FORMAT_TWO)
    void itsDataAndBackupsOpenWhole() throws Exception {
        upgradeAndRestore();
        assertWhole();
    }

    @Test
    @Fixture.From(Fixture.CLUSTER_FORMAT_TWO)
    void itsArchiveOpensWhole() throws Exception {
        cluster.nodes().forEach(LocalService::wipe);
        cluster.restore(System.out::println);
        awaitSearchForFiles();
        assertWhole();
    }

    @Override
    Map<String, String> settings() {
        return Map.of("archive.location", "s3://archive/waybill");
    }
}
