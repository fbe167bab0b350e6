package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNull;

import io.waybill.catalog.keys.Decision;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Ticket;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Departures;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.memory.NoRoom;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Drops a table whose files stay. It may live on through the newest metadata file in its folder, which is how Trino
 * unregisters and registers. So the command that frees the name requires, or makes, a last version whose file is whole
 * and has the highest number.
 */
public final class Drops {
    private static final String NO_FILE =
            "The table was not dropped, since it cannot leave a metadata file with all of its"
                    + " commits. To drop it without one, add accept-loss=true to the query. ";

    private final Ledger ledger;
    private final Pipeline pipeline;
    private final Lanes lanes;
    private final Warehouse warehouse;

    Drops(Ledger ledger, Pipeline pipeline, Lanes lanes, Warehouse warehouse) {
        this.ledger = ledger;
        this.pipeline = pipeline;
        this.lanes = lanes;
        this.warehouse = warehouse;
    }

    /** @param freeName refuses unless the name is a table's or a mirror's, and the caller may drop that */
    public Decision withLastFile(Ticket ticket, TableIdentifier name, Function<Transaction, Outcome> freeName) {
        List<Step> overtaken = new ArrayList<>();
        return pipeline.untilDecided(() -> {
            try (Step step = pipeline.newStep(ticket.begin(ledger.rows()))) {
                Outcome outcome = enqueue(step, name, freeName);
                if (outcome == null) {
                    return null;
                }
                Verdict verdict = step.propose(ledger, ticket.claim(outcome), null);
                if (verdict instanceof Verdict.Stale) {
                    overtaken.add(step);
                    ticket.requireBasis(ledger.rows());
                } else if (verdict instanceof Verdict.Applied) {
                    // Their files may have the last one's number, or a higher one.
                    overtaken.forEach(loser -> loser.uploads().discard());
                }
                return ticket.read(verdict, Decision.fresh(outcome));
            } catch (StorageException e) {
                throw new UnavailableException(NO_FILE + e.getMessage());
            }
        });
    }

    /** Returns null if the table has been erased since its name was read. */
    private @Nullable Outcome enqueue(Step step, TableIdentifier name, Function<Transaction, Outcome> freeName) {
        try {
            // If the name moves between this read and the next, the command is stale.
            Long tableId = Names.tableId(step.transaction().get(Names.key(name)));
            Outcome dropped = freeName.apply(step.transaction());
            return tableId == null || joinWithWholeFile(step, lanes.of(tableId)) ? dropped : null;
        } catch (Refusal refusal) {
            step.transaction().discardEdits();
            return Outcome.refused(refusal);
        }
    }

    private boolean joinWithWholeFile(Step step, Lane lane) {
        try {
            TableState committed = lane.committed();
            if (committed != null && !hasWholeFile(committed)) {
                committed.readHistory(); // Before the lock, so that commits go on while a long one is read.
            }
            Departures departures = new Departures(ledger, warehouse);
            Set<String> noted = committed == null
                    ? Set.of()
                    : departures.noteDrop(
                            committed.id(), committed.definition().metadata().uuid());
            NewestFiles newest = committed == null
                    ? NewestFiles.NONE
                    : NewestFiles.of(committed.id(), committed.definition(), ledger.rows(), warehouse);
            return pipeline.locked(lane, () -> {
                Lane.Tip tip = lane.tip();
                TableState table = tip.table();
                if (table != null && !noted.containsAll(departures.sharedDirectories(tip.rows(), table.id()))) {
                    throw new UnavailableException(
                            "The table has begun to share a directory during its drop. Try again");
                }
                return join(step, lane, tip, newest);
            });
        } catch (Refusal refusal) {
            throw explained(refusal);
        } catch (NoRoom noRoom) {
            throw explained(noRoom.asRefusal());
        }
    }

    private static boolean join(Step step, Lane lane, Lane.Tip tip, NewestFiles newest) {
        TableState table = tip.table();
        if (table == null) {
            return false;
        }
        TableState last = null;
        if (!hasWholeFile(table) || newest.rival(requireNonNull(table.head().file()))) {
            Draft draft = lane.draft(tip, step.stamp());
            draft.findWindowBy(_ -> null);
            draft.numberFilePast(newest.number());
            last = draft.finish(true, step.uploads());
            step.transaction().edit(tip.rows().edits().all());
        }
        step.join(lane, tip, last);
        return true;
    }

    private static boolean hasWholeFile(TableState table) {
        return table.head().file() != null && table.head().window() == null;
    }

    private static Refusal explained(Refusal refusal) {
        return new Refusal(refusal.problem(), NO_FILE + refusal.reason());
    }
}
