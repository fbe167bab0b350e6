package io.waybill.ledger.raft.legacy;

import com.google.common.primitives.Longs;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Command;
import io.waybill.ledger.store.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Holds deletions back for the backup that was saved before an upgrade, since releases up to 0.2.0 recorded no hold. A file in
 * the data directory keeps the hold's start through a restart, until the log has it.
 */
public final class UpgradeHold {
    /** How long before the node stopped that backup may have been saved. */
    private static final Duration MARGIN = Duration.ofHours(1);

    private final Path directory;
    private final Path file;
    private CompletableFuture<?> recording = CompletableFuture.completedFuture(null);
    private volatile long fromMillis;
    private volatile boolean owed;

    public UpgradeHold(Path directory) {
        this.directory = directory;
        this.file = directory.resolve("upgraded");
        this.owed = Files.exists(file);
        this.fromMillis = read(file);
    }

    /** Call it before the store loses its earlier format. */
    public void owe(long storeMillis) {
        fromMillis = Math.max(0, storeMillis - MARGIN.toMillis());
        try {
            Disk.sync(Files.write(file, Longs.toByteArray(fromMillis)));
            Disk.sync(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        owed = true;
    }

    public boolean isOwed() {
        return owed;
    }

    /** One thread calls this, until the log has taken the hold. */
    public void recordIfOwed(long nowMillis, Function<Command, CompletableFuture<?>> propose) {
        if (owed && recording.isDone()) {
            recording = propose.apply(BackupHolds.since(fromMillis, nowMillis)).thenRun(this::forget);
        }
    }

    private void forget() {
        var _ = file.toFile().delete(); // If it stays, the next start holds deletions back for longer.
        owed = false;
    }

    private static long read(Path file) {
        try {
            return Longs.fromByteArray(Files.readAllBytes(file));
        } catch (IOException | IllegalArgumentException _) {
            return 0; // which holds back every deletion
        }
    }
}
