package io.waybill.ledger.raft.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.collect.Lists;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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

    /** What a voter that has just frozen adds to one read. */
    private static final long SPARE_AFTER_MILLIS = 10;

    /** So that a voter which has become the quickest is found. */
    private static final int ASK_ALL_EVERY = 64;

    /** Only a leader names an entry and voters. */
    record Answer(long term, long commitIndex, List<String> voters) {
        byte[] pack() {
            Packer out = new Packer().number(term).number(commitIndex).number(voters.size());
            voters.forEach(out::text);
            return out.pack();
        }

        static Answer unpack(byte[] bytes) {
            Unpacker in = new Unpacker(bytes);
            Answer answer = new Answer(in.number(), in.number(), new ArrayList<>());
            for (int left = in.count(); left > 0; left--) {
                answer.voters.add(in.text());
            }
            return answer;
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
            if (leader == null) {
                return null;
            }
            int count = 0;
            for (String voter : leader.voters) {
                count += witnesses.contains(voter) ? 1 : 0;
            }
            return count > leader.voters.size() / 2 ? new LogId(leader.commitIndex, term) : null;
        }

        synchronized Set<String> witnesses() {
            return Set.copyOf(witnesses);
        }
    }

    private final Member self;
    private final Engine engine;
    private final Network network;
    private final DiskGuard guard;
    private final Leadership leadership;
    private final ApplyLag applyLag;
    private final AtomicLong questions = new AtomicLong();
    private volatile Set<String> quickest = Set.of();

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

    /**
     * Completes with null if the leader of this term, or a majority for it, did not answer. It asks first those whose answers
     * sufficed last time, and the others only if those are slow or fail.
     */
    CompletableFuture<@Nullable LogId> find(long term, Member leader) {
        Question question = new Question(term);
        List<Member> first = new ArrayList<>();
        Set<String> usual = questions.getAndIncrement() % ASK_ALL_EVERY == 0 ? Set.of() : quickest;
        for (Member witness : witnesses(leader)) {
            (usual.isEmpty() || witness.equals(leader) || usual.contains(witness.id()) ? first : question.spare)
                    .add(witness);
        }
        question.begin(first);
        return question.found;
    }

    private final class Question {
        final CompletableFuture<@Nullable LogId> found = new CompletableFuture<>();
        final List<Member> spare = new ArrayList<>();
        private final AtomicBoolean hasAskedAll = new AtomicBoolean();
        private final AtomicInteger unanswered = new AtomicInteger();
        private final Tally tally;

        Question(long term) {
            this.tally = new Tally(term);
        }

        void begin(List<Member> first) {
            unanswered.set(first.size() + spare.size());
            first.forEach(this::put);
            if (!spare.isEmpty() && !found.isDone()) {
                Future<?> timer =
                        network.thread(Topic.Lane.CONTROL).schedule(this::askSpare, SPARE_AFTER_MILLIS, MILLISECONDS);
                var _ = found.whenComplete((_, _) -> timer.cancel(false));
            }
        }

        private void askSpare() {
            if (!found.isDone() && !hasAskedAll.getAndSet(true)) {
                spare.forEach(this::put);
            }
        }

        private void put(Member witness) {
            var _ = ask(witness).whenComplete((answer, _) -> {
                LogId last = answer == null || found.isDone() ? null : tally.add(witness.id(), answer);
                int left = unanswered.decrementAndGet();
                if (last != null) {
                    quickest = tally.witnesses();
                    found.complete(last);
                } else if (left == 0) {
                    found.complete(null);
                } else if (left == spare.size()) {
                    askSpare();
                }
            });
        }
    }

    private List<Member> witnesses(Member leader) {
        Roster roster = engine.roster();
        List<Member> voters = roster.voters();
        if (!voters.contains(leader)) {
            return Stream.concat(Stream.of(leader), voters.stream()).toList();
        }
        return roster.majority() == 2 && !leader.equals(self) && voters.contains(self) ? List.of(self, leader) : voters;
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
            List<String> voters = Lists.transform(engine.refreshRoster().voters(), Member::id);
            Answer answer = new Answer(led, engine.commitIndex(), voters);
            if (engine.term() == led) {
                return answer;
            }
        }
        return new Answer(engine.term(), 0, List.of());
    }
}
