package io.waybill.catalog.quotas;

import com.google.common.primitives.Longs;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Edit;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.protocol.WarehouseId;
import java.util.ArrayList;
import java.util.List;

/** The rows of all warehouses' quotas. They lie under one tag of the cluster's, so that a node finds them with one scan. */
public final class QuotaRows {
    private static final byte[] VERSION = KeyTag.QUOTA.key().tag('v').pack();

    private QuotaRows() {}

    /** Rises with every change of any quota. */
    public static long version(Rows rows) {
        return Edit.Add.numberIn(rows.get(VERSION));
    }

    public static List<Quota> all(Rows rows) {
        return under(rows, limits());
    }

    public static List<Quota> in(Rows rows, WarehouseId warehouse) {
        return under(rows, limits().fixed(warehouse.value()));
    }

    public static Quota find(Rows rows, WarehouseId warehouse, String holder) {
        byte[] row = rows.get(key(warehouse, holder));
        return row == null ? Quota.none(warehouse, holder) : Quota.read(row);
    }

    /** Makes a transaction fail if any quota changes before it. Call it before reading them. */
    public static void begin(Transaction transaction) {
        raise(transaction, VERSION);
    }

    public static void put(Transaction transaction, Quota quota) {
        byte[] key = key(quota.warehouse(), quota.holder());
        transaction.edit(List.of(quota.isNone() ? new Edit.Delete(key) : new Edit.Put(key, quota.pack())));
    }

    /** For a warehouse that is being erased. */
    public static void erase(Transaction transaction, WarehouseId warehouse) {
        if (FormatLevel.inForce(transaction.uncheckedRows()).hasQuotas()) {
            begin(transaction);
            for (Packer prefix : List.of(limits().fixed(warehouse.value()), counts(warehouse))) {
                transaction.edit(List.of(new Edit.DeleteRange(prefix.pack(), prefix.packEnd())));
            }
        }
    }

    /** How the keys of a warehouse's {@link TableQuotas} begin. */
    static Packer counts(WarehouseId warehouse) {
        return KeyTag.QUOTA.key().tag('c').fixed(warehouse.value());
    }

    static void raise(Transaction transaction, byte[] version) {
        transaction.put(version, Longs.toByteArray(Edit.Add.numberIn(transaction.get(version)) + 1));
    }

    private static List<Quota> under(Rows rows, Packer prefix) {
        List<Quota> found = new ArrayList<>();
        rows.scan(prefix.pack(), prefix.packEnd(), (_, row) -> found.add(Quota.read(row)));
        return found;
    }

    private static byte[] key(WarehouseId warehouse, String holder) {
        return limits().fixed(warehouse.value()).text(holder).pack();
    }

    private static Packer limits() {
        return KeyTag.QUOTA.key().tag('l');
    }
}
