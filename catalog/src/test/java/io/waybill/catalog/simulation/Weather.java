package io.waybill.catalog.simulation;

import java.util.EnumMap;
import java.util.Map;

/** How often each small fault strikes. Every seed has its own mix, since one fault left out lets others go deeper. */
final class Weather {
    enum Fault {
        /** A proposal overtakes, or is overtaken by, others from its node. */
        REORDERED_COMMAND,
        /** A proposal is in the log twice, and its node may hear only the second verdict. */
        REPEATED_COMMAND,
        /** A proposal fails, and reaches the log before that, long after, or never. */
        UNKNOWN_OUTCOME,
        LAGGING_REPLICA,
        /** A call to storage fails, before or after it took effect. */
        FAILED_BLOB_CALL,
        /** A node that is not the table's owner serves a request as if it were. */
        SECOND_OWNER,
        /** A thread is put aside in the middle of its work, as it reads the ledger. */
        PREEMPTION,
        /** A node finds that it no longer has something that it had derived from rows. */
        FORGOTTEN_RECORD,
        LOST_REPLY,
        /** A copy of a request arrives on its own, at once or long after. */
        REPEATED_REQUEST
    }

    private static final double[] RATES = {0, 0, 0.01, 0.05, 0.2};

    private final Scheduler scheduler;
    private final Map<Fault, Double> rates = new EnumMap<>(Fault.class);
    private boolean faulty;

    Weather(Scheduler scheduler) {
        this.scheduler = scheduler;
        for (Fault fault : Fault.values()) {
            double rate = RATES[scheduler.random.nextInt(RATES.length)];
            rates.put(
                    fault,
                    switch (fault) {
                        case FAILED_BLOB_CALL -> rate / 5; // One request makes many calls.
                        case PREEMPTION -> rate / 3;
                        case SECOND_OWNER -> rate * 3;
                        default -> rate;
                    });
        }
    }

    void setFaulty(boolean faulty) {
        this.faulty = faulty;
    }

    boolean isFaulty() {
        return faulty;
    }

    boolean strikes(Fault fault) {
        return faulty && scheduler.chance(rates.get(fault));
    }

    @Override
    public String toString() {
        return rates.toString();
    }
}
