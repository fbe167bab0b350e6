package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change of members that would cost the majority, or makes no sense, is refused and changes nothing. */
class RefusedMembersTest {
    @TempDir
    Path root;

    @Test
    void aNodeThatCannotWriteItsMarkReplacesNoVoter() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.marks.beforeWrite = name -> checkState(!name.contains("/n4"), "Storage is out of reach");
            cluster.crash("n3");
            cluster.start("n4");
            Membership membership = cluster.node("n1").membership();
            membership.add(cluster.member("n4"));
            cluster.awaitReady();

            assertThatThrownBy(() -> membership.replace("n3", cluster.member("n4")))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("storage");
            cluster.write("n1", "later");

            cluster.marks.beforeWrite = _ -> {};
            membership.replace("n3", cluster.member("n4"));
        }
    }

    @Test
    void aReplacementThatIsNotRunningChangesNothing() {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            cluster.time.shortestSkippedSleep = Duration.ofMillis(100); // the pause between two looks for the new node
            Membership membership = cluster.startAll().node("n1").membership();
            membership.add(cluster.member("n2"));
            for (String id : List.of("n1", "n2")) {
                assertThatIllegalArgumentException()
                        .isThrownBy(() -> membership.replace(id, cluster.member("n3")))
                        .withMessageContaining("not running");
                assertThat(cluster.node("n1").status().roster().all())
                        .map(Member::id)
                        .containsExactly("n1", "n2");
            }
        }
    }

    @Test
    void aVoterReplacesAnotherOnlyToFinishAReplacementThatWasCutShort() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Membership membership = cluster.node("n1").membership();
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.replace("n3", cluster.member("n2")))
                    .withMessageContaining("n2 votes already");
            assertThat(cluster.node("n1").status().roster().voters()).isEqualTo(cluster.founders);

            cluster.start("n4");
            membership.add(cluster.member("n4"));
            membership.promote("n4");
            membership.replace("n3", cluster.member("n4"));

            assertThat(cluster.node("n1").status().roster().voters())
                    .map(Member::id)
                    .containsExactly("n1", "n2", "n4");
        }
    }

    @Test
    void refusesChangesThatMakeNoSenseOrWouldCostTheMajority() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Membership membership = cluster.node("n1").membership();
            cluster.crash("n3");
            cluster.write("n1", "row");
            Member n2 = cluster.member("n2");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.remove("n2"))
                    .withMessageContaining("only 1 are up");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.moveLeader("n3"))
                    .withMessageContaining("down");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.promote("n9"))
                    .withMessageContaining("no member n9");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.add(new Member("n9", n2.host(), n2.httpPort(), n2.raftPort())))
                    .withMessageContaining("address is used twice");
            assertThat(cluster.node("n1").status().roster().all()).isEqualTo(cluster.founders);
        }
    }

    @Test
    void aNodeOfAnotherClusterAtAMembersAddressCountsAsDown() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.crash("n3");
            Member n3 = cluster.member("n3");
            try (RaftLedger foreign = RaftLedger.open(
                    new RaftConfig(n3, List.of(n3), root.resolve("foreign"), new TestCluster.MemoryMarks()))) {
                await().until(() -> foreign.status().ready());
                cluster.write("n1", "row");

                assertThatIllegalArgumentException()
                        .isThrownBy(() -> cluster.node("n1").membership().remove("n2"))
                        .withMessageContaining("are up and caught up");
            }
        }
    }
}
