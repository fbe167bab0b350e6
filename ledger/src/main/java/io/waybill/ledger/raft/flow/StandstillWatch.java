package io.waybill.ledger.raft.flow;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Standstills;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.guard.LedgerClock;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Tells a leader whether its next round ends one of the {@link Standstills}. The round then carries the record, so no
 * node ever has the later time without it.
 */
public final class StandstillWatch {
    public static final Duration PERIOD = Duration.ofMillis(200);

    /** Counted in calls, so that neither a pause of the process nor a leap of the clocks is taken for one. */
    private static final long NOTICED_AFTER = Duration.ofSeconds(10).dividedBy(PERIOD);

    /** A leader that cannot commit stops ticking within seconds, so commands before so many ticks did not wait. */
    private static final int MAX_TICKS_WHILE_WAITING = 1000;

    /** Of no node's proposer. */
    private static final long SESSION = 0;

    /**
     * @param index the commands up to it are accounted for, since this node had applied them while their time was current
     * @param millis when the store's time was last current by the ledger's clock
     */
    private record Current(long index, long millis) {}

    private final Store store;
    private final Engine engine;
    private final LedgerClock clock;
    private final LongSupplier wallMillis;
    private final Path file;
    private volatile Current current;
    private volatile boolean noticed;
    private long seen;
    private long stillFor;

    public StandstillWatch(Store store, Engine engine, LedgerClock clock, RaftConfig config) {
        this.store = store;
        this.engine = engine;
        this.clock = clock;
        this.wallMillis = config.clock()::wallMillis;
        this.file = config.directory().resolve("on-time");
        this.current = new Current(Math.min(savedIndex(), store.appliedIndex()), store.timeMillis());
    }

    /**
     * Call it once a period.
     *
     * @param caughtUp whether this node has all that its leader has committed
     */
    public synchronized void watch(boolean caughtUp) {
        Current now = new Current(store.appliedIndex(), store.timeMillis());
        if (now.millis != seen && clock.isSet() && clock.standstillOf(now.millis) == 0) {
            // After a suspension the wall clock is the first to know, and the ledger's doubts it for a while.
            boolean late = Standstills.isLong(now.millis, wallMillis.getAsLong());
            current = late ? new Current(current.index, now.millis) : now;
            noticed = false;
        }
        stillFor = caughtUp && now.millis == seen && seen != 0 ? stillFor + 1 : 0;
        seen = now.millis;
        if (stillFor >= NOTICED_AFTER) {
            noticed = true;
        }
    }

    /** Tells the next start which commands are accounted for. The store alone does not show whether its last ones waited. */
    public synchronized void save() {
        watch(false);
        try {
            Files.write(file, Longs.toByteArray(current.index));
        } catch (IOException _) {
            // The downtime may then count as a standstill, as after a crash.
        }
    }

    private long savedIndex() {
        try {
            return Longs.fromByteArray(Files.readAllBytes(file));
        } catch (IOException | IllegalArgumentException _) {
            return 0;
        }
    }

    /** The record for a round of this date, or nothing. A mere downtime, through which no command waited, has none. */
    List<Parcel> recordFor(long millis) {
        Current last = current;
        if (!Standstills.isLong(last.millis, millis)) {
            return List.of();
        }
        OptionalLong from = noticed && last.millis != 0
                ? OptionalLong.of(last.millis)
                : LogTail.dateOfLastCommands(engine, last.index, MAX_TICKS_WHILE_WAITING);
        if (from.isEmpty() || !Standstills.isLong(from.getAsLong(), millis)) {
            return List.of();
        }
        byte[] record = Commands.encode(Standstills.record(store.rows(), from.getAsLong(), millis));
        return List.of(new Parcel(SESSION, 0, List.of(ByteBuffer.wrap(record))));
    }
}
