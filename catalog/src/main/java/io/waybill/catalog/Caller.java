package io.waybill.catalog;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request, and how it is to be treated.
 *
 * @param principal the authenticated name, or empty on an open cluster; each principal has keys of its own
 * @param client identifies the sender for turns
 * @param key the {@code Idempotency-Key} as it was sent
 * @param spareKey minted by the receiving node, so that re-driving a request without a key is safe
 * @param rebase the {@code Waybill-Rebase} header
 * @param confined whether the files that it names must lie in the table's own territory
 * @param denial why its grants forbid the change; the refusal is recorded unless the key is already decided
 */
public record Caller(
        String principal,
        String client,
        @Nullable String key,
        UUID spareKey,
        @Nullable Boolean rebase,
        boolean confined,
        @Nullable String denial) {

    public Caller(String principal, String client, @Nullable String key, UUID spareKey, @Nullable Boolean rebase) {
        this(principal, client, key, spareKey, rebase, false, null);
    }

    public Caller confine() {
        return new Caller(principal, client, key, spareKey, rebase, true, denial);
    }

    public Caller deny(String reason) {
        return new Caller(principal, client, key, spareKey, rebase, confined, reason);
    }
}
