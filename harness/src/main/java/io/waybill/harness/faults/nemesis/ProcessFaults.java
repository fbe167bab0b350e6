package io.waybill.harness.faults.nemesis;

import io.waybill.cli.Await;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.node.Slowdown;
import io.waybill.harness.faults.node.Switches;
import io.waybill.harness.faults.node.Switches.CrashPoint;
import java.time.Duration;
import java.util.List;

/** Faults of processes and their clocks. */
final class ProcessFaults {
    private ProcessFaults() {}

    static void kill(Stage stage) {
        List<LocalService> victims = stage.minority();
        victims.forEach(LocalService::kill);
        stage.linger();
        victims.forEach(LocalService::start);
    }

    static void freeze(Stage stage) {
        List<LocalService> victims = stage.minority();
        victims.forEach(LocalService::pause);
        stage.linger();
        victims.forEach(LocalService::resume);
    }

    /** The follower runs for about a tenth of the time. */
    static void slowFollower(Stage stage) {
        LocalService follower = stage.leaderFirst().getLast();
        for (int i = 0; i < 12; i++) {
            follower.pause();
            stage.linger(100, 400);
            follower.resume();
            stage.linger(10, 30);
        }
    }

    /** It lasts from too short a time for tables to move, to long enough for the leadership to follow them. */
    static void slowDown(Stage stage, Slowdown how) {
        Runnable end = how.begin(stage.cluster, stage.victim());
        stage.linger(1000, 7000);
        end.run();
    }

    static void plannedRestart(Stage stage) {
        LocalService node = stage.victim();
        node.stop();
        node.start();
    }

    /** Service must resume as soon as there is a majority again, while the rest are still down. */
    static void killMajority(Stage stage) {
        List<LocalService> survivors = stage.minority();
        List<LocalService> victims = stage.except(survivors);
        victims.forEach(LocalService::kill);
        stage.withoutMajority(survivors, stage::linger);
        stage.awaitCommit(victims.get(stage.random.nextInt(victims.size())).start());
        victims.forEach(LocalService::start);
    }

    static void killAll(Stage stage) {
        stage.voters.parallelStream().forEach(LocalService::kill);
        stage.voters.forEach(LocalService::start);
    }

    static void crashAt(Stage stage, CrashPoint point) {
        LocalService node = stage.victim();
        Switches.of(node).crashAt(point);
        // A node that owns none of the tables still proposes the changes to short-lived ones.
        if (!Await.until(Duration.ofSeconds(60), () -> !node.isRunning())) {
            throw new Failure("No commit reached " + point + " on " + node + ".");
        }
        Switches.of(node).crashAt(null);
        node.start();
    }

    /** The node may also restart, or come to lead, while its clock is wrong. */
    static void clockJump(Stage stage) {
        LocalService node = stage.victim();
        Switches.of(node).shiftClock(Duration.ofDays(stage.random.nextBoolean() ? 2 : -2));
        stage.linger(1500, 3000);
        if (stage.random.nextBoolean()) {
            node.kill();
            node.start();
            stage.awaitRecovery();
        }
        MemberFaults.moveLeaderTo(stage, node);
        stage.linger(1500, 3000);
        Switches.of(node).shiftClock(Duration.ZERO);
    }
}
