package io.waybill.catalog;

import io.waybill.ledger.Ledger;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;

/**
 * A drill runs beside the cluster that holds the warehouse, and knows none of that one's later commits or keys. So it answers
 * every new change with "cannot tell": it must not apply it, nor say that it can never land, which would make the sender delete
 * files that may be live.
 */
public final class Drills {
    private Drills() {}

    /** Accepting a table only decides what the drill itself may serve. */
    static boolean bar(Operation change, Ledger ledger) {
        return change != Operation.ACCEPT_TABLE && ledger.isDrill();
    }

    /**
     * Whether clients must not delete a table's files. Those that a drill knows are the live cluster's.
     *
     * @param otherwise the answer in any other cluster
     */
    public static boolean forbidDeletion(Ledger ledger, boolean otherwise) {
        return otherwise || ledger.isDrill();
    }

    public static Refusal refusal() {
        return new Refusal(
                Problem.CANNOT_TELL,
                "This cluster is a drill, and takes no changes. Send them to the cluster that holds the warehouse, which may"
                        + " have applied this one, or run `waybill cluster take-over` here");
    }
}
