package io.waybill.catalog.simulation;

import io.waybill.ledger.store.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** What consensus provides: one order of commands, each with a time, that is never lost. */
final class SimulatedLog {
    /** How far behind the log's time can be after a read index. */
    static final long TICK_MILLIS = 100;

    private final Scheduler scheduler;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Consumer<Entry>> followers = new ArrayList<>();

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
        if (entries.isEmpty() || scheduler.millis() - entries.getLast().timeMillis() >= TICK_MILLIS) {
            append(new byte[0]);
        }
    }

    int lastIndex() {
        return entries.size();
    }

    Entry entry(long index) {
        return entries.get((int) index - 1);
    }
}
