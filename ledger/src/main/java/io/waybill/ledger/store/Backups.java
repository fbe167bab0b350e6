package io.waybill.ledger.store;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import io.waybill.ledger.Rows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A backup is a checkpoint that was read whole when it was saved, and whose inventory covers every byte. */
public final class Backups {
    private static final String CAVEAT = "MAY-BE-MISSING";
    private static final String SCRATCH = ".saving-";
    /** A younger draft may be another process's. */
    private static final Duration LONGEST_SAVE = Duration.ofHours(12);

    /** What a save leaves free on a disk that it shares with its node, which halts if that fills. */
    private static final long SPARE_BYTES = 256 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Backups.class);

    private Backups() {}

    /** Saves a store into a new directory, which appears only once it is whole. */
    public static void save(Store store, Path target) {
        build(target, scratch -> {
            store.checkpoint(draftIn(scratch));
            return null;
        });
    }

    /**
     * Saves a copy of a store, after changing the copy.
     *
     * @param change returns what the backup may lack, which is kept with it
     */
    public static void saveChanged(Store store, Path target, Function<Store, String> change) {
        build(target, scratch -> {
            store.checkpoint(scratch.resolve("original"));
            try (Store copy = Store.open(scratch.resolve("copy"))) {
                copy.install(scratch.resolve("original"));
                String caveat = change.apply(copy);
                copy.checkpoint(draftIn(scratch));
                return caveat;
            }
        });
    }

    /** Reads every file of a backup, changing nothing, and says what it holds. */
    public static Digest verify(Path backup) {
        CheckpointCheck.whole(backup);
        try (Database database = Database.open(backup, true)) {
            return Digest.of(database);
        }
    }

    /** What a backup may lack, or null if it holds all that was acknowledged before it was saved. */
    public static @Nullable String caveat(Path backup) {
        Path file = backup.resolve(CAVEAT);
        return Files.exists(file) ? Disk.call(backup, () -> Files.readString(file)) : null;
    }

    /**
     * Fills a new store from a copy of a backup, at index 0 of a new log. Unknown keys that were minted before that
     * log's first entry are expired, since their outcome may be lost.
     */
    public static void restore(Path backup, Path directory) {
        restore(backup, directory, _ -> {});
    }

    /** @param whenSound is shown the rows before the store appears, and may refuse them */
    public static void restore(Path backup, Path directory, Consumer<Rows> whenSound) {
        fill(directory, scratch -> {
            try (Store store = Store.open(draftStoreIn(scratch))) {
                store.restore(backup);
            }
            try (Store store = Store.open(draftStoreIn(scratch))) {
                whenSound.accept(store.rows());
            }
        });
    }

    /**
     * The same from a checkpoint that is elsewhere and the log that follows it.
     *
     * @param download puts the checkpoint's files into an empty directory
     */
    public static void restore(Path directory, Consumer<Path> download, Consumer<Store> replay) {
        fill(
                directory,
                scratch -> Disk.run(directory, () -> {
                    Path checkpoint = Files.createDirectory(scratch.resolve("checkpoint"));
                    download.accept(checkpoint);
                    try (Store store = Store.open(draftStoreIn(scratch))) {
                        store.install(checkpoint);
                        Disk.delete(checkpoint);
                        replay.accept(store);
                        store.rewind();
                    }
                }));
    }

    /** The store appears only once it is whole. */
    private static void fill(Path directory, Consumer<Path> draft) {
        try (Store store = Store.open(directory)) {
            requireEmpty(store, directory);
        }
        Path scratch = directory.resolveSibling("restoring");
        Disk.run(directory, () -> {
            Disk.delete(directory);
            Disk.delete(scratch);
            OwnerOnly.restrict(Files.createDirectory(scratch));
            try {
                draft.accept(scratch);
                Disk.rename(draftStoreIn(scratch), directory);
            } finally {
                Disk.delete(scratch);
            }
        });
    }

    private static Path draftStoreIn(Path scratch) {
        return scratch.resolve("store");
    }

    /** The index and the time of the last entry that a checkpoint includes, without its commands. */
    public static Entry lastEntry(Path checkpoint) {
        try (Database database = Database.open(checkpoint, true)) {
            Position position = Position.of(database);
            return new Entry(position.index(), position.timeMillis(), ByteBuffer.allocate(0));
        }
    }

    private static void requireEmpty(Store store, Path directory) {
        checkState(store.timeMillis() == 0, "%s already holds a ledger", directory);
    }

    private static void build(Path target, Function<Path, @Nullable String> draft) {
        checkArgument(!Files.exists(target), "%s already exists", target);
        Path parent = target.toAbsolutePath().resolveSibling("");
        Disk.run(target, () -> {
            Path scratch = Files.createTempDirectory(Files.createDirectories(parent), SCRATCH);
            deleteLeftoversBeside(scratch);
            try {
                String caveat = draft.apply(scratch);
                Path backup = draftIn(scratch);
                unshare(backup, scratch.resolve("unshared"));
                CheckpointCheck.whole(backup);
                if (caveat != null) {
                    Disk.sync(Files.writeString(backup.resolve(CAVEAT), caveat));
                }
                Inventory.write(backup, true);
                MoreFiles.listFiles(backup).forEach(OwnerOnly::restrict);
                OwnerOnly.restrict(backup);
                Disk.rename(backup, target);
            } finally {
                Disk.delete(scratch);
            }
        });
    }

    /** On the store's file system a checkpoint is made of hard links, through which damage to the store would reach it. */
    private static void unshare(Path checkpoint, Path copy) throws IOException {
        List<Path> shared = new ArrayList<>();
        long needed = SPARE_BYTES;
        for (Path file : MoreFiles.listFiles(checkpoint)) {
            if ((int) Files.getAttribute(file, "unix:nlink") > 1) {
                shared.add(file);
                needed += Files.size(file);
            }
        }
        if (!shared.isEmpty() && checkpoint.toFile().getUsableSpace() < needed) {
            throw new IOException("The backup needs %d MB free. Make room, or put backup.dir on another disk"
                    .formatted(needed >> 20));
        }
        for (Path file : shared) {
            Disk.sync(Files.copy(file, copy));
            Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
        }
        Disk.sync(checkpoint);
    }

    /** A save that was killed leaves its draft, whose hard links keep the store's old files on the disk. */
    static void deleteLeftoversBeside(Path scratch) {
        Path parent = scratch.resolveSibling("");
        try (DirectoryStream<Path> drafts = Files.newDirectoryStream(parent, SCRATCH + "*")) {
            // By the disk's own clock, which need not be this machine's.
            Instant longAgo = Files.getLastModifiedTime(scratch).toInstant().minus(LONGEST_SAVE);
            for (Path draft : drafts) {
                if (Files.getLastModifiedTime(draft).toInstant().isBefore(longAgo)) {
                    Disk.delete(draft);
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot delete the drafts of earlier backups in {}: {}", parent, e.toString());
        }
    }

    private static Path draftIn(Path scratch) {
        return scratch.resolve("backup");
    }
}
