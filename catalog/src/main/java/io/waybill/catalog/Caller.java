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
 */
public record Caller(
        String principal,
        String client,
        @Nullable String key,
        UUID spareKey,
        @Nullable Boolean rebase) {}
