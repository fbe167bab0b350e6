package io.waybill.catalog.quotas;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.waybill.catalog.Principal;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Creator;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.warehouses.WarehouseLedger;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.RowKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Counts a warehouse's live tables for each quota that caps them. The command that gives a table its name or takes that
 * away {@linkplain Edit.Add adds} to the counters, and rests only on their having room. So creates do not contend, and none
 * passes a limit.
 *
 * <p>A table counts for its warehouse, for the holders that it was created under, and for those in which its creator is
 * <em>enrolled</em>. A quota enrols the principals that it covers when it is set, which takes in their earlier tables.
 */
public final class TableQuotas {
    // A counter holds the count less the limit, so its first byte tells whether there is room.
    private static final byte[] HAS_ROOM = {-1};
    private static final byte[] IS_FULL = {0};

    private final Rows rows;
    private final WarehouseId warehouse;

    /** @param rows as the warehouse sees them */
    public TableQuotas(Rows rows) {
        this.rows = rows;
        this.warehouse = WarehouseLedger.idOf(rows);
    }

    /** Counts a new table, or refuses it. */
    public static void create(Transaction transaction, long tableId, Principal creator) {
        inUse(transaction).ifPresent(counts -> {
            Set<String> holders = counts.holdersFor(creator);
            holders.forEach(holder -> counts.enter(transaction, holder));
            holders.remove(Quota.EVERYONE);
            if (!holders.isEmpty()) {
                transaction.put(holdersKey(tableId), pack(holders));
            }
        });
    }

    /** Refuses a staged create early, before its engine writes the table's data. */
    public static void requireRoom(Transaction transaction, Principal creator) {
        inUse(transaction)
                .ifPresent(counts ->
                        counts.holdersFor(creator).forEach(holder -> counts.requireRoom(transaction, holder)));
    }

    public static void drop(Transaction transaction, long tableId) {
        inUse(transaction)
                .ifPresent(counts -> counts.holdersOf(tableId).forEach(holder -> counts.add(transaction, holder, -1)));
    }

    public static void undrop(Transaction transaction, long tableId) {
        inUse(transaction)
                .ifPresent(counts -> counts.holdersOf(tableId).forEach(holder -> counts.enter(transaction, holder)));
    }

    /** Null unless the quota caps tables. */
    public @Nullable Long used(Quota quota) {
        byte[] counter = rows.get(counterKey(quota.holder()));
        return counter == null || quota.tables() == null ? null : Longs.fromByteArray(counter) + quota.tables();
    }

    /**
     * Reads all of the warehouse's names, and corrects a quota's counter by what it finds. The rows must be those of one log
     * position. Tables that come and go after it have added to the counter themselves, if it was there.
     *
     * @param members the ids of the principals to enrol
     */
    public void recount(Transaction transaction, Quota quota, Set<String> members) {
        String holder = quota.holder();
        QuotaRows.raise(transaction, versionKey());
        if (quota.tables() == null) {
            transaction.delete(counterKey(holder));
            return;
        }
        for (String member : members) {
            Set<String> holders = read(enrolmentKey(member));
            if (holders.add(holder)) {
                transaction.put(enrolmentKey(member), pack(holders));
            }
        }
        LongAdder tables = new LongAdder();
        Map<String, Boolean> enrolled = new HashMap<>(Maps.asMap(members, _ -> true));
        Names.forEachTableId(rows, tableId -> {
            if (holder.equals(Quota.EVERYONE)
                    || enrolled.computeIfAbsent(
                            creatorOf(tableId),
                            creator -> read(enrolmentKey(creator)).contains(holder))
                    || read(holdersKey(tableId)).contains(holder)) {
                tables.increment();
            }
        });
        add(transaction, holder, tables.sum() - quota.tables() - Edit.Add.numberIn(rows.get(counterKey(holder))));
    }

    /** The transaction applies only while the warehouse's counters and enrolments are those that it has seen. */
    private static Optional<TableQuotas> inUse(Transaction transaction) {
        TableQuotas counts = new TableQuotas(transaction.uncheckedRows());
        return transaction.get(counts.versionKey()) == null ? Optional.empty() : Optional.of(counts);
    }

    private Set<String> holdersFor(Principal creator) {
        Set<String> holders = read(enrolmentKey(creator.id()));
        holders.add(creator.name());
        holders.addAll(creator.claimedGroups());
        return counted(holders);
    }

    private Set<String> holdersOf(long tableId) {
        Set<String> holders = read(enrolmentKey(creatorOf(tableId)));
        holders.addAll(read(holdersKey(tableId)));
        return counted(holders);
    }

    private Set<String> counted(Set<String> holders) {
        holders.add(Quota.EVERYONE);
        holders.removeIf(holder -> rows.get(counterKey(holder)) == null);
        return holders;
    }

    private void enter(Transaction transaction, String holder) {
        requireRoom(transaction, holder);
        add(transaction, holder, 1);
    }

    private void requireRoom(Transaction transaction, String holder) {
        byte[] key = counterKey(holder);
        long pending = transaction.addedTo(key);
        if (pending < 0) {
            return; // It replaces a table.
        }
        // The second table of one command needs to know the count itself.
        long excess = Edit.Add.numberIn(pending > 0 ? transaction.get(key) : rows.get(key));
        transaction.require(new Condition.StartsWith(key, excess < 0 ? HAS_ROOM : IS_FULL));
        if (excess + pending >= 0) {
            throw new Refusal(
                    Problem.FORBIDDEN,
                    "%s has reached its quota of %d tables. Drop one, or have an admin raise it with `waybill quota`"
                            .formatted(
                                    Quota.describe(holder),
                                    QuotaRows.find(rows, warehouse, holder).tables()));
        }
    }

    private void add(Transaction transaction, String holder, long tables) {
        transaction.edit(List.of(new Edit.Add(counterKey(holder), tables)));
    }

    private String creatorOf(long tableId) {
        return Creator.ofTable(tableId).idIn(rows);
    }

    private Set<String> read(byte[] key) {
        byte[] row = rows.get(key);
        return new TreeSet<>(row == null ? List.of() : new Unpacker(row).untilEnd(Unpacker::text));
    }

    private static byte[] pack(Set<String> holders) {
        Packer out = new Packer();
        holders.forEach(out::text);
        return out.pack();
    }

    private byte[] versionKey() {
        return QuotaRows.counts(warehouse).tag('v').pack();
    }

    private byte[] counterKey(String holder) {
        return QuotaRows.counts(warehouse).tag('n').text(holder).pack();
    }

    private byte[] enrolmentKey(String principalId) {
        return QuotaRows.counts(warehouse).tag('e').text(principalId).pack();
    }

    private static byte[] holdersKey(long tableId) {
        return RowKind.CREATOR.of(tableId).tag('q').pack();
    }
}
