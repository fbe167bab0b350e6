package io.waybill.server.credentials;

import io.waybill.catalog.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** What delegation needs to know of a principal's grants. Each call fails with a rejection if they fall short. */
public interface Grants {
    /** A header that a table's owner adds to a load that wants access: the version of the rules after its read index. */
    String RULES = "Waybill-Rules";

    /**
     * The most that a principal may do with a table, which it must be allowed to read.
     *
     * @param latestRules the {@link #RULES} of this request's own load, which spare this node a read index
     */
    CompletableFuture<Privilege> privilegeOf(Principal principal, TableIdentifier table, @Nullable String latestRules);

    /** The names whose grants count for a principal: its own and its groups'. */
    CompletableFuture<List<String>> holdersFor(Principal principal);

    /** Succeeds only if no revocation of that access has returned. */
    CompletableFuture<?> confirm(Principal principal, TableIdentifier table, Privilege privilege);
}
