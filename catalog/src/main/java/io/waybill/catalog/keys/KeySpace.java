package io.waybill.catalog.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.waybill.catalog.Principal;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gives each principal keys of its own, so that none can read or occupy another's. */
public final class KeySpace {
    private static final long BELOW_TIME = 0xFFFF;

    /** No UUIDv7 has this bit, so no key that is sent, masked or not, is ever a hashed one. */
    private static final long HASHED = 0x8000;

    private KeySpace() {}

    /** Whether this node holds an outcome for a principal's key. */
    public static boolean isDecided(Ledger ledger, UUID key, Principal principal) {
        UUID masked = masked(key, principal);
        return ledger.record(stored(key, principal)) != null || (masked != null && ledger.record(masked) != null);
    }

    /** Where a principal's key was recorded if it was decided before principals had ids, or before there were any. */
    static List<UUID> former(UUID key, Principal principal) {
        UUID masked = masked(key, principal);
        return masked == null ? List.of(key) : List.of(masked, key);
    }

    /** The key in the ledger. It keeps its time, by which it expires, and the rest is a one-way hash. */
    static UUID stored(UUID key, Principal principal) {
        if (principal.isAnonymous()) {
            return key;
        }
        return hashed(key, new Packer().text(principal.id()));
    }

    /** Where it is recorded which principal first sent a request under a key. No principal's id is empty. */
    static UUID ofRequest(UUID key, Fingerprint request) {
        return hashed(key, new Packer().text("").fixed(request.high()).fixed(request.low()));
    }

    /** Where it is recorded that a key is among the {@link OpenedKeys}. */
    static UUID ofOpening(UUID key) {
        return hashed(key, new Packer().text(""));
    }

    private static UUID hashed(UUID key, Packer owner) {
        byte[] owned = new Packer()
                .fixed(key.getMostSignificantBits())
                .fixed(key.getLeastSignificantBits())
                .raw(owner.pack())
                .pack();
        ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashBytes(owned).asBytes());
        return new UUID(
                (key.getMostSignificantBits() & ~BELOW_TIME) | HASHED | (hash.getLong() & BELOW_TIME), hash.getLong());
    }

    /** Where the key was recorded before principals had ids, or null if the principal is newer than that. */
    static @Nullable UUID masked(UUID key, Principal principal) {
        if (principal.isAnonymous() || !principal.id().equals(principal.name())) {
            return null;
        }
        long mask = Hashing.sha256().hashString(principal.name(), UTF_8).asLong() >>> 2;
        return new UUID(key.getMostSignificantBits(), key.getLeastSignificantBits() ^ mask);
    }
}
