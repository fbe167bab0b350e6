package io.waybill.ledger.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.InstantSource;

/**
 * The two clocks of a node's machine. The ledger reads the time and sleeps through nothing else, so a test can skip a
 * wait or put a clock wrong. JRaft's timers, the periods of chores and the timeouts of single calls run in real time.
 */
public interface MachineClock {
    /** For what must keep pace with those timers even while a test stops or skips a node's clocks. */
    MachineClock REAL_TIME = system();

    /** The wall clock, in epoch milliseconds. It may be wrong, and may step either way. */
    long wallMillis();

    /** The monotonic clock. It never steps back, and stands still while the machine is suspended. */
    long nanoTime();

    /** Returns once the monotonic clock has moved on by so much, even if the thread is interrupted. */
    void sleep(Duration time);

    static MachineClock system() {
        return withWall(InstantSource.system());
    }

    /** This machine's monotonic clock, beside any wall clock. */
    static MachineClock withWall(InstantSource wall) {
        return new MachineClock() {
            @Override
            public long wallMillis() {
                return wall.millis();
            }

            @Override
            public long nanoTime() {
                return System.nanoTime();
            }

            @Override
            public void sleep(Duration time) {
                Uninterruptibles.sleepUninterruptibly(time);
            }
        };
    }
}
