package io.waybill.harness.faults.history;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Range;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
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

    /** How far a run has got. */
    public record Mark(long micros, int writes) {}

    public Mark mark() {
        return new Mark(now(), writes.size());
    }

    /** Leaves out the writes that ended between two marks, the calls that were sent then, and later copies of new requests among those. */
    public History without(Mark from, Mark to) {
        Map<String, Long> firstSent = calls.stream().collect(toMap(Call::request, Call::sent, Math::min));
        Range<Long> between = Range.closedOpen(from.micros, to.micros);
        Deque<Call> otherCalls = calls.stream()
                .filter(call -> !between.contains(call.sent())
                        && !between.contains(firstSent.getOrDefault(call.request(), call.sent())))
                .collect(toCollection(ArrayDeque::new));
        List<Write> otherWrites = new ArrayList<>(writes);
        otherWrites.subList(from.writes, to.writes).clear();
        return new History(otherCalls, sightings, otherWrites, cuts, violations);
    }

    /** The clock of every recorded time, in microseconds. */
    public static long now() {
        return (System.nanoTime() - START) / 1000;
    }
}
