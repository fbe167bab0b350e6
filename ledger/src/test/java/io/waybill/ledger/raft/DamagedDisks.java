package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.insert;

import io.waybill.ledger.store.Backups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;

/** The cluster and the steps that the tests of damage share. */
abstract class DamagedDisks {
    static final byte[] VALUE = new byte[200_000];

    static {
        new Random(1).nextBytes(VALUE);
    }

    @TempDir
    Path root;

    /** Every node has the row "cold" in a table file, and has not read it. */
    TestCluster filled(int voters) {
        return filled(voters, true);
    }

    TestCluster filled(int voters, boolean markEveryCommit) {
        TestCluster cluster = new TestCluster(root.resolve("nodes"), voters)
                .markingEveryCommit(markEveryCommit)
                .startAll();
        cluster.node("n1").propose(insert("cold", VALUE)).join();
        for (String id : cluster.ids()) {
            cluster.node(id).sync().join();
            Backups.save(cluster.node(id).store, root.resolve("flushes " + id));
        }
        cluster.write("n1", "warm");
        return cluster;
    }

    static void flip(Path file, long at) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[Math.toIntExact(at)] ^= 1;
        Files.write(file, content, StandardOpenOption.WRITE);
    }
}
