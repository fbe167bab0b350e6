package io.waybill.ledger.store;

import io.waybill.ledger.Command;
import io.waybill.ledger.Command.Claim;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Feed;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.NonBlocking;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of the ledger. Its verdicts and content depend on the log alone: it has no clock and no chance. One
 * thread applies entries, and any thread may read.
 */
public sealed class Replica permits Store {
    private static final long SWEEP_INTERVAL = Duration.ofMinutes(1).toMillis();
    private static final int PARALLEL_FROM = 256;

    private final Backend backend;
    private final AtomicInteger digestsRunning = new AtomicInteger();
    private final ChangeStamps stamps = new ChangeStamps();
    private final Rows newest;
    private volatile Position position;
    private volatile long timeMillis;
    private long sweptAtMillis;

    Replica(Backend backend) {
        this.backend = backend;
        this.position = Position.of(backend);
        this.timeMillis = position.timeMillis();
        this.newest = new RowsOf(backend, this::timeMillis, stamps);
    }

    /** A replica on the heap, for tests and simulations. */
    public static Replica inMemory() {
        return new Replica(new MemoryBackend());
    }

    /**
     * Decides the commands in order, and stores all that they change in one atomic write.
     *
     * @return a verdict for each entry, or null for one that this replica had applied before the call
     */
    public synchronized List<@Nullable Verdict> apply(List<Entry> entries) {
        View stored = entries.size() < PARALLEL_FROM ? backend : new ReadAhead(backend);
        Iterator<Command> commands = decode(entries, stored).iterator();
        List<@Nullable Verdict> verdicts = new ArrayList<>(entries.size());
        Batch batch = new Batch();
        View state = batch.over(stored);
        FeedWriter feed = new FeedWriter(rows());
        Position at = position;
        for (Entry entry : entries) {
            Command command = commands.next();
            if (entry.index() <= position.index()) {
                verdicts.add(null);
            } else {
                at = at.after(entry);
                verdicts.add(decide(command, state, batch, feed, at));
            }
        }
        write(batch, feed, at);
        return verdicts;
    }

    /** Stores commands whose verdicts a {@link Backlog} has given, and the position up to which it has decided. */
    final synchronized void applyDecided(List<Backlog.Pending> commands, Position at) {
        Batch batch = new Batch();
        FeedWriter feed = new FeedWriter(rows());
        for (Backlog.Pending pending : commands) {
            // The present time, since the feed and the notes' periods never go back.
            pending.command().edits().forEach(edit -> make(edit, batch, feed, at.index(), at.timeMillis()));
            Claim claim = pending.command().claim();
            if (claim != null) {
                KeyRecords.add(batch, claim, pending.timeMillis());
            }
        }
        write(batch, feed, at);
    }

    final View view() {
        return backend;
    }

    static Rows rowsOf(View view, long timeMillis) {
        return new RowsOf(view, () -> timeMillis);
    }

    private void write(Batch batch, FeedWriter feed, Position at) {
        for (Feed.Block block : feed.blocks()) {
            for (Edit edit : block.edits()) {
                make(edit, batch, feed, at.index(), block.timeMillis());
            }
        }
        at.writeTo(batch);
        advanceTime(at.timeMillis());
        stamps.during(batch.changes(), () -> backend.write(batch));
        position = at;
        sweep();
    }

    /** The index of the last entry that the rows include, or 0. */
    public long appliedIndex() {
        return position.index();
    }

    /** The latest time that any entry carried, or 0. */
    public long timeMillis() {
        return timeMillis;
    }

    /** The time of the last entry that the rows include, or 0. */
    public long appliedMillis() {
        return position.timeMillis();
    }

    public long restoredAtMillis() {
        return position.restoredAtMillis();
    }

    /** See {@link io.waybill.ledger.Ledger#rows}. */
    public Rows rows() {
        return newest;
    }

    /** See {@link io.waybill.ledger.Ledger#read}. */
    public <T> T read(Function<Rows, T> reader) {
        NonBlocking.leave(); // A frozen view is for many rows.
        return backend.frozen(
                view -> reader.apply(new RowsOf(view, () -> Position.of(view).timeMillis())));
    }

    /** See {@link io.waybill.ledger.Ledger#record}. */
    public @Nullable KeyRecord record(UUID key) {
        return KeyRecords.find(backend, key, timeMillis);
    }

