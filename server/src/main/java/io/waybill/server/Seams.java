package io.waybill.server;

import io.waybill.ledger.Ledger;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.RaftLedger;
import io.waybill.server.http.Saving;
import java.time.InstantSource;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Where a test's own main class can inject faults. No setting and no request reaches these.
 *
 * @param clock the wall clock
 * @param mayReach whether this node may send to the node with an id
 * @param savings those that are on
 */
public record Seams(
        InstantSource clock,
        Predicate<String> mayReach,
        Function<RaftLedger, Ledger> ledger,
        UnaryOperator<RaftConfig> raft,
        Set<Saving> savings) {

    public static final Seams NONE = new Seams(InstantSource.system(), _ -> true, ledger -> ledger, raft -> raft);

    public Seams(
            InstantSource clock,
            Predicate<String> mayReach,
            Function<RaftLedger, Ledger> ledger,
            UnaryOperator<RaftConfig> raft) {
        this(clock, mayReach, ledger, raft, Saving.ALL);
    }
}
