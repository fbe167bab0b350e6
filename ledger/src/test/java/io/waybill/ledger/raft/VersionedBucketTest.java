package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.copy;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
    void aRestoreAndItsTakeoverListNoFolderInWhichMarksAreDeleted() {
        cluster = new TestCluster(root.resolve("new"), 1);
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, cluster.time).startAll()) {
            old.write("n1", "row");
            old.awaitMarkOf("n1");
            old.node("n1").backup(root.resolve("backup"));
            cluster.marks.stored.putAll(old.marks.stored);
        }
        Consumer<String> sparingDeletedMarks = prefix -> checkState(Stream.of("pledges/", "notes/", "closings/")
                .noneMatch(folder -> folder.startsWith(prefix) || prefix.startsWith(folder)));

        cluster.marks.beforeList = sparingDeletedMarks;
        RaftLedger.restore(root.resolve("backup"), Fencing.IF_STOPPED, cluster.config("n1"));
        cluster.marks.beforeList = _ -> {};
        cluster.startAll().write("n1", "later");
        cluster.marks.beforeList = sparingDeletedMarks;
        cluster.node("n1").takeOver(false);

        assertThat(cluster.marks.list("replaced/")).hasSize(1);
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
