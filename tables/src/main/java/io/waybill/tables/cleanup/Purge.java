package io.waybill.tables.cleanup;

import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.MetadataFiles;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableProperties;

/**
 * Deletes those of a dropped table's files that no other table names. A manifest or a list goes only after the files
 * that it names, so a purge that was interrupted can be run again.
 */
public final class Purge {
    private static final int FILES_PER_CHECK = 500;

    private final Warehouse warehouse;
    private final DeletionLocks marks;
    private final List<String> directories;
    private final Supplier<List<TableState>> neighbours;
    private final NamedFiles needed;
    private final List<String> dataFiles = new ArrayList<>();
    private final List<String> metadataFiles = new ArrayList<>();
    private final Reprieves reprieves;
    private boolean sparedAny;
    private boolean reprievedAny;

    /**
     * @param directories those in which it may delete
     * @param neighbours the newest versions of the other tables that may have files there
     * @param horizonMillis the time of the oldest backup in which those may name other files, or else the largest long
     */
    public Purge(
            Warehouse warehouse,
            DeletionLocks marks,
            List<String> directories,
            Supplier<List<TableState>> neighbours,
            long horizonMillis) {
        this.reprieves = new Reprieves(marks.ledger(), horizonMillis);
        this.warehouse = warehouse;
        this.marks = marks;
        this.directories = directories;
        this.neighbours = neighbours;
        this.needed = new NamedFiles(warehouse);
    }

    /**
     * Returns whether all of the table's files are gone.
     *
     * @param unlogged metadata files of the table that it no longer names
     */
    public boolean run(TableState table, List<String> unlogged) {
        boolean ownsData = table.definition().metadata().propertyAsBoolean(TableProperties.GC_ENABLED, true);
        // Metadata files first, so that nobody registers a table whose data is going.
        Stream.concat(unlogged.stream(), FileWalk.looseFiles(table).stream()).forEach(file -> queue(file, dataFiles));
        flush();
        FileWalk walk = new FileWalk(
                warehouse, ownsData ? file -> queue(file, dataFiles) : _ -> {}, file -> queue(file, metadataFiles));
        walk.advanceTo(table);
        flush();
        return ownsData && !walk.metUnreadableFile() && !sparedAny;
    }

    /** Whether it has left files for a run after the next backup. */
    public boolean mustRunAgain() {
        return reprievedAny;
    }

    /** Whether a purge of these tables, or their expiry, could take a file of another. In doubt it could. */
    public static boolean couldHarm(TableState other, List<TableState> tables, Rows rows, Warehouse warehouse) {
        if (tables.isEmpty()) {
            return false;
        }
        NamedFiles named = new NamedFiles(warehouse);
        for (TableState table : tables) {
            named.add(table);
            // What a table no longer names, and has yet to list as garbage, is still its own to delete.
            MetadataFiles.unlogged(rows, table.id()).forEach(named::addFile);
            RowKind.RETIRED.forEach(
                    rows,
                    table.id(),
                    (_, row) -> new Unpacker(row).untilEnd(Unpacker::text).forEach(named::addFile));
        }
        AtomicBoolean shared = new AtomicBoolean();
        Consumer<String> visitor = file -> shared.compareAndSet(false, named.mayContain(file));
        FileWalk walk = new FileWalk(warehouse, visitor, visitor);
        FileWalk.looseFiles(other).forEach(visitor);
        walk.advanceTo(other);
        return shared.get() || !walk.isComplete();
    }

    private void queue(String file, List<String> queue) {
        queue.add(file);
        if (queue.size() == FILES_PER_CHECK) {
            flush();
        }
    }

    private void flush() {
        delete(dataFiles, warehouse.parallel()::forEach);
        // One at a time, since some of them name the others. The next run needs them to find what this one has left.
        delete(metadataFiles, (files, delete) -> {
            if (!reprievedAny) {
                files.forEach(delete);
            }
        });
    }

    /** What a table names is not even marked, so that its commits are left alone. */
    private void delete(List<String> queue, BiConsumer<List<String>, Consumer<String>> each) {
        List<String> marked = unneeded(queue);
        queue.clear();
        marks.during(
                Stream.concat(marked.stream(), marked.stream().map(Locations::directoryOf)),
                marked,
                warehouse,
                delete -> {
                    List<String> unneeded = unneeded(marked);
                    List<String> due = reprieves.over(unneeded);
                    reprievedAny |= due.size() < unneeded.size();
                    each.accept(due, delete);
                });
    }

    /** Asks again for each batch, since a purge can take hours and its neighbours go on committing. */
    private List<String> unneeded(List<String> files) {
        if (files.isEmpty()) {
            return List.of();
        }
        neighbours.get().forEach(needed::add);
        // That can take long, and a snapshot that expired before it was read has left its files to a newer one.
        neighbours.get().forEach(needed::add);
        List<String> unneeded = files.stream()
                .filter(file -> directories.stream().anyMatch(directory -> Locations.isUnder(directory, file)))
                .filter(file -> !needed.mayContain(file))
                .toList();
        sparedAny |= unneeded.size() < files.size();
        return unneeded.stream().distinct().toList();
    }
}
