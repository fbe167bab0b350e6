package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MICRO;
import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.scheduler.Ticket.State;
import io.waybill.tables.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/** The scheduler's state and rules. It has no thread and no clock: one caller at a time tells it what has happened, and when. */
final class Lines {
    // The estimates of CPU, to which a request adds what it meters as it runs.
    static final long COST_OF_READ = 100 * MICRO;
    static final long COST_OF_CHANGE = 500 * MICRO;
    private static final long COST_OF_CREATE = 2 * MILLI;
    private static final long COST_OF_REFUSAL = 100 * MICRO;
    private static final long COST_OF_REPLY_BYTE = 4;

    static final long SWEEP_PAUSE = 20 * MILLI;
    /** For each line and core. That is 1,000 a second. */
    private static final int EARLY_REFUSALS_PER_SWEEP = 20;

    private static final int MOST_CLIENTS = 20_000;
    private static final long ACCOUNT_KEPT = 600 * SECOND;

    /** What is to be done outside, once the state is whole again. */
    interface Effects {
        void start(Ticket ticket);

        /** Finds out whether a change is decided, and then calls {@link #examined}. */
        void examine(Ticket ticket, boolean hasTwin);

        /** The same for one that goes on waiting, but it calls {@link #foundReplay}, and only if so. */
        void lookUp(Ticket ticket);

        /** @param mayLand by another sending, which a 429 would deny */
        void refuse(Ticket ticket, boolean mayLand, int secondsAway);
    }

    /** Loads wait for commits, a replay needs neither to end, and a lender's requests wait for those that it relays. */
    private record TableKey(
            WarehouseId warehouse, Namespace namespace, String name, boolean isChange, boolean isApart) {}

    /** One warehouse's storage may be down while the others' is well. */
    private record ChangesKey(WarehouseId warehouse, boolean isRelayed) {}

    private record PeerKey(String peer, Account account, Kind kind) {}

    private final Backend backend;
    private final Room room;
    private final Effects effects;
    private final int cores;
    private final int mostChanges;

