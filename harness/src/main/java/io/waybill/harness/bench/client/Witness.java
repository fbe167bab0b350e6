package io.waybill.harness.bench.client;

import io.waybill.client.Commit;
import io.waybill.harness.bench.workload.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.jspecify.annotations.Nullable;

/** What a worker knows of one operation on one table. It outlives rebuilds and restarts. */
public final class Witness {
    private final Freshness freshness;
    private final long operation;
    private final int table;
    private final Map<String, String> summary;
    private final List<Long> loaded = new ArrayList<>();
    private @Nullable UUID savedKey;
    private long snapshotId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private long firstSeen = Long.MAX_VALUE;
    private long sequence;
    private long reached;
    private boolean acknowledged;

    public Witness(Freshness freshness, long operation, int table) {
        this(freshness, operation, table, Map.of());
    }

    /** @param summary what the worker's engine adds to that of the snapshot */
    public Witness(Freshness freshness, long operation, int table, Map<String, String> summary) {
        this.summary = summary;
        this.freshness = freshness;
        this.operation = operation;
        this.table = table;
    }

    /** Makes a load, and checks that it is not stale. */
    public <T> T load(Supplier<T> load, ToLongFunction<T> lastSequence) {
        long known = freshness.known(table);
        T result = load.get();
        long shown = lastSequence.applyAsLong(result);
        freshness.check(table, known, shown);
        firstSeen = Math.min(firstSeen, shown);
        if (!acknowledged) {
            loaded.add(shown);
        }
        return result;
    }

    /** Takes the place of a load for a change that needs none: it will land after all that is known now. */
    void begin() {
        firstSeen = Math.min(firstSeen, freshness.known(table));
    }

    /** Looks for the change in a loaded table, and ends the operation if it is there unacknowledged. */
    void lookFor(@Nullable Snapshot own, Schema schema) {
        if (own != null || schema.asStruct().field(Layout.columnOf(operation)) != null) {
            found(own == null ? 0 : own.sequenceNumber());
        }
    }

    void found(long itsSequence) {
        sequence = itsSequence;
        if (!acknowledged) {
            acknowledge(sequence);
            throw new Interruption.Landed();
        }
    }

    /** Notes that the change has landed, and that the table has reached at least this sequence number. */
    public void acknowledge(long atLeast) {
        acknowledged = true;
        reached = atLeast;
        freshness.learn(table, atLeast);
    }

    /** A receipt names the snapshot, which the catalog or a rebuild may have chosen. */
    void acknowledge(long snapshot, long itsSequence) {
        snapshotId = snapshot;
        sequence = itsSequence;
        acknowledge(itsSequence);
    }

    /** The commit as Waybill's client names it: new at first, and from then on resumed under the saved key. */
    Commit commit() {
        Commit commit = savedKey == null ? Commit.create() : Commit.resume(savedKey);
        savedKey = commit.key();
        return commit;
    }

    /** The sequences that it has loaded, and so may have built on. */
    List<Long> loaded() {
        return loaded.stream().distinct().toList();
    }

    Map<String, String> summary() {
        return summary;
    }

    /** Gives an update the summary of the worker's engine. */
    public <U extends SnapshotUpdate<?>> U labelled(U update) {
        summary.forEach(update::set);
        return update;
    }

    public int table() {
        return table;
    }

    public long snapshotId() {
        return snapshotId;
    }

    public long firstSeen() {
        return firstSeen;
    }

    public long sequence() {
        return sequence;
    }

    public long reached() {
        return reached;
    }
}
