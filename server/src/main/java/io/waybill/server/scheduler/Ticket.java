package io.waybill.server.scheduler;

import io.waybill.catalog.Deadline;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.WarehouseId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One request, from its arrival to its reply. What is costly to work out is done by the thread on which it arrives. */
@SuppressWarnings("NullAway.Init")
final class Ticket {
    private static final int UUID_LENGTH = 36;

    /** Part of an operation that has begun waits twice as long. */
    static final long LONGEST_WAIT = 2 * Time.SECOND;

    enum State {
        WAITING,
        /** It has left its line, and is refused unless it turns out to be a replay. */
        LEAVING,
        IN_SERVICE,
        ENDED
    }

    final Request request;
    final Backend.Work work;
    /** The node that it is forwarded to, or null if it is served here. */
    final @Nullable String peer;

    final CompletableFuture<Reply> reply = new CompletableFuture<>();
    final long arrivedAt;
    final Deadline deadline;
    final WarehouseId warehouse;
    final boolean isChange;
    // Hashes, since a collision only makes a request wait a little more or less, or turns a 429 into a 503.
    final int clientId;
    final int tableId;
    /** What all sendings of one change share. Without a key, the catalog too knows them by the body. */
    final int sendingId;

    State state = State.WAITING;
    Account account;
    Client client;
    Kind kind;
    List<Gate> gates = List.of();
    /** The bound on its table, or on what is forwarded to its owner. */
    Gate.@Nullable Table table;

    /** The event loop that received it, and so sends its reply. */
    @Nullable
    Executor loop;

    Gate.Costly alike;
    /** Where it waits. */
    Line line;

    Line.Place place;
    /** When an earlier sending of it was first refused, or 0. */
    long refusedAt;
    /** The first tries a second of its sort when it arrived. */
    double offered;

    /** A transaction loads its tables one after another, at their owners, and would be sent away by each. */
    boolean mayContinueTransaction;

    boolean isReplay;
    /** Whether requests in service may be waiting for it. That is found out when it meets a closed gate. */
    boolean isAwaited;
    /** Above 0 while it is in service and only waits for another request. One that is forwarded does nothing else. */
    int waits;
    /** Whether its service took a thread, which that of a warm load does not. */
    volatile boolean tookThread;
    /** What it has cost so far. */
    long cost;

    Ticket(Request request, Backend.Work work, @Nullable String peer, long now) {
        this.request = request;
        this.work = work;
        this.peer = peer;
        waits = peer == null ? 0 : 1;
        arrivedAt = now;
        deadline = Deadline.of(request);
        warehouse = request.warehouse();
        isChange = request.operation().mutates();
        clientId = clientOf(request);
        tableId = 31 * request.namespace().hashCode() + request.name().hashCode();
        String key = request.caller().key();
        sendingId = !isChange
                ? 0
                : key == null
                        ? 31 * tableId + Arrays.hashCode(request.body())
                        : key.strip().toLowerCase(Locale.ROOT).hashCode();
    }

    boolean isStandardCommit() {
        return request.operation() == Operation.COMMIT_TABLE || request.operation() == Operation.COMMIT_TRANSACTION;
    }

    /** Whether nothing has been done for its operation, nor promised to it. */
    boolean isFirstTry() {
        return kind != Kind.BEGUN && refusedAt == 0;
    }

    /** What it shares with itself when it is sent again. */
    int identity() {
        return Objects.hash(clientId, tableId, sendingId);
    }

    boolean isLengthy() {
        return cost >= Gate.Costly.LENGTHY;
    }

    long waited(long now) {
        return now - arrivedAt;
    }

    /** The time since it was sent, as far as the nodes know. */
    long age(long now) {
        return deadline.spentNanos() + waited(now);
    }

    boolean isNearItsDeadline(long now) {
        long timeout = deadline.isStated() ? deadline.timeoutNanos() : client.timeout(now);
        return age(now) >= timeout / (isFirstTry() && !mayContinueTransaction ? 4 : 2);
    }

    boolean hasWaitedInFull(long now) {
        return waited(now) >= (kind == Kind.BEGUN ? 2 * LONGEST_WAIT : LONGEST_WAIT);
    }

    /** An identity is a UUID, to which our client adds its thread, or else an address, whose port a timeout changes. */
    static int clientOf(Request request) {
        String identity = request.caller().client();
        int port = identity.lastIndexOf(':');
        int hash = request.caller().principal().id().hashCode();
        for (int i = port >= 0 ? port : Math.min(identity.length(), UUID_LENGTH); --i >= 0; ) {
            hash = 31 * hash + identity.charAt(i);
        }
        return hash;
    }
}
