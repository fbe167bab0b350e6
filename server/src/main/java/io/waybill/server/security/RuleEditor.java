package io.waybill.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Principal;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Ticket;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.protocol.Keys;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Rejection;
import io.waybill.server.security.Grant.Level;
import io.waybill.server.security.RuleRows.Account;
import io.waybill.server.security.RuleRows.Former;
import io.waybill.tables.files.Parallel;
import java.util.List;
import java.util.function.Function;

/**
 * Changes the rules. A change applies only while its author still may make it. One that takes access away then waits
 * until no node can have an older copy, so every change holds on every node when its call returns.
 */
record RuleEditor(Ledger ledger, RuleBook rules, long roomForGrants) {
    private static final int MAX_TRIES = 100;

    RuleEditor(Ledger ledger, RuleBook rules) {
        this(ledger, rules, Runtime.getRuntime().maxMemory() / 16);
    }

    private enum Effect {
        GIVES,
        /** An old copy would still hold the principal to its tables' directories, with no "no" that renews it. */
        UNCONFINES,
        TAKES_AWAY
    }

    void add(Principal author, String name, HashCode secret) {
        change(author, Scope.CATALOG, transaction -> {
            checkArgument(
                    !name.equals(Rules.ADMIN) && !transaction.exists(Account.key(name)),
                    "There already is a principal '%s'",
                    name);
            rules.revocations().countEarlier(transaction, Account.key(name));
            rules.revocations()
                    .countEarlier(transaction, RuleRows.grantsOf(name).pack());
            String id = name + "#" + Long.toHexString(Platform.system().random().nextLong());
            transaction.edit(List.of(new Account(name, id, secret).put(), RuleRows.deleteGrantsOf(name)));
            return Effect.GIVES;
        });
    }

    void rotate(Principal author, String name, HashCode secret) {
        change(author, Scope.CATALOG, transaction -> {
            checkArgument(!name.startsWith(Oidc.PREFIX), "The OIDC provider's principals have no secret here");
            transaction.edit(List.of(new Account(name, find(transaction, name).id(), secret).put()));
            return takeAway(transaction, Account.key(name));
        });
    }

    /** Removes a principal and its grants. */
    void remove(Principal author, String name) {
        change(author, Scope.CATALOG, transaction -> {
            // A provider's principal is here only by its grants, and a typing mistake would look like a removal.
            checkArgument(
                    !name.startsWith(Oidc.PREFIX) || hasGrants(name), "There is no principal '%s' with a grant", name);
            remember(transaction, find(transaction, name));
            transaction.edit(RuleRows.removal(name));
            return takeAway(transaction, RuleRows.grantsOf(name).pack());
        });
    }

    /** Replaces what a principal holds on a scope. */
    void set(Principal author, Grant grant) {
        change(author, grant.scope(), transaction -> {
            Principal holder = find(transaction, grant.principal());
            byte[] key = RuleRows.key(grant);
            if (grant.level() != Level.NONE) {
                byte[] row = transaction.get(key);
                Grant held = row == null ? null : RuleRows.grant(row);
                if (held == null) {
                    requireRoom(author, grant);
                    countEarlierRevocations(transaction, grant);
                } else {
                    Revocations.levelsAbove(held.level(), grant)
                            .forEach(level -> rules.revocations().countEarlier(transaction, level));
                }
                transaction.edit(List.of(RuleRows.put(grant)));
                if (grant.level() == Level.ADMIN && grant.scope().equals(Scope.CATALOG)) {
                    return Effect.UNCONFINES;
                }
                if (held == null || grant.level().includes(held.level())) {
                    return Effect.GIVES;
                }
                Revocations.levelsAbove(grant.level(), held)
                        .forEach(level -> rules.revocations().note(transaction, level));
                return Effect.TAKES_AWAY;
            }
            // Otherwise a typing mistake would look like a revocation.
            checkArgument(
                    transaction.exists(key), "Principal '%s' has no grant on exactly %s", holder.name(), grant.scope());
            transaction.delete(key);
            remember(transaction, holder);
            return takeAway(transaction, key);
        });
    }

