package io.waybill.ledger.store;

import io.waybill.ledger.NonBlocking;
import io.waybill.ledger.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Database} that can be replaced or closed while other threads use it.
 *
 * <p>A replacement is built in {@code staging} and renamed to {@code next} once it is whole. From then on it wins over
 * {@code current}, even across a crash.
 */
final class DiskBackend implements Backend {
    private final Path directory;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final View uncached = new Uncached();
    private volatile @Nullable Database database;

    volatile Consumer<DamageException> onDamage = _ -> {};

    DiskBackend(Path directory) {
        this.directory = directory;
        Disk.run(directory, this::open);
    }

    /** Replaces the content with a checkpoint's, once that has been checked and has been adjusted. */
    void replace(Path checkpoint, boolean link, Consumer<Database> adjustment) {
        Path staging = directory.resolve("staging");
        Disk.run(checkpoint, () -> {
            CheckpointCheck.listing(checkpoint);
            Disk.copy(checkpoint, staging, link);
            try (Database staged = Database.open(staging, false)) {
                adjustment.accept(staged);
            }
            Disk.rename(staging, directory.resolve("next"));
        });
        closeThen(this::open);
    }

    void close() {
        closeThen(() -> {});
    }

    <T extends @Nullable Object> T with(Function<Database, T> work) {
        NonBlocking.leave();
        lock.readLock().lock();
        try {
            Database open = database;
            if (open == null) {
                throw new UnavailableException("This node's copy of the ledger is closed");
            }
            return work.apply(open);
        } catch (DamageException e) {
            onDamage.accept(e);
            throw e;
        } finally {
            lock.readLock().unlock();
        }
    }

    void use(Consumer<Database> work) {
        with(open -> {
            work.accept(open);
            return open;
        });
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        Database open = database;
        return open == null ? uncached.get(space, key) : open.cache.get(space, key, uncached);
    }

    @Override
    public void scan(Space space, byte[] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor) {
        Database open = database;
        if (open == null) {
            uncached.scan(space, from, to, visitor);
        } else {
            open.cache.scan(space, from, to, visitor, uncached);
        }
    }

    @Override
    public void write(Batch batch) {
        write(batch.changes());
    }

    void write(List<Change> changes) {
        use(open -> open.write(changes));
    }

    @Override
    public <T> T frozen(Function<View, T> reader) {
        return with(open -> open.frozen(reader));
    }

    @Override
    public Position durablePosition() {
        return with(Database::durablePosition);
    }

    @Override
    public void discard(Space space, byte[] before) {
        use(open -> open.discard(space, before));
    }

    private void open() throws IOException {
        Path current = directory.resolve("current");
        Path next = directory.resolve("next");
        OwnerOnly.restrict(Files.createDirectories(directory));
        if (Files.exists(next)) {
            Disk.delete(current);
            Disk.rename(next, current);
        }
        database = Database.open(current, false);
        Disk.delete(directory.resolve("staging"));
    }

    private void closeThen(Disk.Step step) {
        Database old = database;
        if (old == null) {
            return;
        }
        old.cancelScans();
        lock.writeLock().lock();
        try {
            database = null;
            old.close();
            Disk.run(directory, step);
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Reads RocksDB, after waiting for a replacement that is under way. What the cache answers takes no lock here. */
    private final class Uncached implements View {
        @Override
        public byte @Nullable [] get(Space space, byte[] key) {
            return with(open -> open.get(space, key));
        }

        @Override
        public void scan(Space space, byte[] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor) {
            use(open -> open.scan(space, from, to, visitor));
        }
    }
}
