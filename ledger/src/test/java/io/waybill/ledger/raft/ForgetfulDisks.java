package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.copy;
import static io.waybill.ledger.raft.TestCluster.delete;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** The cluster and the steps that the tests of the disk guard share. */
abstract class ForgetfulDisks {
    enum Loss {
        EMPTY,
        /** Put back file by file, as from a backup. Caught with no mark at all. */
        COPY,
        /** Rolled back in place, as from a snapshot of the volume. Only a mark shows it. */
        ROLLBACK
    }

    @TempDir
    Path root;

    TestCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** n1 and n2 acknowledge while n3 is cut off. Then n1 is cut off, and n2 returns with less than it had. */
    void forgetWhatOnlyTwoAcknowledged(Loss loss) throws IOException {
        Path disk = cluster.directory("n2");
        Path old = root.resolve("old");
        cluster.stop("n2");
        copy(disk, old);
        cluster.start("n2");
        cluster.awaitReady().isolate("n3");
        cluster.write("n2", "acknowledged");
        cluster.node("n1").sync().join();
        if (loss == Loss.ROLLBACK) {
            cluster.awaitMarkOf("n2");
        }
        cluster.crash("n2");
        cluster.isolate("n1");
        cluster.unblock("n2", "n3");
        if (loss == Loss.ROLLBACK) {
            DiskFaults.rollBack(disk, old);
        } else {
            cluster.marks.stored.clear();
            delete(disk);
        }
        if (loss == Loss.COPY) {
            copy(old, disk);
        }
        cluster.start("n2");
    }

    void assertNoLeader() {
        await().during(Duration.ofSeconds(2))
                .until(() -> cluster.ids().stream()
                        .noneMatch(id -> cluster.node(id).status().ready()));
    }
}
