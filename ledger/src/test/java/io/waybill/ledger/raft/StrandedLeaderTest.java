package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import io.waybill.ledger.raft.engine.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader whose heartbeats reach a majority, but too few voters that can mark, makes way for one that reaches enough. */
class StrandedLeaderTest {
    private static final int LARGER_THAN_ANY_ECHO = 100_000;

    @TempDir
    Path root;

    private TestCluster cluster;
    private String leader;
    private List<String> followers;
    private final Set<String> withoutStorage = ConcurrentHashMap.newKeySet();
    private final Set<String> stuckAtLargeEntry = ConcurrentHashMap.newKeySet();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aVoterWithoutStorageDoesNotKeepItInPlace() {
        start(5);
        withoutStorage.add(followers.get(2));
        cutLeaderFromTwo();

        assertServiceFrom(followers.get(0), followers.get(1), followers.get(3));
        assertThat(cluster.leader()).isNotEqualTo(followers.get(2));
    }

    @Test
    void norDoesOneThatCanReadStorageButNotWrite() {
        start(5);
        String readOnly = followers.get(2);
        cluster.marks.beforeWrite = name -> {
            if (name.contains("/" + readOnly)) {
                throw new UnsupportedOperationException("Access denied");
            }
        };
        cutLeaderFromTwo();

        assertServiceFrom(followers.get(0), followers.get(1), followers.get(3));
    }

    /** The wiped voter answers heartbeats and echoes, and is still catching up when the test ends. */
    @Test
    void norDoesOneWhoseDiskIsNotTrusted() throws IOException {
        start(5);
        String wiped = followers.get(2);
        cluster.crash(wiped);
        TestCluster.delete(cluster.directory(wiped));
        byte[] large = new byte[2 * LARGER_THAN_ANY_ECHO];
        new Random(1).nextBytes(large);
        cluster.node(leader).propose(TestCluster.insert("missed", large)).join();
        stuckAtLargeEntry.add(wiped);
        cluster.start(wiped);
        await().until(() -> leader.equals(cluster.node(wiped).status().leader()));
        cutLeaderFromTwo();

        assertServiceFrom(followers.get(0), followers.get(1), followers.get(3));
        assertThat(cluster.node(wiped).status().problem()).contains("catching up");
    }

    @Test
    void aVoterWithoutStorageLeadsIfOnlyItReachesTheOthers() {
        start(3);
        withoutStorage.add(followers.getFirst());
        cut(leader, followers.getLast());

        assertServiceFrom(leader, followers.getLast());
        assertThat(cluster.leader()).isEqualTo(followers.getFirst());
    }

    @Test
    void aLeaderWithoutStorageDoesNotHandOverToFollowersThatAreCutApart() {
        start(3);
        withoutStorage.add(leader);
        cut(followers.getFirst(), followers.getLast());
        await().until(() -> followers.stream().allMatch(cluster.node(leader).membership()::isStranded));
        long term = cluster.node(leader).status().term();

        cluster.node(leader).membership().handOver(_ -> true);

        assertServiceFrom(followers.getFirst(), followers.getLast());
        assertThat(cluster.node(leader).status().term()).isEqualTo(term);
    }

    /** As when a leader without storage hands over before anybody has noticed the cut. */
    @Test
    void aLeaderThatIsStrandedBeforeItsFirstCommitMakesWayToo() {
        start(3);
        withoutStorage.add(leader);
        cut(followers.getFirst(), followers.getLast());

        long term = cluster.node(leader).status().term();
        Connection.engineOf(cluster.node(leader))
                .node()
                .transferLeadershipTo(Peers.peer(cluster.member(followers.getFirst())));
        await().until(() -> cluster.node(leader).status().term() > term);

        assertServiceFrom(followers.getFirst(), followers.getLast());
        assertThat(cluster.leader()).isEqualTo(leader);
    }

    private void start(int voters) {
        cluster = new TestCluster(root, voters);
        cluster.tuning = config -> config.packetFilter(
                (peer, _, bytes) -> bytes < LARGER_THAN_ANY_ECHO || !stuckAtLargeEntry.contains(peer));
        cluster.storageOf = this::storageOf;
        leader = cluster.startAll().leader();
        followers = cluster.others(leader);
        cluster.write(leader, "before");
        cluster.ids().forEach(cluster::awaitMarkOf);
    }

    private MarkStore storageOf(String id) {
        return Reflection.newProxy(MarkStore.class, new AbstractInvocationHandler() {
            @Override
            protected Object handleInvocation(Object self, Method method, Object[] arguments) throws Throwable {
                if (method.getName().equals("locations")) {
                    return List.of(self);
                } else if (withoutStorage.contains(id)) {
                    throw new UncheckedIOException(new IOException("No route to storage"));
                }
                try {
                    return method.invoke(cluster.marks, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            }
        });
    }

    private void cutLeaderFromTwo() {
        followers.subList(0, 2).forEach(far -> cut(leader, far));
    }

    private void cut(String one, String other) {
        cluster.block(one, other);
        cluster.block(other, one);
    }

    private void assertServiceFrom(String... ids) {
        for (String id : ids) {
            cluster.write(id, "through-" + id);
        }
    }
}
