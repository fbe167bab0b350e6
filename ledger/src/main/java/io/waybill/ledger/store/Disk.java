package io.waybill.ledger.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Directory operations that survive a power loss, and the one way in which the store reports a disk's failure. */
public final class Disk {
    interface Step {
        void run() throws RocksDBException, IOException;
    }

    interface Call<T> {
        T call() throws RocksDBException, IOException;
    }

    private Disk() {}

    static void run(Path path, Step step) {
        call(path, () -> {
            step.run();
            return path;
        });
    }

    static <T> T call(Path path, Call<T> call) {
        try {
            return call.call();
        } catch (RocksDBException | IOException e) {
            throw failure(path, e);
        }
    }

    static UncheckedIOException failure(Path path, Exception cause) {
        if (cause instanceof RocksDBException e && isDamage(e.getStatus())) {
            return damaged(path, String.valueOf(cause.getMessage()));
        }
        return new UncheckedIOException(
                "The ledger's data in %s cannot be read or written: %s".formatted(path, cause), new IOException(cause));
    }

    public static DamageException damaged(Path path, String how) {
        return new DamageException("The ledger's data in %s is damaged: %s".formatted(path, how));
    }

    public static boolean isTable(Path file) {
        return file.toString().endsWith(".sst");
    }

    /** Copies a checkpoint, replacing the target. Table files never change, so they can be hard-linked. */
    static void copy(Path checkpoint, Path target, boolean link) throws IOException {
        delete(target);
        Files.createDirectories(target);
        for (Path file : MoreFiles.listFiles(checkpoint)) {
            Path copy = target.resolve(file.getFileName());
            sync(link && isTable(file) ? Files.createLink(copy, file) : Files.copy(file, copy));
        }
        Files.deleteIfExists(target.resolve(Inventory.NAME));
        sync(target);
    }

    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to);
        sync(to.resolve(".."));
    }

    public static void delete(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** A sector that cannot be read is as lost as one that reads wrong. */
    private static boolean isDamage(@Nullable Status status) {
        return status != null
                && (status.getCode() == Status.Code.Corruption
                        || String.valueOf(status.getState()).contains("While pread"));
    }

    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
