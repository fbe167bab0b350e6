package io.waybill.harness.bench.report;

import io.waybill.harness.bench.log.Event;
import java.util.BitSet;

/** Finds the longest time that commits were waiting and none was acknowledged, to the millisecond. */
final class Gaps {
    private final BitSet waiting = new BitSet();
    private final BitSet acknowledged = new BitSet();

    void add(Event commit) {
        int due = (int) (commit.dueMicros() / 1000);
        int ended = Math.max(due, (int) (commit.endedMicros() / 1000));
        waiting.set(due, ended);
        if (commit.done()) {
            acknowledged.set(ended);
        }
    }

    /** The longest gap that overlaps this stretch of the run. */
    long longestMillis(double fromSeconds, double toSeconds) {
        BitSet stalled = (BitSet) waiting.clone();
        stalled.andNot(acknowledged);
        long longest = 0;
        int start = stalled.nextSetBit(stalled.previousClearBit((int) (fromSeconds * 1000)) + 1);
        while (start >= 0 && start <= toSeconds * 1000) {
            int end = stalled.nextClearBit(start);
            longest = Math.max(longest, end - start + 1);
            start = stalled.nextSetBit(end);
        }
        return longest;
    }
}
