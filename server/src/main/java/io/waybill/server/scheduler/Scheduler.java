package io.waybill.server.scheduler;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.waybill.catalog.Deadline;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Problem;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The one way by which a node takes on its clients' work. A request starts once it would run promptly ({@link Room}), and until
 * then waits in its principal's {@link Line}, where it costs nothing. Principals share a full node by what they cost
 * ({@link Account}), operations that have begun go first ({@link Kind}), and what cannot be served in time is told when to come
 * back ({@link Book}). {@link Lines} has those rules, and this class the threads.
 *
 * <p>No method blocks, so an event loop may call any. On a calm node, work starts on the calling thread. See journal/scheduler.md.
 */
public final class Scheduler {
    static final String RETRY_AFTER = "Retry-After";
    private static final Reply REFUSAL =
            Reply.error(Problem.OVERLOADED, "The node has more work than it can do; nothing was changed");
    private static final Reply REFUSAL_OF_RESEND = Reply.error(
            Problem.UNAVAILABLE, "The node has more work than it can do, and another sending of this request may land");

    /** A request gives up its carrier whenever it has metered this much, since nothing else would take that from it. */
    private static final long SLICE = Time.MILLI;

    private final Machine machine;
    private final Backend backend;
    private final long origin;
    private final Serial serial = new Serial(this::afterEvents, this::afterFailure);
    private final Room room;
    private final Lines lines;

    private final Map<Bound, AtomicLong> nanosHeld =
            Maps.immutableEnumMap(Maps.toMap(EnumSet.allOf(Bound.class), _ -> new AtomicLong()));

    private @Nullable Bound holding;
    private long heldSince;
    private boolean isTicking;
    private long sweptAt;
    private volatile long delayNanos;

    /** @param mostChanges that are in service at once */
    public Scheduler(Machine machine, Backend backend, int mostChanges) {
        this.machine = machine;
        this.backend = backend;
        origin = machine.nanoTime() - Time.START;
        room = new Room(machine, () -> serial.run(() -> {}));
        lines = new Lines(backend, room, new Effects(), machine.cores(), mostChanges);
    }

    /** Serves a request on this node, or refuses it. Cancelling the reply drops a request that still waits. */
    public CompletableFuture<Reply> serve(Request request) {
        return enter(new Ticket(request, backend.workOf(request), null, now()));
    }

    /**
     * Forwards a request to its table's owner, or refuses it. Only the owner may refuse a change, since only it can see another
     * sending. The catalog's own messages serve work that has had its turn.
     */
    public CompletableFuture<Reply> forward(
            Request request, String owner, Function<Request, CompletableFuture<Reply>> send) {
        if (request.operation().mutates() && !request.relayed()) {
            int client = Ticket.clientOf(request);
            serial.run(() -> lines.forwardsChange(client));
        }
        if (request.operation().mutates() || request.operation() == Operation.BORROW || request.relayed()) {
            return send.apply(request);
        }
        long arrivedAt = now();
        return enter(
                new Ticket(request, _ -> send.apply(Deadline.spend(request, now() - arrivedAt)), owner, arrivedAt));
    }

    /**
     * The longest that a change, or a load which may lead to one, has now been waiting for a core. A flood does not
     * count, and neither does a full table, which would be as full on any other node.
     */
    public Duration delay() {
        return Duration.ofNanos(delayNanos);
    }

    /** For how long in all some request has waited while this bound held the lines. */
    public Duration timeHeldBy(Bound bound) {
        return Duration.ofNanos(requireNonNull(nanosHeld.get(bound)).get());
    }

    /** What each principal has asked of this node. */
    public CompletableFuture<List<Usage>> usage() {
        CompletableFuture<List<Usage>> answer = new CompletableFuture<>();
        serial.run(() -> {
            List<Usage> usage = lines.usage();
            serial.effect(() -> answer.complete(usage));
        });
        return answer;
    }

    /** Has the lines {@linkplain Lines#check check} their counts now. */
    @VisibleForTesting
    void check() {
        serial.run(() -> lines.check(now()));
    }

    static int secondsAway(Reply refusal) {
        Integer seconds = Ints.tryParse(refusal.headers().getOrDefault(RETRY_AFTER, ""));
        return Math.clamp(requireNonNullElse(seconds, 1), 1, Book.LONGEST_AWAY);
    }

    private CompletableFuture<Reply> enter(Ticket ticket) {
        ticket.loop = machine.loop();
        serial.run(() -> lines.arrive(ticket, ticket.arrivedAt));
        // A connection outlives its requests, and must not keep their replies.
        AtomicReference<@Nullable Ticket> unanswered = new AtomicReference<>(ticket);
        var _ = ticket.reply.whenComplete((_, _) -> unanswered.set(null));
        var _ = ticket.request.abandoned().thenRun(() -> {
            Ticket open = unanswered.get();
            if (open != null) {
                serial.run(() -> lines.hungUp(open, now()));
            }
        });
        return ticket.reply;
    }

