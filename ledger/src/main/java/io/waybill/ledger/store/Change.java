package io.waybill.ledger.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One step of a {@link Batch}: it puts a value, or deletes a key or a range. Changes sort by space and then by key. */
final class Change implements Comparable<Change> {
    final Space space;
    final byte[] key;
    final long hash;

    /** The key's {@link Keys#abbreviate abbreviation}, which settles most comparisons without a look at the key. */
    final long abbreviation;

    /** This is null for a deletion. */
    final byte @Nullable [] value;

    /** If this is not null, all of {@code [key, end)} is deleted. */
    final byte @Nullable [] end;

    Change(Space space, byte[] key, byte @Nullable [] value, byte @Nullable [] end) {
        this.space = space;
        this.key = key;
        this.hash = Keys.hash(key);
        this.abbreviation = Keys.abbreviate(key);
        this.value = value;
        this.end = end;
    }

    boolean covers(Space keySpace, byte[] other) {
        return space == keySpace && (end == null ? Arrays.equals(key, other) : Keys.within(other, key, end));
    }

    boolean isOutsideTables() {
        return space == Space.ROWS && !Keys.isOfATable(key);
    }

    int bytes() {
        return key.length + (value == null ? 0 : value.length) + (end == null ? 0 : end.length);
    }

    @Override
    public int compareTo(Change other) {
        if (space != other.space) {
            return space.compareTo(other.space);
        }
        int order = Long.compare(abbreviation, other.abbreviation);
        return order != 0 ? order : Arrays.compareUnsigned(key, other.key);
    }
}
