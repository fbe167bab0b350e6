package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.copy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Storage may answer a write late or never, and may carry it out long after it has failed. */
class UnansweredMarkTest {
    private final CountDownLatch answer = new CountDownLatch(1);

    @TempDir
    Path root;

    @AfterEach
    void answer() {
        answer.countDown();
    }

    @Test
    void oneUnansweredWriteOfAMarkStopsNoCommitWhileAVoterIsDown() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            String leader = cluster.leader();
            cluster.crash(cluster.others(leader).getFirst());
            cluster.write(leader, "before");
            // The next write of each kind, so that the one which commits wait for is among them.
            Set<String> held = ConcurrentHashMap.newKeySet();
            cluster.marks.beforeWrite = name -> {
                if (name.contains("/" + leader) && held.add(name.split("/", 2)[0])) {
                    Uninterruptibles.awaitUninterruptibly(answer);
                }
            };
            await().until(() -> !held.isEmpty());

            cluster.write(leader, "during");
            cluster.write(leader, "later");
            assertThat(held).contains("pledges");
        }
    }

    @Test
    void aLaterMarkOvertakesOneThatHangsHoweverOftenItIsSent() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            String leader = cluster.leader();
            cluster.crash(cluster.others(leader).getFirst());
            cluster.write(leader, "before");
            AtomicReference<String> hung = new AtomicReference<>();
            AtomicInteger sendings = new AtomicInteger();
            cluster.marks.beforeWrite = name -> {
                if (name.matches("pledges/.*/" + leader + "/.*")
                        && name.equals(hung.updateAndGet(first -> first == null ? name : first))) {
                    sendings.incrementAndGet();
                    Uninterruptibles.awaitUninterruptibly(answer);
                }
            };
            await().until(() -> sendings.get() > 0);

            cluster.write(leader, "during");
            assertThat(sendings)
                    .as("sendings, of the four before it is given up")
                    .hasValueLessThan(4);
        }
    }

    @Test
    void writesThatLandLateLowerNoMark() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.write("n2", "first");
            cluster.crash("n3");
            cluster.write("n2", "second");
            cluster.awaitMarkOf("n2");
            cluster.crash("n2");
            copy(cluster.directory("n2"), root.resolve("old"));
            Map<String, byte[]> late = Map.copyOf(cluster.marks.stored);
            cluster.start("n2");
            cluster.write("n2", "acknowledged");
            cluster.crash("n1", "n2");

            cluster.marks.stored.putAll(late);
            DiskFaults.rollBack(cluster.directory("n2"), root.resolve("old"));
            RaftLedger node = cluster.start("n2");
            cluster.start("n3");

            String problem = await().until(
                            () -> String.valueOf(node.status().problem()),
                            text -> text.equals("null") || text.endsWith("with [n1]"));
            assertThat(problem).endsWith("with [n1]");
            cluster.start("n1");
            assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "acknowledged"));
        }
    }

    @Test
    void marksThatALaterOneCoversAreDeleted() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            Set<String> written = ConcurrentHashMap.newKeySet();
            cluster.marks.beforeWrite = written::add;
            await().pollInterval(Duration.ofMillis(1)).until(() -> {
                cluster.touch("n1");
                return written.stream()
                                .filter(name -> name.startsWith("pledges/"))
                                .count()
                        > 300;
            });

            await().untilAsserted(
                            () -> assertThat(cluster.marks.list("pledges/")).hasSizeBetween(1, 100));
        }
    }

    @Test
    void aListOfMembersThatLandsLateIsPutRight() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.node("n1").membership().add(cluster.member("n2"));
            String name = await().until(() -> cluster.marks.list("voters/"), names -> !names.isEmpty())
                    .getFirst();
            byte[] late = cluster.marks.read(name);
            cluster.node("n1").membership().add(cluster.member("n3"));
            byte[] latest = await().until(() -> cluster.marks.read(name), list -> list.length > late.length);

            cluster.marks.write(name, late);

            await().untilAsserted(() -> assertThat(cluster.marks.read(name)).isEqualTo(latest));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSecondLocationThatHangsDoesNotKeepAnIntactMajorityDown(boolean markEveryCommit) {
        try (TestCluster cluster =
                new TestCluster(root, 3).markingEveryCommit(markEveryCommit).startAll()) {
            cluster.write("n1", "acknowledged");
            cluster.ids().forEach(cluster::awaitMarkOf);
            if (!markEveryCommit) {
                cluster.ids().forEach(cluster::stop);
            }
            cluster.close();
            TestCluster.MemoryMarks second = new TestCluster.MemoryMarks();
            second.beforeRead = _ -> Uninterruptibles.awaitUninterruptibly(answer);
            cluster.marks.further.add(second);

            cluster.start("n1");
            cluster.start("n2");

            cluster.awaitReady().write("n2", "later");
        }
    }
}
