package io.waybill.server.routing;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.catalog.Namespace;

/**
 * {@link Admission} in front of one core, and the clients of that node, in simulated time on the test's thread. A request
 * takes a third of its core time at its start and the rest after storage. Receiving, refusing and reconnecting cost time too.
 */
final class ModelNode extends Cores {
    static final long MILLI = 1_000_000;
    static final long SECOND = 1000 * MILLI;

    private static final long COMMIT_NANOS = 900_000;
    private static final long RECEIVE_NANOS = 20_000;
    private static final long CONNECT_NANOS = 150_000;
    private static final long GIVE_UP_NANOS = 30 * SECOND;

    /** Clients that each do one job, which takes these requests, again and again. */
    static final class Group {
        final List<Operation> steps;
        final List<Job> jobs = new ArrayList<>();
        final String name;
        int clients = 200;
        long timeoutNanos = 10 * SECOND;
        long storageNanos = 5 * MILLI;
        long loadNanos = 300_000;
        boolean obeysRetryAfter = true;
        int timeouts;
        int refusals;

        Group(String name, Operation... steps) {
            this.name = name;
            this.steps = List.of(steps);
        }

        /** Of the jobs that were due in a time, in milliseconds. One that gave up took for ever. */
        long p99(int fromSecond, int toSecond) {
            long[] sorted = jobs.stream()
                    .filter(it -> it.due >= fromSecond * SECOND && it.due < toSecond * SECOND)
                    .mapToLong(it -> (it.done - it.due) / MILLI)
                    .sorted()
                    .toArray();
            return sorted[sorted.length * 99 / 100];
        }

        long doneIn(int second) {
            return jobs.stream().filter(it -> it.done / SECOND == second).count();
        }

        long gaveUp() {
            return jobs.stream().filter(it -> it.done == Long.MAX_VALUE).count();
        }
    }

    static final class Job {
        final long due;
        final Caller caller;
        long done = Long.MAX_VALUE;
        int step;

        Job(long due, Caller caller) {
            this.due = due;
            this.caller = caller;
        }
    }

    private record Event(long at, long order, Runnable action) {}

    private record Task(long nanos, Runnable then) {}

    private final Deque<Task> runQueue = new ArrayDeque<>();
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final Set<Caller> decided = new HashSet<>();
    private final SplittableRandom random;
    private final Admission admission;
    private long now;
    private long order;
    private long coreFreeAt;
    private long loopFreeAt;
    private boolean isComputing;
    private int otherThreads;

    /** Without the rule, every request starts at once. */
    boolean hasRule = true;

    ModelNode(long seed) {
        random = new SplittableRandom(seed);
        admission =
                new Admission(_ -> Reply.noContent(), request -> decided.contains(request.caller()), _ -> false, this);
    }

    void offer(Group group, int perSecond, int fromSecond, int toSecond) {
        for (long due = fromSecond * SECOND; due < toSecond * SECOND; ) {
            String client = group.name + random.nextInt(group.clients);
            Job job = new Job(due, new Caller("", client, null, new UUID(0, random.nextLong()), null));
            group.jobs.add(job);
            at(due, () -> send(group, job));
            due += (long) (random.nextExponential() * SECOND / perSecond);
        }
    }

    void pause(long atNanos, long nanos) {
        at(atNanos, () -> spend(nanos, () -> {}));
    }

    void run(long untilNanos) {
        while (!events.isEmpty() && events.element().at <= untilNanos) {
            Event event = events.remove();
            now = event.at;
            event.action.run();
        }
        now = untilNanos;
    }

    /** Adds threads that wait for the core, or takes them away. */
    void crowd(int threads) {
        otherThreads += threads;
    }

    @Override
    int count() {
        return hasRule ? 1 : Integer.MAX_VALUE;
    }

    @Override
    protected long runnable() {
        return otherThreads + runQueue.size() + (isComputing ? 1L : 0L);
    }

    @Override
    long nanoTime() {
        return now;
    }

    @Override
    void start(Runnable work) {
        compute(0, work);
    }

    @Override
    void soon(Runnable task) {
        at(now + MILLI, task);
    }

    private void send(Group group, Job job) {
        if (now - job.due > GIVE_UP_NANOS) {
            return;
        }
        Request request = new Request(
                group.steps.get(job.step), Namespace.empty(), "t" + job.due, Map.of(), new byte[0], job.caller);
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        at(now + group.timeoutNanos, () -> {
            if (answer.cancel(false)) {
                group.timeouts++;
                request.abandoned().complete(null);
                spend(CONNECT_NANOS, () -> {});
                send(group, job);
            }
        });
        var _ = answer.thenAccept(reply -> hear(group, job, reply));
        spend(RECEIVE_NANOS, () -> {
            var _ = admission.enter(request).thenAccept(reply -> {
                if (reply.status() == 429) {
                    spend(RECEIVE_NANOS, () -> answer.complete(reply));
                } else {
                    serve(group, request, () -> answer.complete(reply));
                }
            });
        });
    }

    private void hear(Group group, Job job, Reply reply) {
        String retryAfter = reply.headers().get("Retry-After");
        if (retryAfter != null) {
            group.refusals++;
            at(now + (group.obeysRetryAfter ? Long.parseLong(retryAfter) * SECOND : MILLI), () -> send(group, job));
        } else if (++job.step < group.steps.size()) {
            send(group, job);
        } else {
            job.done = now;
        }
    }

    private void serve(Group group, Request request, Runnable answer) {
        long cost = request.operation().mutates() && decided.add(request.caller()) ? COMMIT_NANOS : group.loadNanos;
        long storage = group.storageNanos / 2 + random.nextLong(group.storageNanos);
        // The request's thread has the core now, and keeps it.
        runQueue.addFirst(new Task(cost / 3, () -> at(now + storage, () -> compute(cost - cost / 3, answer))));
    }

    /** On a request's thread. */
    private void compute(long nanos, Runnable then) {
        runQueue.add(new Task(nanos, then));
        if (!isComputing) {
            computeNext();
        }
    }

    private void computeNext() {
        Task task = runQueue.poll();
        isComputing = task != null;
        if (task != null) {
            coreFreeAt = Math.max(coreFreeAt, now) + task.nanos;
            at(coreFreeAt, () -> {
                task.then.run();
                computeNext();
            });
        }
    }

    /** On the event loop, which takes the core from requests' threads, and which the rule does not see. */
    private void spend(long nanos, Runnable then) {
        coreFreeAt = Math.max(coreFreeAt, now) + nanos;
        loopFreeAt = Math.max(loopFreeAt, now) + nanos;
        at(loopFreeAt, then);
    }

    private void at(long time, Runnable action) {
        events.add(new Event(time, order++, action));
    }
}
