package io.waybill.catalog.names;

import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;

/** A name that a table lost by a rename or a drop. For a day it leads to the table from a request that has no UUID. */
public record FormerName(TableIdentifier name, long atMillis, long tableId) {
    void record(Transaction transaction) {
        transaction.put(key(), new byte[0]);
    }

    public byte[] key() {
        return prefix(name).fixed(atMillis).number(tableId).pack();
    }

    /** The tables that have lately lost this name. */
    public static List<Long> tables(Rows rows, TableIdentifier name) {
        return of(rows, name).stream().map(FormerName::tableId).distinct().toList();
    }

    public static List<FormerName> of(Rows rows, TableIdentifier name) {
        return scan(rows, prefix(name));
    }

    public static List<FormerName> all(Rows rows) {
        return scan(rows, KeyTag.FORMER_NAME.key());
    }

    private static Packer prefix(TableIdentifier name) {
        return Names.write(name, KeyTag.FORMER_NAME.key());
    }

    private static List<FormerName> scan(Rows rows, Packer prefix) {
        List<FormerName> found = new ArrayList<>();
        rows.scan(prefix.pack(), prefix.packEnd(), (key, _) -> {
            Unpacker in = new Unpacker(ByteBuffer.wrap(key, 1, key.length - 1));
            return found.add(new FormerName(Names.read(in), in.fixed(), in.number()));
        });
        return found;
    }
}
