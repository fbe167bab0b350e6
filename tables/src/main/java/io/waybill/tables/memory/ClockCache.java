package io.waybill.tables.memory;

import com.google.common.collect.Maps;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map of bounded weight. To make room, a hand goes round and evicts what has not been used since it last came by. A list in
 * the order of use would have each read write to several old objects, which cost more than the read.
 */
final class ClockCache<V> extends AbstractMap<Object, V> implements ConcurrentMap<Object, V> {
    private final ConcurrentHashMap<Object, Slot<V>> slots = new ConcurrentHashMap<>();
    private final AtomicLong weight = new AtomicLong();
    private final long maxWeight;
    private final ToLongFunction<V> weigher;
    private Iterator<Map.Entry<Object, Slot<V>>> hand = Collections.emptyIterator();

    private static final class Slot<V> {
        final V value;
        final long weight;
        /** A race over it only changes what is evicted. */
        boolean isUsed = true;

        Slot(V value, long weight) {
            this.value = value;
            this.weight = weight;
        }
    }

    /** @param weigher is asked when a value is stored, and again when it replaces itself */
    ClockCache(long maxWeight, ToLongFunction<V> weigher) {
        this.maxWeight = maxWeight;
        this.weigher = weigher;
    }

    @Override
    public @Nullable V get(Object key) {
        Slot<V> slot = slots.get(key);
        if (slot != null && !slot.isUsed) {
            slot.isUsed = true;
        }
        return valueOf(slot);
    }

    @Override
    public @Nullable V put(Object key, V value) {
        Slot<V> slot = slotOf(value);
        Slot<V> former = slots.put(key, slot);
        stored(key, slot, former);
        return valueOf(former);
    }

    @Override
    public @Nullable V putIfAbsent(Object key, V value) {
        Slot<V> slot = slotOf(value);
        Slot<V> present = slots.putIfAbsent(key, slot);
        if (present == null) {
            stored(key, slot, null);
        }
        return valueOf(present);
    }

    @Override
    public boolean replace(Object key, V expected, V value) {
        for (Slot<V> former; (former = slotWith(key, expected)) != null; ) {
            Slot<V> slot = slotOf(value);
            if (slots.replace(key, former, slot)) {
                stored(key, slot, former);
                return true;
            }
        }
        return false;
    }

    @Override
    public @Nullable V replace(Object key, V value) {
        V former = get(key);
        return former == null || replace(key, former, value) ? former : replace(key, value);
    }

    @Override
    public @Nullable V remove(Object key) {
        Slot<V> former = slots.remove(key);
        if (former != null) {
            weight.addAndGet(-former.weight);
        }
        return valueOf(former);
    }

    @Override
    public boolean remove(Object key, Object expected) {
        for (Slot<V> former; (former = slotWith(key, expected)) != null; ) {
            if (evict(key, former)) {
                return true;
            }
        }
        return false;
    }

    /** It cannot be changed, and reading it counts as no use. */
    @Override
    public Set<Map.Entry<Object, V>> entrySet() {
        return Collections.unmodifiableSet(
                Maps.transformValues(slots, slot -> slot.value).entrySet());
    }

    private Slot<V> slotOf(V value) {
        return new Slot<>(value, weigher.applyAsLong(value));
    }

    private @Nullable Slot<V> slotWith(Object key, Object value) {
        Slot<V> slot = slots.get(key);
        return slot != null && slot.value.equals(value) ? slot : null;
    }

    private static <V> @Nullable V valueOf(@Nullable Slot<V> slot) {
        return slot == null ? null : slot.value;
    }

    private void stored(Object key, Slot<V> slot, @Nullable Slot<V> former) {
        long total = weight.addAndGet(slot.weight - (former == null ? 0 : former.weight));
        if (slot.weight > maxWeight) {
            var _ = evict(key, slot);
        } else if (total > maxWeight) {
            makeRoomFor(slot);
        }
    }

    private synchronized void makeRoomFor(Slot<V> newest) {
        // Readers cannot keep everything in use for ever: from its third round the hand spares only the newest.
        for (int rounds = 0; weight.get() > maxWeight && rounds <= 3; ) {
            if (!hand.hasNext()) {
                hand = slots.entrySet().iterator();
                rounds++;
                continue;
            }
            Map.Entry<Object, Slot<V>> next = hand.next();
            Slot<V> slot = next.getValue();
            if (slot.isUsed && rounds < 3) {
                slot.isUsed = false;
            } else if (slot != newest) {
                var _ = evict(next.getKey(), slot);
            }
        }
    }

    private boolean evict(Object key, Slot<V> slot) {
        boolean wasThere = slots.remove(key, slot);
        if (wasThere) {
            weight.addAndGet(-slot.weight);
        }
        return wasThere;
    }
}
