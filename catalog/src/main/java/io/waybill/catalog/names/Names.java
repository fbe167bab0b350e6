package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.validity.Texts;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** The rows that give names to namespaces, tables and views. Tables and views share one set of names. */
public final class Names {
    static final int MAX_LEVELS = 32;

    /** A name's row starts with one of these. A table's goes on with its id. */
    public enum Kind {
        TABLE,
        VIEW,
        /** Clients take it for a table, and the catalog's work on tables does not see it. See {@link Mirror}. */
        MIRROR;

        Kind toClients() {
            return this == MIRROR ? TABLE : this;
        }
    }

    private Names() {}

    public static byte[] key(TableIdentifier name) {
        return namesIn(name.namespace()).raw(name.name().getBytes(UTF_8)).pack();
    }

    public static byte[] key(Namespace namespace) {
        String last = namespace.isEmpty() ? "" : namespace.level(namespace.length() - 1);
        return childrenOf(parentOf(namespace)).raw(last.getBytes(UTF_8)).pack();
    }

    public static Packer namesIn(Namespace namespace) {
        return write(namespace, KeyTag.NAME.key());
    }

    static Packer childrenOf(Namespace namespace) {
        return write(namespace, KeyTag.NAMESPACE.key());
    }

    /** Visits the name and id of each table in a namespace. */
    public static void forEachTable(Rows rows, Namespace namespace, BiConsumer<TableIdentifier, Long> visitor) {
        var _ = forEachTableInPage(rows, namespace, new byte[0], Integer.MAX_VALUE, visitor);
    }

    /**
     * Visits the tables among so many of a namespace's names, and returns where the next page begins, or null after the last.
     *
     * @param from empty for the first page
     */
    public static byte @Nullable [] forEachTableInPage(
            Rows rows, Namespace namespace, byte[] from, int size, BiConsumer<TableIdentifier, Long> visitor) {
        int start = namesIn(namespace).pack().length;
        AtomicReference<byte @Nullable []> next = new AtomicReference<>();
        int[] left = {size};
        rows.scan(namesIn(namespace).raw(from).pack(), namesIn(namespace).packEnd(), (key, row) -> {
            if (left[0]-- == 0) {
                next.set(Arrays.copyOfRange(key, start, key.length));
                return false;
            }
            Long id = tableId(row);
            if (id != null) {
                visitor.accept(TableIdentifier.of(namespace, new String(key, start, key.length - start, UTF_8)), id);
            }
            return true;
        });
        return next.get();
    }

    /** Visits the id of each table in the catalog. */
    public static void forEachTableId(Rows rows, LongConsumer visitor) {
        Packer all = KeyTag.NAME.key();
        rows.scan(all.pack(), all.packEnd(), (_, row) -> {
            Optional.ofNullable(tableId(row)).ifPresent(visitor::accept);
            return true;
        });
    }

    /** Visits the name and row of each view in the catalog. */
    public static void forEachView(Rows rows, BiConsumer<TableIdentifier, byte[]> visitor) {
        Packer all = KeyTag.NAME.key();
        rows.scan(all.pack(), all.packEnd(), (key, row) -> {
            if (kindOf(row) == Kind.VIEW) {
                visitor.accept(ofKey(key).orElseThrow(), row);
            }
            return true;
        });
    }

    public static byte[] tableRow(long tableId) {
        return new Packer().tag(Kind.TABLE.ordinal()).number(tableId).pack();
    }

    public static Kind kindOf(byte[] row) {
        return Kind.values()[row[0]];
    }

    /** The id in a name's row, or null if the name is free or a view's. */
    public static @Nullable Long tableId(byte @Nullable [] row) {
        return row == null || kindOf(row) != Kind.TABLE
                ? null
                : new Unpacker(ByteBuffer.wrap(row, 1, row.length - 1)).number();
    }

    public static Packer write(TableIdentifier name, Packer out) {
        return write(name.namespace(), out).text(name.name());
    }

    public static TableIdentifier read(Unpacker in) {
        return TableIdentifier.of(readNamespace(in), in.text());
    }

