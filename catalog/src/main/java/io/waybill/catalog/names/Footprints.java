package io.waybill.catalog.names;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import io.waybill.tables.cleanup.FootprintScan;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Brings the index of directories up to date before anything relies on it. Earlier releases kept none, or left files
 * out, and a register does not read all of a very long history.
 */
public final class Footprints {
    private static final int TABLES_PER_COMMAND = 100;
    private static final int ROWS_PER_COMMAND = 1000;
    private static final int TABLES_AT_ONCE = 8;
    private static final byte[] COMPLETE = Footprint.completeKey();
    private static final byte[] EDITION = Footprint.edition();

    /** Says that the tables have been entered again whose survey skipped some of their lists. */
    private static final byte[] EVERY_LIST = Bytes.concat(COMPLETE, new byte[1]);

    private static final List<Edit> ENTERED =
            List.of(new Edit.Put(COMPLETE, EDITION), new Edit.Put(EVERY_LIST, new byte[0]));

    private Footprints() {}

    /** The index is complete from a catalog's first table on. */
    public static void beginIfEmpty(Transaction transaction) {
        if (transaction.uncheckedRows().get(COMPLETE) == null && !Uuids.any(transaction)) {
            transaction.edit(ENTERED);
        }
    }

    /** Returns once this node's rows are current and every table's own directories are in the {@link Footprint} index. */
    public static void complete(Ledger ledger) {
        Parallel.await(ledger.sync());
        if (ledger.rows().get(COMPLETE) == null) {
            enter(Uuids.allTables(ledger.rows()), ledger);
        }
    }

    private static void enter(List<Long> tables, Ledger ledger) {
        for (List<Long> some : Lists.partition(tables, TABLES_PER_COMMAND)) {
            Overlay rows = new Overlay(ledger.rows(), List.of());
            some.stream()
                    .map(id -> TableState.read(ledger, id, null))
                    .filter(Objects::nonNull)
                    .forEach(table -> {
                        Footprint.addOwn(rows, table.id(), table.definition());
                        if (table.list(ListKind.SNAPSHOTS).size() > 0) {
                            Footprint.addUnknown(rows, table.id());
                        }
                    });
            Parallel.await(ledger.propose(
                    new Command(null, List.of(), List.copyOf(rows.edits().all()))));
        }
        Parallel.await(ledger.propose(new Command(null, List.of(), ENTERED)));
    }

    /** Also enters where the tables' other files are, for about so long. Returns whether it got to the end. */
    public static boolean survey(Ledger ledger, Warehouse warehouse, Duration time) {
        long deadline = ledger.now() + time.toMillis();
        while (ledger.now() < deadline) {
            markUnsurveyed(ledger);
            List<Long> tables = List.copyOf(Footprint.unknown(ledger.rows(), TABLES_AT_ONCE - 1));
            if (tables.isEmpty()) {
                return true;
            }
            warehouse.parallel().forEach(tables, tableId -> survey(tableId, ledger, warehouse));
        }
        return false;
    }

    /** Returns once this node's rows have where one table's files are, as far as the catalog can read that. */
    static void surveyNow(long tableId, Ledger ledger, Warehouse warehouse) {
        markUnsurveyed(ledger);
        if (ledger.rows().get(Footprint.unknownKey(tableId)) != null) {
            survey(tableId, ledger, warehouse);
            Parallel.await(ledger.sync());
        }
    }

    /** Marks the tables that an earlier release left out, or read in part. */
    private static void markUnsurveyed(Ledger ledger) {
        Parallel.await(ledger.sync());
        if (!Arrays.equals(ledger.rows().get(COMPLETE), EDITION)) {
            enter(Uuids.allTables(ledger.rows()), ledger);
        } else if (ledger.rows().get(EVERY_LIST) == null) {
            enter(
                    Uuids.allTables(ledger.rows()).stream()
                            .filter(id -> Footprint.hasAdopted(ledger.rows(), id))
                            .toList(),
                    ledger);
        }
    }

    private static void survey(long tableId, Ledger ledger, Warehouse warehouse) {
        Overlay rows = new Overlay(ledger.rows(), List.of());
        TableState table = TableState.read(ledger, tableId, null);
        if (table != null) {
            FootprintScan survey = new FootprintScan(table, rows, warehouse);
            survey.readHistory();
            Parallel.await(ledger.sync());
            survey.readHeadsOf(requireNonNullElse(TableState.read(ledger, tableId, null), table));
        }
        // The mark goes last. Once another node has removed it, or erased the table, nothing more is entered.
        byte[] mark = Footprint.unknownKey(tableId);
        rows.delete(mark);
        for (List<Edit> edits : Iterables.partition(rows.edits().all(), ROWS_PER_COMMAND)) {
            Command command = new Command(null, List.of(new Condition.StartsWith(mark, new byte[0])), edits);
            if (!(Parallel.await(ledger.propose(command)) instanceof Verdict.Applied)) {
                return;
            }
        }
    }
}
