package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.waybill.catalog.Principal;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Threads;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A node's copy of the rules. It says yes from a copy up to a second old, and says no only from a current one. */
final class RuleBook {
    static final Duration MAX_AGE = Duration.ofSeconds(1);

    private static final Duration WAIT_FOR_MAJORITY = Duration.ofSeconds(1);

    private static final Duration MAX_TIME_ALONE = Duration.ofHours(1);

    /** What a node goes by while it has not lately caught up with a majority. */
    static final Rules ONLY_ADMIN = new Rules(List.of(), List.of(), List.of());

    private final Ledger ledger;
    private final Revocations revocations;
    private final AtomicBoolean renewing = new AtomicBoolean();
    private volatile Copy copy = new Copy(ONLY_ADMIN, null, System.nanoTime() - MAX_AGE.toNanos());
    private volatile long caughtUpAtNanos = System.nanoTime() - MAX_TIME_ALONE.toNanos();

    private volatile FormatLevel format = FormatLevel.OLDEST_SERVED;

    private record Copy(Rules rules, byte @Nullable [] version, long currentAtNanos) {}

    RuleBook(Ledger ledger, MarkStore notices) {
        this.ledger = ledger;
        this.revocations = new Revocations(ledger, notices);
    }

    /** As of the copy. */
    FormatLevel format() {
        return format;
    }

    /** The copy, however old, for what allows nothing. */
    Rules held() {
        return copy.rules();
    }

    Revocations revocations() {
        return revocations;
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

    /** The version of the rules in this node's rows. It may block. */
    String storedVersion() {
        return textOf(ledger.rows().get(RuleRows.VERSION));
    }

    /** Whether the copy has this version. No later check then sees an older one. */
    boolean holds(String version) {
        return textOf(copy.version()).equals(version);
    }

    private static String textOf(byte @Nullable [] version) {
        return version == null ? "" : new String(version, UTF_8);
    }

    /** Notes that the node's rows hold every change up to now. */
    void caughtUp() {
        caughtUpAtNanos = System.nanoTime();
    }

    /**
     * For what must work without a majority: if none answers soon, the rules that this node lately knew may say yes. Those
     * on its disk at a start may be of any age, so then only the admin, whose secret is a setting, gets in.
     */
    <T> CompletableFuture<T> checkEvenAlone(Function<Rules, T> check) {
        return checkEvenAlone(check, _ -> false);
    }

    /**
     * The same, unless storage shows that a principal has lost something since. If storage is silent too, only a node that
     * is in touch with a leader, and so is sent every revocation, admits anyone but the admin.
     */
    <T> CompletableFuture<T> checkEvenAlone(Principal principal, BooleanSupplier hasLeader, Function<Rules, T> check) {
        return checkEvenAlone(
                check,
                known -> !principal.name().equals(Rules.ADMIN)
                        && revocations.hasMissedOne(principal, known, !hasLeader.getAsBoolean()));
    }

    private <T> CompletableFuture<T> checkEvenAlone(Function<Rules, T> check, Predicate<Rules> isOutdated) {
        return check(check)
                .orTimeout(WAIT_FOR_MAJORITY.toMillis(), MILLISECONDS)
                .exceptionallyComposeAsync(
                        failure -> Rejection.in(failure) != null
                                ? CompletableFuture.failedFuture(failure)
                                : checkLastKnown(check, isOutdated),
                        Threads.VIRTUAL);
    }

    CompletableFuture<Rules> current() {
        long askedAt = System.nanoTime();
        return ledger.sync()
                .thenComposeAsync(_ -> revocations.repeat(), Threads.VIRTUAL)
                .thenApplyAsync(_ -> renew(askedAt), Threads.VIRTUAL);
    }

    private <T> CompletableFuture<T> checkLastKnown(Function<Rules, T> check, Predicate<Rules> isOutdated) {
        boolean recent = System.nanoTime() - caughtUpAtNanos < MAX_TIME_ALONE.toNanos() && revocations.areRepeated();
        boolean trusted = recent && !isOutdated.test(read(copy.currentAtNanos()));
        try {
            // Read again, since a revocation that has arrived meanwhile no longer counts as missed.
            return completedFuture(check.apply(trusted ? read(copy.currentAtNanos()) : ONLY_ADMIN));
        } catch (Rejection e) {
            return current().thenApply(check);
        }
    }

    private synchronized Rules renew(long currentAtNanos) {
        return currentAtNanos - copy.currentAtNanos() > 0 ? read(currentAtNanos) : copy.rules();
    }

    private synchronized Rules read(long currentAtNanos) {
        copy = ledger.read(rows -> {
            format = FormatLevel.inForce(rows);
            byte[] version = rows.get(RuleRows.VERSION);
            Rules rules = Arrays.equals(version, copy.version()) ? copy.rules() : RuleRows.read(rows);
            return new Copy(rules, version, currentAtNanos);
        });
        return copy.rules();
    }
}
