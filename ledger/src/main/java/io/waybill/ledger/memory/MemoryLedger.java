package io.waybill.ledger.memory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.ledger.Command;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Replica;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides each command at once, by the same rules as a replicated ledger. Every call sees the clock's latest time. */
public final class MemoryLedger extends LoneLedger {
    private final Replica replica = Replica.inMemory();
    private final LongSupplier clock;

    /** Takes a clock in epoch milliseconds. */
    public MemoryLedger(LongSupplier clock) {
        this.clock = clock;
    }

    @Override
    public CompletableFuture<Verdict> propose(Command command) {
        return completedFuture(append(Commands.encode(command)));
    }

    @Override
    public CompletableFuture<Void> sync() {
        return completedFuture(null);
    }

    @Override
    public Rows rows() {
        return current().rows();
    }

    @Override
    public <T> T read(Function<Rows, T> reader) {
        // A reader may ask for the time, so the locks are always taken in this order.
        synchronized (replica) {
            return current().read(reader);
        }
    }

    @Override
    public @Nullable KeyRecord record(UUID key) {
        return current().record(key);
    }

    @Override
    public long now() {
        return Math.max(replica.timeMillis(), clock.getAsLong());
    }

    @Override
    public long restoredAtMillis() {
        return replica.restoredAtMillis();
    }

    private Replica current() {
        if (now() > replica.timeMillis()) {
            append(new byte[0]);
        }
        return replica;
    }

    private Verdict append(byte[] command) {
        synchronized (replica) {
            Entry entry = new Entry(replica.appliedIndex() + 1, now(), ByteBuffer.wrap(command));
            return Objects.requireNonNull(replica.apply(List.of(entry)).getFirst());
        }
    }
}
