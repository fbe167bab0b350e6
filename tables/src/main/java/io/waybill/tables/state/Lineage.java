package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.Reservation;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * Looks a table's snapshots up by id, at a cost that does not grow with history.
 *
 * <p>Snapshots are numbered as they land, and remembered for a day after they have expired.
 */
public final class Lineage {
    private final long tableId;
    private final Overlay rows;

    /** A draft's own, which follow its rows. Null if only the rows can tell. */
    private final @Nullable Map<String, SnapshotRef> refs;

    /** The snapshots of the version that a draft builds on. */
    private final @Nullable HistoryList inBase;

    private final MissingParents missingParents;
    private RecentSnapshots recent;
    private boolean hasAdded;

    /**
     * @param serial counts the table's snapshots from 1
     * @param runStart the first of the serials up to this one in which each snapshot is the child of the one before
     * @param runParentId the parent of that snapshot
     * @param source a hash of the files that its writer sent, which tells a resend from a different attempt
     * @param line see {@link Ancestry}
     * @param liveFiles those that its manifest list counts, or 0 if it was registered without a ref, or an earlier release did not count them
     * @param lastNonAppend the serial of the newest among it and its ancestors that is not known to be an append, or 0
     * @param lastNonBlind the same for an append that did not depend on what the table held
     * @param lastRowChange the same for an append or a compaction
     * @param principal who committed it, or empty if that is not known
     */
    public record Landed(
            Receipt receipt,
            long ordinal,
            long serial,
            long runStart,
            long runParentId,
            long source,
            long line,
            long liveFiles,
            long lastNonAppend,
            long lastNonBlind,
            long lastRowChange,
            String principal,
            boolean retained) {
        public Ancestry.Place place() {
            return new Ancestry.Place(line, serial);
        }

        /** Whether it is known to be one. */
        public boolean isAppend() {
            return lastNonAppend != serial;
        }
    }

    public Lineage(long tableId, Overlay rows) {
        this(tableId, rows, null, null);
    }

    /** For a draft, which must add and expire snapshots through this lineage alone. */
    Lineage(long tableId, Overlay rows, @Nullable Map<String, SnapshotRef> refs, @Nullable TableState base) {
        this.tableId = tableId;
        this.rows = rows;
        this.refs = refs;
        this.recent = base == null ? RecentSnapshots.NONE : base.recent();
        this.inBase = base == null ? null : base.list(ListKind.SNAPSHOTS);
        this.missingParents =
                new MissingParents(this, base == null ? null : base.head().inline());
    }

    MissingParents missingParents() {
        return missingParents;
    }

    RecentSnapshots recent() {
        return recent;
    }

    public long tableId() {
        return tableId;
    }

    public Overlay rows() {
        return rows;
    }

    public @Nullable Landed landed(long snapshotId) {
        RecentSnapshots.Recent known = recent.find(snapshotId);
        if (known != null) {
            return known.landed();
        }
        byte[] key = key(snapshotId);
        byte[] row = rows.get(key);
        byte[] value = row != null ? row : rows.note(key);
        return value == null ? null : decode(snapshotId, value, row != null);
    }

    /**
     * The same for an id that a request brings, which is nearly always new, and would then be looked for in all of the store's
     * files. It may miss a snapshot of a later version than the draft's base, which such a draft cannot follow anyway.
     */
    public @Nullable Landed landedUnlessNew(long snapshotId) {
        if (hasAdded || inBase == null || !inBase.surelyLacks(snapshotId)) {
            return landed(snapshotId);
        }
        byte[] note = rows.note(key(snapshotId));
        return note == null ? null : decode(snapshotId, note, false);
    }

