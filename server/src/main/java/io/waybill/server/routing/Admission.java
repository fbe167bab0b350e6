package io.waybill.server.routing;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.catalog.Loads;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.owner.Stages;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Threads;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one rule by which a node takes on work: a request starts once it would run promptly, and until then waits in a line,
 * where it costs nothing. A node has one line for the {@link Loops} that receive requests, and one for the {@link Cores}
 * that serve its own tables. So work that has begun keeps its pace however much is offered, and work that waits for
 * storage or a turn holds up no other table. An owner also bounds each table's work, in {@link TableLines}. No rate or limit is learnt, so none outlasts a shortage. See journal/admission.md.
 */
public final class Admission {
    // The lowest rank goes first. Other changes have rank 0, and a read has the number of its client's recent reads.
    private static final double REPLAY = -2;
    private static final double FINISHES = -1;
    /** A writer with a few threads makes at most this many reads between two commits. */
    private static final double FEW_READS = 8;
    /** Only a client that keeps sending one node 50 reads a second, and no change, gets past this many. */
    static final int FLOOD_READS = 100;
    /** One start in this many goes to the oldest request, so that no rank starves. */
    private static final int TURNS = 4;
    /** Beyond this many a busy reader waits only briefly, since each holds a connection and those must not run out. */
    private static final int LONG_LINE = 4096;
    /** About what a core can serve, so that it is neither idle nor busy with refusing them again. */
    private static final int RETURNS_PER_CORE_SECOND = 1000;

    private static final long SECOND = 1_000_000_000;
    private static final long SWEEP_PAUSE = SECOND / 40;
    private static final long LONGEST_AWAY = 8 * SECOND;
    private static final Comparator<Waiter> OLDEST_FIRST =
            comparingLong(Waiter::firstNumber).thenComparingLong(Waiter::number);
    private static final Reply REFUSAL =
            Reply.error(Problem.OVERLOADED, "The node has more work than it can do; nothing was changed");
    private static final Reply REFUSAL_OF_RESEND = Reply.error(
            Problem.UNAVAILABLE, "The node has more work than it can do, and another sending of this request may land");

    /** Given a request as it arrives, and its reply, this makes the work that completes that reply. */
    private final BiFunction<Request, CompletableFuture<Reply>, Runnable> workOf;

    /** Null if every request gets its capacity's thread. */
    private @Nullable Loads loads;

    private final Predicate<Request> isReplay;
    private final Capacity capacity;
    /** Requests of a lower rank start at once. */
    private final double lowestRankHeld;

    private final LoadingCache<String, Habits> clients =
            Caffeine.newBuilder().maximumSize(20_000).executor(Runnable::run).build(_ -> new Habits());
    /** The numbers of requests that were not served, so that a retry keeps its age and is not left to luck again. */
    private final Map<Integer, Long> turnedAway = Caffeine.newBuilder()
            .maximumSize(50_000)
            .executor(Runnable::run)
            .<Integer, Long>build()
            .asMap();

    // The line has no lock, or an event loop could wait for it behind a virtual thread that has no core. Whoever
    // removes a number from the first set answers for it, and the others are indexes, which may hold it a little
    // longer.
    private final Set<Long> waiting = ConcurrentHashMap.newKeySet();
    private final NavigableSet<Waiter> byRank =
            new ConcurrentSkipListSet<>(comparingDouble(Waiter::rank).thenComparing(OLDEST_FIRST));
    private final NavigableSet<Waiter> byAge = new ConcurrentSkipListSet<>(OLDEST_FIRST);

    /** Those that wait for their tables and not for a core are here, and in neither index. */
    private final TableLines tables;
    /** The changes that wait or are in service, by {@link #sendingOf}. */
    private final Multiset<Integer> sendings = ConcurrentHashMultiset.create();

    private final AtomicLong arrivals = new AtomicLong();
    private final AtomicLong turns = new AtomicLong();

    private final AtomicBoolean isTended = new AtomicBoolean();
    private long sweptAt;
    private long lastReturn;

    private volatile long delayNanos;

    /** @param table where it counts as in service, or null if nothing bounds it */
    record Waiter(
            Request request,
            TableLines.@Nullable Key table,
            @Nullable Integer sending,
            Habits habits,
            double rank,
            long number,
            long firstNumber,
            long since,
            Runnable work,
            CompletableFuture<Reply> reply) {
        Waiter asReplay() {
            TableLines.Key replays =
                    table == null ? null : new TableLines.Key(table.namespace(), table.table(), TableLines.Kind.REPLAY);
            return new Waiter(request, replays, sending, habits, REPLAY, number, firstNumber, since, work, reply);
        }
    }

