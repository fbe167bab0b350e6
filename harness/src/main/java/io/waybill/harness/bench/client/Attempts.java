package io.waybill.harness.bench.client;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.waybill.harness.bench.log.Breach;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Retry;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.protocol.Problem;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.jspecify.annotations.Nullable;

/**
 * One operation's requests: waits between them as the retry policy says, loses replies as the workload says, and
 * checks that every repeat of a commit gets the same answer.
 */
public final class Attempts {
    /** Iceberg's library lies between an operation and its requests, and has no parameter to carry this. */
    private static final ScopedValue<Attempts> CURRENT = ScopedValue.newInstance();

    private static final Duration TIME_TO_RESTART = Duration.ofSeconds(2);

    private final Habits habits;
    private final long deadlineNanos;
    private final RandomGenerator random;
    private final Findings breaches;
    private final Executor later;
    private final Consumer<Supplier<NamedFiles>> loads;
    private final List<Long> strictBases = new ArrayList<>();
    private final Map<Object, String> outcomes = new HashMap<>();
    private Duration preparation = Duration.ZERO;
    private int retries;
    private int commitRequests;
    private long replyBytes;
    private long largestReply;
    private boolean inDoubt;
    private boolean restarted;
    private String lastProblem = "";
    private OptionalLong acknowledgedNanos = OptionalLong.empty();

    /**
     * @param later runs each late duplicate on a thread of its own
     * @param loads is shown what each load names
     */
    public Attempts(
            Habits habits,
            long dueNanos,
            RandomGenerator random,
            Findings breaches,
            Executor later,
            Consumer<Supplier<NamedFiles>> loads) {
        this.loads = loads;
        this.habits = habits;
        this.deadlineNanos = dueNanos + Retry.PATIENCE.toNanos();
        this.random = random;
        this.breaches = breaches;
        this.later = later;
    }

    /** The attempts of the operation on this thread. Outside one, as in set-up, they are patient and lose nothing. */
    static Attempts current() {
        return CURRENT.isBound()
                ? CURRENT.get()
                : new Attempts(
                        Habits.PATIENT,
                        System.nanoTime(),
                        new SplittableRandom(),
                        new Findings(),
                        Runnable::run,
                        _ -> {});
    }

    public void takeBeforeEachCommit(Duration time) {
        preparation = time;
    }

    public void govern(Runnable operation) {
        ScopedValue.where(CURRENT, this).run(operation);
    }

    /** Sends a request until its answer is final. */
    <T> Reply<T> persist(Supplier<Reply<T>> request) {
        while (true) {
            Reply<T> answer = count(request.get());
            if (answer.isFinal()) {
                return answer;
            }
            pause(answer.retryAfterMillis());
        }
    }

    /** Sends a stock client's commit until it is acknowledged, or throws. */
    <T> Reply<T> commit(Supplier<Reply<T>> request, Runnable restart) {
        boolean doubtedBefore = inDoubt;
        Reply<T> answer = persist(() -> sendOnce(request, request, restart));
        if (answer.status() == Problem.CONFLICT.status()) {
            pause(0);
            throw new CommitFailedException("%s", answer.problem());
        }
        if (doubtedBefore && answer.problem().contains(Problem.ALREADY_COMMITTED.type())) {
            throw new Interruption.Landed();
        }
        return answer.requireSuccess();
    }

    /** Sends a commit once. Its answer may be lost, to a restart or a broken connection. */
    <T> Reply<T> sendOnce(Object key, Supplier<Reply<T>> request, Runnable restart) {
        if (preparation.isPositive()) {
            sleepUninterruptibly(preparation);
        }
        commitRequests++;
        long sentNanos = System.nanoTime();
        Reply<T> answer = compare(key, request.get());
        inDoubt |= !answer.isFinal();
        if (random.nextDouble() < habits.restartChance()) {
            inDoubt = true;
            restarted = true;
            sleepUninterruptibly(TIME_TO_RESTART.minusNanos(System.nanoTime() - sentNanos));
            requireTime(0);
            restart.run();
            throw new Interruption.Restarted();
        }
        if (random.nextDouble() < habits.dropChance()) {
            inDoubt = true;
            duplicateLater(key, request);
            return Reply.none(new IllegalStateException("The reply was dropped"));
        }
        acknowledgedNanos = answer.succeeded() ? OptionalLong.of(System.nanoTime()) : acknowledgedNanos;
        return answer;
    }

    /** The same for a request that its worker has saved, so that a restart only loses the reply. */
    <T> Reply<T> sendSaved(Supplier<Reply<T>> request) {
        try {
            return sendOnce(request, request, () -> {});
        } catch (Interruption.Restarted e) {
            return Reply.none(e);
        }
    }

    /** Loses no reply, since a repeat of a create or a drop without a key is refused. */
    <T> Reply<T> sendKeyless(Supplier<Reply<T>> request) {
        Reply<T> answer = request.get();
        observe(answer);
        return answer;
    }

    /** Notes how a commit ended whose client did its own resending. */
    void observe(Reply<?> answer) {
        commitRequests++;
        inDoubt |= !answer.isFinal();
        acknowledgedNanos = answer.succeeded() ? OptionalLong.of(System.nanoTime()) : acknowledgedNanos;
    }

    void loaded(Supplier<NamedFiles> files) {
        loads.accept(files);
    }

    /** The sequences of the snapshots on which Waybill's client has insisted that its commit should land. */
    List<Long> strictBases() {
        return strictBases;
    }

    /** Waits before a retry, at least as long as the catalog asked, or gives up. */
    void pause(long leastMillis) {
        if (retries >= habits.retry().mostRetries()) {
            throw new Interruption.GaveUp(lastProblem);
        }
        long millis = Math.max(leastMillis, habits.retry().waitMillis(retries++, random));
        requireTime(millis);
        sleepUninterruptibly(Duration.ofMillis(millis));
    }

    public Duration timeLeft() {
        return Duration.ofNanos(deadlineNanos - System.nanoTime());
    }

    /** When a commit's success came back. The library's reload and clean-up follow that. */
    public OptionalLong acknowledgedNanos() {
        return acknowledgedNanos;
    }

    public int commitRequests() {
        return commitRequests;
    }

    public long replyBytes() {
        return replyBytes;
    }

    public long largestReply() {
        return largestReply;
    }

    public boolean restarted() {
        return restarted;
    }

    public boolean inDoubt() {
        return inDoubt;
    }

    <T> Reply<T> count(Reply<T> answer) {
        lastProblem = answer.problem();
        replyBytes += answer.bytes();
        largestReply = Math.max(largestReply, answer.bytes());
        return answer;
    }

    private void requireTime(long millis) {
        if (timeLeft().toMillis() <= millis) {
            throw new Interruption.GaveUp(lastProblem);
        }
    }

    private <T> void duplicateLater(Object key, Supplier<Reply<T>> request) {
        if (habits.lateDuplicateSeconds() > 0) {
            later.execute(() -> {
                sleepUninterruptibly(Duration.of(Workload.micros(habits.lateDuplicateSeconds()), ChronoUnit.MICROS));
                compare(key, request.get());
            });
        }
    }

    private synchronized <T> Reply<T> compare(Object key, Reply<T> answer) {
        @Nullable String first = answer.isFinal() ? outcomes.putIfAbsent(key, answer.outcome()) : null;
        if (first != null && !first.equals(answer.outcome())) {
            breaches.add(
                    Breach.DIFFERENT_OUTCOME,
                    "A commit got " + first + ", and its repeat " + answer.outcome() + " " + answer.problem());
        }
        return answer;
    }
}
