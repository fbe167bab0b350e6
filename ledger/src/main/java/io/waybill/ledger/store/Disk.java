package io.waybill.ledger.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;

/** Directory operations that survive a power loss, and the one way in which the store reports a disk's failure. */
final class Disk {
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
        return new UncheckedIOException(
                "The ledger's data in %s cannot be read or written: %s".formatted(path, cause), new IOException(cause));
    }

    /** Copies a checkpoint, replacing the target. Table files never change, so they can be hard-linked. */
    static void copy(Path checkpoint, Path target, boolean link) throws IOException {
        delete(target);
        Files.createDirectories(target);
        for (Path file : MoreFiles.listFiles(checkpoint)) {
            Path copy = target.resolve(file.getFileName());
            sync(link && file.toString().endsWith(".sst") ? Files.createLink(copy, file) : Files.copy(file, copy));
        }
        sync(target);
    }

    static void rename(Path from, Path to) throws IOException {
        Files.move(from, to);
        sync(to.resolve(".."));
    }

    static void delete(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
