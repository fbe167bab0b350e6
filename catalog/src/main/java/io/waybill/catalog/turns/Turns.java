package io.waybill.catalog.turns;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Waits;
import io.waybill.catalog.loans.Borrower;
import io.waybill.catalog.names.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Keeps a strict writer from losing race after race. A writer that has lost one gets its tables to itself, from its
 * next load until its commit is queued or a bounded time has passed. Loads call {@link #beforeLoad} and commits call
 * {@link #pass}, each on its request's thread, which may block there.
 *
 * <p>{@link Claims} says who is owed a turn, and {@link Lines} who has one and who waits. A table gives one turn at a
 * time, and a load waits only if it is owed one. Turns are kept in this node's memory and serve only fairness, so one
 * that is lost or spoiled costs a retry.
 */
public final class Turns {
    private static final Duration SHORTEST = Duration.ofMillis(150);
    private static final Duration LONGEST_FIRST = Duration.ofSeconds(1);
    private static final Duration LONGEST = Duration.ofSeconds(5);

    /** A transaction's next load must reach this node, which alone knows that it lost. */
    private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(6);

    /** The longest that a load waits in a line that moves. Stock clients and load balancers time out later. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);

    private static final Duration FOR_EACH_FURTHER_TABLE = Duration.ofMillis(10);

    private final Platform platform;
    private final Borrower borrower;
    private final Lines lines;
    private final Claims claims;

    /** A commit's permission to go ahead. The next turn on its tables starts once it is closed. */
    public final class Pass implements AutoCloseable {
        private final List<TableIdentifier> tables;
        private List<TableIdentifier> entered;
        private final Writer writer;
        private boolean lost;

        private Pass(List<TableIdentifier> tables, List<TableIdentifier> entered, Writer writer) {
            this.tables = tables;
            this.entered = entered;
            this.writer = writer;
        }

        /** The commit is queued, so those that waited out its turn may queue behind it. */
        public void used() {
            for (TableIdentifier table : tables) {
                claims.finished(table, writer);
                lines.end(table, writer);
            }
        }

        /**
         * Notes that the commit lost a race, so that its writer is owed a turn. A turn that the writer has now goes on,
         * since it may be for another of its commits.
         */
        public void lost() {
            for (TableIdentifier table : tables) {
                claims.lost(table, writer, tables);
            }
            lost = true;
        }

        /** The commit is no longer in its tables' queues, so the next turn need not wait for it. */
        public void leave() {
            entered.forEach(lines::leave);
            entered = List.of();
        }

        /** A loan can stall or fail, so it is renewed only now, when no other commit waits for this one. */
        @Override
        public void close() {
            leave();
            if (lost && tables.size() > 1) {
                borrower.borrow(tables, LONGEST_BACKOFF);
            }
        }
    }

    public Turns(Borrower borrower, Platform platform) {
        this.platform = platform;
        this.borrower = borrower;
        this.lines = new Lines(platform);
        this.claims = new Claims(platform);
    }

    /**
     * Waits until a commit to these tables would spoil nobody's turn.
     *
     * @param doomed it is going to be refused, which spoils nothing
     */
    public Pass pass(List<TableIdentifier> tables, Writer writer, boolean doomed) {
        // A writer that comes back late was only slow, so its lapsed turn is forgiven, whether or not it now lands.
        for (TableIdentifier table : tables) {
            Claims.Claim claim = claims.of(table, writer.client());
            if (claim != null && claim.loser().covers(writer)) {
                lines.forgive(table, claim.pace().overrunBy(writer, platform.nanoTime(), LONGEST));
            }
        }
        List<TableIdentifier> entered = doomed ? List.of() : tables;
        lines.enter(entered, writer).join();
        return new Pass(tables, entered, writer);
    }

    /** Holds one load for each lost commit until its sender's turn. All other loads pass at once. */
    public void beforeLoad(TableIdentifier table, String client) {
        Claims.Claim claim = claims.of(table, client);
        if (claim != null && !lines.isHeldBy(table, client)) {
            List<TableIdentifier> tables = claim.justLanded() || claim.owed() == 0 ? List.of(table) : claim.tables();
            // Always in the same order, so that two transactions seldom wait for each other.
            List<TableIdentifier> owed = tables.stream()
                    .sorted(Comparator.comparing(Names::key, Arrays::compareUnsigned))
                    .filter(each -> claims.redeem(each, client))
                    .toList();
            Duration length = lengthFor(claim, tables.size());
            long deadline = requireNonNullElse(claim.deadline(), platform.nanoTime() + LONGEST_WAIT.toNanos());
            List<TableIdentifier> taken =
                    takeTogether(owed, new Lines.Wish(claim.loser(), length, claim.since()), deadline);
            if (Waits.abandoned().isDone()) {
                // Its client may only have timed it out, and be about to send it again.
                owed.forEach(each -> lines.giveUp(each, client));
                owed.forEach(each -> claims.refund(each, client, deadline));
            } else {
                lines.renew(taken, client, length, true).forEach(each -> claims.granted(each, client, length));
            }
        }
    }

    /**
     * Returns the tables that gave a turn. One turn may lapse during the wait for the next, so that a table's line does
     * not stall the others. It is then taken again, and those that are held meanwhile last twice as long each time.
     * A writer that is not reached in time keeps its place for its next loss.
     */
    private List<TableIdentifier> takeTogether(List<TableIdentifier> tables, Lines.Wish first, long deadline) {
        String client = first.holder().client();
        List<TableIdentifier> wanted = new ArrayList<>(tables);
        Lines.Wish wish = first;
        while (true) {
            for (TableIdentifier table : List.copyOf(wanted)) {
                long began = platform.nanoTime();
                if (began - deadline >= 0 || Waits.abandoned().isDone()) {
                    return wanted;
                }
                if (lines.isHeldBy(table, client) || take(table, wish, Duration.ofNanos(deadline - began))) {
                    borrower.keep(table, wish.length());
                } else if (platform.nanoTime() - began >= Lines.PATIENCE.toNanos()) {
                    return wanted;
                } else {
                    wanted.remove(table);
                }
            }
            Duration longer = Comparators.min(wish.length().multipliedBy(2), LONGEST);
            if (lines.renew(wanted, client, longer, false).size() == wanted.size()) {
                return wanted;
            }
            wish = new Lines.Wish(wish.holder(), longer, wish.since());
        }
    }

    /** A turn for a load whose sender has left would only stall the table. */
    private boolean take(TableIdentifier table, Lines.Wish wish, Duration longestWait) {
        CompletableFuture<Boolean> granted = lines.take(table, wish, longestWait);
        CompletableFuture.anyOf(granted, Waits.abandoned()).join();
        granted.complete(false);
        return granted.join();
    }

    /** A writer that never comes back stalls the table for its whole turn, so turns start short and grow for a slow writer. */
    private Duration lengthFor(Claims.Claim claim, int tables) {
        Duration forOne = Comparators.max(lines.typicalTurn().multipliedBy(3), SHORTEST);
        Duration first = Comparators.min(forOne.plus(FOR_EACH_FURTHER_TABLE.multipliedBy(tables - 1)), LONGEST_FIRST);
        return Comparators.min(Comparators.max(first, claim.pace().need().multipliedBy(2)), LONGEST);
    }
}
