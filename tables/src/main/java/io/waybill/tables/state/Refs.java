package io.waybill.tables.state;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import io.waybill.tables.memory.Reservation;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/** A version's refs, by name. It shares those that have not lately changed with the versions before it. */
final class Refs extends AbstractMap<String, SnapshotRef> {
    private static final int MAX_CHANGES = 256;

    /** So few are cheaper to copy than to merge with their changes for each reply. */
    private static final int FEW = 8;

    private static final long BYTES_PER_ENTRY = 48;

    private final SortedMap<String, Optional<SnapshotRef>> changes = new TreeMap<>();
    private Map<String, SnapshotRef> shared;
    private int size;

    /** @param before in the order of their names, and never changed again */
    Refs(Map<String, SnapshotRef> before) {
        this.size = before.size();
        this.shared = before;
        if (before instanceof Refs refs) {
            this.shared = refs.shared;
            if (!refs.changes.isEmpty()) {
                changes.putAll(refs.changes);
            }
        }
    }

    /** Sets a ref, or with null removes it. */
    void set(String name, @Nullable SnapshotRef ref) {
        size += (ref == null ? 0 : 1) - (containsKey(name) ? 1 : 0);
        changes.put(name, Optional.ofNullable(ref));
    }

    /** Keeps small what the next version has to copy. */
    void compact() {
        if (changes.size() > MAX_CHANGES || (size <= FEW && !changes.isEmpty())) {
            Reservation.take(BYTES_PER_ENTRY * size);
            Map<String, SnapshotRef> all = new TreeMap<>(shared);
            changes.forEach((name, ref) -> all.compute(name, (_, _) -> ref.orElse(null)));
            shared = all;
            changes.clear();
        }
    }

    @Override
    public @Nullable SnapshotRef get(Object name) {
        return changes.containsKey(name)
                ? changes.getOrDefault(name, Optional.empty()).orElse(null)
                : shared.get(name);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public boolean containsKey(Object name) {
        return get(name) != null;
    }

    @Override
    public Set<Map.Entry<String, SnapshotRef>> entrySet() {
        if (changes.isEmpty()) {
            return Collections.unmodifiableMap(shared).entrySet();
        }
        return new AbstractSet<>() {
            @Override
            public int size() {
                return size;
            }

            @Override
            public Iterator<Map.Entry<String, SnapshotRef>> iterator() {
                Map<String, SnapshotRef> kept = Maps.filterKeys(shared, name -> !changes.containsKey(name));
                Map<String, SnapshotRef> set =
                        Maps.transformValues(Maps.filterValues(changes, Optional::isPresent), Optional::get);
                return Iterators.mergeSorted(
                        List.of(kept.entrySet().iterator(), set.entrySet().iterator()), Map.Entry.comparingByKey());
            }
        };
    }
}
