package io.waybill.tables.state;

import static com.google.common.base.Preconditions.checkState;

import io.waybill.ledger.Condition;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The small row that every commit rewrites: the table's pointer. A command that makes a version requires the head that
 * it was built on, by {@link #isCurrent}, so of two commits on one base at most one lands.
 *
 * @param stamp drawn at random by the attempt that made this version, since a number alone could be another owner's
 * @param definedAt the version that last changed the definition
 * @param gappedAt the version that last removed anything but the oldest entries of a list
 * @param snapshotsAdded how many snapshots the table has ever had
 * @param loggedAtMillis the time of the last snapshot log entry
 * @param file this version's metadata file, if it has one
 * @param filedAtMillis when a version last had one
 * @param firstOrdinals where each {@link ListKind} starts, and {@code sizes} how many entries it has
 * @param window null if its metadata file holds all of its history
 * @param inline null unless it was written since {@link FormatLevel#packsVersions} came into force
 */
public record Head(
        long version,
        long stamp,
        long definedAt,
        long gappedAt,
        long lastSequenceNumber,
        long nextRowId,
        long snapshotsAdded,
        long updatedAtMillis,
        long loggedAtMillis,
        @Nullable String file,
        long filedAtMillis,
        long[] firstOrdinals,
        long[] sizes,
        @Nullable Window window,
        @Nullable Inline inline) {

    /** Before a table's first version. */
    public static final Head NONE =
            new Head(0, 0, 0, 0, 0, 0, 0, 0, 0, null, 0, perList(() -> 0), perList(() -> 0), null, null);

    private static final int PLAIN = 1;
    private static final int WITH_INLINE = 2;
    private static final int USUAL_BYTES = 768;

    /** The head of a table, or null if there is no such table. */
    public static @Nullable Head read(Rows rows, long tableId) {
        return parse(rows.get(key(tableId)), tableId);
    }

    static @Nullable Head parse(byte @Nullable [] row, long tableId) {
        if (row == null) {
            return null;
        }
        Unpacker in = new Unpacker(row);
        int format = in.tag();
        checkState(
                format == PLAIN || format == WITH_INLINE,
                "Table %s is stored in a format that this release does not know",
                tableId);
        long version = in.number();
        long stamp = in.number();
        Inline inline = format == WITH_INLINE ? Inline.read(in) : null;
        return new Head(
                version,
                stamp,
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                PackedLocation.read(in, directoryOf(inline), tableId),
                in.number(),
                perList(in::number),
                perList(in::number),
                in.hasMore() ? Window.read(in) : null,
                inline);
    }

    static byte[] key(long tableId) {
        return RowKind.HEAD.of(tableId).pack();
    }

    /** The table whose head a row's key is, if it is one. */
    public static OptionalLong tableOf(byte[] key) {
        Unpacker in = new Unpacker(key);
        if (key.length < key(0).length || in.tag() != key(0)[0]) {
            return OptionalLong.empty();
        }
        long tableId = in.number();
        return Arrays.equals(key, key(tableId)) ? OptionalLong.of(tableId) : OptionalLong.empty();
    }

    /** Holds while this is the table's version. */
    public Condition isCurrent(long tableId) {
        return version == 0
                ? new Condition.Absent(key(tableId))
                : new Condition.StartsWith(key(tableId), identity(new Packer()).pack());
    }

    public @Nullable WindowRule windowRule() {
        return window == null ? null : window.rule();
    }

    public boolean isSameVersion(Head other) {
        return version == other.version && stamp == other.stamp;
    }

    /** Whether someone who holds an earlier version needs only the new entries, and to drop the oldest. */
    public boolean extendsVersion(long earlier) {
        return earlier > 0 && earlier >= gappedAt && earlier <= version;
    }

    /** The first ordinal past this version's. */
    long endOfOrdinals() {
        return Entry.firstOrdinalOf(version + 1);
    }

    byte[] row(long tableId) {
        Packer out = identity(new Packer(USUAL_BYTES));
        if (inline != null) {
            inline.write(out);
        }
        out.number(definedAt)
                .number(gappedAt)
                .number(lastSequenceNumber)
                .number(nextRowId)
                .number(snapshotsAdded)
                .number(updatedAtMillis)
                .number(loggedAtMillis);
        PackedLocation.write(file, directoryOf(inline), tableId, out);
        out.number(filedAtMillis);
        Arrays.stream(firstOrdinals).forEach(out::number);
        Arrays.stream(sizes).forEach(out::number);
        if (window != null) {
            window.write(out);
        }
        return out.pack();
    }

    private static long[] perList(LongSupplier next) {
        long[] values = new long[ListKind.values().length];
        Arrays.setAll(values, _ -> next.getAsLong());
        return values;
    }

    private static String directoryOf(@Nullable Inline inline) {
        return inline == null ? "" : inline.metadataLog().directory();
    }

    private Packer identity(Packer out) {
        return out.tag(inline == null ? PLAIN : WITH_INLINE).number(version).number(stamp);
    }
}
