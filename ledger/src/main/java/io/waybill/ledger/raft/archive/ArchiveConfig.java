package io.waybill.ledger.raft.archive;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.ledger.raft.MarkStore;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Where the archive is, and how much it holds.
 *
 * @param retention how far back a restore can go
 * @param checkpointBytes how much shipped log goes between checkpoints, which bounds what a restore replays
 */
public record ArchiveConfig(MarkStore storage, Duration retention, long checkpointBytes, Site site) {

    /** This is about ten minutes of the peak load. journal/archive.md has the time that its replay takes. */
    private static final long CHECKPOINT_BYTES = 1L << 30;

    /** The place behind the storage, if that can be away and look empty, as a mount point does. */
    public interface Site {
        Site ALWAYS_THERE = new Site() {};

        default String name() {
            return "";
        }

        /**
         * Comes before each use of the storage, and throws if the place may be away.
         *
         * @param mayHaveBeenUsed asks the cluster whether it, or one that it was restored from, may have archived there
         */
        default void enter(BooleanSupplier mayHaveBeenUsed) {}
    }

    public ArchiveConfig {
        checkArgument(retention.toMinutes() >= 1, "The archive's retention must be at least 1m, not %s", retention);
    }

    public ArchiveConfig(MarkStore storage, Duration retention, long checkpointBytes) {
        this(storage, retention, checkpointBytes, Site.ALWAYS_THERE);
    }

    public ArchiveConfig(MarkStore storage, Duration retention, Site site) {
        this(storage, retention, CHECKPOINT_BYTES, site);
    }

    public ArchiveConfig(MarkStore storage, Duration retention) {
        this(storage, retention, CHECKPOINT_BYTES);
    }
}
