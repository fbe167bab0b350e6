package io.waybill.tables.files;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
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
        if (warehouse.checksDataFiles()
                && !locations.isEmpty()
                && locations.size() <= FEW_FILES
                && passesOwed.get() == 0) {
            return new FileCheck(areAsStated(locations, stated).thenCompose(passed -> {
                if (passed) {
                    return CompletableFuture.completedFuture(Map.of());
                }
                Map<String, Long> corrections = new ConcurrentHashMap<>();
                return warehouse
                        .parallel()
                        .start(() -> corrections.putAll(checkAndCount(locations, stated)))
                        .thenApply(_ -> corrections);
            }));
        }
        try {
            return new FileCheck(CompletableFuture.completedFuture(checkAndCount(locations, stated)));
        } catch (Refusal refusal) {
            // Not yet, so that a writer is first told of a file that it may not name, whether or not that exists.
            return new FileCheck(CompletableFuture.failedFuture(refusal));
        }
    }

    /** Passes the usual files without a thread. False leaves the verdict, and its reason, to {@link #checkAndCount}. */
    private CompletableFuture<Boolean> areAsStated(List<String> locations, Map<String, Long> stated) {
        if (!(io instanceof AsyncFileIO async) || !Iterables.all(locations, this::isPlainlyInside)) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> all = null;
        for (String location : locations) {
            Long wanted = stated.get(location);
            CompletableFuture<Boolean> one = StorageException.from(location, async::beginSizeOf)
                    .thenApply(size -> size.orElse(0) > 0 && (wanted == null || wanted == size.getAsLong()));
            all = all == null ? one : all.thenCombine(one, Boolean::logicalAnd);
        }
        return requireNonNull(all).whenComplete((_, failure) -> {
            if (failure != null) {
                distrust();
            }
        });
    }

    private boolean isPlainlyInside(String location) {
        return warehouse.contains(location) && Locations.isStorable(location) && !Warehouse.isAmbiguous(location);
    }

    /** For when a check has failed, or has taken so long that its commit had to leave the queue. */
    public void distrust() {
        passesOwed.set(PASSES_TO_REGAIN_TRUST);
    }

    private Map<String, Long> checkAndCount(List<String> locations, Map<String, Long> stated) {
        Map<String, Long> corrections = new ConcurrentHashMap<>();
        boolean passed = false;
        try {
            measure(locations, (location, size) -> {
                if (!stated.containsKey(location) || !contradicts(location, size, stated.get(location))) {
                    return;
                }
                if (size == 0) {
                    throw Refusal.missing(location, "File " + location + " is empty");
                }
                corrections.put(location, size);
            });
            passed = corrections.isEmpty();
            return corrections;
        } finally {
            if (passed) {
                passesOwed.updateAndGet(owed -> Math.max(0, owed - 1));
            } else {
                distrust();
            }
        }
    }

    private boolean contradicts(String location, long size, long stated) {
        // A gateway that does not tell sizes gives 0.
        if (size > 0 ? size == stated : warehouse.readStart(location, 1).length > 0) {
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
        warehouse.parallel().forEach(locations.stream().distinct().toList(), location -> {
            boolean inside = warehouse.contains(location);
            OptionalLong size = inside ? warehouse.sizeOf(location) : OptionalLong.empty();
            if (size.isEmpty()) {
                throw Refusal.missing(
                        location,
                        "File %s %s. The node setting check-data-files=false admits files unchecked"
                                .formatted(location, inside ? "does not exist" : "is outside the warehouse"));
            }
            Links.requireOwnName(location, warehouse.roots());
            sizes.accept(location, size.getAsLong());
        });
    }
}
