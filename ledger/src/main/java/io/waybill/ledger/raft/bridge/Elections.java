package io.waybill.ledger.raft.bridge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.Message;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.engine.ApplyLag;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.Leadership;
import io.waybill.ledger.raft.guard.DiskGuard;
import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Stands between JRaft and its ballots, to apply the disk guard and to make elections rare and short. */
public final class Elections {
    private static final int REPLY_TIMEOUT_MILLIS = 5000;
    private static final long OPEN_BALLOT_MILLIS = 1500;
    private static final long REFUSED_BALLOT_MILLIS = 50;

    private final Member self;
    private final Engine engine;
    private final Network network;
    private final DiskGuard guard;
    private final Leadership leadership;
    private final ApplyLag applyLag;
    private final Multiset<String> awaited = ConcurrentHashMultiset.create();

    /** When each follower last answered a heartbeat. */
    private final Map<Member, Long> answeredAt = new ConcurrentHashMap<>();

    private @Nullable Poll poll;

    public Elections(
            Member self, Engine engine, Network network, DiskGuard guard, Leadership leadership, ApplyLag applyLag) {
        this.self = self;
        this.engine = engine;
        this.network = network;
        this.guard = guard;
        this.leadership = leadership;
        this.applyLag = applyLag;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.hear(Topic.RESIGN, (leader, _) -> leaderGone(leader));
    }

    /** How long a follower bears its leader's silence. */
    int timeoutMillis() {
        return engine.timeout().millis();
    }

    /**
     * How long a leader bears the silence of a majority. If some voters had gone before the rest fell silent, those may be
     * too few to elect another, and resigning would only cost an election when they wake. No answer rests on this time.
     */
    int resignAfterMillis() {
        return votersHeardWithin(engine.timeout().mostMillis())
                        >= engine.roster().majority()
                ? timeoutMillis() / 10 * 9
                : engine.timeout().mostMillis();
    }

    boolean leadsAMajority() {
        return leadership.termLed() != 0
                && votersHeardWithin(timeoutMillis()) + 1 >= engine.roster().majority();
    }

    private long votersHeardWithin(int millis) {
        long since = MachineClock.REAL_TIME.nanoTime() - MILLISECONDS.toNanos(millis);
        return engine.roster().voters().stream()
                .filter(voter -> answeredAt.getOrDefault(voter, since) - since > 0)
                .count();
    }

    /** JRaft would give up after half of the configured timeout, and so could keep no leader on slow nodes. */
    CompletableFuture<AppendEntriesResponse> sendHeartbeat(Member follower, Message heartbeat) {
        long sentAt = MachineClock.REAL_TIME.nanoTime();
        return network.call(follower, Topic.HEARTBEAT, heartbeat.toByteArray(), timeoutMillis())
                .thenApply(reply -> {
                    long now = MachineClock.REAL_TIME.nanoTime();
                    answeredAt.put(follower, now);
                    engine.timeout().sawDelay(now - sentAt);
                    return RaftCalls.parse(reply, AppendEntriesResponse.parser());
                });
    }

    /** A leader that hears no majority may still be heard by it, and saves it the wait. */
    void resign() {
        engine.roster().voters().forEach(voter -> network.tell(voter, Topic.RESIGN, new byte[0]));
    }

    /** Asks a voter for its vote, or first whether it would give it. */
    CompletableFuture<RequestVoteResponse> canvass(Member voter, RequestVoteRequest ballot) {
        // A node with much to apply would be slow to serve, so it gives the others the first chance.
        boolean yields = ballot.getPreVote() && applyLag.isLong() && leadership.leaderInTouch() != null;
        if (yields || !mayVote(ballot)) {
            return CompletableFuture.failedFuture(new UnavailableException("This node may not stand yet"));
        }
        engine.closeBallotAfter(Math.max(OPEN_BALLOT_MILLIS, 3 * network.roundTripMillis()));
        if (ballot.getPreVote()) {
            return ask(voter, ballot);
        }
        return pollOf(ballot.getTerm()).ask(PeerId.parsePeer(ballot.getPeerId()), () -> ask(voter, ballot));
    }

    private synchronized Poll pollOf(long term) {
        if (poll == null || poll.term() != term) {
            poll = new Poll(term, engine::wouldWinWith);
        }
        return poll;
    }

    private CompletableFuture<RequestVoteResponse> ask(Member voter, RequestVoteRequest ballot) {
        awaited.add(voter.id());
        return network.call(voter, Topic.VOTE, ballot.toByteArray(), REPLY_TIMEOUT_MILLIS)
                .whenComplete((_, _) -> awaited.remove(voter.id()))
                .thenApply(reply -> count(ballot, RaftCalls.parse(reply, RequestVoteResponse.parser())));
    }

    /** A vote takes three syncs, so only a refusal cuts a ballot short. Each further split waits twice as long. */
    private RequestVoteResponse count(RequestVoteRequest ballot, RequestVoteResponse answer) {
        if (!ballot.getPreVote() && !answer.getGranted() && ballot.getTerm() == engine.term()) {
            long splits = ballot.getTerm() - Math.max(leadership.term(), ballot.getLastLogTerm()) - 1;
            engine.closeBallotAfter(REFUSED_BALLOT_MILLIS << Math.clamp(splits, 0, 4));
        }
        return answer;
    }

    /** When two nodes sound each other out at once, only one agrees, or both would stand and split the vote. */
    boolean mayAnswer(String candidate, RequestVoteRequest ballot) {
        boolean crossed = ballot.getPreVote()
                && awaited.contains(candidate)
                && self.id().compareTo(candidate) < 0
                && lastEntry(ballot).equals(engine.lastEntry());
        return mayVote(ballot) && !crossed;
    }

    private boolean mayVote(RequestVoteRequest ballot) {
        return guard.mayVote(ballot.getTerm(), lastEntry(ballot));
    }

    /** There is no need to wait out the silence of a leader that has resigned, or whose connection has closed. */
    public void leaderGone(String peer) {
        Member leader = leadership.leaderInTouch();
        if (leader != null && leader.id().equals(peer)) {
            engine.giveUpOnLeader();
        }
    }

    static LogId lastEntry(RequestVoteRequest ballot) {
        return new LogId(ballot.getLastLogIndex(), ballot.getLastLogTerm());
    }
}
