package io.waybill.ledger.raft.flow;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.Roster;
import io.waybill.ledger.raft.engine.ApplyLag;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.Leadership;
import io.waybill.ledger.raft.guard.DiskGuard;
import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a place in the log that includes every command decided before the call, in one round trip and with no lease.
 *
 * <p>The leader of a term names its last committed entry and its voters, and a majority of those say that they have
 * not passed that term. A later leader needs the vote of one of them, so there was none when the call began. The asker
 * gathers these answers itself, and counts its own: among three voters, a follower need only ask the leader.
 */
public final class ReadIndex {
    private static final long TIMEOUT_MILLIS = 500;

    /** Only a leader names an entry and voters. */
    record Answer(long term, long commitIndex, List<String> voters) {
        byte[] pack() {
            Packer out = new Packer().number(term).number(commitIndex).number(voters.size());
            voters.forEach(out::text);
            return out.pack();
        }

        static Answer unpack(byte[] bytes) {
            Unpacker in = new Unpacker(bytes);
            return new Answer(
                    in.number(),
                    in.number(),
                    Stream.generate(in::text).limit(in.count()).toList());
        }
    }

    /** The answers to one question. */
    static final class Tally {
        private final long term;
        private final Set<String> witnesses = new HashSet<>();
        private @Nullable Answer leader;

        Tally(long term) {
            this.term = term;
        }

        /** Returns the committed entry once the answers so far prove it to be the last. */
        synchronized @Nullable LogId add(String node, Answer answer) {
            if (answer.term <= term) {
                witnesses.add(node);
            }
            if (answer.term == term && !answer.voters.isEmpty()) {
                leader = answer;
            }
            if (leader == null
                    || leader.voters.stream().filter(witnesses::contains).count() <= leader.voters.size() / 2) {
                return null;
            }
            return new LogId(leader.commitIndex, term);
        }
    }

    private final Member self;
    private final Engine engine;
    private final Network network;
    private final DiskGuard guard;
    private final Leadership leadership;
    private final ApplyLag applyLag;

    public ReadIndex(
            Member self, Engine engine, Network network, DiskGuard guard, Leadership leadership, ApplyLag applyLag) {
        this.self = self;
        this.engine = engine;
        this.network = network;
        this.guard = guard;
        this.leadership = leadership;
        this.applyLag = applyLag;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.answer(Topic.READ_INDEX, (_, _) -> CompletableFuture.completedFuture(answer().pack()));
    }

    /** Completes with null if the leader of this term, or a majority for it, did not answer. */
    CompletableFuture<@Nullable LogId> find(long term, Member leader) {
        CompletableFuture<@Nullable LogId> found = new CompletableFuture<>();
        Tally tally = new Tally(term);
        CompletableFuture<?>[] asked = witnesses(leader)
                .map(witness -> ask(witness).thenAccept(answer -> {
                    LogId last = tally.add(witness.id(), answer);
                    if (last != null) {
                        found.complete(last);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(asked).whenComplete((_, _) -> found.complete(null));
        return found;
    }

    private Stream<Member> witnesses(Member leader) {
        Roster roster = engine.roster();
        boolean twoSuffice = roster.majority() == 2
                && !leader.equals(self)
                && roster.voters().containsAll(List.of(self, leader));
        return twoSuffice
                ? Stream.of(self, leader)
                : Stream.concat(Stream.of(leader), roster.voters().stream()).distinct();
    }

    private CompletableFuture<Answer> ask(Member witness) {
        return witness.equals(self)
                ? CompletableFuture.supplyAsync(this::answer, Runnable::run)
                : network.call(
                                witness,
                                Topic.READ_INDEX,
                                new byte[0],
                                Math.max(TIMEOUT_MILLIS, network.roundTripMillis()))
                        .thenApply(Answer::unpack);
    }

    /** A leader speaks as one only after its term's first tick, so that readers see the present time too. */
    private Answer answer() {
        if (!guard.mayFollow()) {
            throw new UnavailableException("This node may have forgotten its term");
        }
        long led = leadership.termLed();
        if (led != 0 && led == applyLag.applied().getTerm()) {
            List<String> voters =
                    engine.refreshRoster().voters().stream().map(Member::id).toList();
            Answer answer = new Answer(led, engine.commitIndex(), voters);
            if (engine.term() == led) {
                return answer;
            }
        }
        return new Answer(engine.term(), 0, List.of());
    }
}
