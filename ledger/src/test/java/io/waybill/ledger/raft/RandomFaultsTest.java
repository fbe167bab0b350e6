package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.copy;
import static io.waybill.ledger.raft.TestCluster.delete;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in a seeded order, under load and with frequent checkpoints. Set -Dfaults, -Dseed and -Dvoters for more. */
class RandomFaultsTest {
    private final Queue<String> acknowledged = new ConcurrentLinkedQueue<>();
    private final AtomicInteger count = new AtomicInteger();
    private final Queue<String> broken = new ConcurrentLinkedQueue<>();
    private volatile boolean stopping;

    @TempDir
    Path root;

    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingAcknowledgedIsLostReadStaleOrDecidedTwice(boolean markEveryCommit) throws IOException {
        long seed = Long.getLong("seed", 1);
        Random random = new Random(seed);
        SplittableRandom writersChoices = new SplittableRandom(seed);
        try (TestCluster started = new TestCluster(root, Integer.getInteger("voters", 3))) {
            cluster = started.markingEveryCommit(markEveryCommit);
            cluster.tuning = config -> config.checkpointBytes(200_000).patience(Duration.ofSeconds(3));
            cluster.startAll();
            try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int i = 0; i < 24; i++) {
                    SplittableRandom choices = writersChoices.split();
                    writers.execute(() -> write(choices));
                }
                try {
                    for (int i = Integer.getInteger("faults", 8); i > 0; i--) {
                        injectAndRecover(random);
                    }
                } finally {
                    stopping = true;
                }
            }
            assertThat(broken).isEmpty();
            assertThat(cluster.halts).isEmpty();
            cluster.tuning = config -> config;
            cluster.close();
            cluster.startAll().assertReplicasAgree();
            assertThat(acknowledged).allMatch(key -> cluster.node("n1").rows().get(bytes(key)) != null);
        }
    }

    private void injectAndRecover(Random random) throws IOException {
        List<String> ids = cluster.ids();
        String any = ids.get(random.nextInt(ids.size()));
        String victim = random.nextBoolean() ? cluster.leader() : any;
        int fault = random.nextInt(7);
        Path old = root.resolve(victim + "-old");
        if (!Files.exists(old)) {
            copy(cluster.directory(victim), old);
        }
        switch (fault) {
            case 0 -> cluster.isolate(victim);
            case 1 -> ids.forEach(other -> cluster.block(other, victim));
            case 2 -> ids.forEach(other -> cluster.block(victim, other));
            case 3 -> cluster.close();
            default -> cluster.crash(victim);
        }
        if (fault == 4 || fault == 5) {
            delete(cluster.directory(victim));
        }
        if (fault == 5) {
            Files.move(old, cluster.directory(victim));
        }
        LockSupport.parkNanos(Duration.ofMillis(random.nextInt(1500)).toNanos());
        cluster.heal();
        ids.stream().filter(id -> cluster.node(id) == null).forEach(cluster::start);
        cluster.awaitReady();
        int target = count.get() + 200;
        await().until(() -> count.get() >= target);
    }

    private void write(SplittableRandom choices) {
        while (!stopping) {
            RaftLedger writer = anyNode(choices);
            RaftLedger reader = anyNode(choices);
            try {
                if (writer != null && reader != null) {
                    writeThenRead(writer, reader);
                }
            } catch (RuntimeException e) {
                if (!(Throwables.getRootCause(e) instanceof UnavailableException)) {
                    broken.add(e.toString());
                }
            }
            LockSupport.parkNanos(5_000_000);
        }
    }

    private void writeThenRead(RaftLedger writer, RaftLedger reader) {
        String key = UUID.randomUUID().toString();
        Verdict verdict = writer.propose(insert(key, new byte[200])).join();
        acknowledged.add(key);
        count.incrementAndGet();
        reader.sync().join();
        if (!(verdict instanceof Verdict.Applied) || reader.rows().get(bytes(key)) == null) {
            broken.add(key + " got " + verdict + " or was not read back");
        }
    }

    private RaftLedger anyNode(SplittableRandom choices) {
        return cluster.node("n" + choices.nextInt(1, cluster.founders.size() + 1));
    }
}
