package io.waybill.catalog;

import static io.waybill.ledger.FormatLevel.numberIn;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.legacy.KeylessFences;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the {@link FormatLevel} in force to the newest that all members know, so that nodes can be upgraded one at a time.
 * Each member records what it knows before it serves. So once all of a new or upgraded cluster serve, the level has risen.
 */
public final class ClusterFormat {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterFormat.class);

    private final Ledger ledger;
    private final String self;
    private final long newest;
    private final AtomicLong logged = new AtomicLong();
    private volatile boolean hasNegotiated;

    public ClusterFormat(Ledger ledger, String self) {
        this(ledger, self, FormatLevel.NEWEST.number());
    }

    ClusterFormat(Ledger ledger, String self, long newest) {
        this.ledger = ledger;
        this.self = self;
        this.newest = newest;
    }

    /** Why this node must not serve, or null if it may. */
    public @Nullable String problem() {
        long current = numberIn(ledger.rows().get(FormatLevel.key()));
        return current <= newest
                ? null
                : "The cluster writes format %d, but this release knows only up to %d. Install a newer release"
                        .formatted(current, newest);
    }

    /** Completes at once after the first negotiation, so that a node which serves does not wait for the log again. */
    public CompletableFuture<Void> negotiateOnce(Set<String> members) {
        return hasNegotiated ? completedFuture(null) : negotiate(members);
    }

    /**
     * Records what this node knows, and raises the format to the newest that all of these members know. A member that
     * knows less than {@link FormatLevel#OLDEST_SERVED} is not waited for: it cannot talk to this node, and halts.
     */
    public CompletableFuture<Void> negotiate(Set<String> members) {
        Transaction transaction = new Transaction(ledger.rows());
        long current = numberIn(transaction.get(FormatLevel.key()));
        long known = members.stream()
                .mapToLong(id -> id.equals(self) ? newest : numberIn(transaction.get(knownBy(id))))
                .min()
                .orElse(current);
        long shared = Math.clamp(known, FormatLevel.OLDEST_SERVED.number(), newest);
        if (shared <= current && numberIn(transaction.get(knownBy(self))) == newest) {
            if (logged.getAndSet(current) != current) {
                LOG.info("The cluster writes format {}", current);
            }
            hasNegotiated = true;
            return completedFuture(null);
        }
        transaction.put(knownBy(self), new Packer().number(newest).pack());
        if (shared > current) {
            transaction.put(FormatLevel.key(), new Packer().number(shared).pack());
            KeylessFences.delete(transaction);
        }
        return ledger.propose(transaction.command(null)).thenCompose(_ -> negotiate(members));
    }

    private static byte[] knownBy(String member) {
        return KeyTag.FORMAT.key().text(member).pack();
    }
}
