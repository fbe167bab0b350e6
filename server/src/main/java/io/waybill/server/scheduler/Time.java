package io.waybill.server.scheduler;

/** The scheduler counts times and costs in nanoseconds, and its clock starts long after 0, which stands for never. */
final class Time {
    static final long MICRO = 1000;
    static final long MILLI = 1000 * MICRO;
    static final long SECOND = 1000 * MILLI;
    static final long START = 3600 * SECOND;

    private Time() {}
}
