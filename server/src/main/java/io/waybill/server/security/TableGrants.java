package io.waybill.server.security;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.catalog.Principal;
import io.waybill.server.credentials.Grants;
import io.waybill.server.security.Grant.Level;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;

/** Answers delegation's questions from the node's rules. */
record TableGrants(RuleBook rules) implements Grants {
    @Override
    public CompletableFuture<Boolean> mayWrite(Principal principal, TableIdentifier table) {
        Scope scope = scopeOf(table);
        Function<Rules, Boolean> writes = current -> {
            var _ = current.require(principal, Level.READ, scope);
            return current.allows(principal.name(), Level.WRITE, scope);
        };
        // To give a reader's access is to say no to writing, which takes current rules.
        return rules.check(writes)
                .thenCompose(
                        yes -> yes ? completedFuture(true) : rules.current().thenApply(writes));
    }

    @Override
    public CompletableFuture<?> confirm(Principal principal, TableIdentifier table, boolean writes) {
        return rules.check(current -> current.require(principal, writes ? Level.WRITE : Level.READ, scopeOf(table)));
    }

    CompletableFuture<Predicate<TableIdentifier>> readableBy(Principal principal) {
        return rules.current()
                .thenApply(current -> table -> current.allows(principal.name(), Level.READ, scopeOf(table)));
    }

    private static Scope scopeOf(TableIdentifier table) {
        return new Scope(List.of(table.namespace().levels()), table.name());
    }
}
