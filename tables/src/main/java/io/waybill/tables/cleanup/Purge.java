package io.waybill.tables.cleanup;

import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Roots;
import io.waybill.tables.state.TableState;
import io.waybill.tables.state.Uncollected;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableProperties;

/**
 * Deletes the files that a dropped table or its {@link Uncollected} snapshots name,
 * in the directories that it never shared. It reads no other table's
 * files. A manifest or a list goes only after the files that it names, so a purge that was interrupted can be run again.
 */
public final class Purge {
    private static final int FILES_PER_BATCH = 500;

    private final Warehouse warehouse;
    private final DeletionLocks locks;
    private final Supplier<List<String>> unshared;
    private final List<String> dataFiles = new ArrayList<>();
    private final List<String> metadataFiles = new ArrayList<>();
    private boolean sparedAny;

    /** @param unshared gives the directories in which it may delete, as of the moment at which it is asked */
    public Purge(Warehouse warehouse, DeletionLocks locks, Supplier<List<String>> unshared) {
        this.warehouse = warehouse;
        this.locks = locks;
        this.unshared = unshared;
    }

    /**
     * Returns whether all of the table's files are gone.
     *
     * @param unlogged metadata files of the table that it no longer names
     */
    public boolean run(TableState table, List<String> unlogged) {
        if (unshared.get().isEmpty()) {
            return false;
        }
        boolean ownsData = table.definition().metadata().propertyAsBoolean(TableProperties.GC_ENABLED, true);
        // Metadata files go first, so that nobody registers a table whose data is going.
        Stream.concat(unlogged.stream(), FileWalk.looseFiles(table).stream()).forEach(file -> queue(file, dataFiles));
        flush();
        FileWalk walk = new FileWalk(
                warehouse, ownsData ? file -> queue(file, dataFiles) : _ -> {}, file -> queue(file, metadataFiles));
        new Roots(locks.ledger(), table.id(), FILES_PER_BATCH)
                .removed(0)
                .flatMap(List::stream)
                .forEach(removed -> {
                    if (removed.snapshot() == null) {
                        queue(removed.file(), dataFiles);
                    } else {
                        walk.visitList(removed.file());
                    }
                });
        walk.visit(table);
        flush();
        return ownsData && !walk.metUnreadableFile() && !sparedAny;
    }

    private void queue(String file, List<String> queue) {
        queue.add(file);
        if (queue.size() == FILES_PER_BATCH) {
            flush();
        }
    }

    private void flush() {
        delete(dataFiles, warehouse.parallel()::forEach);
        // These go one at a time, since some of them name the others.
        delete(metadataFiles, List::forEach);
    }

    /** It asks again once the files are locked, since another table may have come into their directory until then. */
    private void delete(List<String> queue, BiConsumer<List<String>, Consumer<String>> each) {
        List<String> locked = deletable(queue);
        queue.clear();
        locks.during(
                Stream.concat(locked.stream(), locked.stream().map(Locations::directoryOf)),
                locked,
                warehouse,
                deletions -> each.accept(deletable(locked), deletions::delete));
    }

    private List<String> deletable(List<String> files) {
        List<String> directories = files.isEmpty() ? List.of() : unshared.get();
        List<String> inside = files.stream()
                .filter(file -> directories.stream().anyMatch(directory -> Locations.isUnder(directory, file)))
                .toList();
        sparedAny |= inside.size() < files.size();
        return inside.stream().distinct().toList();
    }
}
