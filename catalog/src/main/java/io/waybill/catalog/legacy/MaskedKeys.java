package io.waybill.catalog.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.waybill.catalog.Principal;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Release 0.1.0 stored a principal's key masked with a hash of its name. */
public final class MaskedKeys {
    private MaskedKeys() {}

    /** Where a principal's key was recorded if it was decided before principals had ids, or before there were any. */
    public static List<UUID> former(UUID key, Principal principal) {
        UUID masked = masked(key, principal);
        return masked == null ? List.of(key) : List.of(masked, key);
    }

    /** Where the key was recorded before principals had ids, or null if the principal is newer than that. */
    public static @Nullable UUID masked(UUID key, Principal principal) {
        if (principal.isAnonymous() || !principal.id().equals(principal.name())) {
            return null;
        }
        long mask = Hashing.sha256().hashString(principal.name(), UTF_8).asLong() >>> 2;
        return new UUID(key.getMostSignificantBits(), key.getLeastSignificantBits() ^ mask);
    }
}
