package io.waybill.tables.cleanup;

import com.google.common.collect.Iterators;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.memory.NoRoom;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads the manifest lists of many snapshots in order, as many at once as fit in memory. */
final class ManifestLists {
    private static final int LISTS_AT_ONCE = 64;
    private static final int MANIFESTS_AT_ONCE = 100_000;

    private final Parallel parallel;
    private final BiConsumer<SnapshotInfo, Consumer<Manifest>> reader;
    private int widest = LISTS_AT_ONCE;
    private int width = 1;

    record Read(SnapshotInfo snapshot, List<Manifest> manifests) {}

    private static final class TooManyManifests extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** @param reader shows each manifest of one snapshot, and is run by several threads */
    ManifestLists(Parallel parallel, BiConsumer<SnapshotInfo, Consumer<Manifest>> reader) {
        this.parallel = parallel;
        this.reader = reader;
    }

    /** @param visitor is shown a list again if it ran out of memory */
    void forEachBatch(Iterator<SnapshotInfo> snapshots, Consumer<List<Read>> visitor) {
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
        visitor.accept(parallel.map(snapshots, snapshot -> {
            List<Manifest> list = new ArrayList<>();
            reader.accept(snapshot, manifest -> {
                if (count.incrementAndGet() > 2 * MANIFESTS_AT_ONCE && snapshots.size() > 1) {
                    throw new TooManyManifests();
                }
                list.add(manifest);
            });
            return new Read(snapshot, list);
        }));
        width = Math.clamp(MANIFESTS_AT_ONCE / (count.get() / snapshots.size() + 1), 1, Math.min(2 * width, widest));
    }
}
