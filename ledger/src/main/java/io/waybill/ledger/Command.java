package io.waybill.ledger;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One atomic step. If the key is unseen and every condition holds, the edits and the key's record are stored together.
 *
 * @param claim the key to decide, or null for work whose conditions make a repeat harmless
 */
public record Command(@Nullable Claim claim, List<Condition> conditions, List<Edit> edits) {
    /** The most that a command's keys and values may add up to. */
    public static final int MAX_BYTES = 128 << 20;

    /** A UUIDv7 and what to record under it. The ledger does not interpret the fingerprint or the outcome. */
    public record Claim(UUID key, long fingerprint, byte[] outcome) {}
}
