package io.waybill.harness.faults.nemesis;

import io.waybill.harness.faults.nemesis.DiskFaults.Loss;
import io.waybill.harness.faults.node.Slowdown;
import io.waybill.harness.faults.node.Switches.CrashPoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;

/** Everything that a run can do to a cluster. Each fault ends with its cause removed, and leaves recovery to the nodes. */
public enum Fault {
    KILL,
    FREEZE,
    SLOW_FOLLOWER,
    STUTTER,
    STARVE,
    SLOW_STORAGE,
    SLOW_DISK,
    PLANNED_RESTART,
    KILL_MAJORITY,
    KILL_ALL,
    CRASH_BEFORE_PROPOSAL,
    CRASH_BEFORE_APPLY,
    CRASH_BEFORE_REPLY,
    CLOCK_JUMP,
    PARTITION,
    LONG_PARTITION,
    ONE_WAY_PARTITION,
    BROKEN_LINK,
    FOLLOWERS_APART,
    FIREWALLED_LEADER,
    WRONG_MTU,
    FLAPPING,
    LOST_REPLIES,
    BLOB_ERRORS,
    BLOB_CRASH,
    WIPE,
    OLD_DISK,
    OLD_LIVE_DISK,
    WITNESS_WIPED,
    WITNESS_OLD_DISK,
    WITNESS_OLD_LIVE_DISK,
    WITNESS_ROLLED_BACK,
    MAJORITY_ROLLED_BACK,
    FULL_DISK,
    CORRUPT_FILES,
    MOVE_LEADER,
    REPLACE_MEMBER,
    KILL_ZONE,
    FREEZE_ZONE,
    PARTITION_ZONE;

    /** The kinds that mean something in a cluster with or without zones. */
    public static List<Fault> kinds(boolean zones) {
        return List.copyOf(
                zones
                        ? EnumSet.allOf(Fault.class)
                        : EnumSet.complementOf(EnumSet.of(KILL_ZONE, FREEZE_ZONE, PARTITION_ZONE)));
    }

    public void inflict(Stage stage) {
        switch (this) {
            case KILL -> ProcessFaults.kill(stage);
            case FREEZE -> ProcessFaults.freeze(stage);
            case SLOW_FOLLOWER -> ProcessFaults.slowFollower(stage);
            case STUTTER -> ProcessFaults.slowDown(stage, Slowdown.STUTTER);
            case STARVE -> ProcessFaults.slowDown(stage, Slowdown.STARVE);
            case SLOW_STORAGE -> ProcessFaults.slowDown(stage, Slowdown.SLOW_STORAGE);
            case SLOW_DISK -> ProcessFaults.slowDown(stage, Slowdown.SLOW_DISK);
            case PLANNED_RESTART -> ProcessFaults.plannedRestart(stage);
            case KILL_MAJORITY -> ProcessFaults.killMajority(stage);
            case KILL_ALL -> ProcessFaults.killAll(stage);
            case CRASH_BEFORE_PROPOSAL -> ProcessFaults.crashAt(stage, CrashPoint.BEFORE_PROPOSAL);
            case CRASH_BEFORE_APPLY -> ProcessFaults.crashAt(stage, CrashPoint.BEFORE_APPLY);
            case CRASH_BEFORE_REPLY -> ProcessFaults.crashAt(stage, CrashPoint.BEFORE_REPLY);
            case CLOCK_JUMP -> ProcessFaults.clockJump(stage);
            case PARTITION -> NetworkFaults.partition(stage);
            case LONG_PARTITION -> NetworkFaults.longPartition(stage);
            case ONE_WAY_PARTITION -> NetworkFaults.oneWay(stage);
            case BROKEN_LINK -> NetworkFaults.brokenLink(stage);
            case FOLLOWERS_APART -> NetworkFaults.partFollowers(stage);
            case FIREWALLED_LEADER -> NetworkFaults.firewallLeader(stage);
            case WRONG_MTU -> NetworkFaults.wrongMtu(stage);
            case FLAPPING -> NetworkFaults.flap(stage);
            case LOST_REPLIES -> NetworkFaults.loseReplies(stage);
            case BLOB_ERRORS -> NetworkFaults.blobErrors(stage);
            case BLOB_CRASH -> NetworkFaults.blobCrash(stage);
            case WIPE -> DiskFaults.forget(stage, Loss.EMPTY);
            case OLD_DISK -> DiskFaults.forget(stage, Loss.STOPPED_COPY);
            case OLD_LIVE_DISK -> DiskFaults.forget(stage, Loss.LIVE_COPY);
            case WITNESS_WIPED -> DiskFaults.forgetAsOnlyWitness(stage, Loss.EMPTY);
            case WITNESS_OLD_DISK -> DiskFaults.forgetAsOnlyWitness(stage, Loss.STOPPED_COPY);
            case WITNESS_OLD_LIVE_DISK -> DiskFaults.forgetAsOnlyWitness(stage, Loss.LIVE_COPY);
            case WITNESS_ROLLED_BACK -> DiskFaults.forgetAsOnlyWitness(stage, Loss.ROLLBACK);
            case MAJORITY_ROLLED_BACK -> DiskFaults.loseAMoment(stage);
            case FULL_DISK -> DiskFaults.fill(stage);
            case CORRUPT_FILES -> DiskFaults.corrupt(stage);
            case MOVE_LEADER -> MemberFaults.moveLeader(stage);
            case REPLACE_MEMBER -> MemberFaults.replace(stage);
            case KILL_ZONE -> ZoneFaults.kill(stage);
            case FREEZE_ZONE -> ZoneFaults.freeze(stage);
            case PARTITION_ZONE -> ZoneFaults.partition(stage);
        }
    }

    /** Deals faults from shuffled decks, so that a run meets every kind before it meets one again. */
    public static List<Fault> deal(List<Fault> kinds, int count, long seed) {
        Random random = new Random(seed);
        List<Fault> dealt = new ArrayList<>();
        while (dealt.size() < count) {
            List<Fault> deck = new ArrayList<>(kinds);
            Collections.shuffle(deck, random);
            dealt.addAll(deck);
        }
        return dealt.subList(0, count);
    }
}
