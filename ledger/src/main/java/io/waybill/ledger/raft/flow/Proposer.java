package io.waybill.ledger.raft.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.store.Commands;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets this node's commands into the log, each at most once.
 *
 * <p>A parcel is addressed to a term, and only that term's leader takes it, once. It is addressed to a later term only
 * when this node has applied an entry of that term: by then any earlier copy has been seen or can never be committed.
 * Without that, a second copy could succeed after the first was reported stale.
 */
public final class Proposer {
    /** Delivers a parcel to the leader of a term, or loses it. */
    public interface Courier {
        void send(long term, Parcel parcel);
    }

    /** Enough for a node that sends every 2 ms while a slow mark takes half a second, so that no parcel waits for another. */
    private static final int MAX_PARCELS_IN_FLIGHT = 256;

    private static final int PARCEL_BYTES = 1 << 20;
    private static final int MAX_BYTES_IN_FLIGHT = 4 * PARCEL_BYTES;
    private static final int MAX_WAITING = 200_000;
    private static final long MAX_WAITING_BYTES = 128L << 20;
    private static final long RESEND_NANOS = MILLISECONDS.toNanos(400);
    private static final long RESEND_NANOS_PER_BYTE = 100;

    private record Proposal(byte[] command, long deadline, CompletableFuture<Verdict> verdict) {}

    private static final class Flight {
        final Parcel parcel;
        final List<Proposal> proposals;
        final long inflatedBytes;
        long resendAt;

        Flight(Parcel parcel, List<Proposal> proposals, long inflatedBytes) {
            this.parcel = parcel;
            this.proposals = proposals;
            this.inflatedBytes = inflatedBytes;
        }
    }

    private final long session = new SecureRandom().nextLong();
    private final Courier courier;
    private final MachineClock clock;
    private final Duration patience;
    private final IntConsumer launches;
    private final Deque<Proposal> waiting = new ArrayDeque<>();
    private final Map<Long, Flight> flights = new LinkedHashMap<>();
    private long waitingBytes;
    private long parcels;
    private long term;
    private @Nullable String closed;

    /** @param pace makes what is told of waiting commands, and then runs the step that it is given */
    public Proposer(Courier courier, MachineClock clock, Duration patience, Function<Runnable, IntConsumer> pace) {
        this.launches = pace.apply(this::launch);
        this.courier = courier;
        this.clock = clock;
        this.patience = patience;
    }

    public synchronized CompletableFuture<Verdict> propose(byte[] command) {
        if (closed != null || waiting.size() >= MAX_WAITING || waitingBytes >= MAX_WAITING_BYTES) {
            return CompletableFuture.failedFuture(
                    new UnavailableException(closed != null ? closed : "Too many commands are waiting for the log"));
        }
        Proposal proposal = new Proposal(command, clock.nanoTime() + patience.toNanos(), new CompletableFuture<>());
        waiting.add(proposal);
        waitingBytes += command.length;
        launches.accept(1);
        return proposal.verdict;
    }

    /** Reports the verdicts on any node's parcel, once this node has applied it. */
    void decided(Parcel parcel, List<@Nullable Verdict> verdicts) {
        Flight flight = parcel.session() == session ? land(parcel.number()) : null;
        for (int i = 0; flight != null && i < verdicts.size(); i++) {
            Verdict verdict = verdicts.get(i);
            if (verdict == null) {
                fail(flight.proposals.get(i), "The outcome is inside a checkpoint that this node installed");
            } else {
                flight.proposals.get(i).verdict.complete(verdict);
            }
        }
    }

    /** This node has applied everything up to an entry of a term. */
    synchronized void reached(long appliedTerm) {
        if (appliedTerm > term) {
            term = appliedTerm;
            flights.values().forEach(this::send);
            resume();
        }
    }

    /** Gives up on what was sent, because this node skipped part of the log and cannot tell what became of it. */
    synchronized void skipped() {
        failFlights("The outcome is inside a checkpoint that this node installed");
    }

    /** Resends what may have been lost, and fails what has waited too long. */
    public synchronized void pulse() {
        long now = clock.nanoTime();
        String late = "No majority of the nodes decided within " + patience.toSeconds() + " s";
        while (!waiting.isEmpty() && now - waiting.getFirst().deadline > 0) {
            fail(take(), late);
        }
        for (Flight flight : List.copyOf(flights.values())) {
            flight.proposals.stream().takeWhile(one -> now - one.deadline > 0).forEach(one -> fail(one, late));
            if (now - flight.proposals.getLast().deadline > 0) {
                flights.remove(flight.parcel.number());
            } else if (now - flight.resendAt > 0) {
                send(flight);
            }
        }
        resume();
    }

    public synchronized int pending() {
        int pending = waiting.size();
        for (Flight flight : flights.values()) {
            pending += flight.proposals.size();
        }
        return pending;
    }

    public synchronized void close(String reason) {
        closed = reason;
        failFlights(reason);
        while (!waiting.isEmpty()) {
            fail(take(), reason);
        }
    }

    private synchronized @Nullable Flight land(long number) {
        Flight flight = flights.remove(number);
        resume();
        return flight;
    }

    private void resume() {
        if (!waiting.isEmpty()) {
            launches.accept(1);
        }
    }

    private synchronized void launch() {
        while (term > 0 && !waiting.isEmpty() && hasRoomForAFlight()) {
            List<Proposal> proposals = new ArrayList<>();
            List<ByteBuffer> commands = new ArrayList<>();
            long bytes = 0;
            while (!waiting.isEmpty() && bytes < PARCEL_BYTES) {
                proposals.add(take());
                commands.add(ByteBuffer.wrap(proposals.getLast().command));
                bytes += Commands.inflatedBytes(commands.getLast());
            }
            Flight flight = new Flight(new Parcel(session, ++parcels, commands), proposals, bytes);
            flights.put(parcels, flight);
            send(flight);
        }
    }

    private boolean hasRoomForAFlight() {
        long bytes = 0;
        for (Flight flight : flights.values()) {
            bytes += flight.inflatedBytes;
        }
        return flights.size() < MAX_PARCELS_IN_FLIGHT && bytes < MAX_BYTES_IN_FLIGHT;
    }

    private void send(Flight flight) {
        flight.resendAt = clock.nanoTime() + RESEND_NANOS + flight.parcel.bytes() * RESEND_NANOS_PER_BYTE;
        courier.send(term, flight.parcel);
    }

    private Proposal take() {
        Proposal proposal = waiting.remove();
        waitingBytes -= proposal.command.length;
        return proposal;
    }

    private void failFlights(String reason) {
        flights.values().forEach(flight -> flight.proposals.forEach(proposal -> fail(proposal, reason)));
        flights.clear();
    }

    private static void fail(Proposal proposal, String reason) {
        if (!proposal.verdict.isDone()) {
            proposal.verdict.completeExceptionally(new UnavailableException(reason));
        }
    }
}
