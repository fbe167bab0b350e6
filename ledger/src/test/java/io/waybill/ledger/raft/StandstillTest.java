package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Standstills;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No jump of the ledger's time shortens a wait before a deletion. */
class StandstillTest {
    private static final Duration LONG = Duration.ofHours(26);
    private static final Duration SHORT = Duration.ofMinutes(6);
    private static final long STILL_MILLIS = 12_000;

    @TempDir
    Path root;

    private volatile boolean writable;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWaitIsOverWhenACommandLandsThatWaitedForADay(boolean restarted) {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            long datedAt = standStill(cluster);
            if (restarted) {
                cluster.crash("n1");
            }
            cluster.offsetAllClocks(LONG);
            RaftLedger node = restarted ? cluster.start("n1") : cluster.node("n1");
            cluster.time.hurryUntil(() -> node.standstillMillis() > LONG.toMillis());

            writable = true;
            assertNoWaitIsOver(cluster, "n1", datedAt);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWaitIsOverWhenACommandLandsThatWaitedForAMajority(boolean allStopped) {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            String leader = cluster.leader();
            cluster.write(leader, "before");
            long datedAt = cluster.node(leader).now();
            holdBack(cluster, leader);
            cluster.crash((allStopped ? cluster.ids() : cluster.others(leader)).toArray(String[]::new));
            // As in a real day without a majority, the leader's clock stops.
            cluster.time.hurryUntil(() ->
                    allStopped || !Connection.clockOf(cluster.node(leader)).isSet());
            cluster.offsetAllClocks(LONG);
            writable = true;
            cluster.founders.stream()
                    .map(Member::id)
                    .filter(id -> cluster.node(id) == null)
                    .forEach(cluster::start);

            cluster.ids().forEach(id -> assertNoWaitIsOver(cluster, id, datedAt));
        }
    }

    @Test
    void noWaitIsOverAfterTwoStandstillsInARow() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            long datedAt = standStill(cluster);
            RaftLedger node = cluster.node("n1");
            cluster.offsetAllClocks(SHORT);
            cluster.time.hurryUntil(() -> node.standstillMillis() > SHORT.toMillis());
            // Storage takes the marks that waited, and none of a later command.
            cluster.marks.beforeWrite = _ -> checkState(writable || node.now() < datedAt + SHORT.toMillis());
            await().until(() -> node.now() >= datedAt + SHORT.toMillis());
            var _ = node.propose(insert("next", bytes("")));
            cluster.time.hurryUntil(() -> node.standstillMillis() > STILL_MILLIS);
            cluster.offsetAllClocks(LONG);
            cluster.time.hurryUntil(
                    () -> node.standstillMillis() > LONG.minus(SHORT).toMillis());

            writable = true;
            assertNoWaitIsOver(cluster, "n1", datedAt);
        }
    }

    /** The node doubts the leap of its clock for 10 s, so it goes on with the old time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWaitIsOverWhenACommandLandsAsASuspendedMachineResumes(boolean thenStops) {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.write("n1", "before");
            RaftLedger node = cluster.node("n1");
            long datedAt = node.now();
            holdBack(cluster, "n1");
            cluster.offsetAllClocks(LONG);
            writable = true;
            await().until(() -> node.rows().get(bytes("waiting")) != null);
            if (thenStops) {
                cluster.stop("n1");
                cluster.start("n1");
            }

            assertNoWaitIsOver(cluster, "n1", datedAt);
        }
    }

    @Test
    void noWaitIsOverAfterADayWithoutAMajorityInWhichNothingWaited() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            String leader = cluster.leader();
            cluster.write(leader, "waiting");
            long datedAt = cluster.node(leader).now();
            cluster.ids().forEach(id -> await().until(() -> cluster.node(id).now() > datedAt + 1000));
            List<String> others = cluster.others(leader);
            others.forEach(cluster::stop);
            cluster.time.hurryUntil(
                    () -> !Connection.clockOf(cluster.node(leader)).isSet());
            cluster.offsetAllClocks(LONG);
            others.forEach(cluster::start);

            assertNoWaitIsOver(cluster, leader, datedAt);
        }
    }

    @Test
    void stretchesThatOverlapCountOnce() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.write("n1", "before");
            RaftLedger node = cluster.node("n1");
            long now = node.now();
            node.propose(Standstills.record(node.rows(), now - 200, now - 100)).join();
            node.propose(Standstills.record(node.rows(), now - 300, now)).join();

            assertThat(Standstills.millisWithin(node, Ledger.KEY_LIFETIME)).isEqualTo(300);
        }
    }

    @Test
    void aShortStandstillIsNotRecorded() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            standStill(cluster);
            writable = true;
            cluster.write("n1", "later");

            assertThat(Standstills.millisWithin(cluster.node("n1"), Ledger.KEY_LIFETIME))
                    .isZero();
        }
    }

    @Test
    void noWaitIsOverAfterADowntimeAndEachGoesOnFromWhereItWas() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.write("n1", "waiting");
            long datedAt = cluster.node("n1").now();
            cluster.ids().forEach(cluster::stop);
            cluster.offsetAllClocks(LONG);

            assertNoWaitIsOver(cluster.startAll(), "n1", datedAt);
            assertThat(BackupHolds.horizon(cluster.node("n1"))).isGreaterThanOrEqualTo(datedAt);
        }
    }

    @Test
    void noWaitIsOverWhenClocksThatWereAllBehindArePutRight() {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            cluster.offsetAllClocks(LONG.negated());
            cluster.startAll().write("n1", "waiting");
            long datedAt = cluster.node("n1").now();
            cluster.offsetAllClocks(Duration.ZERO);

            assertNoWaitIsOver(cluster, "n1", datedAt);
        }
    }

    /** Returns the time at which it does. */
    private long standStill(TestCluster cluster) {
        cluster.write("n1", "before");
        holdBack(cluster, "n1");
        cluster.time.hurryUntil(() -> cluster.node("n1").standstillMillis() > STILL_MILLIS);
        return cluster.node("n1").now();
    }

    /** Returns once the nodes have a command that they cannot commit. */
    private void holdBack(TestCluster cluster, String leader) {
        cluster.marks.beforeWrite = _ -> checkState(writable);
        cluster.proposeInVain(leader, "waiting");
    }

    private static void assertNoWaitIsOver(TestCluster cluster, String id, long datedAt) {
        RaftLedger node = cluster.node(id);
        cluster.time.hurryUntil(() -> node.now() > datedAt + LONG.toMillis() && node.standstillMillis() == 0);

        assertThat(BackupHolds.horizon(node))
                .isLessThan(datedAt + Duration.ofMinutes(5).toMillis());
        assertThat(node.rows().get(bytes("waiting"))).isNotNull();
    }
}
