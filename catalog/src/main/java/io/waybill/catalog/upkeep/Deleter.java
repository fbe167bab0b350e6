package io.waybill.catalog.upkeep;

import com.google.common.collect.Lists;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Departures;
import io.waybill.catalog.names.Dropped;
import io.waybill.catalog.names.Footprints;
import io.waybill.catalog.names.Homes;
import io.waybill.catalog.names.Uuids;
import io.waybill.catalog.owner.Changed;
import io.waybill.catalog.owner.Pipeline;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.cleanup.DeletionLocks;
import io.waybill.tables.cleanup.Purge;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Garbage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.MetadataFiles;
import io.waybill.tables.state.MetadataJson;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out deferred deletions. Each marks its files in the log, and then asks whether another table can name them. */
final class Deleter {
    /** To purge in a directory, the catalog reads all that its other tables name. Beyond this it leaves it alone. */
    private static final int MAX_NEIGHBOURS = 100;

    private static final Duration SURVEY_PER_SWEEP = Duration.ofSeconds(15);
    private static final Logger LOG = LoggerFactory.getLogger(Deleter.class);

    private final Ledger ledger;
    private final Pipeline pipeline;
    private final Warehouse warehouse;
    private final DeletionLocks marks;
    private final Departures departures;
    private long nextMark;

    Deleter(Ledger ledger, Pipeline pipeline, Warehouse warehouse) {
        this.ledger = ledger;
        this.pipeline = pipeline;
        this.warehouse = warehouse;
        this.marks = new DeletionLocks(ledger);
        this.departures = new Departures(ledger, warehouse);
    }

    /** Learns where every table has files, which must come before any deletion. Returns whether it is done. */
    boolean prepare() {
        return Footprints.survey(ledger, warehouse, SURVEY_PER_SWEEP);
    }

    void forgetOldMarks() {
        nextMark = marks.forgetOld(nextMark);
    }

    /** Ends a dropped table's day of grace. */
    void makeFinal(Dropped dropped) {
        Transaction transaction = new Transaction(ledger.rows());
        if (Dropped.hasDeparted(ledger.rows(), dropped.tableId())) {
            transaction.edit(departures.spareUnknownFiles(dropped.tableId()));
        }
        dropped.makeFinal(transaction);
        Parallel.await(ledger.propose(transaction.command(null)));
    }

    /** Once a drop is final: deletes the table's files if that was asked for, and then its rows. */
    void erase(Dropped dropped) {
        long tableId = dropped.tableId();
        TableState table = pipeline.committed(tableId);
        Transaction transaction = new Transaction(ledger.rows());
        // A backup from before the drop has the table under its name, so others' purges must go on sparing it.
        if (table == null
                || Math.max(dropped.atMillis(), dropped.postponedAtMillis(ledger.rows())) >= BackupHolds.horizon(ledger)
                || !transaction.exists(dropped.key())
                || !dropped.isFinal(ledger.rows())
                || isCopyWithGarbage(tableId)) {
            return;
        }
        boolean gone = false;
        if (dropped.purge()) {
            List<String> directories = purgeable(table);
            boolean held = mayHarmBackup(table, neighbours(table, directories));
            Purge purge = new Purge(
                    warehouse,
                    marks,
                    directories,
                    () -> neighbours(table, directories),
                    held ? BackupHolds.horizon(ledger) : Long.MAX_VALUE);
            gone = purge.run(table, MetadataFiles.unlogged(ledger.rows(), tableId));
            // At least once, since the hold may also be keeping a dropped neighbour.
            if (purge.mustRunAgain() || (held && dropped.postponedAtMillis(ledger.rows()) == 0)) {
                transaction.edit(List.of(dropped.postponement(ledger.now())));
                Parallel.await(ledger.propose(transaction.command(null)));
                return;
            }
            if (!gone) {
                LOG.info(
                        "The purge of {} spared files that are not its own, or that another table may name",
                        MetadataJson.quote(table.definition().metadata().location()));
            }
        }
        if (Dropped.hasDeparted(ledger.rows(), tableId) && sharesFiles(table)) {
            transaction.edit(Footprint.departure(ledger.rows(), tableId));
        }
        if (!gone) {
            Stream.concat(
                            table.definition().territory().directories().stream(),
                            Footprint.directories(ledger.rows(), tableId).stream())
                    .forEach(directory -> Homes.keep(transaction, directory));
        }
        transaction.delete(Uuids.key(table.definition().metadata().uuid(), tableId));
        transaction.delete(dropped.key());
        transaction.delete(Changed.key(tableId));
        transaction.delete(HistoryMender.key(tableId));
        transaction.edit(Footprint.removal(ledger.rows(), tableId));
        transaction.edit(List.of(new Edit.DeleteRange(
                RowKind.table(tableId).pack(), RowKind.table(tableId).packEnd())));
        Parallel.await(ledger.propose(transaction.command(null)));
    }

