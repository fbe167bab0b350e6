package io.waybill.ledger.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are not yet written, in the order in which they were made. One thread builds it, and it must not change
 * once a backend has it. Its indexes are flat arrays, since a tree costs more to build than RocksDB takes to store the rows.
 */
final class Batch {
    private static final int NONE = -1;

    private final List<Change> changes = new ArrayList<>();

    /** The indexes of the changes that delete ranges. */
    private final List<Integer> rangeDeletions = new ArrayList<>();

    /** Each change's abbreviated key, so that a scan passes over most changes without loading them. */
    private long[] abbreviations = new long[64];

    /** A hash table, never over half full, that holds one more than the index of each key's last change. */
    private int[] slots = new int[2 * abbreviations.length];

    private final NavigableSet<byte[]> outsideTables = new TreeSet<>(Arrays::compareUnsigned);
    private int sorted;

    void put(Space space, byte[] key, byte[] value) {
        add(new Change(space, key, value, null));
    }

    void delete(Space space, byte[] key) {
        add(new Change(space, key, null, null));
    }

    void deleteRange(Space space, byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            rangeDeletions.add(changes.size());
            add(new Change(space, from, null, to));
        }
    }

    List<Change> changes() {
        return changes;
    }

    boolean deletesRanges() {
        return !rangeDeletions.isEmpty();
    }

    /** The state as it is after this batch, which may still grow. It is for the thread that builds it. */
    View over(View base) {
        return new Layers(List.of(this), _ -> true, () -> deletesRanges() ? null : sortOutsideTables(), base);
    }

    /** They are sorted only once a scan asks, as hardly any commit's conditions do. */
    private NavigableSet<byte[]> sortOutsideTables() {
        for (; sorted < changes.size(); sorted++) {
            if (changes.get(sorted).isOutsideTables()) {
                outsideTables.add(changes.get(sorted).key);
            }
        }
        return outsideTables;
    }

    /** The last change that covers a key, or null if the batch leaves it alone. */
    @Nullable
    Change changeOf(Space space, byte[] key, long hash) {
        int last = slots[slotOf(space, key, hash)] - 1;
        for (int i = rangeDeletions.size() - 1; i >= 0 && rangeDeletions.get(i) > last; i--) {
            if (changes.get(rangeDeletions.get(i)).covers(space, key)) {
                last = rangeDeletions.get(i);
            }
        }
        return last == NONE ? null : changes.get(last);
    }

    /** Visits, in the order in which they were made, the changes that touch {@code [from, to)}. */
    void forEachIn(Space space, byte[] from, byte @Nullable [] to, Consumer<Change> visitor) {
        // A deleted range that begins before the scan's may reach into it.
        long least = deletesRanges() ? Long.MIN_VALUE : Keys.abbreviate(from);
        long most = Keys.greatestAbbreviationBefore(to);
        for (int i = 0, size = changes.size(); i < size; i++) {
            if (abbreviations[i] >= least && abbreviations[i] <= most) {
                Change change = changes.get(i);
                boolean reachesIn = change.end != null && change.covers(space, from);
                if (reachesIn || (change.space == space && Keys.within(change.key, from, to))) {
                    visitor.accept(change);
                }
            }
        }
    }

    private void add(Change change) {
        if (changes.size() == abbreviations.length) {
            abbreviations = Arrays.copyOf(abbreviations, 2 * abbreviations.length);
            slots = new int[2 * abbreviations.length];
            for (int i = 0; i < changes.size(); i++) {
                enterInSlots(i);
            }
        }
        abbreviations[changes.size()] = change.abbreviation;
        changes.add(change);
        enterInSlots(changes.size() - 1);
    }

    private void enterInSlots(int index) {
        Change change = changes.get(index);
        if (change.end == null) {
            slots[slotOf(change.space, change.key, change.hash)] = index + 1;
        }
    }

    /** The key's slot, or the empty one that it would take. */
    private int slotOf(Space space, byte[] key, long hash) {
        for (int slot = (int) (hash >>> Integer.SIZE) & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
            Change there = slots[slot] == 0 ? null : changes.get(slots[slot] - 1);
            if (there == null || (there.hash == hash && there.covers(space, key))) {
                return slot;
            }
        }
    }
}