    private Landed decode(long snapshotId, byte[] value, boolean retained) {
        Unpacker in = new Unpacker(value);
        long ordinal = in.number();
        Receipt receipt = new Receipt(tableId, Entry.versionOf(ordinal), in.number(), snapshotId, in.number());
        long serial = in.number();
        long runStart = in.number();
        long runParentId = in.fixed();
        long source = in.fixed();
        long line = in.hasMore() ? in.number() : runStart;
        long liveFiles = in.hasMore() ? in.number() : 0;
        long lastNonAppend = in.hasMore() ? in.number() : serial;
        long lastNonBlind = in.hasMore() ? in.number() : serial;
        String principal = in.hasMore() ? in.text() : "";
        long lastRowChange = in.hasMore() ? in.number() : lastNonAppend;
        return new Landed(
                receipt,
                ordinal,
                serial,
                runStart,
                runParentId,
                source,
                line,
                liveFiles,
                lastNonAppend,
                lastNonBlind,
                lastRowChange,
                principal,
                retained);
    }

    public @Nullable Long headOf(String ref) {
        if (refs != null) {
            SnapshotRef head = refs.get(ref);
            return head == null ? null : head.snapshotId();
        }
        // The row comes first, since the version that deletes main's puts it in the head.
        byte[] json = rows.get(RowKind.REF.of(tableId).text(ref).pack());
        if (json != null) {
            return RefJson.snapshotIdIn(new String(json, UTF_8));
        }
        Inline inline = ref.equals(SnapshotRef.MAIN_BRANCH) ? head().inline() : null;
        SnapshotRef main = inline == null ? null : inline.main();
        return main == null ? null : main.snapshotId();
    }

    /** Whether no snapshot has ever landed in the table, apart from those of a commit that is being built. */
    public boolean hasNoHistory() {
        return head().snapshotsAdded() == 0;
    }

    private Head head() {
        return requireNonNullElse(Head.parse(rows.get(Head.key(tableId)), tableId), Head.NONE);
    }

    public boolean retains(long snapshotId) {
        return recent.find(snapshotId) != null || rows.get(key(snapshotId)) != null;
    }

    /**
     * Whether a snapshot is known to be the first that its commit added. A table's very first may be a register's, and then
     * says nothing unless it has no parent.
     */
    public boolean beganItsCommit(long snapshotId) {
        Landed landed = landed(snapshotId);
        return landed != null
                && (landed.serial > 1 || landed.runParentId == Receipt.NO_SNAPSHOT)
                && landed.ordinal == Entry.firstOrdinalOf(landed.receipt.version());
    }

    /** A snapshot and then its ancestors, as far back as the table has them. Each is read only when it is reached. */
    public Stream<SnapshotInfo> ancestors(@Nullable Long snapshotId) {
        return Stream.iterate(snapshot(snapshotId), Objects::nonNull, it -> snapshot(it.parentId()));
    }

    /** A snapshot that the table still has. */
    public @Nullable SnapshotInfo snapshot(@Nullable Long snapshotId) {
        RecentSnapshots.Recent known = snapshotId == null ? null : recent.find(snapshotId);
        if (known != null) {
            return known.snapshot().get();
        }
        Entry entry = snapshotId == null ? null : entry(snapshotId);
        return entry == null ? null : SnapshotInfo.of(entry);
    }

    /** The same, {@linkplain SnapshotInfo#brief brief}. */
    public @Nullable SnapshotInfo brief(@Nullable Long snapshotId) {
        RecentSnapshots.Recent known = snapshotId == null ? null : recent.find(snapshotId);
        if (known != null) {
            return known.snapshot().get().brief();
        }
        Entry entry = snapshotId == null ? null : entry(snapshotId);
        return entry == null ? null : SnapshotInfo.briefOf(entry);
    }

    /** The whole one, for a caller that may keep many. It holds nothing while it waits for the room. */
    public @Nullable SnapshotInfo reservedSnapshot(long snapshotId) {
        long toParse = Reservation.takeForRow(() -> jsonOf(entry(snapshotId)));
        SnapshotInfo snapshot = snapshot(snapshotId);
        Reservation.giveBack(Math.max(0, toParse - (snapshot == null ? 0 : snapshot.heapBytes())));
        return snapshot;
    }

    private static byte @Nullable [] jsonOf(@Nullable Entry entry) {
        return entry == null ? null : entry.json();
    }

    @Nullable
    Entry entry(long snapshotId) {
        RecentSnapshots.Recent known = recent.find(snapshotId);
        return known != null ? known.entry() : entryOf(landed(snapshotId));
    }

