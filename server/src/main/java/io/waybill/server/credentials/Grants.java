package io.waybill.server.credentials;

import io.waybill.catalog.Principal;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.catalog.TableIdentifier;

/** What delegation needs to know of a principal's grants. Each call fails with a rejection if they fall short. */
public interface Grants {
    /** The most that a principal may do with a table, which it must be allowed to read. */
    CompletableFuture<Privilege> privilegeOf(Principal principal, TableIdentifier table);

    /** Succeeds only if no revocation of that access has returned. */
    CompletableFuture<?> confirm(Principal principal, TableIdentifier table, Privilege privilege);
}