    /**
     * An owner's line.
     *
     * @param isReplay whether a request is decided already, which may read the disk; those never get a 429
     * @param hasTurn whether a request's sender has its table's turn
     */
    public Admission(
            Function<Request, Reply> catalog, Predicate<Request> isReplay, Predicate<Request> hasTurn, Cores cores) {
        this(cores, REPLAY, isReplay, hasTurn, (request, reply) -> {
            Stages stages = new Stages(System::nanoTime);
            // This skips the work if the reply was cancelled, as it is when the node gives up its tables.
            return () -> {
                var _ = reply.completeAsync(() -> stages.during(() -> catalog.apply(request)), Runnable::run);
            };
        });
    }

    private Admission(
            Capacity capacity,
            double lowestRankHeld,
            Predicate<Request> isReplay,
            Predicate<Request> hasTurn,
            BiFunction<Request, CompletableFuture<Reply>, Runnable> workOf) {
        this.lowestRankHeld = lowestRankHeld;
        this.workOf = workOf;
        this.isReplay = request -> request.operation().mutates() && isReplay.test(request);
        this.capacity = capacity;
        this.tables = new TableLines(capacity, hasTurn, waiter -> waiting.remove(waiter.number));
        this.sweptAt = capacity.nanoTime();
        this.lastReturn = sweptAt;
    }

    /**
     * The receiving node's line, in front of a router that does not block. It holds only a flood, because loops that wait
     * for a core go round too seldom to pass on all that the node could serve.
     */
    public static Admission atEntry(
            Function<Request, CompletableFuture<Reply>> router, Predicate<Request> isReplay, Loops loops) {
        return new Admission(loops, FLOOD_READS, isReplay, _ -> false, (request, reply) -> () -> {
            var _ = CompletableFuture.completedFuture(request)
                    .thenCompose(router)
                    .handle((answer, failure) ->
                            failure == null ? reply.complete(answer) : reply.completeExceptionally(failure));
        });
    }

    /** Has the loads that start on an event loop served there. */
    public Admission withLoads(Loads onLoops) {
        loads = onLoops;
        return this;
    }

    /**
     * The longest that a change, or a load which may lead to one, has now been waiting for a core. A flood of loads does
     * not count, and neither does a full table, which would be as full on any other node.
     */
    public Duration delay() {
        return Duration.ofNanos(waiting.isEmpty() ? 0 : delayNanos);
    }

    /** It does not block, so an event loop may call it. */
    public CompletableFuture<Reply> enter(Request request) {
        long now = capacity.nanoTime();
        Habits habits = clients.get(Habits.clientOf(request.caller()));
        double reads = habits.count(request.operation().mutates(), now);
        double rank = finishesAnOperation(request) ? FINISHES : reads;
        long number = arrivals.incrementAndGet();
        long first = Objects.requireNonNullElse(turnedAway.remove(identityOf(request)), number);
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        Runnable work = workOf.apply(request, reply);
        Waiter waiter = new Waiter(
                request, tableOf(request), sendingOf(request), habits, rank, number, first, now, work, reply);
        if (waiter.sending != null) {
            sendings.add(waiter.sending);
        }
        if (rank < lowestRankHeld
                || request.operation() == Operation.BORROW
                || (waiting.isEmpty() && capacity.hasRoom() && tables.tryEnter(waiter))) {
            start(waiter);
        } else {
            waiting.add(waiter.number);
            byAge.add(waiter);
            byRank.add(waiter);
            startNext();
        }
        var _ = request.abandoned().thenRun(() -> {
            habits.hungUp(now, capacity.nanoTime());
            if (take(waiter)) {
                turnAway(waiter, hasTwin(waiter), 1);
            } else if (!reply.isDone() && (delay().isPositive() || !capacity.hasRoom())) {
                tables.noteLate(waiter);
                tables.noteLate(waiter.asReplay());
            }
        });
        return waiter.reply;
    }

    /** A standard commit's writer has loaded tables and written files, and each moment makes a conflict likelier. */
    private static boolean finishesAnOperation(Request request) {
        return request.relayed()
                || request.operation() == Operation.COMMIT_TABLE
                || request.operation() == Operation.COMMIT_TRANSACTION;
    }

    private boolean isOwners() {
        return capacity instanceof Cores;
    }

    /** A loan and a relayed request serve work that is in service already. */
    private TableLines.@Nullable Key tableOf(Request request) {
        if (!isOwners() || request.name().isEmpty() || request.relayed() || request.operation() == Operation.BORROW) {
            return null;
        }
        TableLines.Kind kind = request.operation().mutates() ? TableLines.Kind.CHANGE : TableLines.Kind.READ;
        return new TableLines.Key(request.namespace(), request.name(), kind);
    }

