package io.waybill.catalog.names;

import io.waybill.ledger.Derivation;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.state.CheckRow;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** What a name stands for. Every load and commit asks, and the answer seldom changes, so a node remembers it. */
public final class Naming {
    private static final Derivation<TableIdentifier, Naming> OF_NAME = new Derivation<>("naming", Naming::new);

    private final List<FormerName> losses;
    private final byte @Nullable [] row;
    private final @Nullable Long tableId;
    private final byte @Nullable [] checkRow;

    /** The losses come first, so that any loss of the name after it was read is among those of a later naming. */
    private Naming(Rows rows, TableIdentifier name) {
        losses = FormerName.of(rows, name);
        row = rows.get(Names.key(name));
        tableId = Names.tableId(row);
        checkRow = tableId == null ? null : rows.get(CheckRow.key(tableId));
    }

    public static Naming of(Rows rows, TableIdentifier name) {
        return rows.derive(OF_NAME, name);
    }

    public boolean isFree() {
        return row == null;
    }

    /** The name's row, for a condition. */
    public byte @Nullable [] row() {
        return row;
    }

    /** Null if the name is no table's. */
    public @Nullable Long tableId() {
        return tableId;
    }

    public boolean isOfCheckedTable(Ledger ledger) {
        return CheckRow.isChecked(ledger, checkRow);
    }

    /** Whether its table has had the name all the time since an earlier naming. */
    public boolean continues(Naming earlier) {
        return Objects.equals(tableId, earlier.tableId) && losses.equals(earlier.losses);
    }
}
