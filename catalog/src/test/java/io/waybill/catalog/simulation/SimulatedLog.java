package io.waybill.catalog.simulation;

import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.MemoryDisk;
import io.waybill.ledger.store.Replica;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What consensus provides: one order of commands, each with a time, that only a restore can lose. Indexes go on rising
 * through a restore, so that the checks can compare any two.
 */
final class SimulatedLog {
    /** How far behind the log's time can be after a read index. */
    static final long TICK_MILLIS = 100;

    /** The content of a store at an index, as the entries of each cluster that has written to it. */
    record Image(int index, List<List<Entry>> logs) {}

    private final Scheduler scheduler;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Consumer<Entry>> followers = new ArrayList<>();
    private List<List<Entry>> earlierLogs = List.of();
    private int start;

    SimulatedLog(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void follow(Consumer<Entry> follower) {
        followers.add(follower);
    }

    /** Returns the command's index. */
    int append(byte[] command) {
        Entry entry = new Entry(entries.size() + 1, scheduler.millis(), ByteBuffer.wrap(command));
        entries.add(entry);
        scheduler.trace("entry %d: %08x".formatted(entry.index(), Arrays.hashCode(command)));
        followers.forEach(follower -> follower.accept(entry));
        return lastIndex();
    }

    /** Brings the log's time up to date. */
    void tick() {
        if (lastIndex() == start || scheduler.millis() - entries.getLast().timeMillis() >= TICK_MILLIS) {
            append(new byte[0]);
        }
    }

    /** The index after which the present cluster's entries begin. */
    int start() {
        return start;
    }

    int lastIndex() {
        return entries.size();
    }

    Entry entry(long index) {
        return entries.get((int) index - 1);
    }

    Image imageAt(int index) {
        return new Image(
                index,
                Stream.concat(earlierLogs.stream(), Stream.of(List.copyOf(entries.subList(start, index))))
                        .toList());
    }

    /** Ends the present cluster's log, and begins another on a backup. */
    void restore(Image backup) {
        earlierLogs = backup.logs;
        start = lastIndex();
    }

    /** A replica at the {@linkplain #start start}. */
    Replica newReplica() {
        MemoryDisk disk = new MemoryDisk();
        for (List<Entry> log : earlierLogs) {
            Replica replica = disk.open();
            log.forEach(entry -> replica.apply(List.of(entry)));
            disk.restore();
        }
        return disk.open();
    }
}