    /** Deletes files that the catalog wrote, unless a registered copy of their table may name them. */
    void delete(List<Garbage> due) {
        List<Garbage> files = due.stream()
                .filter(file -> !marks.isPaused(Locations.directoryOf(file.location())))
                .toList();
        Map<Map.Entry<Long, String>, Boolean> left = new HashMap<>();
        List<Garbage> unshared = files.stream()
                .filter(this::isUnshared)
                .filter(file -> file.tableId() == null
                        || !left.computeIfAbsent(
                                Map.entry(file.tableId(), Locations.directoryOf(file.location())),
                                it -> mayHaveLeftBeforeRestore(it.getKey(), file.tableUuid(), List.of(it.getValue()))))
                .toList();
        Stream<String> directories = files.stream().map(file -> Locations.directoryOf(file.location()));
        marks.during(directories, Lists.transform(unshared, Garbage::location), warehouse, delete -> {
            if (!Footprint.unknown(ledger.rows(), 0).isEmpty()) {
                return; // A table has just been registered. The next sweep reads it first.
            }
            warehouse.parallel().forEach(unshared, file -> {
                if (isUnshared(file)) {
                    delete.accept(file.location());
                }
            });
            List<Edit> done = Lists.transform(files, file -> new Edit.Delete(file.key()));
            Parallel.await(ledger.propose(new Command(null, List.of(), done)));
        });
    }

    /** A row of the first release does not say whose file it lists, so the one table that is left may be a copy. */
    private boolean isUnshared(Garbage file) {
        Set<Long> users = new HashSet<>(Footprint.sharers(ledger.rows(), file.location()));
        users.addAll(Uuids.tables(ledger.rows(), file.tableUuid()));
        users.remove(file.tableId());
        return users.stream().allMatch(id -> Dropped.isBeingPurged(ledger.rows(), id));
    }

    /** A restore brings back a table that had left, and expires its snapshots until it is unregistered again. */
    private boolean mayHaveLeftBeforeRestore(long tableId, String uuid, List<String> directories) {
        // In this order, since an unregister or an erasure may come in between.
        return ledger.restoredAtMillis() != 0
                && (departures.mayConcern(uuid, directories)
                        || Dropped.hasDeparted(ledger.rows(), tableId)
                        || !Uuids.tables(ledger.rows(), uuid).contains(tableId));
    }

    /** Whether a table that is leaving has files that those which stay could delete. */
    private boolean sharesFiles(TableState table) {
        Set<Long> ids = new TreeSet<>(
                Uuids.tables(ledger.rows(), table.definition().metadata().uuid()));
        ids.addAll(Footprint.neighbours(ledger.rows(), table.id(), MAX_NEIGHBOURS));
        ids.remove(table.id());
        return ids.size() > MAX_NEIGHBOURS
                || Purge.couldHarm(table, read(ids.stream()), ledger.rows(), warehouse)
                // Last, since an expiry may come in between.
                || ((!ids.isEmpty() || Footprint.hasAdopted(ledger.rows(), table.id()))
                        && mayNameOthersGarbage(table.id()));
    }

