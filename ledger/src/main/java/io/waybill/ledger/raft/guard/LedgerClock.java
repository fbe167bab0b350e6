package io.waybill.ledger.raft.guard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The time that this node stamps on entries when it leads. Every node keeps one, so a new leader's is ready. The
 * {@link Surveyor} shows it the voters' clocks.
 *
 * <p>It runs on the monotonic clock, but never far ahead of a majority of the others. It jumps forward only to a time
 * that a majority of the voters' wall clocks have passed, and runs slow while a majority are behind it. So a minority of
 * wrong clocks cannot move it, even when the right ones are no majority either.
 *
 * <p>A jump expires keys for good, while lagging only refuses them for a time. So it distrusts every jump. It goes no
 * more than five minutes past both its own time and storage's, and once the wall clocks have confirmed it, it follows
 * a sudden leap of theirs only if that lasts.
 */
public final class LedgerClock {
    /** One voter's clocks. Its ledger clock is 0 while that is not set. */
    public record Reading(long wallMillis, long ledgerMillis, boolean confirmed) {}

    private static final long TOLERANCE_MILLIS = 1000;
    private static final double SLOW_RATE = 0.9;

    /** Longer than this without a reading means a pause, after which the voters are a better guide. */
    private static final long MAX_COAST_NANOS = SECONDS.toNanos(5);

    private static final long LEAP_MILLIS = 30_000;

    /** If every clock that answers has leapt, the machines were probably suspended. */
    private static final long DOUBT_OF_ALL_NANOS = SECONDS.toNanos(10);

    private static final long DOUBT_OF_A_MAJORITY_NANOS = MINUTES.toNanos(10);

    /** As much as a client's clock may lead. Every wait that the ledger's time measures has more to spare. */
    private static final long HARMLESS_LAG_MILLIS = MINUTES.toMillis(5);

    /** More than a command waits for the log. */
    private static final long HARMLESS_STANDSTILL_MILLIS = 10_000;

    private final LongSupplier nanoTime;
    private final AtomicLong runningNanos = new AtomicLong();
    private long readAt;
    private double millis;
    private double rate;
    private long majorityHeardAt;
    private long lastPassed;
    private long majorityCalmAt;
    private long anyCalmAt;
    private boolean set;
    private boolean wasPaused;
    private volatile boolean confirmed;
    private volatile boolean trailsAll;

    /** The latest time that enough clocks showed for it to be the true one, whether or not this one followed. */
    private volatile long latestCredible;

    /** For requests, which should not queue for this clock. The node's chores read it many times a second. */
    private volatile long lastRead;

    /** The monotonic time that this clock has sat out, paused or without a majority, and has yet to make up. */
    private long missedNanos;

    private volatile long lastEstimate;

    public LedgerClock(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.readAt = nanoTime.getAsLong();
        this.majorityCalmAt = readAt;
        this.anyCalmAt = readAt;
    }

    /** Whether a majority has been heard since this node started, was paused or was cut off. */
    public synchronized boolean isSet() {
        var _ = now();
        return set;
    }

    boolean isConfirmed() {
        return confirmed;
    }

    /** Whether every voter that answers has leapt ahead, and this clock has yet to follow. */
    public boolean trailsAll() {
        return trailsAll;
    }

    /** Whether this clock is so far behind a credible time that it may be the wrong one. */
    public boolean mayLag() {
        return possibleLagOf(lastRead) > 0;
    }

    /** For how long this node has run, without its pauses and whatever the jumps. */
    long runningMillis() {
        return NANOSECONDS.toMillis(runningNanos.get());
    }

    /** See {@link io.waybill.ledger.Ledger#standstillMillis}. */
    public long standstillOf(long time) {
        long standstill = lastRead - time;
        return standstill > HARMLESS_STANDSTILL_MILLIS ? standstill : 0;
    }

    /** See {@link io.waybill.ledger.Ledger#presentMillis}. */
    public long estimate() {
        return lastEstimate;
    }

    /** See {@link io.waybill.ledger.Ledger#possibleLagMillis}. */
    public long possibleLagOf(long time) {
        long lag = latestCredible - time;
        return lag > HARMLESS_LAG_MILLIS ? lag : 0;
    }

    public synchronized long now() {
        long nanos = nanoTime.getAsLong();
        long ran = Math.clamp(nanos - readAt, 0, MAX_COAST_NANOS);
        runningNanos.addAndGet(ran);
        millis += rate * NANOSECONDS.toMicros(ran) / 1000;
        missedNanos += Math.max(0, nanos - readAt) - (rate == 0 ? 0 : ran);
        if (nanos - readAt > MAX_COAST_NANOS) {
            set = false;
            wasPaused = true;
        }
        readAt = nanos;
        lastRead = (long) millis;
        lastEstimate = lastRead + NANOSECONDS.toMillis(missedNanos);
        return lastRead;
    }

    /** Takes up a time from the log. Following each small lead would let a leader's fast clock drag the others along. */
    public synchronized void advanceTo(long time) {
        if (!isSet() || time > now() + LEAP_MILLIS) {
            jumpTo(time);
        }
    }

    /** Takes up another node's ledger clock, and its trust in that, if this one has no past of its own. */
    public synchronized void follow(long time, boolean timeIsConfirmed) {
        if (!isSet() && time != 0) {
            jumpTo(time);
            confirmed |= timeIsConfirmed;
        }
    }

