package io.waybill.catalog.owner;

import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Condition;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.state.Head;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The row that says that a table has changed since the janitor last finished with it. Every commit that lands writes
 * it or requires it. The name in it only says which node should look.
 */
public record Changed(long tableId, TableIdentifier name) {
    /** For so long after a change the row stays, so that a busy table's commits need not write it again and again. */
    private static final Duration STAYS = Duration.ofMinutes(1);

    public static byte[] key(long tableId) {
        return prefix().number(tableId).pack();
    }

    public static @Nullable Changed of(Rows rows, long tableId) {
        byte[] name = rows.get(key(tableId));
        return name == null ? null : new Changed(tableId, Names.read(new Unpacker(name)));
    }

    public static void forEach(Rows rows, Consumer<Changed> visitor) {
        forEachWhile(rows, table -> {
            visitor.accept(table);
            return true;
        });
    }

    public static void forEachWhile(Rows rows, Predicate<Changed> visitor) {
        rows.scan(prefix().pack(), prefix().packEnd(), (key, name) -> {
            long tableId = new Unpacker(ByteBuffer.wrap(key, 1, key.length - 1)).number();
            return visitor.test(new Changed(tableId, Names.read(new Unpacker(name))));
        });
    }

    /** Whether the table still has the name. The answer becomes a condition of the transaction. */
    public boolean hasItsName(Transaction transaction) {
        return Objects.equals(Names.tableId(transaction.get(Names.key(name))), tableId);
    }

    public void record(Transaction transaction) {
        transaction.put(key(tableId), Names.write(name, new Packer()).pack());
    }

    /** As {@link #record}, for a commit. It relies on the row only while the janitor is far from deleting it. */
    void keep(Transaction transaction, Head base, long nowMillis) {
        if (isRecent(base, nowMillis + STAYS.toMillis() / 2) && isStored().holds(transaction.uncheckedRows())) {
            transaction.require(isStored());
        } else {
            record(transaction);
        }
    }

    /** Whether a table's row is to stay, even if the janitor has finished with this version. */
    public static boolean isRecent(Head head, long nowMillis) {
        return nowMillis - head.updatedAtMillis() < STAYS.toMillis();
    }

    /** The condition that the row still holds this name. */
    public Condition isStored() {
        return new Condition.StartsWith(
                key(tableId), Names.write(name, new Packer()).pack());
    }

    private static Packer prefix() {
        return KeyTag.CHANGED.key();
    }
}
