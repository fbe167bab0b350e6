package io.waybill.server;

import io.waybill.ledger.Ledger;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.RaftLedger;
import java.time.InstantSource;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Where a test's own main class can inject faults. No setting and no request reaches these.
 *
 * @param clock the wall clock
 * @param mayReach whether this node may send to the node with an id
 */
public record Seams(
        InstantSource clock,
        Predicate<String> mayReach,
        Function<RaftLedger, Ledger> ledger,
        UnaryOperator<RaftConfig> raft) {

    public static final Seams NONE = new Seams(InstantSource.system(), _ -> true, ledger -> ledger, raft -> raft);
}
