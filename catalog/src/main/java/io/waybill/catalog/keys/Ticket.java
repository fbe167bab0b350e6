package io.waybill.catalog.keys;

import io.waybill.catalog.events.Event.Name;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.protocol.Keys;
import io.waybill.protocol.Problem;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The key under which a request is decided, and what goes with it. {@link Decider} issues one for each sending. Every
 * try at the request begins its {@link Transaction} here and proposes this key's claim, so at most one try applies, and
 * only while the rules that allowed the request still hold.
 *
 * @param fingerprint tells its repeats from other uses of the key
 * @param basis the access rules that allowed it
 * @param principal whom its events name
 * @param intent its sender's words for it, by which the key's other holders tell a rebuild from another change
 * @param isSpare whether the key is this sending's alone, so that nothing ties it to the request's other sendings
 * @param subject the table that the record of its refusal names
 */
public record Ticket(
        UUID key,
        long fingerprint,
        List<? extends Condition> basis,
        String principal,
        @Nullable String intent,
        boolean isSpare,
        Supplier<@Nullable Name> subject) {
    private static final int MAX_INTENT_LENGTH = 512;

    public Ticket(UUID key, long fingerprint, List<Condition.StartsWith> basis) {
        this(key, fingerprint, basis, "", null, false, () -> null);
    }

    public Ticket(UUID key, long fingerprint) {
        this(key, fingerprint, List.of());
    }

    /** This ticket with the sender's intent, unless that is too long to keep in a key record. */
    public Ticket withIntent(@Nullable String sent) {
        return sent == null || sent.length() > MAX_INTENT_LENGTH
                ? this
                : new Ticket(key, fingerprint, basis, principal, sent, isSpare, subject);
    }

    /** Starts one try at the request, which applies only while it is still allowed. */
    public Transaction begin(Rows rows) {
        Transaction transaction = new Transaction(rows, principal);
        basis.forEach(transaction::require);
        return transaction;
    }

    /**
     * Throws if the rules that allowed the request no longer hold, since no further try could apply. Call it after a
     * stale try, when this node's rows are new enough to tell.
     */
    public void requireBasis(Rows rows) {
        if (!basis.stream().allMatch(rule -> rule.holds(rows))) {
            throw new AccessChangedException();
        }
    }

    public Command.Claim claim(Outcome outcome) {
        Outcome recorded = outcome instanceof Outcome.Refused refused ? refused.about(subject.get()) : outcome;
        return new Command.Claim(key, fingerprint, recorded.pack());
    }

    /** What the log's verdict means for the request, or null if it has to be tried again. */
    public @Nullable Decision read(Verdict verdict, Decision ifApplied) {
        return switch (verdict) {
            case Verdict.Applied _ -> ifApplied;
            case Verdict.Stale _ -> null;
            case Verdict.Duplicate(KeyRecord original) -> replay(original);
            case Verdict.Expired _ -> Decision.fresh(expired());
        };
    }

    Decision replay(KeyRecord record) {
        Outcome outcome = Outcome.read(record.outcome());
        if (record.fingerprint() == fingerprint) {
            return Decision.replay(outcome);
        }
        String message = "The Idempotency-Key was already used for a different request";
        return new Decision(new Outcome.Refused(Problem.KEY_REUSED, message, null), false, List.of(), outcome);
    }

    Outcome expired() {
        String message =
                "The Idempotency-Key from %s has expired. The request was not applied now, but may have been before"
                        .formatted(Instant.ofEpochMilli(Keys.mintedAtMillis(key)));
        return new Outcome.Refused(Problem.KEY_EXPIRED, message, null);
    }
}
