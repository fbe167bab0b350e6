package io.waybill.tables.cleanup;

import io.waybill.tables.Refusal;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows a visitor every file that a table's lists and manifests name, so that their directories can be entered in the index. */
public final class HistoryWalk {
    private static final long BYTES_FOR_A_REQUEST = 256 << 20;

    private final Warehouse warehouse;
    private final Visitor visitor;
    private final AtomicLong bytesLeft;

    /** The manifests of the last few lists, most of which the next lists have too. */
    private Set<String> lately = Set.of();

    private volatile @Nullable String unreadable;
    private volatile @Nullable String refused;
    private volatile @Nullable String gone;
    private boolean passesRefusals;
    private boolean failed;

    public interface Visitor {
        /** @param isLive false where a manifest only marks the file as deleted */
        void visit(String file, boolean isLive);
    }

    private HistoryWalk(Warehouse warehouse, Visitor visitor, long bytes) {
        this.warehouse = warehouse;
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

    /** One of the files that storage has refused. */
    Optional<String> refused() {
        return Optional.ofNullable(refused);
    }

    /** One of the files that no longer exist. */
    Optional<String> gone() {
        return Optional.ofNullable(gone);
    }

    /** One of the files for which it has {@link #metUnreadable}. */
    Optional<String> unreadable() {
        return Optional.ofNullable(unreadable);
    }

    /** Whether there may be files that the visitor was not shown. */
    public boolean hasSkippedAny() {
        return failed || bytesLeft.get() < 0;
    }

    /** Whether a file exists but cannot be read, as an encrypted one, or lies where the catalog does not look. */
    public boolean metUnreadable() {
        return unreadable != null;
    }

    private void run(Stream<SnapshotInfo> snapshots) {
        new ManifestLists(warehouse.parallel(), this::readList)
                .forEachBatch(snapshots.takeWhile(_ -> !hasSkippedAny()).iterator(), this::visit);
    }

    private void readList(SnapshotInfo snapshot, Consumer<Manifest> manifests) {
        read(snapshot.manifestList(), file -> {
            ManifestListReader.forEach(file, manifests);
            bytesLeft.addAndGet(-file.stored().length());
        });
    }

    private void visit(List<ManifestLists.Read> lists) {
        Set<String> paths = new HashSet<>();
        List<Manifest> fresh = lists.stream()
                .flatMap(list -> list.manifests().stream())
                .filter(manifest -> paths.add(manifest.path()) && !lately.contains(manifest.path()))
                .toList();
        warehouse.parallel().forEach(fresh, manifest -> {
            visitor.visit(manifest.path(), true);
            if (bytesLeft.addAndGet(-Math.clamp(manifest.length(), 0, Warehouse.MAX_FILE_BYTES)) >= 0) {
                read(
                        manifest.path(),
                        file -> FileEntry.forEachWithClearPath(
                                manifest, file, entry -> visitor.visit(entry.path(), entry.isLive())));
            }
        });
        lately = paths;
    }

    private void read(String location, Consumer<AvroFile> reader) {
        try {
            var _ = Reservation.apart(() -> {
                reader.accept(AvroFile.fetch(location, warehouse));
                return true;
            });
        } catch (Refusal _) {
            if (MissingFiles.isGone(location, warehouse)) {
                gone = location;
            } else {
                unreadable = location;
            }
        } catch (StorageException e) {
            if (!passesRefusals || !e.wasRefused()) {
                throw e;
            }
            refused = location;
        }
    }
}