    /** A backup's hold can keep garbage for longer than its table, so this asks the garbage and not the neighbours. */
    private boolean mayNameOthersGarbage(long tableId) {
        Map<String, Boolean> shared = new HashMap<>();
        return hasGarbage(file -> !Objects.equals(file.tableId(), tableId)
                && shared.computeIfAbsent(
                        Locations.directoryOf(file.location()),
                        _ -> Footprint.sharers(ledger.rows(), file.location()).contains(tableId)));
    }

    /** Only a copy's own rows tell that the table it was made from may name what it has listed for deletion. */
    private boolean isCopyWithGarbage(long tableId) {
        return Footprint.hasAdopted(ledger.rows(), tableId)
                && hasGarbage(file -> Objects.equals(file.tableId(), tableId));
    }

    private boolean hasGarbage(Predicate<Garbage> wanted) {
        AtomicBoolean found = new AtomicBoolean();
        Garbage.scanDue(ledger.rows(), Long.MAX_VALUE, file -> {
            found.set(wanted.test(file));
            return !found.get();
        });
        return found.get();
    }

    private List<String> purgeable(TableState table) {
        List<String> directories = List.copyOf(table.definition().territory().directories());
        if (mayHaveLeftBeforeRestore(table.id(), table.definition().metadata().uuid(), directories)) {
            return List.of();
        }
        return directories.stream()
                .filter(directory -> isReadableWhole(directory, table))
                .toList();
    }

    /**
     * A neighbour that has lost snapshots may have named other files when the newest backup was saved. So may any copy,
     * whose earlier metadata files are the table's too.
     */
    private boolean mayHarmBackup(TableState table, List<TableState> neighbours) {
        String uuid = table.definition().metadata().uuid();
        return BackupHolds.any(ledger)
                && neighbours.stream()
                        .anyMatch(it -> it.head().snapshotsAdded()
                                        > it.list(ListKind.SNAPSHOTS).size()
                                || it.definition().metadata().uuid().equalsIgnoreCase(uuid));
    }

    private boolean isReadableWhole(String directory, TableState table) {
        Set<Long> users = Footprint.tablesIn(ledger.rows(), directory, MAX_NEIGHBOURS);
        if (users.size() <= MAX_NEIGHBOURS && !users.contains(Footprint.DEPARTED)) {
            return true;
        }
        LOG.warn(
                "The purge of table {} spares a directory that it shares with over {} tables, or with one that has left",
                table.id(),
                MAX_NEIGHBOURS);
        return false;
    }

    /** Two tables that are both being purged do not keep each other's files. */
    private List<TableState> neighbours(TableState table, List<String> directories) {
        Parallel.await(ledger.sync());
        // These first: a survey enters a table under its directories before it takes it from there.
        Set<Long> ids = new TreeSet<>(Footprint.anywhere(ledger.rows()));
        directories.forEach(directory -> ids.addAll(Footprint.tablesIn(ledger.rows(), directory, Integer.MAX_VALUE)));
        ids.addAll(Uuids.tables(ledger.rows(), table.definition().metadata().uuid()));
        List<TableState> neighbours =
                read(ids.stream().filter(id -> id != table.id() && !Dropped.isBeingPurged(ledger.rows(), id)));
        // Afterwards, since one that was erased before it could be read has left only this trace.
        if (directories.stream()
                .anyMatch(directory -> Footprint.tablesIn(ledger.rows(), directory, Integer.MAX_VALUE)
                        .contains(Footprint.DEPARTED))) {
            throw new UnavailableException("A table has left a directory that is being purged");
        }
        return neighbours;
    }

    private List<TableState> read(Stream<Long> tableIds) {
        return tableIds.map(pipeline::committed).filter(Objects::nonNull).toList();
    }
}