    /** Hashes the content as it is at this call, on a thread of its own, while later entries are applied. */
    public synchronized CompletableFuture<Digest> digest() {
        CompletableFuture<Boolean> frozen = new CompletableFuture<>();
        digestsRunning.incrementAndGet();
        CompletableFuture<Digest> digest = CompletableFuture.supplyAsync(
                        () -> backend.frozen(view -> {
                            frozen.complete(true);
                            return Digest.of(view);
                        }),
                        Thread.ofPlatform().daemon().name("ledger-digest")::start)
                .whenComplete((_, _) -> digestsRunning.decrementAndGet());
        CompletableFuture.anyOf(frozen, digest).join();
        return digest;
    }

    /** Comes before new content is visible, because the time tells readers where to look for notes and records. */
    final void advanceTime(long millis) {
        timeMillis = millis;
    }

    /** Changes the backend's content other than by the log, and takes it up. */
    final synchronized void replace(Runnable change) {
        stamps.duringAnyChange(change);
        position = Position.of(backend);
    }

    /** A large batch is decoded on many threads, which also fetch what deciding it is going to read. */
    private List<Command> decode(List<Entry> entries, View stored) {
        if (entries.size() < PARALLEL_FROM) {
            return entries.stream().map(Entry::decode).toList();
        }
        return entries.parallelStream()
                .map(entry -> {
                    Command command = entry.decode();
                    Position at = position.after(entry);
                    if (command.claim() != null) {
                        KeyRecords.judge(stored, command.claim().key(), at);
                    }
                    command.conditions().forEach(condition -> condition.holds(new RowsOf(stored, at::timeMillis)));
                    return command;
                })
                .toList();
    }

    /** The verdict of a command that does not apply, or null if it does. */
    static @Nullable Verdict refusalOf(Command command, View state, Position at) {
        Claim claim = command.claim();
        Verdict byKey = claim == null ? null : KeyRecords.judge(state, claim.key(), at);
        if (byKey != null) {
            return byKey;
        }
        Rows rows = new RowsOf(state, at::timeMillis);
        for (Condition condition : command.conditions()) {
            if (!condition.holds(rows)) {
                return new Verdict.Stale();
            }
        }
        return null;
    }

    private Verdict decide(Command command, View state, Batch batch, FeedWriter feed, Position at) {
        Verdict refusal = refusalOf(command, state, at);
        if (refusal != null) {
            return refusal;
        }
        Claim claim = command.claim();
        command.edits().forEach(edit -> make(edit, batch, feed, at.index(), at.timeMillis()));
        if (claim != null) {
            KeyRecords.add(batch, claim, at.timeMillis());
        }
        return new Verdict.Applied();
    }

    private void make(Edit edit, Batch batch, FeedWriter feed, long index, long timeMillis) {
        switch (edit) {
            case Edit.Put(byte[] key, byte[] value) -> batch.put(Space.ROWS, key, value);
            case Edit.Delete(byte[] key) -> batch.delete(Space.ROWS, key);
            case Edit.DeleteRange(byte[] from, byte[] to) -> batch.deleteRange(Space.ROWS, from, to);
            case Edit.Add add ->
                batch.put(
                        Space.ROWS, add.key(), add.appliedTo(batch.over(backend).get(Space.ROWS, add.key())));
            case Edit.Note(byte[] key, byte[] value) -> Notes.add(batch, key, value, timeMillis);
            case Edit.Append(byte[] value) -> feed.append(value, index, timeMillis);
        }
    }

    /**
     * Erases what has expired. After a crash the log is replayed from the durable position and must meet the same
     * records, so that position's time is the one that counts. Erasing ignores frozen views, so it waits for digests.
     */
    private void sweep() {
        if (timeMillis - sweptAtMillis >= SWEEP_INTERVAL && digestsRunning.get() == 0) {
            sweptAtMillis = timeMillis;
            long durableTime = backend.durablePosition().timeMillis();
            KeyRecords.discardExpired(backend, durableTime);
            Notes.discardExpired(backend, durableTime);
        }
    }

    private record RowsOf(
            View view, LongSupplier time, @Nullable ChangeStamps stamps) implements Rows {
        RowsOf(View view, LongSupplier time) {
            this(view, time, null);
        }

        @Override
        public long stamp(int family) {
            return stamps == null ? NO_STAMP : stamps.of(family);
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return view.get(Space.ROWS, key);
        }

        @Override
        public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            view.scan(Space.ROWS, from, to, visitor);
        }

        @Override
        public byte @Nullable [] note(byte[] key) {
            return recentNote(key, Long.MAX_VALUE);
        }

        @Override
        public byte @Nullable [] recentNote(byte[] key, long maxAgeMillis) {
            return Notes.find(view, key, time.getAsLong(), maxAgeMillis);
        }
    }
}