    /** The name of the table or view whose row has this key, unless it is another kind of row. */
    static Optional<TableIdentifier> ofKey(byte[] key) {
        Unpacker in = new Unpacker(key);
        return in.tag() == KeyTag.NAME.value()
                ? Optional.of(TableIdentifier.of(readNamespace(in), new String(in.rest(), UTF_8)))
                : Optional.empty();
    }

    static Namespace readNamespace(Unpacker in) {
        String[] levels = new String[in.count()];
        Arrays.setAll(levels, _ -> in.text());
        return Namespace.of(levels);
    }

    static Namespace parentOf(Namespace namespace) {
        return first(Math.max(0, namespace.length() - 1), namespace);
    }

    static Namespace first(int levels, Namespace namespace) {
        if (levels == namespace.length()) {
            return namespace; // Making one matches each level with a pattern.
        }
        return Namespace.of(Arrays.copyOf(namespace.levels(), levels));
    }

    /** Gives a free name to a table or view. */
    public static void take(Transaction transaction, TableIdentifier name, byte[] row) {
        requireValid(transaction, name);
        requireFree(transaction.get(key(name)), name, kindOf(row));
        transaction.put(key(name), row);
    }

    /** Refuses a name that no table or view can be given. */
    public static void requireValid(Transaction transaction, TableIdentifier name) {
        Texts.requireName(name.name());
        requireNamespace(transaction, name.namespace());
    }

    /** Moves a table's or a view's row to a free name. */
    public static void move(Transaction transaction, TableIdentifier from, TableIdentifier to, byte[] row) {
        if (from.equals(to)) {
            return;
        }
        byte[] holder = transaction.get(key(to));
        if (holder != null) {
            throw new Refusal(
                    Problem.ALREADY_EXISTS,
                    "Cannot rename %s to %s. %s already exists".formatted(from, to, nounFor(holder)));
        }
        take(transaction, to, row);
        transaction.delete(key(from));
    }

    private static String nounFor(byte[] row) {
        return kindOf(row).toClients() == Kind.TABLE ? "Table" : "View";
    }

    public static void requireFree(byte @Nullable [] row, TableIdentifier name, Kind wanted) {
        if (row != null) {
            throw new Refusal(
                    Problem.ALREADY_EXISTS,
                    nounFor(row) + (kindOf(row).toClients() == wanted.toClients() ? "" : " with same name")
                            + " already exists: " + name);
        }
    }

    public static void requireNamespace(Transaction transaction, Namespace namespace) {
        if (!transaction.exists(key(namespace))) {
            throw noSuchNamespace(namespace);
        }
    }

    public static Refusal noSuchNamespace(Namespace namespace) {
        return new Refusal(Problem.NO_SUCH_NAMESPACE, "Namespace does not exist: " + namespace);
    }

    /** The id in a name's row, for a request that only one of this catalog's own tables can serve. */
    public static long requireTable(byte @Nullable [] row, TableIdentifier name) {
        Long tableId = tableId(row);
        if (tableId == null) {
            throw noOwnTable(row, name);
        }
        return tableId;
    }

    public static Refusal noOwnTable(byte @Nullable [] row, TableIdentifier name) {
        return Mirror.isIn(row) ? Mirror.refusal(name) : noSuchTable(name);
    }

    public static Refusal noSuchTable(TableIdentifier name) {
        return new Refusal(Problem.NO_SUCH_TABLE, "Table does not exist: " + name);
    }

    static void requireValid(Namespace namespace) {
        if (namespace.isEmpty() || namespace.length() > MAX_LEVELS) {
            throw Refusal.badRequest("A namespace has 1 to " + MAX_LEVELS + " levels");
        }
        for (String level : namespace.levels()) {
            Texts.requireName(level);
            if (level.indexOf(0x1F) >= 0) {
                throw Refusal.badRequest("A namespace cannot hold U+001F, which separates its levels in a path");
            }
        }
    }

    static Packer write(Namespace namespace, Packer out) {
        out.number(namespace.length());
        for (String level : namespace.levels()) {
            out.text(level);
        }
        return out;
    }
}
