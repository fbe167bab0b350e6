package io.waybill.harness.faults.history;

import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Everything that a run observed. Any thread may add to it.
 *
 * @param violations those that a client or a fault could see for itself; the checker finds the rest
 */
public record History(
        Deque<Call> calls,
        Collection<Sighting> sightings,
        Collection<Write> writes,
        Collection<Cut> cuts,
        Collection<Violation> violations) {
    private static final long START = System.nanoTime();

    public History() {
        this(
                new ConcurrentLinkedDeque<>(),
                ConcurrentHashMap.newKeySet(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>());
    }

    /** The clock of every recorded time, in microseconds. */
    public static long now() {
        return (System.nanoTime() - START) / 1000;
    }
}
