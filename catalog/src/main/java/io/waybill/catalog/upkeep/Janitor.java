package io.waybill.catalog.upkeep;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Settings;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Dropped;
import io.waybill.catalog.names.FormerName;
import io.waybill.catalog.owner.Changed;
import io.waybill.catalog.owner.Pipeline;
import io.waybill.catalog.views.Views;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Standstills;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.PacedStorage;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Room;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Garbage;
import io.waybill.tables.state.MetadataJson;
import io.waybill.tables.state.Superseded;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the work that no request waits for, which each node does for the tables that it owns, one {@link Chore} at a time.
 * It decides when a purge or garbage is due, and the {@link Deleter} decides which files that may take. For managed tables
 * it also runs the {@link Collector}.
 */
public final class Janitor {
    /** Storage holds a plain Iceberg version of each table that is at most about this much behind. */
    private static final Duration MAX_UNFILED = Duration.ofMinutes(3);

    private static final int TABLES_AT_ONCE = 4;
    private static final int SEARCHES_AT_ONCE = 16;
    /** The largest look holds about 100 MB. */
    private static final int LOOKS_AT_ONCE = 8;

    private static final int GARBAGE_PER_BATCH = 2000;
    private static final int STEADY_GARBAGE = 500;
    /** A batch has the commits that are in flight in its directories built again, so a steady flow of garbage is left to gather. */
    private static final Duration GARBAGE_PAUSE = Duration.ofMinutes(5);

    private static final int MAX_GARBAGE_PER_SWEEP = 200_000;
    private static final int ROWS_PER_COMMAND = 64;
    private static final int TABLES_PER_COMMAND = 256;
    /** The owner of this name, which is no table's, removes old deletion locks. */
    private static final TableIdentifier LOCKS = TableIdentifier.of("marks");

