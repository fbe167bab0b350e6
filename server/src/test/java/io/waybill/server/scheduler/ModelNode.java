package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Deadline;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.Namespace;

/**
 * A {@link Scheduler} in front of one core, and the clients of that node, in simulated time on the test's thread. A request
 * takes a third of its core time at its start and the rest after storage. Receiving, refusing and reconnecting cost time too.
 */
final class ModelNode extends Clock implements Machine, Backend {
    private static final long CONNECT_NANOS = 150_000;
    private static final long GIVE_UP_NANOS = 30 * SECOND;

    /** Clients that each do one job, which takes these requests, again and again. */
    static final class Group {
        final List<Operation> steps;
        final List<Job> jobs = new ArrayList<>();
        final Multiset<Integer> doneBySecond = HashMultiset.create();
        final String name;
        String principal = "";
        /** Groups that have the same share their clients. */
        String team;

        int clients = 200;
        long timeoutNanos = 10 * SECOND;
        long storageNanos = 5 * MILLI;
        long loadNanos = 300_000;
        /** The time that a client takes between two steps. */
        long thinkNanos;
        /** What each request costs besides, in a loop that meters it. */
        long loopNanos;

        /** A job takes its first steps again for each further table, as a transaction does. */
        int stepsForEachTable = Integer.MAX_VALUE;
        /** Each client's. A request that finds them all busy waits at its client, outside its timeout. */
        int mostConnections = Integer.MAX_VALUE;

        boolean statesItsTimeout;
        boolean obeysRetryAfter = true;
        int mostResends = Integer.MAX_VALUE;
        int timeouts;
        int refusals;
        int mostRefusalsOfARequest;

        Group(String name, Operation... steps) {
            this.name = name;
            team = name;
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
            return doneIn(second, second + 1);
        }

        long doneIn(int fromSecond, int toSecond) {
            return IntStream.range(fromSecond, toSecond)
                    .map(doneBySecond::count)
                    .sum();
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
        int refusals;

        Job(long due, Caller caller) {
            this.due = due;
            this.caller = caller;
        }
    }

    /** One client's connections. */
    private static final class Pool {
        final Deque<Runnable> waiting = new ArrayDeque<>();
        int open;
        int busy;
    }

    private record Connection(Request request, Runnable receive) {}

    private record Task(long nanos, Runnable then) {}

    private final Deque<Task> runQueue = new ArrayDeque<>();
    private final Set<Caller> decided = new HashSet<>();
    private final Map<String, Group> groups = new HashMap<>();
    private final Map<String, Pool> pools = new HashMap<>();
    private final Deque<Connection> acceptQueue = new ArrayDeque<>();
    private final SplittableRandom random;
    private final Scheduler scheduler = new Scheduler(this, this, 4096);
    private final Means unscheduled = new Means() {
        @Override
        public void execute(Runnable task) {
            start(task);
        }

        @Override
        public void spend(long nanos) {}
    };
    private final Executor nextRound = task -> spend(0, task);
    private long coreFreeAt;
    private long loopFreeAt;
    private long storageFreeAt;
    private boolean isComputing;
    private long commitNanos = 900_000;
    private long refuseNanos = 20_000;
    private boolean isAccepting;
    private boolean isSecured;

    /** Without the scheduler, every request starts at once. */
    boolean hasRule = true;
    /** The least time between two changes that storage takes. */
    long storageGapNanos;
    /** What a request costs whether it is served or refused. TLS, tokens and the audit log make that much more. */
    long receiveNanos = 20_000;
    /** The core's, as a part of its usual speed. */
    double speed = 1;

    int handshakes;

    ModelNode(long seed) {
        random = new SplittableRandom(seed);
    }

    /**
     * Takes the prices that were measured on nodes with TLS, tokens and the audit log. A load needs only the event loop, and
     * refusing it costs more than serving it.
     */
    void secure() {
        receiveNanos = 140_000;
        refuseNanos = 40_000;
        commitNanos = 1_780_000;
        isSecured = true;
    }

    void offer(Group group, int perSecond, int fromSecond, int toSecond) {
        groups.put(group.name, group);
        for (long due = fromSecond * SECOND; due < toSecond * SECOND; ) {
            String client = group.team + random.nextInt(group.clients);
            UUID key = new UUID(0, random.nextLong());
            Job job = new Job(due, new Caller(group.principal, client, key.toString(), key, null));
            group.jobs.add(job);
            at(due, () -> send(group, job));
            due += (long) (random.nextExponential() * SECOND / perSecond);
        }
    }

    /** As if each of its clients had sent a transaction before, for which another node borrowed a table. */
    void lendTo(Group group) {
        groups.put(group.name, group);
        for (int client = 0; client < group.clients; client++) {
            Caller caller = new Caller(group.principal, group.team + client, null, new UUID(0, 0), null);
            var _ = scheduler.serve(
                    new Request(Operation.BORROW, Namespace.of(group.name), "t", Map.of(), new byte[0], caller));
        }
    }

    void pause(long atNanos, long nanos) {
        at(atNanos, () -> spend(nanos, () -> {}));
    }

    @Override
    List<Scheduler> schedulers() {
        return List.of(scheduler);
    }

    @Override
    public long runnable() {
        return runQueue.size() + (isComputing ? 1L : 0L);
    }

    @Override
    public void start(Runnable task) {
        compute(0, task);
    }

    @Override
    public Executor loop() {
        return nextRound;
    }

    @Override
    public Work workOf(Request request) {
        return means -> serve(groups.get(request.namespace().level(0)), request, means);
    }

