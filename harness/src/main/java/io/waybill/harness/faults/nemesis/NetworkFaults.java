package io.waybill.harness.faults.nemesis;

import io.waybill.cli.LocalService;
import io.waybill.harness.faults.check.MinorityCheck;
import io.waybill.harness.faults.node.Switches;
import io.waybill.harness.faults.wire.Network;
import io.waybill.harness.http.Message;
import java.util.List;

/** Faults between nodes, between clients and nodes, and between both and the blob service. */
final class NetworkFaults {
    private static final int MTU = 1400;

    private NetworkFaults() {}

    static void partition(Stage stage) {
        isolate(stage, stage.minority(), stage::linger);
    }

    /** Lasts until the minority has had to answer, and the majority has to commit meanwhile. */
    static void longPartition(Stage stage) {
        List<LocalService> minority = stage.minority();
        long millis = MinorityCheck.BOUND.toMillis() + 1000;
        isolate(stage, minority, () -> {
            stage.linger(millis, millis);
            stage.except(minority).forEach(stage::awaitCommit);
        });
    }

    static void oneWay(Stage stage) {
        List<LocalService> some = stage.minority();
        if (stage.random.nextBoolean()) {
            Switches.block(some, stage.except(some));
        } else {
            Switches.block(stage.except(some), some);
        }
        stage.linger();
        stage.heal();
    }

    /** The leader and one follower lose each other, and everyone else still reaches both. */
    static void brokenLink(Stage stage) {
        List<LocalService> ends = stage.leaderFirst().subList(0, 2);
        Switches.split(ends.subList(0, 1), ends.subList(1, 2));
        stage.linger();
        stage.heal();
    }

    /** Two followers lose each other, for long enough that they talk through the leader. */
    static void partFollowers(Stage stage) {
        List<LocalService> ends = stage.leaderFirst().subList(1, 3);
        Switches.split(ends.subList(0, 1), ends.subList(1, 2));
        stage.linger(5000, 7000);
        ends.forEach(stage::awaitCommit);
        stage.heal();
    }

    /** Nobody can connect to the leader, and its own connections work. */
    static void firewallLeader(Stage stage) {
        List<LocalService> leader = stage.leaderFirst().subList(0, 1);
        Switches.limitPackets(stage.membersExcept(leader), leader, 0, 0);
        serveWithout(stage, leader.getFirst());
    }

    /** The large packets from a node are lost, or those to it. */
    static void wrongMtu(Stage stage) {
        List<LocalService> victim = List.of(stage.victim());
        List<LocalService> others = stage.membersExcept(victim);
        int from = stage.random.nextBoolean() ? MTU : Integer.MAX_VALUE;
        int to = from == MTU ? Integer.MAX_VALUE : MTU;
        Switches.limitPackets(victim, others, from, to);
        Switches.limitPackets(others, victim, to, from);
        serveWithout(stage, victim.getFirst());
    }

    /** Cuts off one node after another for about an election's time, so that terms end with entries in doubt. */
    static void flap(Stage stage) {
        for (int i = 0; i < 6; i++) {
            isolate(stage, stage.minority(), () -> stage.linger(300, 1200));
        }
    }

    static void loseReplies(Stage stage) {
        stage.network.setLoss(0.3);
        stage.linger(2000, 3000);
        stage.network.setLoss(Network.USUAL_LOSS);
    }

    static void blobErrors(Stage stage) {
        String conditions = stage.random.nextBoolean()
                ? "failure-rate=1"
                : "failure-rate=0.3&lost-reply-rate=0.3&median-ms=25&p99-ms=150";
        stage.network.send(stage.cluster.blob().uri(), Message.of("PUT", "/_control?" + conditions));
        stage.linger();
        stage.network.settle(stage.cluster.blob().uri(), Message.of("PUT", "/_control"));
    }

    static void blobCrash(Stage stage) {
        stage.cluster.blob().kill();
        stage.linger();
        stage.cluster.blob().start().awaitReady();
    }

    private static void serveWithout(Stage stage, LocalService victim) {
        stage.require(victim, "turn unready", () -> !victim.isReady());
        stage.membersExcept(List.of(victim)).forEach(stage::awaitCommit);
        stage.linger();
        stage.heal();
    }

    private static void isolate(Stage stage, List<LocalService> minority, Runnable meanwhile) {
        stage.split(minority);
        stage.withoutMajority(minority, meanwhile);
        stage.heal();
    }
}
