package io.waybill.ledger.raft.archive;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.ledger.raft.MarkStore;
import java.time.Duration;

/**
 * Where the archive is, and how much it holds.
 *
 * @param retention how far back a restore can go
 * @param checkpointBytes how much shipped log goes between checkpoints, which bounds what a restore replays
 */
public record ArchiveConfig(MarkStore storage, Duration retention, long checkpointBytes) {

    /** This is about ten minutes of the peak load. journal/archive.md has the time that its replay takes. */
    private static final long CHECKPOINT_BYTES = 1L << 30;

    public ArchiveConfig {
        checkArgument(retention.toMinutes() >= 1, "The archive's retention must be at least 1m, not %s", retention);
    }

    public ArchiveConfig(MarkStore storage, Duration retention) {
        this(storage, retention, CHECKPOINT_BYTES);
    }
}
