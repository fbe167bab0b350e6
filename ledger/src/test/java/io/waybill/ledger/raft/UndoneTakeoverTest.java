package io.waybill.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.waybill.ledger.Command;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose replacement is undone learns of that before any of its nodes judges a key. */
class UndoneTakeoverTest {
    private final TestTime time = new TestTime();

    @Test
    void everyVoterRefusesTheSuccessorsKeyFromItsStart(@TempDir Path root) {
        try (TestCluster old = new TestCluster(root.resolve("old"), 3, time).startAll();
                TestCluster successor = new TestCluster(root.resolve("new"), 1, time)) {
            old.node("n1").backup(root.resolve("backup"));
            old.awaitMarkOf("n1");
            old.crash("n1", "n2", "n3");
            successor.marks.stored.putAll(old.marks.stored);
            RaftLedger.restore(root.resolve("backup"), Fencing.IF_STOPPED, successor.config("n1"));
            successor.startAll().node("n1").takeOver(false);
            Command lost = TestCluster.claim(1, time.instant());
            assertThat(successor.node("n1").propose(lost).join()).isEqualTo(new Verdict.Applied());
            successor.crash("n1");
            old.marks.stored.putAll(Maps.filterKeys(successor.marks.stored, name -> !name.startsWith("replaced/")));

            List<CompletableFuture<Verdict>> resends = old.founders.stream()
                    .map(node -> old.start(node.id()).propose(lost))
                    .toList();

            assertThat(resends).map(CompletableFuture::join).containsOnly(new Verdict.Expired());
            assertThat(old.awaitReady().ids()).allMatch(id -> old.node(id).isDrill());
            old.node("n2").takeOver(false);
            assertThat(old.ids()).noneMatch(id -> old.node(id).isDrill());
            assertThat(old.node("n3")
                            .propose(TestCluster.claim(2, time.instant()))
                            .join())
                    .isEqualTo(new Verdict.Applied());
            old.assertReplicasAgree();
        }
    }
}
