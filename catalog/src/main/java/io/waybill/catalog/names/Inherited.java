package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Derivation;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.commit.rebase.RebaseConsent;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.WindowRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a table's settings. Each is the table's own, or else that of its namespace, of those around that, of the catalog,
 * and last of the {@link Profile} that is in force.
 */
public final class Inherited {
    private static final CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);

    private static final Derivation<Namespace, List<Level>> LEVELS =
            new Derivation<>("inherited", (rows, namespace) -> read(rows::get, namespace));

    /** The namespaces that have a row, the nearest first. */
    private final Supplier<List<Level>> levels;

    private final CompletableFuture<Void> current;

    /** One namespace's properties. */
    private static final class Level {
        /** A node does not remember a longer row, so that is parsed only if it may hold the property. */
        private static final int SHORT_BYTES = 2048;

        private final Namespace namespace;
        private final byte[] row;
        private final Supplier<Map<String, String>> properties;

        Level(Namespace namespace, byte[] row) {
            this.namespace = namespace;
            this.row = row;
            this.properties = Suppliers.memoize(() -> Namespaces.properties(row));
        }

        @Nullable
        String get(String property) {
            return row.length > SHORT_BYTES && Bytes.indexOf(row, property.getBytes(UTF_8)) < 0
                    ? null
                    : properties.get().get(property);
        }
    }

    private Inherited(Supplier<List<Level>> levels, CompletableFuture<Void> current) {
        this.levels = levels;
        this.current = current;
    }

    /** As of this call or later. No condition covers these rows, so the first read waits until this node has them. */
    public static Inherited current(Ledger ledger, Namespace namespace) {
        return new Inherited(() -> ledger.rows().derive(LEVELS, namespace), ledger.sync());
    }

    /** From rows that the caller knows to be recent enough. They are read now. */
    public static Inherited from(Rows rows, Namespace namespace) {
        List<Level> levels = rows.derive(LEVELS, namespace);
        return new Inherited(() -> levels, READY);
    }

    /** For one reply, which may ask for many properties. It reads the rows when it first needs them, and never again. */
    public static Inherited once(Rows rows, Namespace namespace) {
        return new Inherited(Suppliers.memoize(() -> rows.derive(LEVELS, namespace)), READY);
    }

    /** As they are now, which becomes a condition of the transaction. */
    public static Inherited fixed(Transaction transaction, Namespace namespace) {
        List<Level> levels = read(transaction::get, namespace);
        return new Inherited(() -> levels, READY);
    }

    /** The windows of a namespace's tables. */
    public static WindowRule.Finder windows(Rows rows, Namespace namespace) {
        Inherited inherited = once(rows, namespace);
        return table -> WindowRule.of(property -> inherited.get(table, property));
    }

    private static List<Level> read(Function<byte[], byte @Nullable []> rows, Namespace namespace) {
        List<Level> found = new ArrayList<>();
        for (int levels = Math.min(namespace.length(), Names.MAX_LEVELS); levels >= 0; levels--) {
            Namespace level = Names.first(levels, namespace);
            byte[] row = rows.apply(Namespaces.key(level));
            if (row != null) {
                found.add(new Level(level, row));
            }
        }
        return found;
    }

    /** Whether tables take this property from above. */
    static boolean applies(String property) {
        return property.startsWith("waybill.")
                || property.startsWith("history.expire.")
                || RebaseConsent.ISOLATION_LEVELS.contains(property)
                || property.equals(TableProperties.GC_ENABLED);
    }

    /** The value in force for a table that sets nothing itself. */
    public @Nullable String get(String property) {
        return get(Map.of(), property);
    }

    public @Nullable String get(Definition table, String property) {
        return get(table.properties(), property);
    }

    /** The value in force for a table with these properties of its own. */
    public @Nullable String get(Map<String, String> own, String property) {
        String value = own.get(property);
        if (value != null) {
            return value;
        }
        Parallel.await(current);
        List<Level> above = levels.get();
        value = nearest(above, property);
        String implied = value == null ? Profile.IMPLIED.get(property) : null;
        if (implied == null) {
            return value;
        }
        String profile = own.get(Profile.PROPERTY);
        return Profile.isStreaming(profile != null ? profile : nearest(above, Profile.PROPERTY)) ? implied : null;
    }

    /** The value at each level that has one, the nearest first. */
    List<String> along(String property) {
        Parallel.await(current);
        return levels.get().stream()
                .map(level -> level.get(property))
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Every property that {@link #get} gives a value, by name.
     *
     * @param owner the source of the own ones
     */
    public SortedMap<String, Setting> explain(Map<String, String> own, String owner) {
        SortedMap<String, Setting> settings = new TreeMap<>();
        own.forEach((name, value) -> settings.put(name, new Setting(name, value, owner)));
        Parallel.await(current);
        for (Level level : levels.get()) {
            Maps.filterKeys(level.properties.get(), Inherited::applies)
                    .forEach((name, value) ->
                            settings.putIfAbsent(name, new Setting(name, value, sourceOf(level.namespace))));
        }
        if (Profile.isStreaming(get(own, Profile.PROPERTY))) {
            Profile.IMPLIED.forEach(
                    (name, value) -> settings.putIfAbsent(name, new Setting(name, value, Setting.PROFILE)));
        }
        return settings;
    }

    static String sourceOf(Namespace namespace) {
        return namespace.isEmpty() ? "catalog" : "namespace " + namespace;
    }

    private static @Nullable String nearest(List<Level> levels, String property) {
        for (Level level : levels) {
            String value = level.get(property);
            if (value != null) {
                return value;
            }
        }
        return null;
    }
}
