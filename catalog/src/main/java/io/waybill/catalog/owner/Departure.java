package io.waybill.catalog.owner;

import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Departures;
import io.waybill.catalog.names.Dropped;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.commit.Change;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import java.util.OptionalLong;
import java.util.Set;

/** A table's last version before it is unregistered, which is first noted among the {@link Departures}. */
public final class Departure implements Change {
    private final Ledger ledger;
    private final Warehouse warehouse;
    private final Departures departures;
    private NewestFiles newest = NewestFiles.NONE;
    private OptionalLong noted = OptionalLong.empty();
    private Set<String> covered = Set.of();

    public Departure(Ledger ledger, Warehouse warehouse) {
        this.ledger = ledger;
        this.warehouse = warehouse;
        this.departures = new Departures(ledger, warehouse);
    }

    @Override
    public void prepare(Draft likelyBase) {
        noted = OptionalLong.empty(); // The table may have new directories since an earlier attempt.
        covered = Set.copyOf(departures.note(
                likelyBase.tableId(), likelyBase.definition().metadata().uuid()));
        newest = NewestFiles.of(likelyBase.tableId(), likelyBase.definition(), ledger.rows(), warehouse);
        noted = OptionalLong.of(likelyBase.tableId());
    }

    /** It leaves the table's rows alone, or it could land without a metadata file. */
    @Override
    public void applyTo(Draft draft, Uploads uploads) {
        draft.numberFilePast(newest.number());
        if (!covered.containsAll(departures.directories(draft.lineage().rows(), draft.tableId()))) {
            noted = OptionalLong.empty(); // A commit has brought a directory while the notices were being written.
        }
    }

    void record(Transaction transaction, long tableId) {
        if (!noted.equals(OptionalLong.of(tableId))) {
            throw new UnavailableException("The table's departure could not be noted in the warehouse. Try again");
        }
        Dropped.recordDeparture(transaction, tableId);
    }
}
