package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.waybill.ledger.Command;
import io.waybill.ledger.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    @TempDir
    Path root;

    @Test
    void aBackupTakenUnderLoadStartsANewClusterThatRefusesLostKeys() throws Exception {
        Path backup = root.resolve("backup");
        Command saved = claim(1);
        Command lost = claim(2);
        try (TestCluster old = new TestCluster(root.resolve("old"), 3).startAll();
                Load _ = new Load(old, old.ids())) {
            old.write("n1", "row");
            old.node("n1").propose(saved).join();
            old.node("n2").backup(backup);
            old.node("n1").propose(lost).join();
        }
        try (TestCluster cluster = new TestCluster(root.resolve("new"), 3)) {
            RaftLedger.restore(backup, cluster.config("n2"));
            assertThat(cluster.startAll().has("n1", "row")).isTrue();
            assertThat(cluster.node("n3").propose(saved).join()).isInstanceOf(Verdict.Duplicate.class);
            assertThat(cluster.node("n3").propose(lost).join()).isEqualTo(new Verdict.Expired());
            assertThat(cluster.node("n3").propose(claim(3)).join()).isEqualTo(new Verdict.Applied());
            cluster.assertReplicasAgree();

            cluster.crash("n2");
            assertThatIllegalStateException().isThrownBy(() -> RaftLedger.restore(backup, cluster.config("n2")));
        }
    }

    @Test
    void nodesThatWereRestoredSeparatelyDoNotFormACluster() {
        Path backup = root.resolve("backup");
        try (TestCluster old = new TestCluster(root.resolve("old"), 1).startAll()) {
            old.node("n1").backup(backup);
        }
        try (TestCluster cluster = new TestCluster(root.resolve("new"), 3)) {
            cluster.founders.forEach(node -> RaftLedger.restore(backup, cluster.config(node.id())));
            cluster.founders.forEach(node -> cluster.start(node.id()));
            await().untilAsserted(() ->
                    assertThat(cluster.halts.values()).anyMatch(why -> why.contains("belong to another")));
        }
    }

    private static Command claim(long serial) {
        UUID key = new UUID(System.currentTimeMillis() << 16 | 0x7000, Long.MIN_VALUE | serial);
        return new Command(new Command.Claim(key, serial, bytes("outcome")), List.of(), List.of());
    }
}
