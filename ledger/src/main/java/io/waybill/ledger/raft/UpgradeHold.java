package io.waybill.ledger.raft;

import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Holds deletions back for the backup that was saved before an upgrade, since releases up to 0.2.0 recorded no
 * hold.
 */
final class UpgradeHold {
    /** How long before the node stopped that backup may have been saved. */
    private static final Duration MARGIN = Duration.ofHours(1);

    private final OwedTime heldFrom;

    UpgradeHold(Path directory) {
        this.heldFrom = new OwedTime(directory, "upgraded");
    }

    /** Call it before the store loses its earlier format. */
    void owe(long storeMillis) {
        heldFrom.owe(Math.max(0, storeMillis - MARGIN.toMillis()));
    }

    boolean isOwed() {
        return heldFrom.isOwed();
    }

    /** One thread calls this, until the log has taken the hold. */
    void recordIfOwed(long nowMillis, Function<Command, CompletableFuture<?>> propose) {
        heldFrom.recordIfOwed(from -> propose.apply(BackupHolds.since(from, nowMillis)));
    }
}
