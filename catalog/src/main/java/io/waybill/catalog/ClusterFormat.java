package io.waybill.catalog;

import static io.waybill.ledger.FormatLevel.numberIn;

import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.tables.files.Parallel;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of the formats that every node writes, to the ledger and to its peers. It rises only when all members run
 * a release that knows a newer one. So a release that adds a format goes on writing the old one until {@link #inForce}
 * says otherwise, and nodes can be upgraded one at a time.
 */
public final class ClusterFormat {
    public static final long NEWEST = FormatLevel.NEWEST.number();

    private static final Logger LOG = LoggerFactory.getLogger(ClusterFormat.class);
    private static final byte[] IN_FORCE = FormatLevel.key();

    private final Ledger ledger;
    private final String self;
    private final long newest;
    private final AtomicLong logged = new AtomicLong();

    public ClusterFormat(Ledger ledger, String self, long newest) {
        this.ledger = ledger;
        this.self = self;
        this.newest = newest;
    }

    /** The format never falls, so rows that are out of date can only say too little. */
    public static long inForce(Rows rows) {
        return numberIn(rows.get(IN_FORCE));
    }

    /** The answer becomes a condition of the transaction. */
    public static long inForce(Transaction transaction) {
        return numberIn(transaction.get(IN_FORCE));
    }

    /** Whether format 2 or a later one is in force, so that no member runs a release up to 6335daf. */
    public static boolean isPastFirst(Rows rows) {
        return inForce(rows) > 1;
    }

    /** Holds until the format first rises. */
    public static Condition isFirst() {
        return new Condition.Absent(IN_FORCE);
    }

    /** Why this node must not serve, or null if it may. */
    public @Nullable String problem() {
        long current = inForce(ledger.rows());
        return current <= newest
                ? null
                : "The cluster writes format %d, but this release knows only up to %d. Install a newer release"
                        .formatted(current, newest);
    }

    /**
     * Leaves the first format, which records no events, if all members are known to be past it. A new cluster does so before
     * it serves, since negotiating takes time, and waits for any founder that has gone down.
     */
    public CompletableFuture<?> leaveFirst(Set<String> members, Set<String> pastFirst) {
        if (isPastFirst(ledger.rows()) || members.isEmpty() || !pastFirst.containsAll(members)) {
            return CompletableFuture.completedFuture(null);
        }
        Edit second = new Edit.Put(IN_FORCE, new Packer().number(2).pack());
        return ledger.propose(new Command(null, List.of(isFirst()), List.of(second)));
    }

    /** Records what this node knows, and raises the format to the newest that all of these members know. */
    public void negotiate(Set<String> members) {
        long current = inForce(ledger.rows());
        if (logged.getAndSet(current) != current) {
            LOG.info("The cluster writes format {}", current);
        }

        Transaction transaction = new Transaction(ledger.rows());
        long shared = members.stream()
                .mapToLong(id -> numberIn(transaction.get(knownBy(id))))
                .reduce(newest, Math::min);
        if (numberIn(transaction.get(knownBy(self))) != newest) {
            transaction.put(knownBy(self), new Packer().number(newest).pack());
        } else if (shared > numberIn(transaction.get(IN_FORCE))) {
            transaction.put(IN_FORCE, new Packer().number(shared).pack());
        } else {
            return;
        }
        Parallel.await(ledger.propose(transaction.command(null)));
    }

    private static byte[] knownBy(String member) {
        return KeyTag.FORMAT.key().text(member).pack();
    }
}
