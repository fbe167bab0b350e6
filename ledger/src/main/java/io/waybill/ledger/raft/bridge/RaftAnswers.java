package io.waybill.ledger.raft.bridge;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.engine.ApplyLag;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.ExtraField;
import io.waybill.ledger.raft.engine.ForkAlarm;
import io.waybill.ledger.raft.engine.Leadership;
import io.waybill.ledger.raft.engine.Peers;
import io.waybill.ledger.raft.guard.DiskGuard;
import io.waybill.ledger.raft.guard.Vouching;
import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Topic;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes other nodes' Raft requests to JRaft, as far as the disk guard allows. */
public final class RaftAnswers {
    interface Work extends Function<RpcRequestClosure, @Nullable Message> {}

    private final Engine engine;
    private final RaftServerService service;
    private final DiskGuard guard;
    private final Vouching vouching;
    private final Leadership leadership;
    private final Elections elections;
    private final ApplyLag applyLag;
    private final ForkAlarm forkAlarm;
    private final Consumer<String> halt;

    public RaftAnswers(
            Engine engine,
            DiskGuard guard,
            Vouching vouching,
            Leadership leadership,
            Elections elections,
            ApplyLag applyLag,
            ForkAlarm forkAlarm,
            Consumer<String> halt) {
        this.engine = engine;
        this.service = engine.node();
        this.guard = guard;
        this.vouching = vouching;
        this.leadership = leadership;
        this.elections = elections;
        this.applyLag = applyLag;
        this.forkAlarm = forkAlarm;
        this.halt = halt;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.answer(Topic.APPEND, (_, body) -> append(AppendEntriesRequest.parseFrom(body)));
        dispatcher.answer(Topic.HEARTBEAT, (_, body) -> append(AppendEntriesRequest.parseFrom(body)));
        dispatcher.answer(Topic.VOTE, (from, body) -> vote(from, RequestVoteRequest.parseFrom(body)));
        dispatcher.answer(Topic.TAKE_OVER, (_, body) -> takeOver(TimeoutNowRequest.parseFrom(body)));
    }

    /** Stays on the network thread, which keeps a leader's requests in order. */
    private CompletableFuture<byte[]> append(AppendEntriesRequest request) {
        require(guard.mayFollow());
        requireOwnName(Peers.member(request.getPeerId()));
        forkAlarm.check(request);
        leadership.heard(request.getTerm(), request.getServerId(), request.getCommittedIndex());
        if (RaftCalls.isHeartbeat(request) && request.getTerm() == leadership.term()) {
            vouching.leaderWants(ExtraField.NOTES_WANTED.in(request).isPresent());
        }
        require(applyLag.hasRoomFor(request.getData().size()));
        CompletableFuture<byte[]> reply =
                run(done -> service.handleAppendEntriesRequest(pastCheckpoint(request), done));
        engine.applyKnownCommit();
        return reply.thenApply(response -> ExtraField.NOTE.addTo(response, vouching.note()));
    }

    /**
     * A checkpoint from an earlier leader may reach further than this leader knows. JRaft would refuse the entries that
     * it includes, for want of their terms, and be sent earlier ones for ever. They are committed, so they match.
     */
    private AppendEntriesRequest pastCheckpoint(AppendEntriesRequest request) {
        long included = engine.checkpointIndex() - request.getPrevLogIndex();
        if (included <= 0 || request.getPrevLogIndex() >= engine.firstIndex()) {
            return request;
        }
        AppendEntriesRequest.Builder rest = request.toBuilder().clearEntries();
        if (included >= request.getEntriesCount()) {
            return rest.clearData().setPrevLogIndex(0).setPrevLogTerm(0).build();
        }
        List<EntryMeta> entries = request.getEntriesList();
        List<EntryMeta> known = entries.subList(0, (int) included);
        return rest.setPrevLogIndex(request.getPrevLogIndex() + included)
                .setPrevLogTerm(known.getLast().getTerm())
                .addAllEntries(entries.subList(known.size(), entries.size()))
                .setData(request.getData().substring((int)
                        known.stream().mapToLong(EntryMeta::getDataLen).sum()))
                .build();
    }

    /** Under another address JRaft would follow and vote but never stand, so a longer log here could block elections. */
    private void requireOwnName(Member listed) {
        Member self = Peers.member(engine.node().getServerId().getEndpoint());
        if (!listed.equals(self)) {
            halt.accept(
                    "The cluster lists it as %s, but it is set up as %s. Remove that member, and add it as it is set up"
                            .formatted(listed, self));
            require(false);
        }
    }

    private CompletableFuture<byte[]> vote(String candidate, RequestVoteRequest request) {
        require(elections.mayAnswer(candidate, request));
        return runAside(_ -> request.getPreVote()
                        ? service.handlePreVoteRequest(unlessLeading(asFromAKnownVoter(forgivingOwnRemoval(request))))
                        : service.handleRequestVoteRequest(forgivingOwnRemoval(request)))
                .thenApply(response -> ExtraField.LIFE.addTo(response, engine.life()));
    }

    /**
     * JRaft dates a leader's own lease by the most silent voter that it still bears, so beside a dead one it would agree to be
     * replaced. A pre-vote that shows an empty log is refused.
     */
    private RequestVoteRequest unlessLeading(RequestVoteRequest preVote) {
        return elections.leadsAMajority()
                ? preVote.toBuilder().setLastLogTerm(0).setLastLogIndex(0).build()
                : preVote;
    }

    /** JRaft ignores the pre-vote of a voter whose promotion this node has missed, though it would give its vote. */
    private RequestVoteRequest asFromAKnownVoter(RequestVoteRequest preVote) {
        String known = Peers.peer(engine.refreshRoster().voters().getFirst()).toString();
        return preVote.toBuilder().setServerId(known).build();
    }

    /** JRaft lets no removed node stand, so the longer log of one that is leaving must not keep the others from it. */
    private RequestVoteRequest forgivingOwnRemoval(RequestVoteRequest ballot) {
        return engine.isBeingRemovedAt(Elections.lastEntry(ballot))
                ? ballot.toBuilder().setLastLogTerm(Long.MAX_VALUE).build()
                : ballot;
    }

    private CompletableFuture<byte[]> takeOver(TimeoutNowRequest request) {
        require(guard.isTrusted());
        return runAside(done -> service.handleTimeoutNowRequest(request, done));
    }

    static void require(boolean allowed) {
        if (!allowed) {
            throw new UnavailableException("This node takes no part for now");
        }
    }

    static CompletableFuture<byte[]> runAside(Work work) {
        return CompletableFuture.completedFuture(work).thenComposeAsync(RaftAnswers::run, Engine.THREADS);
    }

    /** JRaft either returns its response or sends it later. */
    private static CompletableFuture<byte[]> run(Work work) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        RpcRequestClosure done = new RpcRequestClosure(null) {
            @Override
            public void sendResponse(Message response) {
                if (response instanceof ErrorResponse error) {
                    reply.completeExceptionally(new UnavailableException(error.getErrorMsg()));
                } else {
                    reply.complete(response.toByteArray());
                }
            }
        };
        Message response = work.apply(done);
        if (response != null) {
            done.sendResponse(response);
        }
        return reply;
    }
}
