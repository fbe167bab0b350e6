package io.waybill.tables.cleanup;

import com.google.common.collect.Lists;
import io.waybill.tables.cleanup.Differences.Level;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Warehouse;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what a {@link Look} has found. A file goes only if nothing but due snapshots reaches it at a position of the log at
 * which it is already locked. Data files go before manifests, manifests before lists and lists before rows, so a look
 * that follows an interrupted one still finds the rest.
 *
 * @param directories brings the node's rows up to date, and gives the directories in which files may go as of then. It gives
 *     null if the table is to be left as it is
 */
public record Disposal(Warehouse warehouse, DeletionLocks locks, Supplier<@Nullable List<String>> directories) {
    private static final int FILES_PER_BATCH = 1000;

    /** Returns whether it got to the end, and has deleted the rows of the snapshots that the look took. */
    public boolean carryOut(Look look) {
        List<String> inside = directories.get();
        if (inside == null) {
            return false;
        }
        for (Level level : Level.values()) {
            for (List<String> files : Lists.partition(look.unreached(look.filesAt(level), inside), FILES_PER_BATCH)) {
                if (!delete(files, look)) {
                    return false;
                }
            }
        }
        look.finish();
        return true;
    }

    private boolean delete(List<String> files, Look look) {
        List<String> parents =
                files.stream().map(Locations::directoryOf).distinct().toList();
        if (parents.stream().anyMatch(locks::isPaused)) {
            return false;
        }
        AtomicBoolean done = new AtomicBoolean();
        locks.during(Stream.concat(files.stream(), parents.stream()), files, warehouse, deletions -> {
            List<String> inside = directories.get();
            if (inside != null && look.catchUp()) {
                deletions.deleteAll(look.unreached(files, inside));
                done.set(true);
            }
        });
        return done.get();
    }
}
