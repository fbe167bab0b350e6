package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.WindowRule;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/** The properties that a table takes from its namespace, from those around that, and last from the catalog. */
public final class Inherited {
    private final Function<byte[], byte @Nullable []> rows;
    private final Namespace namespace;
    private final CompletableFuture<Void> current;

    private Inherited(Function<byte[], byte @Nullable []> rows, Namespace namespace, CompletableFuture<Void> current) {
        this.rows = rows;
        this.namespace = namespace;
        this.current = current;
    }

    /** As of this call or later. No condition covers these rows, so the first read waits until this node has them. */
    public static Inherited current(Ledger ledger, Namespace namespace) {
        return new Inherited(ledger.rows()::get, namespace, ledger.sync());
    }

    /** From rows that the caller knows to be recent enough. */
    public static Inherited from(Rows rows, Namespace namespace) {
        return new Inherited(rows::get, namespace, CompletableFuture.completedFuture(null));
    }

    /** As they are now, which becomes a condition of the transaction. */
    public static Inherited fixed(Transaction transaction, Namespace namespace) {
        Map<ByteBuffer, byte @Nullable []> read = new HashMap<>();
        keys(namespace).forEach(key -> read.put(ByteBuffer.wrap(key), transaction.get(key)));
        return new Inherited(key -> read.get(ByteBuffer.wrap(key)), namespace, CompletableFuture.completedFuture(null));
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

    /** The nearest first. */
    private static List<byte[]> keys(Namespace namespace) {
        List<byte[]> keys = new ArrayList<>();
        for (int levels = Math.min(namespace.length(), Names.MAX_LEVELS); levels >= 0; levels--) {
            keys.add(Namespaces.key(Names.first(levels, namespace)));
        }
        return keys;
    }

    /** Whether tables take this property from above. */
    static boolean applies(String property) {
        return property.startsWith("waybill.")
                || property.startsWith("history.expire.")
                || property.equals(TableProperties.GC_ENABLED);
    }

    public @Nullable String get(String property) {
        Parallel.await(current);
        byte[] name = property.getBytes(UTF_8);
        for (byte[] key : keys(namespace)) {
            byte[] row = rows.apply(key);
            // Every load asks, so a row that cannot hold the property is not parsed.
            Map<String, String> properties =
                    row == null || Bytes.indexOf(row, name) < 0 ? Map.of() : Namespaces.properties(row);
            if (properties.containsKey(property)) {
                return properties.get(property);
            }
        }
        return null;
    }

    /** The table's own value, or else the inherited one. */
    public @Nullable String get(Definition table, String property) {
        String own = table.metadata().properties().get(property);
        return own != null ? own : get(property);
    }
}