    /**
     * Weighs the voters' ledger clocks, since a monotonic clock can be wrong too.
     *
     * @param own this node's ledger clock when the voters were asked, or 0
     */
    public synchronized void keepPace(long own, List<Reading> voters, int majority) {
        voters.forEach(voter -> follow(voter.ledgerMillis, voter.confirmed));
        if (!set && !confirmed) { // until they are weighed, any of them may be right
            latestCredible =
                    voters.stream().mapToLong(Reading::wallMillis).max().orElse(0);
        }
        if (voters.size() >= majority) {
            long limit = passed(
                    voters,
                    majority,
                    voter -> voter.ledgerMillis == 0 ? own : Math.max(voter.wallMillis, voter.ledgerMillis));
            millis -= (double) Math.max(0, own - limit - TOLERANCE_MILLIS);
            jumpTo(passed(voters, majority, Reading::ledgerMillis));
        }
    }

    /** Whether the wall clocks call for a long jump, or disagree while this clock cannot say which are right. */
    boolean needsReferee(List<Long> wallClocks, int majority) {
        return wallClocks.size() >= majority
                && (passed(wallClocks, majority, Long::longValue) > now() + HARMLESS_LAG_MILLIS
                        || (!confirmed && Collections.max(wallClocks) - Collections.min(wallClocks) > LEAP_MILLIS));
    }

    /** Weighs the wall clocks of the voters that answered one survey, with no referee. */
    public void observe(List<Long> wallClocks, int majority) {
        observe(wallClocks, majority, OptionalLong.empty());
    }

    /**
     * A referee must agree to a long jump. It also counts as one more clock if it agrees with some voter, and in a tie
     * the earlier time wins. It may be that voter's own clock, so it can hold a jump back but never cause one.
     *
     * @param referee storage's time, which is 0 if storage is silent, and empty if it is not needed or keeps no times
     */
    synchronized void observe(List<Long> wallClocks, int majority, OptionalLong referee) {
        var _ = now();
        if (wasPaused) { // This survey may be from before the pause, and would make the true time look like a leap.
            wasPaused = false;
            lastPassed = 0;
            return;
        }
        if (wallClocks.size() < majority) {
            trailsAll = false;
            lastPassed = 0;
            majorityCalmAt = anyCalmAt = nanoTime.getAsLong();
            if (anyCalmAt - majorityHeardAt > MAX_COAST_NANOS) { // nothing checks its pace any more
                set = confirmed = false;
                rate = 0;
            }
            return;
        }
        majorityHeardAt = nanoTime.getAsLong();
        List<Long> sorted = wallClocks.stream().sorted().toList();
        long passed = sorted.get(sorted.size() - majority);
        latestCredible = Math.max(passed, Math.min(referee.orElse(0), sorted.getLast()));
        if (referee.isPresent() && countNear(referee.getAsLong(), sorted) > 0) {
            List<Long> all = Stream.concat(sorted.stream(), Stream.of(referee.getAsLong()))
                    .toList();
            passed = Math.min(passed, passed(all, all.size() / 2 + 1, Long::longValue));
        }
        boolean doubted = doubtsLeap(passed, sorted.getFirst());
        // A jump cannot be undone, so it takes two surveys: one might catch two clocks that were wrong in turn.
        if (lastPassed != 0) {
            if (!doubted) {
                jumpTo(allowedBy(referee, Math.min(passed, lastPassed)));
                missedNanos = 0;
            }
            confirmed |= countNear(now(), sorted) >= majority;
            set = true;
        }
        lastPassed = passed;
        trailsAll = doubted && sorted.getFirst() > now() + LEAP_MILLIS;
        rate = now() > sorted.get(majority - 1) + TOLERANCE_MILLIS ? SLOW_RATE : 1;
    }

    /** A time if the referee or this clock is near or past it, and otherwise as far as either of them has got. */
    private long allowedBy(OptionalLong referee, long time) {
        long witnessed = Math.max(now(), referee.orElse(time));
        return time <= witnessed + HARMLESS_LAG_MILLIS ? time : witnessed;
    }

    private void jumpTo(long time) {
        long jump = time - now();
        if (jump > 0) {
            millis = (double) time;
            missedNanos = Math.max(0, missedNanos - MILLISECONDS.toNanos(jump));
        }
    }

    /** The latest time that so many of the clocks have reached. */
    private static <T> long passed(List<T> clocks, int count, ToLongFunction<T> time) {
        return clocks.stream().mapToLong(time).sorted().toArray()[clocks.size() - count];
    }

    private static long countNear(long time, List<Long> clocks) {
        return clocks.stream()
                .filter(clock -> Math.abs(clock - time) < LEAP_MILLIS)
                .count();
    }

    private boolean doubtsLeap(long passed, long earliest) {
        long limit = now() + LEAP_MILLIS;
        anyCalmAt = earliest <= limit ? readAt : anyCalmAt;
        majorityCalmAt = passed <= limit ? readAt : majorityCalmAt;
        confirmed &= readAt - anyCalmAt < DOUBT_OF_ALL_NANOS && readAt - majorityCalmAt < DOUBT_OF_A_MAJORITY_NANOS;
        return confirmed && passed > limit;
    }
}
