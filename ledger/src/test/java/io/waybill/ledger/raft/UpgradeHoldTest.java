package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.store.EarlierFormat;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeHoldTest {
    @Test
    void anUpgradeHoldsDeletionsBackThoughItsFirstStartFails(@TempDir Path root) {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.write("n1", "row");
            cluster.stop("n1");
            RaftLedger restarted = cluster.startAll().node("n1");
            await().until(restarted::mayDeleteFiles);
            assertThat(BackupHolds.newestMillis(restarted.rows())).isZero();
            long savedAt = restarted.now();
            cluster.stop("n1");
            EarlierFormat.give(cluster.directory("n1").resolve("store"));

            cluster.marks.down = true;
            cluster.start("n1");
            cluster.crash("n1");
            cluster.marks.down = false;
            RaftLedger upgraded = cluster.startAll().node("n1");

            await().until(upgraded::mayDeleteFiles);
            assertThat(BackupHolds.horizon(upgraded)).isLessThan(savedAt);
        }
    }
}
