package io.waybill.ledger.raft.guard;

import io.waybill.ledger.raft.MachineClock;

/**
 * Notices at once that this node's wall clock has leapt ahead of its {@link LedgerClock}, as it does after a pause or a
 * suspension. Only the voters can say whether that time has really passed, so the node trusts neither clock until the
 * {@link Surveyor} has weighed theirs. Any thread may ask, and none waits.
 */
public final class LeapWatch {
    /** Snapshots are dated by the node's own clock while that leads by a little more than this. */
    private static final long HARMLESS_LEAP_MILLIS = 10_000;

    private final MachineClock machine;
    private final LedgerClock ledger;
    private long leadAtLastSurvey = Long.MIN_VALUE;
    private volatile long weighedLead = Long.MIN_VALUE;

    public LeapWatch(MachineClock machine, LedgerClock ledger) {
        this.machine = machine;
        this.ledger = ledger;
    }

    /** Whether the wall clock has leapt since the surveys that the ledger's clock rests on, or there are none yet. */
    public boolean hasLeapt() {
        return lead() - HARMLESS_LEAP_MILLIS > weighedLead;
    }

    /** How far the wall clock is ahead of the node's running time. Only changes of this mean anything. */
    long lead() {
        return machine.wallMillis() - ledger.runningMillis();
    }

    /** Takes the lead as a survey began, once that is weighed. It counts from the next, since a jump takes two. */
    void weighed(long lead) {
        if (ledger.isSet()) {
            weighedLead = leadAtLastSurvey;
        }
        leadAtLastSurvey = lead;
    }
}