    /** What all sendings of one change share, and few others do. Without a key, the catalog too knows them by the body. */
    private @Nullable Integer sendingOf(Request request) {
        if (!isOwners() || !request.operation().mutates()) {
            return null;
        }
        String key = request.caller().key();
        return key == null
                ? 31 * request.name().hashCode() + Arrays.hashCode(request.body())
                : key.strip().toLowerCase(Locale.ROOT).hashCode();
    }

    private boolean hasTwin(Waiter waiter) {
        return waiter.sending != null && sendings.count(waiter.sending) > 1;
    }

    private static int identityOf(Request request) {
        return Objects.hash(
                Habits.clientOf(request.caller()),
                request.name(),
                request.caller().key());
    }

    private boolean take(Waiter waiter) {
        byRank.remove(waiter);
        byAge.remove(waiter);
        return waiting.remove(waiter.number);
    }

    private void startNext() {
        for (Waiter next;
                !waiting.isEmpty()
                        && capacity.hasRoom()
                        && (next = (turns.incrementAndGet() % TURNS == 0 ? byAge : byRank).pollFirst()) != null; ) {
            byRank.remove(next);
            byAge.remove(next);
            if (!waiting.contains(next.number) || !tables.enterOrHold(next)) {
                continue;
            }
            if (waiting.remove(next.number)) {
                start(next);
            } else {
                leaveTable(next);
            }
        }
        if (!waiting.isEmpty() && !isTended.getAndSet(true)) {
            capacity.soon(this::tend);
        }
    }

    private void start(Waiter waiter) {
        if (loads != null && Loads.serves(waiter.request) && Threads.loop() instanceof Executor loop) {
            var _ = loads.serve(waiter.request, loop).handle((reply, failure) -> {
                leaveTable(waiter);
                return failure == null ? waiter.reply.complete(reply) : waiter.reply.completeExceptionally(failure);
            });
            return;
        }
        Runnable work = () -> {
            try {
                waiter.work.run();
            } finally {
                forget(waiter);
                leaveTable(waiter);
            }
        };
        capacity.take(work, this::startNext);
    }

    /** The request that takes its place has had its turn for a core. */
    private void leaveTable(Waiter waiter) {
        Waiter next = tables.leave(waiter);
        if (next != null) {
            start(next);
        }
    }

    private void forget(Waiter waiter) {
        if (waiter.sending != null) {
            sendings.remove(waiter.sending);
        }
    }

    /** Runs every millisecond while any request waits. */
    private void tend() {
        try {
            if (capacity.nanoTime() - sweptAt >= SWEEP_PAUSE) {
                sweep(capacity.nanoTime());
            }
        } finally {
            isTended.set(false);
            startNext();
        }
    }

    private void sweep(long now) {
        long longest = 0;
        for (Waiter it : byAge) {
            longest = Math.max(longest, it.rank > FEW_READS ? 0 : now - it.since);
            review(it, now);
        }
        tables.sweep(this::start, it -> {
            review(it, now);
            return waiting.contains(it.number);
        });
        delayNanos = longest;
        sweptAt = now;
    }

    /** Refuses a request that has waited long enough, and finds the replays among the newcomers. */
    private void review(Waiter it, long now) {
        boolean isBrief = it.rank > FEW_READS && waiting.size() > LONG_LINE;
        if (now - it.since >= (isBrief ? Habits.SHORTEST_WAIT : it.habits.patience(now))) {
            refuse(it, now);
        } else if (it.since - sweptAt >= 0 && it.rank != REPLAY && isReplay.test(it.request)) {
            byRank.remove(it);
            byAge.add(it.asReplay()); // It is in neither index if its table was full.
            byRank.add(it.asReplay());
        }
    }

    /** Iceberg's client waits exactly as long as it is told, so the returns of a crowd are spread over seconds. */
    private void refuse(Waiter waiter, long now) {
        // In this order, since a twin may be decided meanwhile.
        boolean hasTwin = hasTwin(waiter);
        boolean isDecided = isReplay.test(waiter.request);
        if (!take(waiter)) {
            return;
        } else if (isDecided && tables.tryEnter(waiter.asReplay())) {
            start(waiter.asReplay());
            return;
        }
        long away = Math.clamp(
                lastReturn - now + SECOND / RETURNS_PER_CORE_SECOND / capacity.count(), SECOND, LONGEST_AWAY);
        lastReturn = now + away;
        turnAway(waiter, hasTwin || isDecided, away / SECOND);
    }

    /** @param mayLand by another sending, which a 429 would deny */
    private void turnAway(Waiter waiter, boolean mayLand, long seconds) {
        forget(waiter);
        turnedAway.put(identityOf(waiter.request), waiter.firstNumber);
        waiter.reply.complete((mayLand ? REFUSAL_OF_RESEND : REFUSAL).with("Retry-After", seconds));
    }
}
