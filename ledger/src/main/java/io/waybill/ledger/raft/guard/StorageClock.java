package io.waybill.ledger.raft.guard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.engine.Engine;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The time according to storage, which dates the files that it is given. One thread uses this, and never waits. */
final class StorageClock {
    private static final long REFRESH_NANOS = SECONDS.toNanos(1);
    private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

    private record Stamp(OptionalLong millis, long atNanos) {}

    private final RaftConfig config;
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long askedAt;
    private @Nullable Long wantedSince;
    private volatile @Nullable Stamp last;

    StorageClock(RaftConfig config) {
        this.config = config;
        this.askedAt = config.clock().nanoTime() - REFRESH_NANOS;
    }

    /** Asks storage if that is due. Returns whether it has answered lately, or has had long enough to. */
    boolean consult() {
        long now = config.clock().nanoTime();
        if (asking.isDone() && now - askedAt >= REFRESH_NANOS) {
            askedAt = now;
            asking = CompletableFuture.runAsync(this::ask, Engine.THREADS);
        }
        if (recent() != null) {
            wantedSince = null;
            return true;
        }
        if (wantedSince == null) {
            wantedSince = now;
        }
        return now - wantedSince > PATIENCE_NANOS;
    }

    /** The next question gets its full time again. */
    void dismiss() {
        wantedSince = null;
    }

    /** It is 0 if storage is silent, since that confirms no time, and empty if storage keeps no times. */
    OptionalLong now() {
        Stamp stamp = recent();
        if (stamp == null) {
            return OptionalLong.of(0);
        }
        return stamp.millis.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(stamp.millis.getAsLong()
                        + NANOSECONDS.toMillis(config.clock().nanoTime() - stamp.atNanos));
    }

    @Override
    public String toString() {
        long millis = now().orElse(0);
        return millis == 0 ? "no known time" : Instant.ofEpochMilli(millis).toString();
    }

    private void ask() {
        String name = "clocks/" + config.self().id();
        last = new Stamp(config.marks().stamp(name), config.clock().nanoTime());
        config.marks().delete(name); // Some stores list when a file was created, which overwriting need not change.
    }

    private @Nullable Stamp recent() {
        Stamp stamp = last;
        return stamp != null && config.clock().nanoTime() - stamp.atNanos < PATIENCE_NANOS ? stamp : null;
    }
}
