package io.waybill.catalog.names;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The properties of one table, and which of them are locked against its writers. A lock on the warehouse, on a namespace or on the
 * table holds, whatever the others say.
 *
 * @param own null for a table that is about to be created
 */
record PropertyLocks(Inherited inherited, @Nullable Map<String, String> own) {
    /** Names that are separated by commas. One that ends in {@code *} stands for all that begin so. */
    static final String PROPERTY = "waybill.locked-properties";

    private static final Splitter NAMES = Splitter.on(',').trimResults().omitEmptyStrings();

    /** A locked property whose value in force is another afterwards, or the one that has lost a lock. */
    Optional<String> brokenBy(PropertyLocks after) {
        Set<String> locks = locks();
        if (locks.isEmpty()) {
            return Optional.empty();
        }
        if (!after.locks().containsAll(locks)) {
            return Optional.of(PROPERTY);
        }
        return Sets.union(names(), after.names()).stream()
                // Engines give a new table properties of their own accord, so only what it would inherit binds it.
                .filter(name -> own != null || (Inherited.applies(name) && !name.equals(PROPERTY)))
                .filter(name -> !Objects.equals(valueOf(name), after.valueOf(name)))
                .filter(name -> locks.stream().anyMatch(lock -> covers(lock, name)))
                .findFirst();
    }

    private static boolean covers(String lock, String name) {
        return lock.endsWith("*") ? name.startsWith(lock.substring(0, lock.length() - 1)) : name.equals(lock);
    }

    private Set<String> locks() {
        Set<String> locks = new TreeSet<>();
        Stream.concat(Stream.ofNullable(set().get(PROPERTY)), inherited.along(PROPERTY).stream())
                .forEach(list -> NAMES.split(list).forEach(locks::add));
        return locks;
    }

    private Set<String> names() {
        return inherited.explain(set(), "").keySet();
    }

    private @Nullable String valueOf(String name) {
        return Inherited.applies(name) ? inherited.get(set(), name) : set().get(name);
    }

    private Map<String, String> set() {
        return own == null ? Map.of() : own;
    }
}
