package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.copy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.store.Backups;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Without the disk guard a history can fork, and the node that holds the lost side halts. */
class ForkedHistoryTest extends ForgetfulDisks {
    @Test
    void withoutTheGuardAForgetfulNodeAndALaggingOneLoseACommit() throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        cluster.tuning = RaftConfig::withoutDiskGuard;
        forgetWhatOnlyTwoAcknowledged(Loss.COPY);

        assertThat(cluster.has("n3", "acknowledged")).isFalse();
    }

    @Test
    void aNodeWhoseCommittedEntriesAreOverwrittenHaltsAndStaysDown() throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        // Then n1 stays in its term. If its side reached the later one, the others would be the ones to halt.
        cluster.node("n1").membership().moveLeader("n1");
        cluster.tuning = RaftConfig::withoutDiskGuard;
        forgetWhatOnlyTwoAcknowledged(Loss.COPY);
        cluster.write("n3", "instead");
        cluster.heal();
        await().untilAsserted(() -> assertThat(cluster.halts.get("n1")).contains("its cluster has lost"));
        cluster.crash("n1");
        assertThatIllegalStateException().isThrownBy(() -> cluster.start("n1")).withMessageContaining("has lost");
    }

    @Test
    void aNodeThatWasDownWhileTheHistoryForkedHalts() throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        cluster.node("n1").membership().moveLeader("n1");
        cluster.tuning = RaftConfig::withoutDiskGuard;
        forgetWhatOnlyTwoAcknowledged(Loss.COPY);
        cluster.crash("n1");
        cluster.write("n3", "instead");
        cluster.heal();
        cluster.startOrHalt("n1");
        await().untilAsserted(() -> assertThat(cluster.halts.get("n1")).contains("its cluster has lost"));
    }

    /** A sole voter that is rolled back leads the same term a second time. */
    @Test
    void aForkWithinOneTermHaltsTheNodeThatHasTheOtherHistory() throws IOException {
        cluster = new TestCluster(root, 1);
        cluster.tuning = RaftConfig::withoutDiskGuard;
        cluster.startAll().start("n2");
        cluster.node("n1").membership().add(cluster.member("n2"));
        cluster.awaitReady().crash("n1");
        copy(cluster.directory("n1"), root.resolve("old"));
        cluster.start("n1");
        cluster.write("n1", "acknowledged");
        assertThat(cluster.has("n2", "acknowledged")).isTrue();
        long term = cluster.node("n1").status().term();
        cluster.crash("n1", "n2");
        DiskFaults.rollBack(cluster.directory("n1"), root.resolve("old"));
        cluster.startAll().write("n1", "instead");
        assertThat(cluster.node("n1").status().term()).isEqualTo(term);
        cluster.startOrHalt("n2");
        await().untilAsserted(() -> assertThat(cluster.halts.get("n2")).contains("its cluster has lost"));

        cluster.crash("n2");
        assertThatThrownBy(() -> cluster.start("n2")).hasMessageContaining("its cluster has lost");
        RaftLedger.salvage(cluster.config("n2"), root.resolve("salvaged"));
        assertThat(Backups.caveat(root.resolve("salvaged"))).contains("its cluster has lost");
        try (TestCluster drill = new TestCluster(root.resolve("drill"), 1)) {
            RaftLedger.restore(root.resolve("salvaged"), Fencing.IF_STOPPED, drill.config("n1"));
            assertThat(drill.startAll().has("n1", "acknowledged")).isTrue();
        }
    }
}
