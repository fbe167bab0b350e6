package io.waybill.server.security;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.catalog.Principal;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.credentials.Grants;
import io.waybill.server.credentials.Privilege;
import io.waybill.server.security.Grant.Level;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** Answers delegation's questions from the node's rules. */
record TableGrants(RuleBook rules, WarehouseId warehouse) implements Grants {
    @Override
    public CompletableFuture<Privilege> privilegeOf(
            Principal principal, TableIdentifier table, @Nullable String latestRules) {
        Scope scope = scopeOf(table);
        Function<Rules, Privilege> most = current -> {
            var _ = current.require(principal, Level.READ, scope);
            return current.allows(principal, Level.WRITE, scope)
                    ? Privilege.WRITE
                    : current.allows(principal, Level.APPEND, scope) ? Privilege.APPEND : Privilege.READ;
        };
        // To give less is to say no to writing, which takes current rules.
        boolean areCurrent = latestRules != null && rules.holds(latestRules);
        return rules.check(most)
                .thenCompose(held -> areCurrent || held == Privilege.WRITE
                        ? completedFuture(held)
                        : rules.current().thenApply(most));
    }

    @Override
    public CompletableFuture<?> confirm(Principal principal, TableIdentifier table, Privilege privilege) {
        Level level = switch (privilege) {
            case READ -> Level.READ;
            case APPEND -> Level.APPEND;
            case WRITE -> Level.WRITE;
        };
        return rules.check(current -> current.require(principal, level, scopeOf(table)));
    }

    @Override
    public CompletableFuture<List<String>> holdersFor(Principal principal) {
        return rules.check(current ->
                current.holdersFor(principal).stream().map(Rules.Holder::name).toList());
    }

    CompletableFuture<Predicate<TableIdentifier>> readableBy(Principal principal) {
        return rules.current().thenApply(current -> table -> current.allows(principal, Level.READ, scopeOf(table)));
    }

    private Scope scopeOf(TableIdentifier table) {
        return new Scope(warehouse, List.of(table.namespace().levels()), table.name());
    }
}
