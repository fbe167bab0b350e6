package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.Verdict;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Threads;
import io.waybill.server.security.Grant.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rules in the ledger. A node says yes from a copy up to a second old, and says no only from a current one.
 * Taking access away waits out that second, so every change holds on every node when its call returns.
 */
final class RuleBook {
    private static final Duration MAX_AGE = Duration.ofSeconds(1);
    private static final int MAX_TRIES = 100;
    private static final byte[] VERSION = rows('v').pack();

    private final Ledger ledger;
    private final Object committing = new Object();
    private final AtomicBoolean renewing = new AtomicBoolean();
    private volatile Copy copy = new Copy(new Rules(Map.of(), List.of()), null, System.nanoTime() - MAX_AGE.toNanos());

    private record Copy(Rules rules, byte @Nullable [] version, long currentAtNanos) {}

    RuleBook(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Applies a check, which says no by throwing a {@link Rejection}. */
    <T> CompletableFuture<T> check(Function<Rules, T> check) {
        Copy held = copy;
        long age = System.nanoTime() - held.currentAtNanos();
        if (age > MAX_AGE.toNanos() / 2 && renewing.compareAndSet(false, true)) {
            var _ = current().whenComplete((_, _) -> renewing.set(false));
        }
        try {
            return age < MAX_AGE.toNanos()
                    ? completedFuture(check.apply(held.rules()))
                    : current().thenApply(check);
        } catch (Rejection e) {
            return current().thenApply(check);
        }
    }

    CompletableFuture<Rules> current() {
        return renewed().thenApply(Copy::rules);
    }

    /** Creates a principal or replaces its secret. */
    void setSecret(String principal, HashCode secret) {
        byte[] row = new Packer().text(principal).raw(secret.asBytes()).pack();
        change(
                List.of(new Edit.Put(secretKey(principal), row)),
                rules -> rules.secrets().containsKey(principal));
    }

    /** Removes a principal and its grants. */
    void remove(String principal) {
        Packer grants = rows('g').text(principal);
        Edit allGrants = new Edit.DeleteRange(grants.pack(), grants.packEnd());
        change(List.of(new Edit.Delete(secretKey(principal)), allGrants), _ -> true);
    }

    /** Replaces what a principal holds on a scope. */
    void set(Grant grant) {
        Packer key = rows('g').text(grant.principal()).text(grant.scope().table());
        grant.scope().namespace().forEach(key::text);
        if (grant.level() == Level.NONE) {
            change(List.of(new Edit.Delete(key.pack())), _ -> true);
        } else {
            Edit put = new Edit.Put(key.pack(), grant.toJson().toString().getBytes(UTF_8));
            change(List.of(put), rules -> rules.allows(grant.principal(), Level.READ, grant.scope()));
        }
    }

    private void change(List<Edit> edits, Predicate<Rules> mayTakeAway) {
        if (commit(edits, mayTakeAway)) {
            Uninterruptibles.sleepUninterruptibly(MAX_AGE);
        }
    }

    /** Each change names the version before it, so that a delayed copy of a grant cannot undo a later revocation. */
    private boolean commit(List<Edit> edits, Predicate<Rules> mayTakeAway) {
        synchronized (committing) {
            for (int tries = 0; tries < MAX_TRIES; tries++) {
                Copy before = renewed().join();
                byte[] version = before.version();
                Condition same =
                        version == null ? new Condition.Absent(VERSION) : new Condition.StartsWith(VERSION, version);
                List<Edit> all = new ArrayList<>(edits);
                all.add(new Edit.Put(VERSION, UUID.randomUUID().toString().getBytes(UTF_8)));
                if (ledger.propose(new Command(null, List.of(same), all)).join() instanceof Verdict.Applied) {
                    return mayTakeAway.test(before.rules());
                }
            }
        }
        throw new UnavailableException("The grants keep changing");
    }

    private CompletableFuture<Copy> renewed() {
        long askedAt = System.nanoTime();
        return ledger.sync().thenApplyAsync(_ -> renew(askedAt), Threads.VIRTUAL);
    }

    private synchronized Copy renew(long currentAtNanos) {
        if (currentAtNanos - copy.currentAtNanos() > 0) {
            copy = ledger.read(rows -> {
                byte[] version = rows.get(VERSION);
                return new Copy(
                        Arrays.equals(version, copy.version()) ? copy.rules() : read(rows), version, currentAtNanos);
            });
        }
        return copy;
    }

    private static Rules read(Rows rows) {
        Map<String, HashCode> secrets = new TreeMap<>();
        rows.scan(rows('p').pack(), rows('p').packEnd(), (_, row) -> {
            Unpacker in = new Unpacker(row);
            secrets.put(in.text(), HashCode.fromBytes(in.rest()));
            return true;
        });
        List<Grant> grants = new ArrayList<>();
        rows.scan(
                rows('g').pack(),
                rows('g').packEnd(),
                (_, row) -> grants.add(JsonUtil.parse(new String(row, UTF_8), Grant::parse)));
        return new Rules(secrets, grants);
    }

    private static byte[] secretKey(String principal) {
        return rows('p').text(principal).pack();
    }

    private static Packer rows(char kind) {
        return new Packer().tag('A').tag(kind);
    }
}
