package io.waybill.harness.bench.log;

import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Operation;
import java.util.List;

/**
 * How one operation went. Times are microseconds since the start of the run.
 *
 * @param worker as in {@link Arrival}
 * @param operation what was done in the end, since one with nothing to remove becomes an append
 * @param startedMicros when the generator got round to it
 * @param inDoubt whether a request of its may have landed without the worker being told
 * @param restarted whether its worker restarted meanwhile, which is a wait that the catalog did not cause
 */
public record Event(
        long id,
        int group,
        int worker,
        Operation operation,
        long dueMicros,
        long startedMicros,
        long endedMicros,
        Result result,
        boolean inDoubt,
        boolean restarted,
        int attempts,
        long replyBytes,
        List<Effect> effects) {

    public enum Result {
        DONE,
        /** A change that had become invalid. */
        REFUSED,
        GAVE_UP
    }

    /**
     * What an operation did to, or saw of, one table. Each sequence is one of Iceberg's sequence numbers.
     *
     * @param plannedAt the sequence of the snapshot from which it chose its files
     * @param sequence that of the snapshot it added, or 0 if the worker never learnt it
     * @param seen the sequence that the table is known to have reached when the operation ended
     * @param files those it removes, or the one that its delete file points at and then any vector that it replaces.
     *     For a create or a drop, the number of the create
     * @param bases the sequences that it may have asserted as a strict base, or none if the catalog was free to rebase it
     */
    public record Effect(
            int table,
            int partition,
            long plannedAt,
            long snapshotId,
            long sequence,
            long seen,
            List<Long> files,
            List<Long> bases) {
        public static Effect ofLoad(int table, long seen) {
            return new Effect(table, 0, 0, 0, 0, seen, List.of(), List.of());
        }
    }

    public boolean realStock() {
        return worker == Arrival.REAL_STOCK;
    }

    public boolean done() {
        return result == Result.DONE;
    }

    public boolean mayHaveLanded() {
        return done() || inDoubt;
    }
}
