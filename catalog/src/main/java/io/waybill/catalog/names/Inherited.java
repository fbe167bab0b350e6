package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Bytes;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Derivation;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.commit.rebase.RebaseConsent;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.WindowRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/** The properties that a table takes from its namespace, from those around that, and last from the catalog. */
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

        private final byte[] row;
        private final Supplier<Map<String, String>> properties;

        Level(byte[] row) {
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

    /** From rows that the caller knows to be recent enough. */
    public static Inherited from(Rows rows, Namespace namespace) {
        return new Inherited(() -> rows.derive(LEVELS, namespace), READY);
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
            byte[] row = rows.apply(Namespaces.key(Names.first(levels, namespace)));
            if (row != null) {
                found.add(new Level(row));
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

    public @Nullable String get(String property) {
        Parallel.await(current);
        for (Level level : levels.get()) {
            String value = level.get(property);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    /** The table's own value, or else the inherited one. */
    public @Nullable String get(Definition table, String property) {
        return get(table.metadata().properties(), property);
    }

    @Nullable
    String get(Map<String, String> own, String property) {
        String value = own.get(property);
        return value != null ? value : get(property);
    }
}
