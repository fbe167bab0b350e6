package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.copy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** A bucket with versioning limits the writes to one name, and may list slowly or incompletely. */
class VersionedBucketTest extends ForgetfulDisks {
    @Test
    void aRollbackByOneCommitIsFoundOutWithoutAnyListing() throws IOException {
        cluster = new TestCluster(root, 1).startAll();
        cluster.write("n1", "before");
        cluster.crash("n1");
        copy(cluster.directory("n1"), root.resolve("old"));
        cluster.marks.beforeList = _ -> checkState(false);
        cluster.marks.beforeWrite = name -> checkState(name.startsWith("pledges/"));
        cluster.startAll().write("n1", "acknowledged");
        cluster.crash("n1");
        DiskFaults.rollBack(cluster.directory("n1"), root.resolve("old"));

        RaftLedger node = cluster.start("n1");
        await().untilAsserted(() -> assertThat(node.status().problem()).startsWith("No voter's disk has"));
    }

    @Test
    void twentyBackgroundMarksInARowHaveTwentyNames() {
        cluster = new TestCluster(root, 1);
        List<String> names = new CopyOnWriteArrayList<>();
        cluster.marks.beforeWrite = name -> {
            if (name.matches("\\p{XDigit}{16}/.*")) {
                names.add(name);
            }
        };
        cluster.startAll();
        await().until(() -> {
            cluster.touch("n1");
            return names.size() >= 20;
        });

        assertThat(List.copyOf(names).subList(0, 20)).doesNotHaveDuplicates();
    }
}
