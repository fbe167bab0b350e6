package io.waybill.ledger;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;

/** Something that must be true of the rows for a command to take effect. */
public sealed interface Condition {
    boolean holds(Rows rows);

    /** The row exists and its value starts with these bytes. */
    record StartsWith(byte[] key, byte[] prefix) implements Condition {
        @Override
        public boolean holds(Rows rows) {
            byte[] value = rows.get(key);
            return value != null
                    && value.length >= prefix.length
                    && Arrays.equals(value, 0, prefix.length, prefix, 0, prefix.length);
        }
    }

    /** There is no such row. */
    record Absent(byte[] key) implements Condition {
        @Override
        public boolean holds(Rows rows) {
            return rows.get(key) == null;
        }
    }

    /** There is no row in {@code [from, to)}. */
    record Empty(byte[] from, byte[] to) implements Condition {
        @Override
        public boolean holds(Rows rows) {
            AtomicBoolean empty = new AtomicBoolean(true);
            rows.scan(from, to, (_, _) -> {
                empty.set(false);
                return false;
            });
            return empty.get();
        }
    }
}
