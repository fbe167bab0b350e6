package io.waybill.tables.manifest;

import com.google.common.collect.Iterators;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.memory.NoRoom;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads lists and manifests from storage, for every walk over a table's files. It uses no cache, so it shows what storage has
 * now, and each file has a reservation of its own. A file with an {@link Obstacle} counts as ending there, unless the walk's
 * handler throws. Several threads may read files, and one at a time walks.
 */
public final class ManifestWalker {
    private static final int LISTS_AT_ONCE = 64;
    private static final int MANIFESTS_AT_ONCE = 100_000;

    private final Warehouse warehouse;
    private final Pace pace;
    private final Consumer<Obstacle> handler;
    private int widest = LISTS_AT_ONCE;
    private int width = 1;

    /** The manifests of the last few lists, most of which the next lists have too. */
    private Set<String> lately = Set.of();

    /** Has a file opened once the walk may do that. */
    public interface Pace {
        Pace NONE = (location, reader, opener) -> opener.accept(location, reader);

        void open(String location, Consumer<AvroFile> reader, BiConsumer<String, Consumer<AvroFile>> opener);
    }

    public record Read(SnapshotInfo snapshot, List<Manifest> manifests, long bytes) {}

    private static final class TooManyManifests extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** @param handler is run by several threads */
    public ManifestWalker(Warehouse warehouse, Pace pace, Consumer<Obstacle> handler) {
        this.warehouse = warehouse;
        this.pace = pace;
        this.handler = handler;
    }

    /** The reader may refuse the file, which makes it unreadable. */
    public void read(String location, Consumer<AvroFile> reader) {
        Obstacle obstacle = Obstacle.to(location, warehouse, () -> pace.open(location, reader, this::open));
        if (obstacle != null) {
            handler.accept(obstacle);
        }
    }

    /** Empty if it cannot be read to its end. */
    public List<Manifest> list(String location) {
        List<Manifest> list = new ArrayList<>();
        read(location, file -> list.addAll(ManifestListReader.read(file)));
        return list;
    }

    /** Shows those manifests of some lists that the lists of the last call lacked. A call whose visitor throws does not count. */
    public void forNewManifests(List<List<Manifest>> lists, Consumer<List<Manifest>> visitor) {
        Set<String> paths = new HashSet<>();
        visitor.accept(lists.stream()
                .flatMap(List::stream)
                .filter(it -> paths.add(it.path()) && !lately.contains(it.path()))
                .toList());
        lately = paths;
    }

    private void open(String location, Consumer<AvroFile> reader) {
        var _ = Reservation.apart(() -> {
            reader.accept(AvroFile.fetch(location, warehouse));
            return true;
        });
    }

    /**
     * Reads the lists of many snapshots in order, as many at once as fit in memory.
     *
     * @param visitor is shown a list again if it ran out of memory
     */
    public void forEachBatch(Iterator<SnapshotInfo> snapshots, Consumer<List<Read>> visitor) {
        while (snapshots.hasNext()) {
            List<SnapshotInfo> some = new ArrayList<>();
            Iterators.limit(snapshots, width).forEachRemaining(some::add);
            try {
                visit(some, visitor);
            } catch (NoRoom | TooManyManifests e) {
                // The lists before these told only how long they were likely to be.
                if (some.size() == 1) {
                    throw e;
                }
                widest = some.size() / 2;
                some.forEach(snapshot -> visit(List.of(snapshot), visitor));
            }
        }
    }

    private void visit(List<SnapshotInfo> snapshots, Consumer<List<Read>> visitor) {
        AtomicLong count = new AtomicLong();
        visitor.accept(warehouse.parallel().map(snapshots, snapshot -> {
            List<Manifest> list = new ArrayList<>();
            AtomicLong bytes = new AtomicLong();
            read(snapshot.manifestList(), file -> {
                ManifestListReader.forEach(file, manifest -> {
                    if (count.incrementAndGet() > 2 * MANIFESTS_AT_ONCE && snapshots.size() > 1) {
                        throw new TooManyManifests();
                    }
                    list.add(manifest);
                });
                bytes.set(file.stored().length());
            });
            return new Read(snapshot, list, bytes.get());
        }));
        width = Math.clamp(MANIFESTS_AT_ONCE / (count.get() / snapshots.size() + 1), 1, Math.min(2 * width, widest));
    }
}
