package io.waybill.server.scheduler;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** A machine with one core, whose time passes only when the test's thread runs its events. */
abstract class Clock implements Machine {
    private record Event(long at, long order, Runnable action) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private long order;
    long now;
    /** For how long the last thread that gave way asked to. */
    long rest;

    void run(long untilNanos) {
        while (!events.isEmpty() && events.element().at <= untilNanos) {
            Event event = events.remove();
            now = event.at;
            event.action.run();
        }
        now = untilNanos;
    }

    boolean hasEvents() {
        return !events.isEmpty();
    }

    void at(long time, Runnable action) {
        events.add(new Event(time, order++, action));
    }

    @Override
    public long nanoTime() {
        return now;
    }

    @Override
    public int cores() {
        return 1;
    }

    @Override
    public long giveWay(long nanos) {
        rest = nanos;
        return now + nanos;
    }

    @Override
    public void soon(Runnable task) {
        at(now + Time.MILLI, task);
    }
}
