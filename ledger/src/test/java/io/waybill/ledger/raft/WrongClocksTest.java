package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Standstills;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The time of real clusters. One that may lag is one whose catalog answers 503 to changes. */
class WrongClocksTest {
    private static final long DAY = Duration.ofDays(1).toMillis();

    @TempDir
    Path root;

    @Test
    void aClusterIgnoresItsLeadersClockAndFollowsALongDowntime() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            String leader = cluster.leader();
            cluster.crash(cluster.others(leader).getFirst());
            for (int days : List.of(2, -2)) {
                cluster.clockOffsets.put(leader, Duration.ofDays(days));
                long start = cluster.node(leader).now();
                await().until(() -> cluster.node(leader).now() > start + 1000);
                assertNear(cluster.node(leader), 0);
            }
            cluster.close();
            cluster.offsetAllClocks(Duration.ofDays(30));
            cluster.start("n1");
            assertNear(cluster.start("n2"), 30);
        }
    }

    @Test
    void twoClocksThatAreAheadAtAFullStartDoNotOutvoteTheThirdAndStorage() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.close();
            List.of("n2", "n3").forEach(id -> cluster.clockOffsets.put(id, Duration.ofDays(2)));
            assertNear(cluster.startAll().node("n1"), 0);
        }
    }

    @Test
    void aNodeKnowsThatTheTimeStandsStillWhileNothingCommits() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            RaftLedger node = cluster.node(cluster.leader());
            cluster.marks.down = true;
            cluster.crash(cluster.others(cluster.leader()).getFirst());
            cluster.time.hurryUntil(() -> node.standstillMillis() > 10_000);

            cluster.marks.down = false;
            await().until(() -> node.standstillMillis() == 0);
        }
    }

    @Test
    void aBareMajorityThatAClockHoldsBackKnowsThatItMayLagUntilThatIsPutRight() {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.founders.forEach(node -> cluster.clockOffsets.put(node.id(), Duration.ofDays(-2)));
            cluster.startAll().close();
            cluster.clockOffsets.remove("n1");
            List<RaftLedger> nodes = List.of(cluster.start("n1"), cluster.start("n2"));
            nodes.forEach(node -> assertNear(node, -2));
            await().until(() -> nodes.stream().allMatch(node -> node.possibleLagMillis() > DAY));

            cluster.clockOffsets.clear();
            cluster.time.hurryUntil(() -> nodes.stream().allMatch(node -> node.possibleLagMillis() == 0));
            await().untilAsserted(() -> nodes.forEach(node -> assertNear(node, 0)));
        }
    }

    @Test
    void aClockThatStoodStillHoldsABareMajorityBackOnlyUntilTheThirdVoterReturns() {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.offsetAllClocks(Duration.ofDays(-2));
            cluster.startAll().close();
            cluster.offsetAllClocks(Duration.ZERO);
            cluster.clockOffsets.put("n2", Duration.ofDays(-2));
            cluster.start("n1");
            RaftLedger node = cluster.start("n2");
            assertNear(node, -2);
            await().until(() -> node.possibleLagMillis() > DAY);

            cluster.start("n3");
            await().untilAsserted(() -> assertNear(node, 0));
        }
    }

    @Test
    void clocksThatAreAllAheadAtAFullStartMoveNothingForGood() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.close();
            cluster.clockOffsets.put("n1", Duration.ofDays(2));
            cluster.startAll().write("n1", "row");
            assertThat(cluster.node("n1").possibleLagMillis()).isGreaterThan(DAY);

            cluster.clockOffsets.clear();
            assertNear(cluster.node("n1"), 0);
            await().until(() -> cluster.node("n1").possibleLagMillis() == 0);
        }
    }

    @Test
    @ExpectedToFail("No reading tells this from a downtime of two days, after which keys must expire")
    void clocksThatAreAllAheadAlongWithStoragesMoveNothingForGood() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.close();
            cluster.offsetAllClocks(Duration.ofDays(2));
            cluster.startAll().write("n1", "row");
            cluster.offsetAllClocks(Duration.ZERO);
            assertNear(cluster.node("n1"), 0);
        }
    }

    @Test
    void twoClocksThatAreAheadMoveNothingBeforeTheThirdVoterStarts() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.close();
            List.of("n2", "n3").forEach(id -> cluster.clockOffsets.put(id, Duration.ofDays(2)));
            cluster.start("n2");
            assertNear(cluster.start("n3"), 0);
        }
    }

    @Test
    void afterADowntimeReadsGoOnAndTheTimeWaitsUntilStoragesClockAgrees() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.write("n1", "row");
            cluster.close();
            cluster.clockOffsets.put("n1", Duration.ofDays(2));
            RaftLedger node = cluster.startAll().node("n1");
            assertThat(cluster.has("n1", "row")).isTrue();
            assertThat(node.possibleLagMillis()).isGreaterThan(DAY);

            cluster.marks.clockOffset = Duration.ofDays(2);
            await().until(() -> node.possibleLagMillis() == 0);
            assertNear(node, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 2})
    void aWrongClockInStorageStopsNeitherARunningClusterNorItsRestarts(int days) {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.marks.clockOffset = Duration.ofDays(days);
            for (String id : cluster.ids()) {
                cluster.stop(id);
                cluster.start(id);
                cluster.awaitReady().write(id, "after the restart of " + id);
            }
            cluster.close();
            cluster.startAll().write("n1", "after a short stop of all");

            assertNear(cluster.node("n1"), 0);
            assertThat(cluster.node("n1").possibleLagMillis()).isZero();
        }
    }

    /** A restored ledger refuses the keys from before its first entry, so that must not be dated early. */
    @Test
    void aRestoredLogDoesNotBeginUntilStoragesClockAgrees() {
        try (TestCluster old = new TestCluster(root.resolve("old"), 1).startAll()) {
            old.node("n1").backup(root.resolve("backup"));
        }
        try (TestCluster cluster = new TestCluster(root.resolve("new"), 1)) {
            cluster.clockOffsets.put("n1", Duration.ofDays(2));
            RaftLedger.restore(root.resolve("backup"), Fencing.IF_STOPPED, cluster.config("n1"));
            RaftLedger node = cluster.start("n1");
            await().until(() -> Connection.clockOf(node).isSet());
            await().during(Duration.ofSeconds(1))
                    .untilAsserted(() -> assertThat(node.status().problem()).contains("storage's agree"));

            cluster.marks.clockOffset = Duration.ofDays(2);
            assertNear(node, 2);
            assertThat(node.restoredAtMillis()).isGreaterThan(System.currentTimeMillis() + DAY);
        }
    }

    /** As on a laptop, whose warehouse is a directory and so has the same clock. */
    @Test
    void aMachineThatWakesFromANightsSleepGoesOnAtTheTrueTime() {
        Duration night = Duration.ofHours(8);
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.write("n1", "evening");
            RaftLedger node = cluster.node("n1");
            cluster.offsetAllClocks(night);

            cluster.time.hurryUntil(() -> node.now() > cluster.time.millis() + night.toMillis() - 60_000);
            await().until(() -> node.standstillMillis() == 0 && node.possibleLagMillis() == 0);
            cluster.write("n1", "morning");
            assertThat(Standstills.millisWithin(node, Ledger.KEY_LIFETIME))
                    .isCloseTo(night.toMillis(), within(60_000L));
        }
    }

    /** The catalog dates no change while the ledger reports a standstill. */
    @Test
    void aNodeNeverCallsATimeFromBeforeAPauseCurrent() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            RaftLedger node = cluster.node("n1");
            cluster.write("n1", "before");
            long wokeAt = cluster.time.millis() + 38_000;
            cluster.time.skip(Duration.ofSeconds(38));

            await().pollDelay(Duration.ZERO)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> node.standstillMillis() == 0);
            assertThat(node.now()).isGreaterThan(wokeAt - 11_000);
        }
    }

    @Test
    void aNodeWhoseOwnClockAloneLeapsServesOnceTheVotersAreHeard() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.write("n1", "before");
            cluster.clockOffsets.put("n1", Duration.ofDays(2));

            assertNear(cluster.node("n1"), 0);
            await().until(() -> cluster.node("n1").standstillMillis() == 0);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Without storage's clock, no reading tells this from a downtime of two days",
            withExceptions = AssertionError.class)
    void clocksThatAreAllAheadMoveNothingForGoodThoughStorageHasNone() {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            MarkStore clockless = Reflection.newProxy(
                    MarkStore.class,
                    (_, method, arguments) -> method.getName().equals("stamp")
                            ? OptionalLong.empty()
                            : method.invoke(cluster.marks, arguments));
            cluster.tuning = usual -> new RaftConfig(usual.self(), cluster.founders, cluster.directory("n1"), clockless)
                    .clock(usual.clock())
                    .patience(usual.patience());
            cluster.startAll().close();
            cluster.offsetAllClocks(Duration.ofDays(2));
            cluster.startAll().write("n1", "row");
            cluster.offsetAllClocks(Duration.ZERO);
            assertNear(cluster.node("n1"), 0);
        }
    }

    private static void assertNear(RaftLedger ledger, int daysAhead) {
        ledger.sync().join();
        assertThat(ledger.now() - System.currentTimeMillis() - daysAhead * DAY).isBetween(-60_000L, 60_000L);
    }
}
