package io.waybill.tables.files;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import io.waybill.ledger.NonBlocking;
import io.waybill.protocol.AsyncFileIO;
import io.waybill.tables.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Checks that the files which a commit brings are in its warehouse, and have the sizes that it states. */
public final class DataFiles {
    private static final int FEW_FILES = 8;
    private static final int PASSES_TO_REGAIN_TRUST = 1000;

    private final Warehouse warehouse;
    private final FileIO io;
    private final AtomicInteger passesOwed = new AtomicInteger();

    DataFiles(Warehouse warehouse, FileIO io) {
        this.warehouse = warehouse;
        this.io = io;
    }

    /**
     * Starts to check that data and delete files exist in the warehouse, and to correct their sizes. A long check ends first, or commits that queue behind this one would wait for it.
     * So does every check for a while after one has failed, or a stream of missing files would keep undoing the queue.
     *
     * @param stated the sizes to compare, by location
     */
    public FileCheck check(List<String> locations, Map<String, Long> stated) {
        Map<String, Long> corrections = new ConcurrentHashMap<>();
        ObjLongConsumer<String> compare = (location, size) -> {
            Long wanted = stated.get(location);
            if (wanted != null && contradicts(location, size, wanted)) {
                if (size == 0) {
                    throw Refusal.missing(location, "File " + location + " is empty");
                }
                corrections.put(location, size);
            }
        };
        boolean overlaps = warehouse.checksDataFiles()
                && !locations.isEmpty()
                && locations.size() <= FEW_FILES
                && passesOwed.get() == 0;
        CompletableFuture<Void> measured =
                overlaps ? beginToMeasure(locations, compare) : measureNow(locations, compare);
        return new FileCheck(measured.thenApply(_ -> corrections).whenComplete((_, failure) -> {
            if (failure != null || !corrections.isEmpty()) {
                distrust();
            } else if (!overlaps) {
                passesOwed.updateAndGet(owed -> Math.max(0, owed - 1));
            }
        }));
    }

    private CompletableFuture<Void> measureNow(List<String> locations, ObjLongConsumer<String> sizes) {
        try {
            measure(locations, sizes);
            return CompletableFuture.completedFuture(null);
        } catch (Refusal refusal) {
            // Not yet, so that a writer is first told of a file that it may not name, whether or not that exists.
            return CompletableFuture.failedFuture(refusal);
        } catch (RuntimeException e) {
            distrust();
            throw e;
        }
    }

    /** The usual file needs no thread: its size is judged where storage's answer arrives. */
    private CompletableFuture<Void> beginToMeasure(List<String> locations, ObjLongConsumer<String> sizes) {
        if (!(io instanceof AsyncFileIO async) || !Iterables.all(locations, this::isPlainlyInside)) {
            return warehouse.parallel().start(() -> measure(locations, sizes));
        }
        CompletableFuture<?>[] all = new CompletableFuture<?>[locations.size()];
        for (int i = 0; i < all.length; i++) {
            String location = locations.get(i);
            all[i] = StorageException.from(location, async::beginSizeOf).thenCompose(size -> {
                Supplier<OptionalLong> verdict = () -> {
                    report(location, size, sizes);
                    return size;
                };
                return NonBlocking.attempt(verdict) != null
                        ? CompletableFuture.completedFuture(size)
                        : warehouse.parallel().supply(verdict);
            });
        }
        return CompletableFuture.allOf(all);
    }

    private boolean isPlainlyInside(String location) {
        return warehouse.contains(location)
                && !warehouse.mayBeLinked(location)
                && Locations.isStorable(location)
                && !Warehouse.isAmbiguous(location);
    }

    /** For when a check has failed, or has taken so long that its commit had to leave the queue. */
    public void distrust() {
        passesOwed.set(PASSES_TO_REGAIN_TRUST);
    }

    private boolean contradicts(String location, long size, long stated) {
        if (size > 0 && size == stated) {
            return false;
        }
        NonBlocking.leave();
        // A gateway that does not tell sizes gives 0.
        if (size == 0 && warehouse.readStart(location, 1).length > 0) {
            return false;
        }
        confirmByListing(location, size);
        return true;
    }

    /**
     * A size that contradicts the file's writer may be that of a gateway's error page, which passes for any file but not
     * for a listing. A FileIO that cannot list is believed.
     */
    private void confirmByListing(String location, long size) {
        if (io instanceof SupportsPrefixOperations listable) {
            // A FileIO may spell the scheme and the authority in its own way.
            String name = location.substring(location.lastIndexOf('/'));
            try {
                checkState(
                        Iterables.any(
                                listable.listPrefix(location),
                                file -> file.location().endsWith(name) && file.size() == size),
                        "It gave a size of %s bytes, which its listing does not show",
                        size);
            } catch (RuntimeException e) {
                throw new StorageException(location, e);
            }
        }
    }

    /** Refuses files that are outside the warehouse, missing, or of another size than their writer states. */
    public void require(Map<String, Long> sizes) {
        measure(sizes.keySet(), (location, size) -> {
            long stated = sizes.getOrDefault(location, size);
            if (size != stated && contradicts(location, size, stated)) {
                throw Refusal.badRequest("File %s has %d bytes, and not the %d that the request states"
                        .formatted(location, size, stated));
            }
        });
    }

    private void measure(Collection<String> locations, ObjLongConsumer<String> sizes) {
        locations.forEach(Warehouse::requireUnambiguous);
        if (!warehouse.checksDataFiles()) {
            // The index of directories would not show whose file a link leads to.
            locations.stream()
                    .filter(warehouse::mayBeLinked)
                    .forEach(it -> Links.requireOwnName(it, warehouse.roots()));
            return;
        }
        warehouse
                .parallel()
                .forEach(
                        locations.stream().distinct().toList(),
                        location -> report(
                                location,
                                warehouse.contains(location) ? warehouse.sizeOf(location) : OptionalLong.empty(),
                                sizes));
    }

    private void report(String location, OptionalLong size, ObjLongConsumer<String> sizes) {
        if (size.isEmpty()) {
            throw Refusal.missing(
                    location,
                    "File %s %s. The node setting check-data-files=false admits files unchecked"
                            .formatted(
                                    location,
                                    warehouse.contains(location) ? "does not exist" : "is outside the warehouse"));
        }
        Links.requireOwnName(location, warehouse.roots());
        sizes.accept(location, size.getAsLong());
    }
}
