package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Bytes;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.commit.rebase.RebaseConsent;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.WindowRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/** The properties that a table takes from its namespace, from those around that, and last from the catalog. */
public final class Inherited {
    private static final CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);

    /** The rows of the namespaces that have any, the nearest first. */
    private final Supplier<List<byte[]>> rows;

    private final CompletableFuture<Void> current;

    private Inherited(Supplier<List<byte[]>> rows, CompletableFuture<Void> current) {
        this.rows = rows;
        this.current = current;
    }

    /** As of this call or later. No condition covers these rows, so the first read waits until this node has them. */
    public static Inherited current(Ledger ledger, Namespace namespace) {
        return new Inherited(() -> read(ledger.rows()::get, namespace), ledger.sync());
    }

    /** From rows that the caller knows to be recent enough. */
    public static Inherited from(Rows rows, Namespace namespace) {
        return new Inherited(() -> read(rows::get, namespace), READY);
    }

    /** For one reply, which may ask for many properties. It reads the rows when it first needs them, and never again. */
    public static Inherited once(Rows rows, Namespace namespace) {
        return new Inherited(Suppliers.memoize(() -> read(rows::get, namespace)), READY);
    }

    /** As they are now, which becomes a condition of the transaction. */
    public static Inherited fixed(Transaction transaction, Namespace namespace) {
        List<byte[]> rows = read(transaction::get, namespace);
        return new Inherited(() -> rows, READY);
    }

    /** The windows of a namespace's tables. */
    public static WindowRule.Finder windows(Rows rows, Namespace namespace) {
        Inherited inherited = from(rows, namespace);
        Map<String, Optional<String>> read = new ConcurrentHashMap<>();
        return table -> WindowRule.of(property -> Optional.ofNullable(
                        table.metadata().properties().get(property))
                .or(() -> read.computeIfAbsent(property, _ -> Optional.ofNullable(inherited.get(property))))
                .orElse(null));
    }

    private static List<byte[]> read(Function<byte[], byte @Nullable []> rows, Namespace namespace) {
        List<byte[]> found = new ArrayList<>();
        for (int levels = Math.min(namespace.length(), Names.MAX_LEVELS); levels >= 0; levels--) {
            byte[] row = rows.apply(Namespaces.key(Names.first(levels, namespace)));
            if (row != null) {
                found.add(row);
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
        byte[] name = property.getBytes(UTF_8);
        for (byte[] row : rows.get()) {
            // Every load asks, so a row that cannot hold the property is not parsed.
            Map<String, String> properties = Bytes.indexOf(row, name) < 0 ? Map.of() : Namespaces.properties(row);
            if (properties.containsKey(property)) {
                return properties.get(property);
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
