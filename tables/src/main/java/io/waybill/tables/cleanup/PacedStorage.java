package io.waybill.tables.cleanup;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.ManifestWalker;
import io.waybill.tables.manifest.Obstacle;
import io.waybill.tables.state.MetadataJson;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The warehouse as a node's collector uses it: within a budget of requests, and with a bound on the files that it has open. */
public final class PacedStorage {
    private static final int FILES_AT_ONCE = 256;
    private static final int FILES_PER_LISTING = 1000;
    private static final int CORES = Integer.getInteger(
            "jdk.virtualThreadScheduler.parallelism", Runtime.getRuntime().availableProcessors());
    private static final Logger LOG = LoggerFactory.getLogger(PacedStorage.class);

    private final Warehouse warehouse;
    private final boolean hidesRetries;
    private final RateLimiter warnings;
    private final IntConsumer budget;
    private final BooleanSupplier isWanted;
    private final Semaphore room;
    private final Semaphore cores;
    private final LongAdder requests;
    private final LongAdder deletedFiles;

    /**
     * @param budget returns once there is room for another request, which deletes so many files in bulk
     * @param hidesRetries whether the FileIO may repeat a deletion without saying so
     */
    public PacedStorage(Warehouse warehouse, IntConsumer budget, boolean hidesRetries) {
        this.hidesRetries = hidesRetries;
        this.warnings = RateLimiter.create(1);
        this.warehouse = warehouse;
        this.budget = budget;
        this.isWanted = () -> true;
        this.room = new Semaphore(FILES_AT_ONCE);
        this.cores = new Semaphore(Math.ceilDiv(CORES, 4));
        this.requests = new LongAdder();
        this.deletedFiles = new LongAdder();
    }

    private PacedStorage(PacedStorage shared, BooleanSupplier isWanted) {
        this.hidesRetries = shared.hidesRetries;
        this.warnings = shared.warnings;
        this.warehouse = shared.warehouse;
        this.budget = shared.budget;
        this.isWanted = isWanted;
        this.room = shared.room;
        this.cores = shared.cores;
        this.requests = shared.requests;
        this.deletedFiles = shared.deletedFiles;
    }

    /**
     * The same storage and budget for work that may become another node's. Its reads and listings then throw a
     * {@link CancellationException}. A deletion that has passed its last check goes on.
     */
    public PacedStorage readingWhile(BooleanSupplier wanted) {
        return new PacedStorage(this, wanted);
    }

    public long requests() {
        return requests.sum();
    }

    public long deletedFiles() {
        return deletedFiles.sum();
    }

    /** Whoever sends a request through it calls {@link #pace} first. */
    Warehouse warehouse() {
        return warehouse;
    }

    boolean hidesRetries() {
        return hidesRetries;
    }

    /** Names a file that the work at hand goes on without. A policy may refuse millions, so only some get a line. */
    void warnOfRefusal(StorageException refusal) {
        if (warnings.tryAcquire()) {
            LOG.warn(
                    "Storage refuses a file, which is left for another try: {}",
                    MetadataJson.quote(String.valueOf(refusal.getMessage())));
        }
    }

    void pace() {
        paceBulkDeletion(0);
    }

    void paceBulkDeletion(int files) {
        budget.accept(files);
        requests.increment();
    }

    private void paceRead() {
        if (!isWanted.getAsBoolean()) {
            throw new CancellationException();
        }
        pace();
    }

    ManifestWalker walker(Consumer<Obstacle> handler) {
        return new ManifestWalker(warehouse, this::open, handler);
    }

    /**
     * For a walk that reads many files at once. Virtual threads are not preempted, so commits would queue behind all that had arrived, if
     * more than a quarter of the cores could parse them.
     */
    ManifestWalker wideWalker(Consumer<Obstacle> handler) {
        return new ManifestWalker(
                warehouse,
                (location, parser, opener) -> open(location, file -> holding(cores, () -> parser.accept(file)), opener),
                handler);
    }

    private void open(String location, Consumer<AvroFile> reader, BiConsumer<String, Consumer<AvroFile>> opener) {
        holding(room, () -> {
            paceRead();
            opener.accept(location, reader);
        });
    }

    /** Every file in or below a directory. */
    Stream<FileInfo> list(String directory) {
        return Streams.mapWithIndex(warehouse.listAll(directory + "/"), (file, index) -> {
            if (index % FILES_PER_LISTING == 0) {
                paceRead();
            }
            return file;
        });
    }

    void countDeleted(int files) {
        deletedFiles.add(files);
    }

    private static void holding(Semaphore permits, Runnable work) {
        permits.acquireUninterruptibly();
        try {
            work.run();
        } finally {
            permits.release();
        }
    }
}
