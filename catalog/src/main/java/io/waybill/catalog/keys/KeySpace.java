package io.waybill.catalog.keys;

import com.google.common.hash.Hashing;
import io.waybill.catalog.Principal;
import io.waybill.catalog.legacy.MaskedKeys;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import java.nio.ByteBuffer;
import java.util.UUID;

/** Gives each principal keys of its own, so that none can read or occupy another's. */
public final class KeySpace {
    private static final long BELOW_TIME = 0xFFFF;

    /** No UUIDv7 has this bit, so no key that is sent, masked or not, is ever a hashed one. */
    private static final long HASHED = 0x8000;

    private KeySpace() {}

    /** Whether this node holds an outcome for a principal's key. */
    public static boolean isDecided(Ledger ledger, UUID key, Principal principal) {
        UUID masked = MaskedKeys.masked(key, principal);
        return ledger.record(stored(key, principal)) != null || (masked != null && ledger.record(masked) != null);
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
}
