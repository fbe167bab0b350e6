package io.waybill.tables.state;

import io.waybill.ledger.Condition;
import io.waybill.ledger.Family;
import io.waybill.ledger.ForwardingRows;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Those of one table's rows that every commit's guards ask for, and that hardly any commit changes. Each is used only while its
 * family has the {@linkplain Rows#stamp stamp} that it had before the read, so the answers are the ledger's own.
 */
public final class QuietRows {
    /** About the heap that it takes for a table in use. */
    public static final int WEIGHT = 1500;

    private static final int MAX_ROWS = 16;
    private static final int MAX_ROW_BYTES = 512;
    private static final boolean[] IS_QUIET = new boolean[256];

    static {
        Stream.of(
                        RowKind.ADOPTED,
                        RowKind.FORMER_TYPES,
                        RowKind.HEAD_TAG_DUE,
                        RowKind.LEFT_SPEC,
                        RowKind.LINE,
                        RowKind.RESPELLED,
                        RowKind.SCHEMA)
                .forEach(kind -> IS_QUIET[Family.kindOf(kind.of(0).pack())] = true);
    }

    /** The newest first. Of two threads that add one each, one may lose its row. */
    private volatile Row[] known = {};

    private enum Scope {
        ROW,
        NOTE,
        /** All rows that begin with the key, of which there are none. */
        PREFIX
    }

    private record Row(int family, long stamp, Scope scope, byte[] key, byte @Nullable [] value) {
        boolean answers(int otherFamily, boolean isNote, byte[] other) {
            int compared = scope == Scope.PREFIX ? Math.min(key.length, other.length) : other.length;
            return family == otherFamily
                    && isNote == (scope == Scope.NOTE)
                    && Arrays.equals(key, 0, key.length, other, 0, compared);
        }
    }

    /** Notes which of the kinds that every commit searches the table has no row of, as most have not. */
    public void readAhead(Rows newest, long tableId) {
        for (RowKind kind : List.of(RowKind.FORMER_TYPES, RowKind.HEAD_TAG_DUE, RowKind.RESPELLED)) {
            byte[] prefix = kind.of(tableId).pack();
            int family = Family.of(prefix);
            long stamp = newest.stamp(family);
            if (stamp != Rows.NO_STAMP
                    && new Condition.Empty(prefix, kind.of(tableId).packEnd()).holds(newest)) {
                keep(new Row(family, stamp, Scope.PREFIX, prefix, null));
            }
        }
    }

    /** A node's newest rows, with these in front. */
    public Rows over(Rows newest) {
        return new ForwardingRows(newest) {
            @Override
            public byte @Nullable [] get(byte[] key) {
                return isQuiet(key) ? read(real, false, key) : real.get(key);
            }

            @Override
            public byte @Nullable [] note(byte[] key) {
                return isQuiet(key) ? read(real, true, key) : real.note(key);
            }
        };
    }

    private static boolean isQuiet(byte[] key) {
        int kind = Family.kindOf(key);
        return kind >= 0 ? IS_QUIET[kind] : Family.of(key) == KeyTag.FOOTPRINT.value();
    }

    private byte @Nullable [] read(Rows rows, boolean isNote, byte[] key) {
        int family = Family.of(key);
        long stamp = rows.stamp(family);
        for (Row row : known) {
            if (row.stamp == stamp && row.answers(family, isNote, key)) {
                return row.value;
            }
        }
        byte[] value = isNote ? rows.note(key) : rows.get(key);
        // A note lapses without a new stamp.
        boolean lasts = stamp != Rows.NO_STAMP && !(isNote && value != null);
        if (lasts && key.length + (value == null ? 0 : value.length) <= MAX_ROW_BYTES) {
            keep(new Row(family, stamp, isNote ? Scope.NOTE : Scope.ROW, key, value));
        }
        return value;
    }

    private void keep(Row fresh) {
        Row[] before = known;
        Row[] after = new Row[Math.min(MAX_ROWS, before.length + 1)];
        after[0] = fresh;
        int count = 1;
        for (Row row : before) {
            if (count < after.length && (row.family != fresh.family || row.stamp == fresh.stamp)) {
                after[count++] = row;
            }
        }
        known = count == after.length ? after : Arrays.copyOf(after, count);
    }
}