    private final Map<String, Account> accounts = new HashMap<>();
    private final Map<Integer, Client> clients = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Integer, Client> eldest) {
            return size() > MOST_CLIENTS;
        }
    };
    private final Map<Object, Gate.Table> tables = new HashMap<>();
    private final Map<ChangesKey, Gate.Changes> changes = new HashMap<>();
    private final Appointments appointments = new Appointments();
    /** The changes that have not ended. */
    private final Multiset<Integer> sendings = HashMultiset.create();

    private final Set<Ticket> open = new LinkedHashSet<>();

    // Those whose lines may hold a request.
    private final Set<Account> waiting = new LinkedHashSet<>();
    private final Set<Gate> holding = new LinkedHashSet<>();

    private long lastTag;
    private long delay;
    private long tidiedAt;
    private long checkedAt;
    private @Nullable Account heaviest;
    private @Nullable Account servedLast;
    /** When one principal was last served after another. */
    private long switchedAt;

    Lines(Backend backend, Room room, Effects effects, int cores, int mostChanges) {
        this.backend = backend;
        this.room = room;
        this.effects = effects;
        this.cores = cores;
        this.mostChanges = mostChanges;
    }

    boolean isEmpty() {
        return waiting.isEmpty() && holding.isEmpty();
    }

    /** What holds the requests that wait, if there is room for them. */
    Bound ownBound(long now) {
        for (Account account : waiting) {
            if (account.next(now) != null) {
                return Bound.ALLOWANCE;
            }
        }
        return waiting.isEmpty() ? Bound.GATE : Bound.PACE;
    }

    /** At the last sweep, the longest that a request which is part of a write had waited for a core. */
    long delay() {
        return waiting.isEmpty() ? 0 : delay;
    }

    List<Usage> usage() {
        return accounts.values().stream()
                .map(account -> account.tally.of(account.name))
                .toList();
    }

    void arrive(Ticket ticket, long now) {
        ticket.account = accountOf(ticket.request, now);
        ticket.account.open++;
        open.add(ticket);
        if (ticket.isChange) {
            sendings.add(ticket.sendingId);
        }
        ticket.client = client(ticket.clientId);
        ticket.kind = kindOf(ticket, now);
        ticket.mayContinueTransaction = ticket.kind == Kind.NEW
                && !ticket.isChange
                && ticket.client.transacts()
                && !ticket.account.demand.isSwamped(now);
        ticket.account.demand.arrive(ticket, now);
        enqueue(ticket, now);
    }

    /** Only its owner schedules a change, but it shows here too that its client's loads are a writer's. */
    void forwardsChange(int clientId) {
        client(clientId).changed();
    }

    private Client client(int id) {
        return clients.computeIfAbsent(id, _ -> new Client());
    }

    /** Starts what there is room for. */
    void dispatch(long now) {
        if (!holding.isEmpty()) {
            for (Gate gate : List.copyOf(holding)) {
                for (Ticket next;
                        (next = gate.line.peek(now)) != null
                                && gate.admits(next, now)
                                && hasRoomFor(next, now)
                                && room.onCores(); ) {
                    gate.line.remove(next);
                    startOrHold(next, now);
                }
            }
        }
        for (Ticket next; !waiting.isEmpty() && room.onCores() && (next = next(now)) != null; ) {
            next.line.remove(next);
            startOrHold(next, now);
        }
    }

    /** Refuses what has waited long enough. */
    void sweep(long now) {
        int mostEarly = EARLY_REFUSALS_PER_SWEEP * cores;
        delay = 0;
        Account mostBehind =
                waiting.stream().max(comparingInt(Account::backlog)).orElse(null);
        for (Account account : waiting) {
            long longest = account.sweep(
                    now,
                    requireNonNullElse(heaviest, account),
                    requireNonNullElse(mostBehind, account),
                    mostEarly,
                    ticket -> expire(ticket, now));
            delay = Math.max(delay, longest);
        }
        for (Gate gate : holding) {
            var _ = gate.line.sweep(now, mostEarly, ticket -> expire(ticket, now));
        }
        waiting.removeIf(account -> !account.isWaiting());
        holding.removeIf(gate -> gate.line.isEmpty());
        if (now - checkedAt >= SECOND) {
            check(now);
        }
    }

    /**
     * Counts everything again, and answers any request that waits in no line. A wrong count shows as requests that wait, so sweeps
     * call this. So does an event that fails halfway.
     *
     * @throws Invariant.BrokenException if anything was wrong, once it has been set right
     */
    void check(long now) {
        checkedAt = now;
        List<Ticket> lost = open.stream().filter(this::isLost).toList();
        for (Ticket ticket : lost) {
            end(ticket);
            effects.refuse(ticket, ticket.isChange, 1);
        }
        List<Gate> counting = new ArrayList<>(tables.values());
        counting.addAll(changes.values());
        List<String> differences = Counts.correct(open, accounts.values(), counting);
        tables.values().removeIf(table -> table.users == 0);
        Invariant.check(
                lost.isEmpty() && differences.isEmpty(),
                "The scheduler keeps count of its requests, but %d were in no line, and these differed: %s",
                lost.size(),
                differences);
    }

    private boolean isLost(Ticket ticket) {
        return ticket.state == State.WAITING && (ticket.line == null || !ticket.line.holds(ticket));
    }

    void examined(Ticket ticket, boolean hasTwin, boolean isReplay, long now) {
        if (isReplay) {
            foundReplay(ticket, now);
        } else if (ticket.state == State.LEAVING) {
            refuse(ticket, hasTwin, now);
        }
    }

    /** A replay ends an operation, and needs none of the changes in service to end. So it waits again, apart from them. */
    void foundReplay(Ticket ticket, long now) {
        if (ticket.isReplay || (ticket.state != State.WAITING && ticket.state != State.LEAVING)) {
            return;
        }
        ticket.line.remove(ticket);
        leaveTable(ticket);
        ticket.isReplay = true;
        ticket.kind = Kind.BEGUN;
        ticket.state = State.WAITING;
        enqueue(ticket, now);
    }

    void hungUp(Ticket ticket, long now) {
        if (ticket.state == State.ENDED) {
            return;
        }
        ticket.client.hungUp(ticket.age(now), now);
        if (ticket.state == State.WAITING) {
            ticket.line.remove(ticket);
            refuse(ticket, hasTwin(ticket), now);
        } else if (ticket.state == State.IN_SERVICE) {
            if (!ticket.kind.onlyReads()) {
                ticket.client.grantPass(ticket.tableId, now);
            }
            if (ticket.table != null && (delay() > 0 || !room.onCores())) {
                ticket.table.noteLate(now);
            }
        }
    }

    /** Counts what a request in service has metered. */
    void spend(Ticket ticket, long cost, long now) {
        if (ticket.state != State.IN_SERVICE) {
            return;
        }
        boolean wasLengthy = ticket.isLengthy();
        charge(ticket, cost, now);
        ticket.alike.spend(cost, now);
        if (ticket.isLengthy() && !wasLengthy) {
            ticket.alike.note(true);
        }
    }

    /** A request in service begins to wait for another, or has stopped. */
    void waits(Ticket ticket, boolean begins) {
        if (ticket.state == State.IN_SERVICE) {
            count(ticket, -1);
            ticket.waits += begins ? 1 : -1;
            count(ticket, 1);
        }
    }

    /** Adds a request to all that counts those in service, or takes it away. */
    private static void count(Ticket ticket, int change) {
        ticket.account.inService += change;
        ticket.account.atWork += ticket.waits == 0 ? change : 0;
        for (Gate gate : ticket.gates) {
            gate.inService += change;
        }
    }

    /** @param reply null if it failed */
    void finish(Ticket ticket, @Nullable Reply reply, long metered, long now) {
        try {
            account(ticket, reply, metered, now);
        } finally {
            count(ticket, -1);
            end(ticket);
        }
    }

    private void account(Ticket ticket, @Nullable Reply reply, long metered, long now) {
        long bytes = reply == null ? 0 : reply.content().length();
        room.giveLoop(ticket, COST_OF_REPLY_BYTE * bytes);
        spend(ticket, metered + COST_OF_REPLY_BYTE * bytes, now);
        if (!ticket.isLengthy()) {
            ticket.alike.note(false);
        }
        ticket.account.demand.finish(ticket);
        Usage.Tally tally = ticket.account.tally;
        tally.served++;
        tally.bytes += ticket.request.body().length + bytes;
        if (ticket.peer != null && reply != null && reply.status() == Problem.OVERLOADED.status()) {
            noteOwnersRefusal(ticket, reply, now);
        } else if (leadsOn(ticket)) {
            ticket.client.grantPass(ticket.tableId, now);
        }
    }

    /** A first load is followed by a refresh or an append, and a standard commit by a refresh. */
    private static boolean leadsOn(Ticket ticket) {
        return ticket.isChange
                ? ticket.request.operation() == Operation.COMMIT_TABLE
                : ticket.kind.begins() && !ticket.request.name().isEmpty();
    }

    /** From now on few like it are forwarded at a time, and the rest are refused here, at no cost to the owner. */
    private void noteOwnersRefusal(Ticket ticket, Reply reply, long now) {
        if (ticket.table != null) {
            ticket.table.noteLate(now);
        }
        expectBack(ticket, Scheduler.secondsAway(reply), now);
    }

    private Kind kindOf(Ticket ticket, long now) {
        if (ticket.request.operation() == Operation.BORROW) {
            ticket.client.noteTransaction();
            return Kind.BEGUN;
        }
        boolean hasPrepared = ticket.isStandardCommit() && ticket.client.hasPrepared();
        if (ticket.client.takePass(ticket.tableId, ticket.isChange, now) || hasPrepared || ticket.request.relayed()) {
            return Kind.BEGUN;
        }
        appointments.keep(ticket, now);
        Kind kind = ticket.isChange ? Kind.NEW : ticket.client.read(now);
        // Whether an operation begins is for the node that does its work to say. Otherwise each would refuse it once.
        return kind == Kind.NEW && ticket.peer != null ? Kind.BEGUN : kind;
    }

    private void enqueue(Ticket ticket, long now) {
        ticket.alike = ticket.account.alike(ticket, room);
        ticket.table = tableOf(ticket);
        ticket.gates = gatesOf(ticket, now);
        Account account = ticket.account;
        if (ticket.request.operation() == Operation.BORROW) {
            start(ticket, now); // A loan serves work that is in service already.
        } else if (waiting.isEmpty() && account.isDue(ticket, now) && hasRoomFor(ticket, now) && room.onCores()) {
            startOrHold(ticket, now);
        } else {
            account.line(ticket.kind).add(ticket, now);
            waiting.add(account);
        }
    }

    private List<Gate> gatesOf(Ticket ticket, long now) {
        List<Gate> gates = new ArrayList<>(3);
        if (ticket.table != null) {
            gates.add(ticket.table);
        }
        if ((ticket.isChange && !ticket.isReplay) || ticket.kind == Kind.NEW) {
            Gate.Changes gate = changes.computeIfAbsent(
                    new ChangesKey(ticket.warehouse, ticket.request.relayed()),
                    _ -> new Gate.Changes(backend, mostChanges, new Pace(cores, now)));
            gates.add(ticket.isChange ? gate : gate.writers);
        }
        gates.add(ticket.alike);
        return gates;
    }

    private Gate.@Nullable Table tableOf(Ticket ticket) {
        Request request = ticket.request;
        if (ticket.peer == null && request.name().isEmpty()) {
            return null;
        }
        Object key = ticket.peer != null
                ? new PeerKey(ticket.peer, ticket.account, ticket.kind)
                : new TableKey(
                        ticket.warehouse,
                        request.namespace(),
                        request.name(),
                        ticket.isChange,
                        ticket.isReplay || request.relayed());
        Gate.Table table = tables.computeIfAbsent(key, _ -> new Gate.Table(key, cores));
        table.users++;
        return table;
    }

    private void leaveTable(Ticket ticket) {
        if (ticket.table != null && --ticket.table.users == 0) {
            tables.remove(ticket.table.key);
        }
    }

    private @Nullable Ticket next(long now) {
        Ticket best = null;
        long bestTag = Long.MAX_VALUE;
        for (var all = waiting.iterator(); all.hasNext(); ) {
            Account account = all.next();
            long tag = Math.max(account.tag, lastTag);
            Ticket first = tag < bestTag ? account.next(now) : null;
            if (first != null && hasRoomFor(first, now)) {
                best = first;
                bestTag = tag;
            } else if (!account.isWaiting()) {
                all.remove();
            }
        }
        return best;
    }

    private boolean hasRoomFor(Ticket ticket, long now) {
        // In this order, so that the allowance follows the work of a principal that is alone.
        return (ticket.account.hasRoom(now) || now - switchedAt > SECOND) && room.onLoopsFor(ticket);
    }

    private void startOrHold(Ticket ticket, long now) {
        if (ticket.reply.isDone()) {
            end(ticket); // The node has given up its table.
            return;
        }
        for (Gate gate : ticket.gates) {
            if (!gate.admits(ticket, now) && !passesAsAwaited(ticket, gate, now)) {
                gate.line.add(ticket, now);
                holding.add(gate);
                if (ticket.isChange && !ticket.isReplay) {
                    effects.lookUp(ticket);
                }
                return;
            }
        }
        start(ticket, now);
    }

    private boolean passesAsAwaited(Ticket ticket, Gate closed, long now) {
        ticket.isAwaited = backend.mayBeAwaited(ticket.request);
        return ticket.isAwaited && closed.admits(ticket, now);
    }

    private void start(Ticket ticket, long now) {
        ticket.state = State.IN_SERVICE;
        count(ticket, 1);
        // First, so that it is served whatever fails below.
        room.take(ticket);
        effects.start(ticket);
        for (Gate gate : ticket.gates) {
            gate.enter(now);
        }
        ticket.account.start(ticket, lastTag, now);
        lastTag = ticket.account.tag;
        if (!ticket.account.equals(servedLast) && ticket.request.operation() != Operation.BORROW) {
            switchedAt = servedLast == null ? 0 : now;
            servedLast = ticket.account;
        }
        charge(ticket, leastCostOf(ticket.request.operation()), now);
        if (ticket.isChange) {
            ticket.client.changed();
        } else {
            ticket.client.loaded(ticket.kind != Kind.BEGUN || ticket.peer != null);
        }
    }

    private static long leastCostOf(Operation operation) {
        return switch (operation) {
            case CREATE_TABLE, REGISTER_TABLE -> COST_OF_CREATE;
            default -> operation.mutates() ? COST_OF_CHANGE : COST_OF_READ;
        };
    }

    private void charge(Ticket ticket, long cost, long now) {
        Account account = ticket.account;
        account.charge(ticket.kind, cost, now);
        if (!account.equals(heaviest) && (heaviest == null || account.cost(now) > heaviest.cost(now))) {
            heaviest = account;
        }
        ticket.cost += cost;
    }

    private boolean hasTwin(Ticket ticket) {
        return ticket.isChange && sendings.count(ticket.sendingId) > 1;
    }

    private void expire(Ticket ticket, long now) {
        if (ticket.isChange && !ticket.isReplay) {
            ticket.state = State.LEAVING;
            // The twin is looked for first, since it may be decided meanwhile.
            effects.examine(ticket, hasTwin(ticket));
        } else if (ticket.isReplay && ticket.account.inService < cores) {
            start(ticket, now); // Its sender learns an outcome, and has too little in service to cost the others much.
        } else {
            refuse(ticket, ticket.isReplay, now);
        }
    }

    private void refuse(Ticket ticket, boolean mayLand, long now) {
        Account account = ticket.account;
        int away = account.appoint(ticket, (double) cores / Math.max(1, waiting.size()), now);
        account.tally.refused++;
        account.charge(null, COST_OF_REFUSAL, now);
        expectBack(ticket, away, now);
        end(ticket);
        effects.refuse(ticket, mayLand, away);
    }

    private void expectBack(Ticket ticket, int secondsAway, long now) {
        if (ticket.kind == Kind.BEGUN) {
            ticket.client.grantPass(ticket.tableId, now);
            return;
        }
        appointments.add(ticket, now, secondsAway);
    }

    private void end(Ticket ticket) {
        ticket.state = State.ENDED;
        ticket.account.open--;
        open.remove(ticket);
        leaveTable(ticket);
        if (ticket.isChange) {
            sendings.remove(ticket.sendingId);
        }
    }

    private Account accountOf(Request request, long now) {
        if (now - tidiedAt > ACCOUNT_KEPT / 10) {
            tidiedAt = now;
            accounts.values().removeIf(idle -> idle.open == 0 && now - idle.seenAt > ACCOUNT_KEPT);
            changes.values().removeIf(gate -> gate.inService == 0 && isEmpty());
        }
        Account account =
                accounts.computeIfAbsent(request.caller().principal().name(), name -> new Account(name, cores, now));
        account.seenAt = now;
        return account;
    }
}
