package io.waybill.tables.cleanup;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.waybill.tables.cleanup.Differences.Level;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestWalker;
import io.waybill.tables.manifest.Obstacle;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Roots;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import io.waybill.tables.state.Uncollected;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Deletes the files that a dropped table or its {@link Uncollected} snapshots name,
 * in the directories that it never shared. It reads no other table's
 * files. A manifest or a list goes only after the files that it names, so a purge that was interrupted can be run again.
 */
public final class Purge {
    private static final int FILES_PER_BATCH = 500;

    private final Disposal disposal;
    private final Supplier<List<String>> unshared;
    private final SetMultimap<Level, String> queued = LinkedHashMultimap.create();
    private final ManifestWalker walker;
    private final boolean ownsData;
    private boolean sparedAny;
    private boolean wasDenied;
    private boolean wasRefused;

    /** How a purge has ended. */
    public enum Result {
        ALL_GONE,
        /** Some files are to stay. */
        SPARED_SOME,
        /** Storage has refused a file. The lists and manifests from there on have stayed, so that another run finds it. */
        REFUSED
    }

    /**
     * @param unshared gives the directories in which it may delete, as of the moment at which it is asked
     * @param ownsData false if the files that manifests name are to stay
     */
    public Purge(Disposal disposal, Supplier<List<String>> unshared, boolean ownsData) {
        this.disposal = disposal;
        this.unshared = unshared;
        this.ownsData = ownsData;
        this.walker = disposal.storage().walker(this::note);
    }

    /** @param unlogged metadata files of the table that it no longer names */
    public Result run(TableState table, List<String> unlogged) {
        if (unshared.get().isEmpty()) {
            return Result.SPARED_SOME;
        }
        // Metadata files go first, so that nobody registers a table whose data is going.
        Stream.concat(unlogged.stream(), table.looseFiles().stream()).forEach(file -> queue(Level.LIST, file));
        flush();
        boolean leftLooseFiles = wasDenied;
        wasDenied = false; // The table's rows lead to those, so no list need stay for them.
        new Roots(disposal.locks().ledger(), table.id(), FILES_PER_BATCH)
                .removed(0)
                .flatMap(List::stream)
                .forEach(removed -> {
                    if (removed.snapshot() == null) {
                        queue(Level.CONTENT, removed.file());
                    } else {
                        queueList(removed.file());
                    }
                });
        table.list(ListKind.SNAPSHOTS)
                .streamFrom(0)
                .forEach(entry -> queueList(SnapshotInfo.of(entry).manifestList()));
        flush();
        if (leftLooseFiles || metRefusal()) {
            return Result.REFUSED;
        }
        return ownsData && !sparedAny ? Result.ALL_GONE : Result.SPARED_SOME;
    }

    private boolean metRefusal() {
        return wasDenied || wasRefused;
    }

    /** A file comes only after the files that it names. */
    private void queueList(String location) {
        walker.forNewManifests(List.of(walker.list(location)), manifests -> manifests.forEach(this::queueManifest));
        queue(Level.LIST, location);
    }

    private void queueManifest(Manifest manifest) {
        walker.read(
                manifest.path(),
                file -> FileEntry.forEachPath(manifest, file, path -> {
                    if (ownsData) {
                        queue(Level.CONTENT, path);
                    }
                }));
        queue(Level.MANIFEST, manifest.path());
    }

    private void note(Obstacle obstacle) {
        StorageException refusal = obstacle.refusal();
        if (refusal != null) {
            wasRefused = true;
            disposal.storage().warnOfRefusal(refusal);
        } else if (obstacle.kind() == Obstacle.Kind.UNREADABLE) {
            sparedAny = true;
        }
    }

    private void queue(Level level, String file) {
        queued.put(level, file);
        if (queued.size() == FILES_PER_BATCH) {
            flush();
        }
    }

    /** It asks again once the files are locked, since another table may have come into their directory until then. */
    private void flush() {
        Predicate<String> mayGo = mayGo();
        Set<String> content = Set.copyOf(queued.get(Level.CONTENT));
        var _ = disposal.delete(
                Stream.of(Level.values())
                        .map(level ->
                                queued.removeAll(level).stream().filter(mayGo).toList())
                        .toList(),
                () -> mayGo().and(file -> content.contains(file) || !metRefusal()),
                _ -> wasDenied = true);
    }

    private Predicate<String> mayGo() {
        List<String> directories = unshared.get();
        return file -> {
            boolean isInside = disposal.storage().warehouse().liesIn(directories, file);
            sparedAny |= !isInside;
            return isInside;
        };
    }
}
