package io.waybill.catalog.upkeep;

import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Namespaces;
import io.waybill.catalog.owner.Changed;
import io.waybill.catalog.owner.Pipeline;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Ledger;
import io.waybill.tables.cleanup.CollectorRows;
import io.waybill.tables.cleanup.CollectorRows.Sighting;
import io.waybill.tables.cleanup.DeletionLocks;
import io.waybill.tables.cleanup.Disposal;
import io.waybill.tables.cleanup.Look;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.CheckRow;
import io.waybill.tables.state.Grace;
import io.waybill.tables.state.MetadataJson;
import io.waybill.tables.state.TableState;
import io.waybill.tables.state.Uncollected;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a managed table gets a {@link Look}, which of its expired snapshots are due, and in which directories their
 * files may go. The {@link Janitor} runs it. A snapshot is due once the table's {@link Grace} has passed since its expiry was sighted, unless a backup or a
 * restore point has it.
 */
public final class Collector {
    /** A table is visited so many times in its grace. Each visit that finds a new expiry writes a row. */
    private static final int VISITS_PER_GRACE = 12;

    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);
    /** A short grace shortens the longest wait to so many times itself. */
    private static final int GRACES_PER_WAIT = 24;
    /** How long a due snapshot may wait for others, with which to share the cost of a look. */
    private static final Duration LONGEST_WAIT = Duration.ofDays(1);

    /** After this a table gets no further look until the others have had theirs. */
    private static final Duration TIME_PER_TABLE = Duration.ofMinutes(1);

    private static final int FILES_PER_LOOK = 200_000;

    private static final Logger LOG = LoggerFactory.getLogger(Collector.class);

    private final Ledger ledger;
    private final Pipeline pipeline;
    private final Warehouse warehouse;
    private final Deleter deleter;
    /** By table, the ledger's time before which it needs no visit. */
    private final Map<Long, Long> resting = new ConcurrentHashMap<>();

    /**
     * What the collector would delete.
     *
     * @param dueThrough the version of the table by which the due snapshots had expired
     * @param version the one as of which no other snapshot reaches the files
     * @param directories those in which it may delete
     * @param isWhole false if there are more files than one look takes
     */
    public record DryRun(
            long tableId,
            long dueThrough,
            long version,
            List<String> directories,
            List<String> files,
            boolean isWhole) {}

    Collector(Ledger ledger, Pipeline pipeline, Warehouse warehouse, Deleter deleter) {
        this.ledger = ledger;
        this.pipeline = pipeline;
        this.warehouse = warehouse;
        this.deleter = deleter;
    }

    /** The tables with a name that have rows of the collector's. A dropped table stays as it is. */
    List<Changed> tables(Predicate<TableIdentifier> owns) {
        List<Changed> tables = new ArrayList<>();
        Namespaces.forEach(
                ledger.rows(),
                namespace ->
                        Names.forEachTable(ledger.rows(), namespace, (name, id) -> tables.add(new Changed(id, name))));
        resting.values().removeIf(until -> until <= ledger.now());
        tables.removeIf(table -> !owns.test(table.name())
                || resting.containsKey(table.tableId())
                || ledger.rows().get(Uncollected.flagKey(table.tableId())) == null);
        return tables;
    }

    void collect(Changed named) {
        Parallel.await(ledger.sync());
        Transaction basis = new Transaction(ledger.rows());
        TableState table = tableOf(named, basis);
        if (table == null) {
            return;
        }
        Grace grace = graceOf(table, named, basis);
        if (grace == null) {
            basis.require(table.head().isCurrent(table.id()));
            basis.edit(List.of(Uncollected.abandon(table.id())));
            Parallel.await(ledger.propose(basis.command(null)));
            return;
        }
        CollectorRows rows = new CollectorRows(ledger, table.id());
        rows.sightExpiries();
        List<Sighting> due = due(rows, grace);
        if (due.isEmpty() || !wantsLook(table, due, grace)) {
            resting.put(
                    table.id(), ledger.now() + Math.min(grace.millis() / VISITS_PER_GRACE, LONGEST_PAUSE.toMillis()));
        } else if (deleter.prepare()) {
            collect(named, rows, due.getLast().version());
        }
    }

    private boolean wantsLook(TableState table, List<Sighting> due, Grace grace) {
        long longestWait = Math.min(GRACES_PER_WAIT * grace.millis(), LONGEST_WAIT.toMillis());
        return due.getFirst().atMillis() < ledger.now() - grace.millis() - longestWait
                || Look.isWorthwhile(table, due.getLast().version(), ledger.rows(), warehouse);
    }

    private void collect(Changed named, CollectorRows rows, long dueThrough) {
        List<String> inside = directories(named);
        if (inside == null) {
            return;
        }
        if (inside.isEmpty()) {
            LOG.info(
                    "The expired files of {} stay, since another table may name them or the catalog cannot read the table",
                    MetadataJson.quote(named.name().toString()));
            rows.spare(dueThrough);
            return;
        }
        Disposal disposal = new Disposal(warehouse, new DeletionLocks(ledger), () -> directories(named));
        long deadline = ledger.now() + TIME_PER_TABLE.toMillis();
        Look look;
        do {
            look = new Look(rows, warehouse, dueThrough, FILES_PER_LOOK);
        } while (disposal.carryOut(look) && !look.isWhole() && ledger.now() < deadline);
    }

    /** Lists what a look would delete now, worthwhile or not. Returns null if the table would get none. */
    public @Nullable DryRun dryRun(TableIdentifier name) {
        Parallel.await(ledger.sync());
        Transaction reads = new Transaction(ledger.rows());
        Long tableId = Names.tableId(reads.get(Names.key(name)));
        TableState table = tableId == null ? null : pipeline.committed(tableId);
        Grace grace = table == null ? null : graceOf(table, new Changed(table.id(), name), reads);
        if (tableId == null || grace == null) {
            return null;
        }
        CollectorRows rows = new CollectorRows(ledger, tableId);
        List<Sighting> due = due(rows, grace);
        List<String> directories = due.isEmpty() || !deleter.prepare() ? null : directories(new Changed(tableId, name));
        if (directories == null) {
            return null;
        }
        long through = due.getLast().version();
        Look look = new Look(rows, warehouse, through, FILES_PER_LOOK);
        if (!look.catchUp()) {
            return null;
        }
        return new DryRun(tableId, through, look.version(), directories, look.filesIn(directories), look.isWhole());
    }

    private List<Sighting> due(CollectorRows rows, Grace grace) {
        // The horizon leaves an archive with a short retention to the usual grace, which a table may have shortened.
        long before = Math.min(BackupHolds.horizon(ledger) - grace.millis(), ledger.now() - ledger.restorableMillis());
        return rows.sightings().stream().filter(it -> it.atMillis() < before).toList();
    }

    /** The directories in which a table's files may go as of now, or null if the table is to be left as it is. */
    private @Nullable List<String> directories(Changed named) {
        Parallel.await(ledger.sync());
        Transaction reads = new Transaction(ledger.rows());
        TableState table = tableOf(named, reads);
        return table != null && graceOf(table, named, reads) != null && CheckRow.isChecked(ledger, table.id())
                ? deleter.collectableDirectories(table)
                : null;
    }

    /** Null if it has lost the name. */
    private @Nullable TableState tableOf(Changed named, Transaction basis) {
        return Objects.equals(Names.tableId(basis.get(Names.key(named.name()))), named.tableId())
                ? pipeline.committed(named.tableId())
                : null;
    }

    private @Nullable Grace graceOf(TableState table, Changed named, Transaction basis) {
        return new Managed(ledger.rows(), Inherited.fixed(basis, named.name().namespace())).grace(table.definition());
    }
}
