package io.waybill.harness.faults.node;

import io.waybill.harness.faults.node.Switches.CrashPoint;
import io.waybill.ledger.Command;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Passes the crash points. A commit's blobs are written by the time that it is proposed. */
final class CrashingLedger extends ForwardingLedger {
    private final Switches switches;

    CrashingLedger(Ledger real, Switches switches) {
        super(real);
        this.switches = switches;
    }

    @Override
    public CompletableFuture<Verdict> propose(Command command) {
        if (command.edits().isEmpty()) {
            return super.propose(command);
        }
        switches.reach(CrashPoint.BEFORE_PROPOSAL);
        CompletableFuture<Verdict> verdict = super.propose(command);
        // Somewhere in the time that replication takes, so that the entry may be on no disk, on one or on a majority.
        long delay = ThreadLocalRandom.current().nextLong(1000);
        CompletableFuture.delayedExecutor(delay, TimeUnit.MICROSECONDS, Runnable::run)
                .execute(() -> switches.reach(CrashPoint.BEFORE_APPLY));
        return verdict.whenComplete((_, _) -> switches.reach(CrashPoint.BEFORE_REPLY));
    }
}
