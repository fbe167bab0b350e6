package io.waybill.ledger;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tells a watcher of each read and each proposal, on the thread that makes it. */
public final class WatchedLedger extends ForwardingLedger {
    public interface Watcher {
        /** @param key a row's or a note's, the start of a scan, or empty for the record of an idempotency key */
        void read(byte[] key);

        void proposed(Command command);
    }

    private static final byte[] RECORD = {};

    private final Watcher watcher;

    public WatchedLedger(Ledger ledger, Watcher watcher) {
        super(ledger);
        this.watcher = watcher;
    }

    @Override
    public CompletableFuture<Verdict> propose(Command command) {
        watcher.proposed(command);
        return super.propose(command);
    }

    @Override
    public Rows rows() {
        return new WatchedRows(super.rows(), watcher);
    }

    @Override
    public <T> T read(Function<Rows, T> reader) {
        return super.read(rows -> reader.apply(new WatchedRows(rows, watcher)));
    }

    @Override
    public @Nullable KeyRecord record(UUID key) {
        watcher.read(RECORD);
        return super.record(key);
    }

    private record WatchedRows(Rows rows, Watcher watcher) implements Rows {
        @Override
        public long stamp(int family) {
            return rows.stamp(family);
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            watcher.read(key);
            return rows.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            watcher.read(from);
            rows.scan(from, to, visitor);
        }

        @Override
        public byte @Nullable [] note(byte[] key) {
            watcher.read(key);
            return rows.note(key);
        }

        @Override
        public byte @Nullable [] recentNote(byte[] key, long maxAgeMillis) {
            watcher.read(key);
            return rows.recentNote(key, maxAgeMillis);
        }
    }
}
