package io.waybill.catalog.loans;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.memory.Effort;
import io.waybill.tables.memory.SharedCaches;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * The side of a loan that prepares transactions. It asks each table's {@link Lender} to relay the table's requests here
 * for a while, so that a transaction queues with its tables' other commits and does not race them. The request that
 * needs a loan asks for it on its own thread.
 *
 * <p>Only one node borrows, so no two wait for each other's tables. A loan ends when its time is up, with no message.
 * It serves only speed: if the two sides disagree, both prepare commits and the loser tries again.
 */
public final class Borrower {
    private static final Caller NOBODY = new Caller("", "", null, new UUID(0, 0), null);

    private final Ledger ledger;
    private final Platform platform;
    private final Function<Request, Reply> toOwner;
    private final Deadlines borrowed;
    private final Multiset<TableIdentifier> asking = ConcurrentHashMultiset.create();

    public Borrower(Ledger ledger, Platform platform, Function<Request, Reply> toOwner, SharedCaches caches) {
        this.ledger = ledger;
        this.platform = platform;
        this.toOwner = toOwner;
        this.borrowed = new Deadlines(platform, caches, "borrowed tables");
    }

    /** Returns once the tables' requests come here, as they then will for at least this long. */
    public void borrow(List<TableIdentifier> tables, Duration time) {
        borrow(tables, time, NOBODY);
    }

    /** The same for a transaction. Its tables' owners see only its loads, and learn from this whose those were. */
    public void borrow(List<TableIdentifier> tables, Duration time, Caller caller) {
        boolean anyNew = !tables.stream().allMatch(this::holds);
        List<TableIdentifier> due =
                tables.stream().filter(table -> !borrowed.outlasts(table, time)).toList();
        // For twice the time, so that most transactions on a busy table need not ask.
        if (!due.isEmpty()) {
            Effort.waiting(() -> {
                new Parallel(platform).forEach(due, table -> ask(table, time.multipliedBy(2), caller));
                return due;
            });
        }
        if (anyNew) {
            Parallel.await(ledger.sync());
        }
    }

    /** Keeps a table for this long, if it is here on loan. */
    public void keep(TableIdentifier table, Duration time) {
        if (holds(table)) {
            borrow(List.of(table), time);
        }
    }

    public boolean holds(TableIdentifier table) {
        return borrowed.outlasts(table, Duration.ZERO);
    }

    /** Whether a request for a loan that has reached this node may be its own. */
    public boolean isAskingFor(TableIdentifier table) {
        return asking.contains(table);
    }

    /** A message that is lost costs only conflicts, so the reply is ignored. */
    private void ask(TableIdentifier table, Duration length, Caller caller) {
        long end = platform.nanoTime() + length.toNanos();
        byte[] body = new Packer().number(length.toNanos()).pack();
        asking.add(table);
        try {
            var _ = toOwner.apply(
                    new Request(Operation.BORROW, table.namespace(), table.name(), Map.of(), body, caller));
        } finally {
            asking.remove(table);
        }
        borrowed.extend(table, end);
    }
}