    @Override
    public boolean isReplay(Request request) {
        return decided.contains(request.caller());
    }

    @Override
    public boolean mayBeAwaited(Request request) {
        return false;
    }

    @Override
    public boolean isStorageBehind(Request request) {
        return storageFreeAt - now > 250 * MILLI;
    }

    private void send(Group group, Job job) {
        if (now - job.due > GIVE_UP_NANOS || job.refusals > group.mostResends) {
            return;
        }
        Pool pool = pools.computeIfAbsent(job.caller.client(), _ -> new Pool());
        if (pool.busy >= group.mostConnections) {
            pool.waiting.add(() -> send(group, job));
            return;
        }
        boolean connects = ++pool.busy > pool.open;
        pool.open += connects ? 1 : 0;
        Request request = requestOf(group, job);
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        at(now + group.timeoutNanos, () -> {
            if (answer.complete(Reply.noContent().with("Timed-Out", true))) {
                group.timeouts++;
                request.abandoned().complete(null);
                spend(CONNECT_NANOS, () -> {});
                pool.open--;
                release(group, pool);
                send(group, job);
            }
        });
        Runnable receive = () -> spend(receiveNanos, () -> {
            var _ = (hasRule ? scheduler.serve(request) : workOf(request).start(unscheduled)).thenAccept(reply -> {
                Runnable hear = () -> {
                    if (answer.complete(reply)) {
                        release(group, pool);
                        hear(group, job, reply);
                    }
                };
                if (reply.status() >= 429) {
                    spend(refuseNanos, hear);
                } else {
                    hear.run();
                }
            });
        });
        if (connects && isSecured) {
            acceptQueue.push(new Connection(request, receive));
            if (!isAccepting) {
                accept();
            }
        } else {
            receive.run();
        }
    }

    /** A few for each round of the loop, newest first, and none whose client has gone. */
    private void accept() {
        isAccepting = !acceptQueue.isEmpty();
        for (int taken = 0; taken < 16 && !acceptQueue.isEmpty(); ) {
            Connection next = acceptQueue.pop();
            if (!next.request.abandoned().isDone()) {
                taken++;
                handshakes++;
                spend(MILLI, next.receive);
            }
        }
        if (isAccepting) {
            spend(0, () -> spend(0, this::accept));
        }
    }

    private static Request requestOf(Group group, Job job) {
        return new Request(
                group.steps.get(job.step),
                Namespace.of(group.name),
                "t" + job.due + "-".repeat(job.step / group.stepsForEachTable),
                group.statesItsTimeout ? Map.of(Deadline.TIMEOUT, Long.toString(group.timeoutNanos / MILLI)) : Map.of(),
                new byte[0],
                job.caller);
    }

    private static void release(Group group, Pool pool) {
        pool.busy--;
        while (pool.busy < group.mostConnections && !pool.waiting.isEmpty()) {
            pool.waiting.remove().run();
        }
    }

    private void hear(Group group, Job job, Reply reply) {
        String retryAfter = reply.headers().get("Retry-After");
        if (retryAfter != null) {
            group.refusals++;
            group.mostRefusalsOfARequest = Math.max(group.mostRefusalsOfARequest, ++job.refusals);
            at(now + (group.obeysRetryAfter ? Long.parseLong(retryAfter) * SECOND : MILLI), () -> send(group, job));
        } else if (++job.step < group.steps.size()) {
            job.refusals = 0;
            at(now + group.thinkNanos, () -> send(group, job));
        } else {
            job.done = now;
            group.doneBySecond.add((int) (now / SECOND));
        }
    }

    private CompletableFuture<Reply> serve(Group group, Request request, Means means) {
        if (isSecured && !request.operation().mutates()) {
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            at(now, () -> reply.complete(Reply.noContent()));
            return reply;
        }
        boolean isNew = request.operation().mutates() && decided.add(request.caller());
        long cost = isNew ? commitNanos : group.loadNanos;
        long storage = group.storageNanos / 2 + random.nextLong(group.storageNanos);
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        Runnable finish = () -> compute(cost - cost / 3, () -> reply.complete(Reply.noContent()));
        Runnable store = () -> {
            storageFreeAt = Math.max(storageFreeAt, now) + (isNew ? storageGapNanos : 0);
            at((isNew ? storageFreeAt : now) + storage, finish);
        };
        // The request's thread has the core then, and keeps it.
        means.execute(() -> runQueue.addFirst(new Task(cost / 3, () -> loop(group.loopNanos, means, store))));
        return reply;
    }

    private void loop(long nanosLeft, Means means, Runnable then) {
        if (nanosLeft <= 0) {
            then.run();
        } else {
            compute(MILLI, () -> {
                means.spend(MILLI);
                at(now + rest, () -> loop(nanosLeft - MILLI, means, then));
            });
        }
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
            coreFreeAt = Math.max(coreFreeAt, now) + (long) (task.nanos / speed);
            at(coreFreeAt, () -> {
                task.then.run();
                computeNext();
            });
        }
    }

    /** On the event loop, which takes the core from requests' threads. */
    private void spend(long nanos, Runnable then) {
        long took = (long) (nanos / speed);
        Runnable takeCore = () -> coreFreeAt = Math.max(coreFreeAt, now) + took;
        loopFreeAt = Math.max(loopFreeAt, now);
        if (isSecured) {
            // Such a loop can have more work than the core can do, and then gets only half of it.
            at(loopFreeAt, takeCore);
            loopFreeAt += isComputing ? 2 * took : took;
        } else {
            takeCore.run();
            loopFreeAt += took;
        }
        at(loopFreeAt, then);
    }
}
