package io.waybill.tables.memory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One warehouse's door to the node's caches. Each cache has one bound for all warehouses, so a busy one takes the room that idle
 * ones leave, and a thousand take no more than one. A warehouse finds only the entries that came through its own door.
 */
public final class SharedCaches {
    private final Map<String, Object> byName;

    /** Null for the first door, whose keys are stored as they are. */
    private final @Nullable Object owner;

    /** A node's first. */
    public SharedCaches() {
        this(new ConcurrentHashMap<>(), null);
    }

    private SharedCaches(Map<String, Object> byName, @Nullable Object owner) {
        this.byName = byName;
        this.owner = owner;
    }

    /** Another door to the same caches, which shows none of this one's entries. */
    public SharedCaches another() {
        return new SharedCaches(byName, new Object());
    }

    public boolean isFirst() {
        return owner == null;
    }

    /** The node's one thing of a name, which is made when the first warehouse asks for it. */
    @SuppressWarnings("unchecked") // One place in the code uses each name.
    public <T> T once(String name, Supplier<T> make) {
        return (T) byName.computeIfAbsent(name, _ -> make.get());
    }

    /** This warehouse's part of the node's cache of a name. */
    public <K, V> Part<K, V> of(String name, Supplier<ConcurrentMap<Object, V>> make) {
        return new Part<>(once(name, make), owner);
    }

    /** One that evicts what has not been used lately. */
    public <K, V> Part<K, V> weighed(String name, long maxWeight, ToLongFunction<V> weigher) {
        return of(name, () -> new ClockCache<>(maxWeight, weigher));
    }

    /** One cache for all that is kept only for readers, so that it never pushes out what commits need. Each use has its own type of key. */
    public <K, V extends Weighed> Part<K, V> forReaders(long maxWeight) {
        return weighed("for readers", maxWeight, Weighed::weight);
    }

    public <K, V> Part<K, V> counted(String name, long maxEntries) {
        return weighed(name, maxEntries, _ -> 1);
    }

    private record Owned(Object owner, Object key) {}

    /** One warehouse's entries in a cache. Its methods are a {@link Map}'s. */
    public static final class Part<K, V> {
        private final ConcurrentMap<Object, V> all;
        private final @Nullable Object owner;

        private Part(ConcurrentMap<Object, V> all, @Nullable Object owner) {
            this.all = all;
            this.owner = owner;
        }

        public @Nullable V get(K key) {
            return all.get(stored(key));
        }

        /** Two threads may both make a value, and then both get the same one. */
        public V computeIfAbsent(K key, Function<K, V> make) {
            Object stored = stored(key);
            V known = all.get(stored);
            if (known != null) {
                return known;
            }
            V made = make.apply(key);
            V earlier = all.putIfAbsent(stored, made);
            return earlier != null ? earlier : made;
        }

        public void put(K key, V value) {
            all.put(stored(key), value);
        }

        public void merge(K key, V value, BinaryOperator<V> join) {
            all.merge(stored(key), value, join);
        }

        public void computeIfPresent(K key, BiFunction<K, V, @Nullable V> change) {
            all.computeIfPresent(stored(key), (_, value) -> change.apply(key, value));
        }

        public boolean replace(K key, V expected, V value) {
            return all.replace(stored(key), expected, value);
        }

        public @Nullable V remove(K key) {
            return all.remove(stored(key));
        }

        /** The values of all warehouses. Reading them does not count as a use. */
        public Stream<V> valuesOfTheNode() {
            return all.values().stream();
        }

        private Object stored(K key) {
            return owner == null ? key : new Owned(owner, key);
        }
    }
}
