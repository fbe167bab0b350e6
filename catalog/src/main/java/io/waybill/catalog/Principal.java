package io.waybill.catalog;

import java.util.List;

/**
 * Who a caller has proved to be.
 *
 * @param name what grants and the audit log call it; empty on an open cluster
 * @param id what owns its keys and writer names. It outlasts a new secret, and does not pass to the next principal of
 *     the same name. It is the name itself for the admin, for a provider's principals, and for those that were added
 *     before principals had ids
 * @param secretMark stands for the secret that bought its token; 0 unless the ledger holds that secret
 * @param claimedGroups the groups that a provider's token puts it in. Only the node that received the token knows them
 */
public record Principal(String name, String id, long secretMark, List<String> claimedGroups) {
    public static final Principal ANONYMOUS = named("");

    public Principal(String name, String id, long secretMark) {
        this(name, id, secretMark, List.of());
    }

    /** One that has no identity other than its name. */
    public static Principal named(String name) {
        return new Principal(name, name, 0);
    }

    public boolean isAnonymous() {
        return name.isEmpty();
    }
}
