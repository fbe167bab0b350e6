package io.waybill.tables.cleanup;

import com.google.common.collect.Lists;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestWalker;
import io.waybill.tables.manifest.Obstacle;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Shows a visitor every file that a table's lists and manifests name, so that their directories can be entered in the index. */
public final class HistoryWalk {
    private static final long BYTES_FOR_A_REQUEST = 256 << 20;

    private final Warehouse warehouse;
    private final ManifestWalker walker;
    private final Visitor visitor;
    private final AtomicLong bytesLeft;

    /** One file for each kind of obstacle that it has met. */
    private final Map<Obstacle.Kind, String> met = new ConcurrentHashMap<>();

    private boolean passesRefusals;
    private boolean failed;

    public interface Visitor {
        /** @param isLive false where a manifest only marks the file as deleted */
        void visit(String file, boolean isLive);
    }

    private HistoryWalk(Warehouse warehouse, Visitor visitor, long bytes) {
        this.warehouse = warehouse;
        this.walker = new ManifestWalker(warehouse, ManifestWalker.Pace.NONE, this::note);
        this.visitor = visitor;
        this.bytesLeft = new AtomicLong(bytes);
    }

    /**
     * For a request that waits. It stops after 256 MiB, or where storage fails.
     *
     * @param visitor is run by several threads, and refuses no file
     */
    public static HistoryWalk readSome(Stream<SnapshotInfo> snapshots, Warehouse warehouse, Visitor visitor) {
        HistoryWalk walk = new HistoryWalk(warehouse, visitor, BYTES_FOR_A_REQUEST);
        try {
            walk.run(snapshots);
        } catch (StorageException _) {
            walk.failed = true;
        }
        return walk;
    }

    /** As {@link #readSome}, but it reads to the end or throws. */
    static HistoryWalk readAll(Stream<SnapshotInfo> snapshots, Warehouse warehouse, Visitor visitor) {
        HistoryWalk walk = new HistoryWalk(warehouse, visitor, Long.MAX_VALUE);
        walk.run(snapshots);
        return walk;
    }

    /** As {@link #readAll}, but it goes on past the files that storage refuses. */
    static HistoryWalk readWhatIsShown(Stream<SnapshotInfo> snapshots, Warehouse warehouse, Visitor visitor) {
        HistoryWalk walk = new HistoryWalk(warehouse, visitor, Long.MAX_VALUE);
        walk.passesRefusals = true;
        walk.run(snapshots);
        return walk;
    }

    /** One of the files that had such an obstacle. */
    Optional<String> met(Obstacle.Kind kind) {
        return Optional.ofNullable(met.get(kind));
    }

    /** Whether there may be files that the visitor was not shown. */
    public boolean hasSkippedAny() {
        return failed || bytesLeft.get() < 0;
    }

    /** Whether a file exists but cannot be read, as an encrypted one, or lies where the catalog does not look. */
    public boolean metUnreadable() {
        return met.containsKey(Obstacle.Kind.UNREADABLE);
    }

    private void run(Stream<SnapshotInfo> snapshots) {
        walker.forEachBatch(snapshots.takeWhile(_ -> !hasSkippedAny()).iterator(), lists -> {
            lists.forEach(list -> bytesLeft.addAndGet(-list.bytes()));
            walker.forNewManifests(
                    Lists.transform(lists, ManifestWalker.Read::manifests),
                    fresh -> warehouse.parallel().forEach(fresh, this::visit));
        });
    }

    private void visit(Manifest manifest) {
        visitor.visit(manifest.path(), true);
        if (bytesLeft.addAndGet(-Math.clamp(manifest.length(), 0, Warehouse.MAX_FILE_BYTES)) >= 0) {
            walker.read(
                    manifest.path(),
                    file -> FileEntry.forEachWithClearPath(
                            manifest, file, entry -> visitor.visit(entry.path(), entry.isLive())));
        }
    }

    private void note(Obstacle obstacle) {
        if (obstacle.refusal() != null && !passesRefusals) {
            obstacle.raise();
        }
        met.put(obstacle.kind(), obstacle.file());
    }
}