    private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);

    private final Ledger ledger;
    private final Pipeline pipeline;
    private final Warehouse warehouse;
    private final Deleter deleter;
    private final Expirer expirer;
    private final Collector collector;
    private final TableChecks checks;
    private final Platform platform;
    private final PacedStorage storage;
    private final CollectionReport report;
    private final Room looks;
    private final ErasureReport erasures;
    private volatile long nextGarbageMillis;
    private volatile boolean hasEnteredViews;

    public Janitor(
            Ledger ledger,
            Pipeline pipeline,
            Warehouse warehouse,
            TableChecks checks,
            Platform platform,
            Settings settings) {
        this.platform = platform;
        this.ledger = ledger;
        this.pipeline = pipeline;
        this.warehouse = warehouse;
        this.expirer = new Expirer(ledger, pipeline);
        this.checks = checks;
        this.looks = new Room(warehouse.caches(), "looks", LOOKS_AT_ONCE);
        this.storage = new PacedStorage(
                warehouse, new RequestBudget(platform, settings.collectorRequests())::spend, settings.hidesRetries());
        this.deleter = new Deleter(ledger, pipeline, warehouse, storage);
        this.collector = new Collector(ledger, pipeline, storage, deleter);
        this.erasures = new ErasureReport(ledger, collector);
        this.report = new CollectionReport(ledger, pipeline, collector, deleter);
    }

    /** What this node has done since it started, and what its tables are waiting for. */
    public record Stats(long deletedFiles, long requests, long overdueMillis, long waitingRetentions) {}

    public Stats stats() {
        return new Stats(
                storage.deletedFiles(), storage.requests(), collector.overdueMillis(), expirer.waitingRetentions());
    }

    public ErasureReport erasures() {
        return erasures;
    }

    public CollectionReport report() {
        return report;
    }

    public Collector collector() {
        return collector;
    }

    /** Does this node's share of a chore. Two nodes that both take on a piece of work do no harm. */
    public void sweep(Chore chore, Predicate<TableIdentifier> owns) {
        Parallel.await(ledger.sync());
        if (ledger.possibleLagMillis() > 0 || ledger.standstillMillis() > 0) {
            return; // Garbage and deletion locks would be dated in the past.
        }
        // Until its takeover a restored cluster deletes nothing, and the operator may be bringing files back.
        if (chore == Chore.UPKEEP ? ledger.isDrill() : !ledger.mayDeleteFiles()) {
            return;
        }
        switch (chore) {
            case UPKEEP -> {
                attempt(this::enterViews);
                tendTables(owns);
            }
            case DROPS -> attempt(() -> eraseDropped(owns));
            case GARBAGE -> attempt(() -> collectGarbage(owns));
            case CHECKS -> checkTables(owns);
            case COLLECTION ->
                drain(collector.tables(owns), LOOKS_AT_ONCE, owns, table -> attempt(() -> collect(table, owns)));
        }
    }

    /**
     * Searches the unchecked tables that this node owns. It takes only a few at once, so that storage has room for the
     * searches that requests wait for.
     */
    private void checkTables(Predicate<TableIdentifier> owns) {
        drain(checks.unchecked(), SEARCHES_AT_ONCE, owns, checks::checkInBackground);
    }

    private void collect(Changed table, Predicate<TableIdentifier> owns) {
        looks.take(1);
        try {
            collector.collect(table, owns);
        } finally {
            looks.giveBack(1);
        }
    }

    /** Works on a few tables at once, so that a slow one holds up no other. */
    private void drain(List<Changed> all, int atOnce, Predicate<TableIdentifier> owns, Consumer<Changed> job) {
        Queue<Changed> tables = new ConcurrentLinkedQueue<>(all);
        warehouse.parallel().forEach(Collections.nCopies(Math.min(tables.size(), atOnce), tables), rest -> {
            for (Changed table; (table = rest.poll()) != null; ) {
                if (owns.test(table.name())) {
                    platform.giveWay();
                    job.accept(table);
                }
            }
        });
    }

    /** Once at each start, so that the last node of a rolling upgrade finds all that the earlier release has written. */
    private void enterViews() {
        if (!hasEnteredViews) {
            Views.enterDirectories(ledger);
            hasEnteredViews = true;
        }
    }

    private void tendTables(Predicate<TableIdentifier> owns) {
        Map<Long, Changed> tables = new TreeMap<>();
        Changed.forEach(ledger.rows(), table -> tables.put(table.tableId(), table));
        expirer.forEachInheritor(table -> tables.put(table.tableId(), table));
        tables.values().removeIf(table -> !owns.test(table.name()));
        for (List<Changed> some : Iterables.partition(tables.values(), TABLES_PER_COMMAND)) {
            Queue<Command> finished = new ConcurrentLinkedQueue<>();
            run(some, table -> tend(table, finished::add));
            attempt(() -> IndependentCommands.propose(ledger, List.copyOf(finished)));
        }
        long longAgo =
                ledger.now() - Dropped.RETENTION.toMillis() - Standstills.millisWithin(ledger, Dropped.RETENTION);
        List<Edit> forgotten = FormerName.all(ledger.rows()).stream()
                .filter(former -> former.atMillis() < longAgo && owns.test(former.name()))
                .<Edit>map(former -> new Edit.Delete(former.key()))
                .toList();
        run(
                Lists.partition(forgotten, ROWS_PER_COMMAND),
                edits -> Parallel.await(ledger.propose(new Command(null, List.of(), edits))));
    }

    private void eraseDropped(Predicate<TableIdentifier> owns) {
        List<Dropped> all = new ArrayList<>();
        Dropped.forEach(ledger.rows(), all::add);
        // A backup from before the drop has the table under its name.
        long horizon = BackupHolds.horizon(ledger);
        List<Dropped> due = all.stream()
                .filter(table -> table.isDue(ledger) && (!table.purge() || table.atMillis() < horizon))
                .toList();
        // Drops of other nodes' tables are made final too, since a table that is about to be purged would otherwise
        // keep the files that it shares.
        run(due.stream().filter(table -> !table.isFinal(ledger.rows())).toList(), deleter::makeFinal);
        List<Dropped> own =
                due.stream().filter(table -> owns.test(table.name())).toList();
        run(own.stream().filter(table -> !table.purge()).toList(), deleter::erase);
        List<Dropped> purged = own.stream().filter(Dropped::purge).toList();
        if (!purged.isEmpty() && deleter.prepare()) {
            run(purged, deleter::erase);
        }
    }

    /** One job has all of a directory's files, since two that locked it at once would get in each other's way. */
    private void collectGarbage(Predicate<TableIdentifier> owns) {
        if (owns.test(LOCKS)) {
            deleter.forgetOldLocks();
            // For those that a later save has shortened, and those that an earlier release made.
            ledger.noteHolds(BackupHolds.all(ledger.rows()));
            // Even with nothing to delete: until then, an overwritten manifest cannot be told from a sound one.
            var _ = deleter.prepare();
            attempt(deleter::surveyUnreadableTables);
            attempt(deleter::narrowEntries);
        }
        if (ledger.now() < nextGarbageMillis) {
            return;
        }
        List<Garbage> due = new ArrayList<>();
        // A file falls due an hour or more after it became unused, which covers a change that was still on its way.
        Garbage.scanDue(ledger.rows(), BackupHolds.horizon(ledger), file -> {
            if (owns.test(TableIdentifier.of(directoryOf(file)))) {
                due.add(file);
            }
            return due.size() < MAX_GARBAGE_PER_SWEEP;
        });
        if (!due.isEmpty() && deleter.prepare()) {
            Map<Integer, List<Garbage>> jobs = due.stream()
                    .sorted(Comparator.comparing(Garbage::location))
                    .collect(groupingBy(file -> Math.floorMod(directoryOf(file).hashCode(), TABLES_AT_ONCE)));
            run(
                    List.copyOf(jobs.values()),
                    files -> Lists.partition(files, GARBAGE_PER_BATCH)
                            .forEach(some -> attempt(() -> deleter.delete(some))));
            if (due.size() >= STEADY_GARBAGE && due.size() < MAX_GARBAGE_PER_SWEEP) {
                nextGarbageMillis = ledger.now() + GARBAGE_PAUSE.toMillis();
            }
        }
    }

    private static String directoryOf(Garbage file) {
        return Locations.directoryOf(file.location());
    }

    private <T> void run(List<T> items, Consumer<T> job) {
        for (List<T> some : Lists.partition(items, TABLES_AT_ONCE)) {
            platform.giveWay();
            warehouse.parallel().forEach(some, item -> attempt(() -> job.accept(item)));
        }
    }

    private static void attempt(Runnable job) {
        try {
            job.run();
        } catch (Refusal | StorageException | Superseded e) {
            LOG.warn(
                    "Maintenance failed and will be tried again: {}",
                    MetadataJson.quote(String.valueOf(e.getMessage())));
        } catch (UnavailableException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            // Jobs run in a fixed order, so one that always fails would otherwise starve those after it.
            LOG.error("Maintenance failed", e);
        }
    }

    /** @param finished gets the command that takes the table off the list of changed ones, if it needs no other look */
    private void tend(Changed changed, Consumer<Command> finished) {
        long tableId = changed.tableId();
        Transaction basis = new Transaction(ledger.rows());
        boolean isDueAgain =
                expirer.expire(changed, basis) || pipeline.censuses().keepsReady(tableId);
        TableState table = pipeline.committed(tableId);
        if (table != null && table.head().filedAtMillis() < ledger.now() - MAX_UNFILED.toMillis()) {
            table = pipeline.filed(tableId);
        }
        // It is null if another job has erased it meanwhile.
        if (table != null
                && table.head().file() != null
                && !isDueAgain
                && !Changed.isRecent(table.head(), ledger.now())
                && Changed.of(ledger.rows(), tableId) != null) {
            basis.require(table.head().isCurrent(tableId));
            basis.require(changed.isStored()); // A rename makes no version, but asks for another look.
            basis.delete(Changed.key(tableId));
            finished.accept(basis.command(null));
        }
        try {
            pipeline.censuses().renew(tableId);
        } catch (UnavailableException e) {
            // The cause can be this table's alone, and a commit takes the census if it lapses.
            LOG.warn("A census was not renewed: {}", MetadataJson.quote(String.valueOf(e.getMessage())));
        }
    }
}
