package io.waybill.catalog.owner;

import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * The rows by which background work finds a table that is not {@link Changed}, so that it never goes through all of them. Each
 * kind of work has its own, in the order of the times at which they are due.
 *
 * <p>A reminder only brings a table to mind. Whoever gets it finds out what is to be done, so one too many does no harm. One with a
 * name that its table has lost is dropped, since the rename or the undrop has listed the table as changed.
 */
public enum Reminders {
    /** An expiry or a census. */
    UPKEEP('u'),
    /** A search for the files of a table that has come back. */
    CHECKS('c'),
    /** A visit by the collector. */
    COLLECTION('k'),
    /** It is entered under a directory that is no longer its own. These and the rest have no time, and stay while that is so. */
    WIDE('w'),
    /** Its health has a finding, or upkeep has work. */
    UNHEALTHY('h'),
    /** It asks for upkeep. */
    KEPT_UP('p');

    public static final long NEVER = Long.MAX_VALUE;

    private final char tag;

    /**
     * A table that is to be looked at.
     *
     * @param keys of the reminders that are due
     */
    public record Due(Changed table, boolean hasChanged, List<byte[]> keys) {
        public void dismiss(Transaction transaction) {
            keys.forEach(transaction::delete);
        }
    }

    Reminders(char tag) {
        this.tag = tag;
    }

    /**
     * Some changed tables, and the wanted ones with a reminder for this time or an earlier one, in the order of their ids.
     *
     * @param changed read before this call. The janitor replaces that row by reminders, so in this order no table is missed
     */
    public List<Due> due(List<Changed> changed, Rows rows, long nowMillis, Predicate<TableIdentifier> wanted) {
        Map<Changed, Due> tables = new LinkedHashMap<>();
        changed.forEach(table -> tables.put(table, new Due(table, true, new ArrayList<>(0))));
        scan(
                rows,
                prefix(),
                prefix().fixed(nowMillis),
                (table, key) -> !wanted.test(table.name())
                        || tables.computeIfAbsent(table, _ -> new Due(table, false, new ArrayList<>(1)))
                                .keys
                                .add(key));
        return tables.values().stream()
                .sorted(Comparator.comparingLong(due -> due.table.tableId()))
                .toList();
    }

    /** All tables that have one without a time. */
    public List<Changed> standing(Rows rows) {
        List<Changed> tables = new ArrayList<>();
        scan(rows, prefix(), prefix().fixed(0), (table, _) -> tables.add(table));
        return tables;
    }

    /** It adds none for {@link #NEVER}. */
    public void add(Transaction transaction, Changed table, long atMillis) {
        if (atMillis != NEVER) {
            transaction.put(key(table, atMillis), new byte[0]);
        }
    }

    /** Adds one without a time, unless the table has it. */
    public void keep(Transaction transaction, Changed table) {
        if (!stands(transaction.uncheckedRows(), table)) {
            add(transaction, table, 0);
        }
    }

    public boolean stands(Rows rows, Changed table) {
        return rows.get(key(table, 0)) != null;
    }

    /** Removes a table's reminders without a time, under the names that pass a test. Returns whether there were any. */
    public boolean remove(Transaction transaction, long tableId, Predicate<TableIdentifier> names) {
        Packer own = prefix().fixed(0).number(tableId);
        List<byte[]> keys = new ArrayList<>();
        scan(transaction.uncheckedRows(), own, own, (table, key) -> !names.test(table.name()) || keys.add(key));
        keys.forEach(transaction::delete);
        return !keys.isEmpty();
    }

    private void scan(Rows rows, Packer first, Packer last, BiPredicate<Changed, byte[]> visitor) {
        int start = prefix().pack().length + Long.BYTES;
        rows.scan(first.pack(), last.packEnd(), (key, _) -> {
            Unpacker in = new Unpacker(ByteBuffer.wrap(key, start, key.length - start));
            return visitor.test(new Changed(in.number(), Names.read(in)), key);
        });
    }

    private byte[] key(Changed table, long atMillis) {
        return Names.write(table.name(), prefix().fixed(atMillis).number(table.tableId()))
                .pack();
    }

    private Packer prefix() {
        return KeyTag.REMINDER.key().tag(tag);
    }
}
