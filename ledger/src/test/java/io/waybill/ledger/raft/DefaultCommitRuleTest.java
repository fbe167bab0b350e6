package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy cluster with no setting changed loses power. */
class DefaultCommitRuleTest extends ForgetfulDisks {
    /** Voters that were allowed to vouch would by then, and could not close their notes. */
    @BeforeEach
    void keepBusy() {
        cluster = new TestCluster(root, 3).startAll();
        cluster.marks.beforeWrite = name -> checkState(!name.startsWith("closings/"));
        await().during(Duration.ofSeconds(3)).until(() -> {
            cluster.touch("n1");
            return true;
        });
    }

    @Test
    void anIntactMajorityResumesWithoutAnOperator() {
        cluster.write("n1", "acknowledged");
        cluster.close();

        cluster.start("n1");
        cluster.start("n2");

        assertThat(cluster.awaitReady().has("n2", "acknowledged")).isTrue();
        cluster.write("n1", "later");
    }

    @Test
    void disksThatAllGoBackByOneCommitDoNotServe() throws IOException {
        List<String> ids = cluster.ids();
        // The power fails before the next background mark.
        cluster.marks.swallows = name -> name.matches("\\p{XDigit}{16}/.*");
        for (String id : ids) {
            DiskFaults.snapshot(cluster.directory(id), root.resolve("old-" + id));
        }
        cluster.write("n1", "acknowledged");
        cluster.close();

        for (String id : ids) {
            DiskFaults.rollBack(cluster.directory(id), root.resolve("old-" + id));
            cluster.start(id);
        }

        await().until(() -> ids.stream()
                .map(id -> String.valueOf(cluster.node(id).status().problem()))
                .anyMatch(problem -> problem.matches("null|No voter's disk has.*")));
        assertNoLeader();
    }
}