    /** A provider's principal is made by its first grant. */
    private void countEarlierRevocations(Transaction transaction, Grant grant) {
        Revocations.subjectsOf(grant).forEach(subject -> rules.revocations().countEarlier(transaction, subject));
        if (grant.principal().startsWith(Oidc.PREFIX) && !hasGrants(grant.principal())) {
            rules.revocations()
                    .countEarlier(
                            transaction, RuleRows.grantsOf(grant.principal()).pack());
        }
    }

    /** Sets no condition. */
    private boolean hasGrants(String name) {
        return new Transaction(ledger.rows()).hasRowsUnder(RuleRows.grantsOf(name));
    }

    private Effect takeAway(Transaction transaction, byte[] subject) {
        rules.revocations().note(transaction, subject);
        return Effect.TAKES_AWAY;
    }

    /** Every node holds all grants in memory, which the admin of one table must not be able to fill. */
    private void requireRoom(Principal author, Grant grant) {
        Rules current = rules.current().join();
        if (current.weight() + Rules.weightOf(grant) > roomForGrants
                && !current.allows(author.name(), Level.ADMIN, Scope.CATALOG)) {
            throw new Rejection(
                    Problem.TOO_LARGE,
                    "The grants fill a sixteenth of the node's heap, so only an admin of the whole catalog may add one");
        }
    }

    /**
     * What gives access depends on the last revocation, so that a delayed copy cannot undo a later one. A revocation
     * depends on nothing that its target can keep changing. The key makes each change apply once.
     */
    private void change(Principal author, Scope scope, Function<Transaction, Effect> edit) {
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            var basis = rules.current().join().require(author, Level.ADMIN, scope);
            Ticket ticket = new Ticket(Keys.mint(ledger.now(), Platform.system().random()), 0, basis);
            Transaction transaction = ticket.begin(ledger.rows());
            Effect effect = edit.apply(transaction);
            byte[] version = RuleRows.newVersion();
            transaction.put(RuleRows.VERSION, version);
            if (effect != Effect.TAKES_AWAY) {
                var _ = transaction.get(RuleRows.LAST_REVOCATION);
            } else {
                transaction.put(RuleRows.LAST_REVOCATION, version);
            }
            if (applies(ticket, transaction)) {
                if (effect != Effect.GIVES) {
                    Uninterruptibles.sleepUninterruptibly(RuleBook.MAX_AGE);
                }
                if (effect == Effect.TAKES_AWAY) {
                    Parallel.await(ledger.archived());
                }
                return;
            }
        }
        throw new UnavailableException("The grants keep changing");
    }

    /** A copy of a stale command may still be on its way, and could apply later unless its key is used up. */
    private boolean applies(Ticket ticket, Transaction transaction) {
        Verdict verdict = ledger.propose(transaction.command(ticket.claim(Outcome.done())))
                .join();
        if (verdict instanceof Verdict.Stale) {
            Transaction nothing = new Transaction(ledger.rows());
            verdict = ledger.propose(nothing.command(new Ticket(ticket.key(), 1).claim(Outcome.done())))
                    .join();
        } else if (verdict instanceof Verdict.Applied) {
            return true;
        }
        return verdict instanceof Verdict.Duplicate(var first) && first.fingerprint() == ticket.fingerprint();
    }

    private static Principal find(Transaction transaction, String name) {
        if (name.startsWith(Oidc.PREFIX)) {
            return Principal.named(name);
        }
        byte[] row = transaction.get(Account.key(name));
        if (row == null) {
            throw new IllegalArgumentException(
                    "There is no principal '%s' to change. A name from the OIDC provider starts with '%s'"
                            .formatted(name, Oidc.PREFIX));
        }
        return Account.read(row).principal();
    }

    /** So that an admin can still find its keys. */
    private void remember(Transaction transaction, Principal principal) {
        transaction.edit(new Former(principal, ledger.now()).record(ledger.rows()));
    }
}