    private void afterEvents() {
        if (!lines.isEmpty()) {
            lines.dispatch(now());
        }
        noteBound(room.takeReached());
        if (room.wasTaken() && holding == Bound.THREADS) {
            // Those that were just chosen count as threads until they have started. A load takes none, and leaves room
            // for more.
            serial.effect(() -> serial.follow(() -> {}));
        }
        if (delayNanos != lines.delay()) {
            delayNanos = lines.delay();
        }
        keepTicking();
    }

    private void noteBound(@Nullable Bound reached) {
        if (holding != null || !lines.isEmpty()) {
            long now = now();
            if (holding != null) {
                requireNonNull(nanosHeld.get(holding)).addAndGet(now - heldSince);
            }
            heldSince = now;
            holding = lines.isEmpty() ? null : reached != null ? reached : lines.ownBound(now);
        }
    }

    private void afterFailure() {
        keepTicking();
        lines.check(now());
    }

    private void keepTicking() {
        if (!lines.isEmpty() && !isTicking) {
            isTicking = true;
            machine.soon(this::tick);
        }
    }

    /** Runs every millisecond while any request waits, since nothing says when a core is free. */
    private void tick() {
        serial.run(() -> {
            isTicking = false;
            long now = now();
            if (now - sweptAt >= Lines.SWEEP_PAUSE) {
                sweptAt = now;
                lines.dispatch(now);
                lines.sweep(now);
            }
        });
    }

    private long now() {
        return machine.nanoTime() - origin;
    }

    private final class Effects implements Lines.Effects {
        @Override
        public void start(Ticket ticket) {
            serial.effect(new Service(ticket));
        }

        @Override
        public void examine(Ticket ticket, boolean hasTwin) {
            machine.soon(() -> {
                boolean isReplay = mayBeReplay(ticket.request);
                serial.run(() -> lines.examined(ticket, hasTwin, isReplay, now()));
            });
        }

        @Override
        public void lookUp(Ticket ticket) {
            machine.soon(() -> {
                if (!ticket.reply.isDone() && mayBeReplay(ticket.request)) {
                    serial.run(() -> lines.foundReplay(ticket, now()));
                }
            });
        }

        @Override
        public void refuse(Ticket ticket, boolean mayLand, int secondsAway) {
            serial.effect(() ->
                    ticket.reply.complete((mayLand ? REFUSAL_OF_RESEND : REFUSAL).with(RETRY_AFTER, secondsAway)));
        }

        private boolean mayBeReplay(Request request) {
            try {
                return backend.isReplay(request);
            } catch (RuntimeException _) {
                return true; // So it gets no 429, and its service reports the failure.
            }
        }
    }

    /** A request's time in service. Any of its threads may meter. */
    private final class Service implements Runnable, Backend.Means {
        private final Ticket ticket;
        private final AtomicLong metered = new AtomicLong();
        private final AtomicLong sliced = new AtomicLong();
        private volatile long resumedAt = machine.nanoTime();

        Service(Ticket ticket) {
            this.ticket = ticket;
        }

        @Override
        public void run() {
            CompletableFuture<Reply> served;
            try {
                served = ticket.work.start(this);
            } catch (RuntimeException e) {
                served = CompletableFuture.failedFuture(e);
            }
            room.started();
            boolean isOver = served.isDone();
            var _ = served.whenComplete((reply, failure) -> end(reply, failure, isOver));
        }

        @Override
        public void execute(Runnable task) {
            ticket.tookThread = true;
            room.execute(task);
        }

        @Override
        public void spend(long nanos) {
            if (metered.addAndGet(nanos) >= SLICE) {
                long slice = metered.getAndSet(0);
                serial.follow(() -> lines.spend(ticket, slice, now()));
                long took = Math.max(SLICE, machine.nanoTime() - resumedAt);
                resumedAt = room.giveWay(took, sliced.addAndGet(slice) >= Gate.Costly.LENGTHY);
            }
        }

        @Override
        public void waits(boolean begins) {
            serial.run(() -> lines.waits(ticket, begins));
        }

        /** The lines hear first, since the caller's next request may need the pass that this one earns. */
        private void end(@Nullable Reply reply, @Nullable Throwable failure, boolean inEffect) {
            Runnable finish = () -> lines.finish(ticket, reply, metered.get(), now());
            if (inEffect) {
                serial.follow(finish);
            } else {
                serial.run(finish);
            }
            var _ = failure == null ? ticket.reply.complete(reply) : ticket.reply.completeExceptionally(failure);
        }
    }
}