    /** Makes a snapshot one of the recent ones, if the table has it. The rows must be at one log position. */
    void recall(long snapshotId) {
        Landed landed = landed(snapshotId);
        Entry entry = entryOf(landed);
        if (landed != null && landed.retained && entry != null && entry.snapshotId() == snapshotId) {
            recent = recent.plus(
                    new RecentSnapshots.Recent(landed, entry, Suppliers.memoize(() -> SnapshotInfo.of(entry))));
        }
    }

    private @Nullable Entry entryOf(@Nullable Landed landed) {
        byte[] row = landed == null ? null : rows.get(ListKind.SNAPSHOTS.key(tableId, landed.ordinal));
        return landed == null || row == null ? null : Entry.read(landed.ordinal, row);
    }

    /** The snapshot that another is to be built on, or null only if there is to be none. */
    public @Nullable SnapshotInfo parent(@Nullable Long snapshotId) {
        SnapshotInfo snapshot = snapshot(snapshotId);
        if (snapshotId != null && snapshot == null) {
            throw Refusal.lostRace("The parent snapshot " + snapshotId + " is not in the table");
        }
        return snapshot;
    }

    public Ancestry ancestry() {
        return new Ancestry(this);
    }

    /** Whether a snapshot is known to be the other one or among its ancestors. */
    public boolean isAncestor(Landed snapshot, @Nullable Long descendantId) {
        return ancestry().contains(descendantId, snapshot.place()) == Ancestry.Answer.YES;
    }

    void add(
            SnapshotInfo snapshot,
            Entry entry,
            long stamp,
            long serial,
            long source,
            long liveFiles,
            boolean isBlind,
            String principal) {
        long parentId = requireNonNullElse(snapshot.parentId(), Receipt.NO_SNAPSHOT);
        Landed parent = snapshot.parentId() == null ? null : landed(parentId);
        Packer out = new Packer()
                .number(entry.ordinal())
                .number(stamp)
                .number(snapshot.sequenceNumber())
                .number(serial);
        Landed run = parent != null && parent.serial == serial - 1 ? parent : null;
        long runStart = run != null ? run.runStart : serial;
        long line = run != null
                ? run.line
                : ancestry().lineFor(serial, parentId, ancestry().placeOf(parentId));
        if (line == serial && snapshot.parentId() != null) {
            missingParents.keep(parentId);
        }
        missingParents.requireNone(snapshot.id());
        out.number(runStart).fixed(run != null ? run.runParentId : parentId).fixed(source);
        boolean knowsParent = parent != null || snapshot.parentId() == null;
        boolean appends = knowsParent && snapshot.is(DataOperations.APPEND);
        boolean keepsRows = appends || (knowsParent && snapshot.is(DataOperations.REPLACE));
        long lastNonAppend = !appends ? serial : parent == null ? 0 : parent.lastNonAppend;
        long lastRowChange = !keepsRows ? serial : parent == null ? 0 : parent.lastRowChange;
        out.number(line)
                .number(liveFiles)
                .number(lastNonAppend)
                .number(!appends || !isBlind ? serial : parent == null ? 0 : parent.lastNonBlind)
                .text(principal);
        byte[] row = (lastRowChange == lastNonAppend ? out : out.number(lastRowChange)).pack();
        rows.put(key(snapshot.id()), row);
        hasAdded = true;
        recent = recent.plus(new RecentSnapshots.Recent(decode(snapshot.id(), row, true), entry, () -> snapshot));
    }

    /** Returns whether the table had the snapshot. */
    boolean expire(long snapshotId, RefHeads refs) {
        recent = recent.minus(snapshotId);
        if (rows.turnIntoNote(key(snapshotId)) == null) {
            return false;
        }
        Origin.expire(this, snapshotId).runs().forEach(run -> new Runs(this).expire(run, refs));
        return true;
    }

    private byte[] key(long snapshotId) {
        return RowKind.LANDED.of(tableId).fixed(snapshotId).pack();
    }
}
