package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.ledger.Messenger;
import io.waybill.ledger.Messenger.Kind;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.net.PacketFilter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Cuts that let heartbeats through. Each lasts until the test ends it. */
class PartialCutTest {
    /** Which of a node's packets are lost, if they are over some size. */
    enum Lost {
        SENT,
        RECEIVED,
        ON_ITS_CONNECTIONS,
        ON_CONNECTIONS_TO_IT
    }

    @TempDir
    Path root;

    private TestCluster cluster;
    private volatile Function<String, PacketFilter> filters;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "3, ON_CONNECTIONS_TO_IT, 0",
        "3, ON_ITS_CONNECTIONS, 1400",
        "3, SENT, 1400",
        "3, SENT, 30000",
        "3, RECEIVED, 1400",
        "5, ON_CONNECTIONS_TO_IT, 0",
        "5, SENT, 1400"
    })
    void theOthersReplaceALeaderThatLosesSomePackets(int voters, Lost lost, int over) {
        start(voters);
        String leader = cluster.leader();
        cut(leader, lost, over);

        assertServiceFrom(cluster.others(leader), leader);
    }

    @ParameterizedTest
    @EnumSource(names = {"SENT", "ON_ITS_CONNECTIONS"})
    void aFollowerWhoseProposalsAreLostIsNotReady(Lost lost) {
        start(3);
        String follower = cluster.others(cluster.leader()).getFirst();
        cut(follower, lost, 1400);

        assertServiceFrom(cluster.others(follower), follower);
    }

    @Test
    void aCutEndsThoughAnEchoTakesThreeSeconds() {
        String follower = slowAfterACut();

        await().until(() -> cluster.node(follower).status().ready());
    }

    @Test
    void aNodeWithSlowEchoesStaysReady() throws InterruptedException {
        String follower = slowAfterACut();
        await().until(() -> cluster.node(follower).status().ready());

        for (int look = 0; look < 1200; look++) {
            assertThat(cluster.node(follower).status().ready()).isTrue();
            Thread.sleep(50);
        }
    }

    @Test
    void anIdleNodeLeavesANarrowLinkFree() throws InterruptedException {
        start(3);
        Messenger follower =
                cluster.node(cluster.others(cluster.leader()).getFirst()).messenger();

        for (int second = 0; second < 60; second++) {
            assertThat(follower.bytesSent()).isLessThan(600_000);
            Thread.sleep(1000);
        }
    }

    /** Otherwise each would take its own 3 s to find the same wrong MTU, one after another. */
    @Test
    void aFailedEchoHasTheNodesOtherLinksTestedInFull() {
        start(3);
        String leader = cluster.leader();
        List<String> flapping = cluster.others(leader);
        Multiset<List<String>> fullEchoes = ConcurrentHashMultiset.create();
        Stopwatch watch = Stopwatch.createStarted();

        filters = caller -> (callee, outgoing, bytes) -> {
            List<String> link = List.of(caller, callee);
            fullEchoes.add(link, outgoing && bytes > 9000 ? 1 : 0);
            return !link.equals(flapping) || watch.elapsed().toSeconds() % 7 > 2;
        };

        await().untilAsserted(() -> {
            int routine = 3 + (int) watch.elapsed().toSeconds() / 30;
            assertThat(fullEchoes.count(List.of(flapping.getFirst(), leader))).isGreaterThan(routine);
            assertThat(fullEchoes.count(List.of(leader, flapping.getFirst()))).isGreaterThan(routine);
        });
    }

    /** A new connection to a distant peer needs a handshake and TCP's slow start, which take several round trips. */
    private String slowAfterACut() {
        start(3);
        String leader = cluster.leader();
        String follower = cluster.others(leader).getFirst();
        cut(follower, Lost.ON_ITS_CONNECTIONS, 9000);
        await().until(() -> lacksEchoesFrom(follower, leader));

        filters = caller -> (callee, outgoing, bytes) -> {
            if (caller.equals(follower) && callee.equals(leader) && outgoing && bytes > 9000) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
            }
            return true;
        };
        return follower;
    }

    private boolean lacksEchoesFrom(String node, String peer) {
        return String.valueOf(cluster.node(node).status().problem()).matches(".*get through.*" + peer + ".*");
    }

    /** Its heartbeats reach a majority: one sound follower, and one that has nobody else and gets no entries. */
    @Test
    void aSoundFollowerLeavesALeaderThatIsCutFromTheRest() {
        start(5);
        String leader = cluster.leader();
        String sound = cluster.others(leader).getFirst();
        List<String> majority = cluster.others(leader).subList(0, 3);
        filters = caller -> (callee, _, bytes) -> bytes <= 1400
                || majority.containsAll(List.of(caller, callee))
                || List.of(leader, sound).containsAll(List.of(caller, callee));

        assertServiceFrom(majority, leader);
    }

    @Test
    void aLeaderThatCannotBeDoneWithoutIsKept() {
        start(3);
        String leader = cluster.leader();
        String follower = cluster.others(leader).getFirst();
        cluster.crash(cluster.others(leader).getLast());
        cut(leader, Lost.ON_CONNECTIONS_TO_IT, 1400);

        await().until(() ->
                String.valueOf(cluster.node(follower).status().problem()).contains("get through"));
        cluster.write(leader, "small");
    }

    @Test
    void followersThatLoseEachOtherTalkThroughTheLeader() {
        cluster = new TestCluster(root, 3);
        cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(5));
        List<String> ends = cluster.others(cluster.startAll().leader());
        cluster.block(ends.getFirst(), ends.getLast());
        cluster.block(ends.getLast(), ends.getFirst());

        for (Kind kind : Kind.values()) {
            cluster.node(ends.getLast()).messenger().answer(kind, CompletableFuture::completedFuture);
            await().ignoreExceptions()
                    .untilAsserted(() -> assertThat(cluster.node(ends.getFirst())
                                    .messenger()
                                    .ask(ends.getLast(), kind, bytes(kind.name()))
                                    .join())
                            .isEqualTo(bytes(kind.name())));
        }
    }

    private void heal() {
        filters = _ -> (_, _, _) -> true;
    }

    private void start(int voters) {
        heal();
        cluster = new TestCluster(root, voters);
        cluster.tuning = config -> config.packetFilter(
                (peer, outgoing, bytes) -> filters.apply(config.self().id()).passes(peer, outgoing, bytes));
        cluster.startAll();
    }

    private void cut(String victim, Lost lost, int over) {
        filters = caller -> (callee, outgoing, bytes) -> bytes <= over
                || !victim.equals(
                        switch (lost) {
                            case SENT -> outgoing ? caller : callee;
                            case RECEIVED -> outgoing ? callee : caller;
                            case ON_ITS_CONNECTIONS -> caller;
                            case ON_CONNECTIONS_TO_IT -> callee;
                        });
    }

    private void assertServiceFrom(List<String> others, String victim) {
        byte[] large = new byte[50_000];
        new Random(1).nextBytes(large);
        List<CompletableFuture<Verdict>> verdicts = others.stream()
                .map(id -> cluster.node(id).propose(insert(id, large)))
                .toList();

        assertThat(verdicts).extracting(CompletableFuture::join).containsOnly(new Verdict.Applied());
        assertThat(others).allMatch(id -> cluster.has(id, others.getFirst()));
        await().until(() -> !cluster.node(victim).status().ready());

        heal();
        cluster.assertReplicasAgree();
        cluster.write(victim, "healed");
    }
}
