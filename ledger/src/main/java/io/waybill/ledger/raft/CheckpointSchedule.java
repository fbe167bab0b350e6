package io.waybill.ledger.raft;

import io.waybill.ledger.raft.archive.Archiver;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.guard.Survey;
import io.waybill.ledger.raft.net.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Decides when to take a checkpoint. A new one replaces the last and drops the log up to it, so it is put off while any
 * member has yet to pass the last: that member would otherwise finish one copy only to need the next. Followers put it
 * off too, since one of them may lead before the member has caught up. The archive is waited for in the same way.
 */
final class CheckpointSchedule {
    private static final Duration INTERVAL = Duration.ofMinutes(30);
    private static final Duration LONGEST_HOLD = Duration.ofHours(6);
    private static final long MOST_HELD_BYTES = 16L << 30;

    /** A member that lags and then falls silent for less than this has most likely only paused or restarted. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    private final RaftConfig config;
    private final Engine engine;
    private final Network network;
    private final LongSupplier appliedBytes;
    private final Archiver archiver;
    private final Map<Member, Long> seenLaggingAt = new HashMap<>();
    private List<Member> members = List.of();
    private long takenAtBytes;
    private long takenAt;
    private volatile boolean taking;

    CheckpointSchedule(
            RaftConfig config, Engine engine, Network network, LongSupplier appliedBytes, Archiver archiver) {
        this.config = config;
        this.engine = engine;
        this.network = network;
        this.appliedBytes = appliedBytes;
        this.archiver = archiver;
        this.takenAt = config.clock().nanoTime();
    }

    /** May wait for the other members. */
    void tend() {
        noteNewMembers();
        long bytes = appliedBytes.getAsLong() - takenAtBytes;
        long age = config.clock().nanoTime() - takenAt;
        // If one ended after the checks below, the next would drop more log than they allowed.
        if (taking || (bytes < config.checkpointBytes() && age < INTERVAL.toNanos())) {
            return;
        }
        boolean mayHold = age < LONGEST_HOLD.toNanos()
                && bytes < Math.min(MOST_HELD_BYTES, DiskTrouble.freeBytes(config.directory()) / 2);
        if (!mayHold || !isAnyoneLagging()) {
            takenAtBytes += bytes;
            takenAt += age;
            taking = true;
            engine.node().snapshot(_ -> taking = false);
        }
    }

    /** A new member has yet to copy, whether or not its first answer comes in time. */
    private void noteNewMembers() {
        List<Member> now = engine.refreshRoster().all();
        if (!members.isEmpty()) {
            now.stream()
                    .filter(it -> !members.contains(it))
                    .forEach(it -> seenLaggingAt.put(it, config.clock().nanoTime()));
        }
        members = now;
    }

    private boolean isAnyoneLagging() {
        long checkpoint = engine.checkpointIndex();
        if (checkpoint == 0) {
            return false; // the first drops no log
        }
        if (archiver.needs(checkpoint)) {
            return true;
        }
        Survey.take(network, members).profiles().forEach((member, profile) -> {
            if (profile.lastEntry().getIndex() <= checkpoint) {
                seenLaggingAt.put(member, config.clock().nanoTime());
            } else {
                seenLaggingAt.remove(member);
            }
        });
        seenLaggingAt.values().removeIf(seenAt -> config.clock().nanoTime() - seenAt > SILENCE.toNanos());
        return !seenLaggingAt.isEmpty();
    }
}
