package io.waybill.ledger.raft.bridge;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import io.waybill.ledger.raft.engine.ExtraField;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A candidate's requests for votes in one term. A voter may forget its vote, and come back to find no witness who has heard
 * of the term. So votes count only once a majority has given them and then repeated them, with no restart in between. That
 * majority knew the term at one moment, and from then on each restarted voter learns it from a witness.
 */
final class Poll {
    private record Vote(
            RequestVoteResponse answer,
            Supplier<CompletableFuture<RequestVoteResponse>> request,
            CompletableFuture<RequestVoteResponse> counted) {}

    private final long term;
    private final Predicate<Collection<PeerId>> elect;
    private final Map<PeerId, Vote> votes = new ConcurrentHashMap<>();

    /** @param elect whether these voters and the candidate are a majority */
    Poll(long term, Predicate<Collection<PeerId>> elect) {
        this.term = term;
        this.elect = elect;
    }

    long term() {
        return term;
    }

    /** A refusal comes at once, and a vote never if no majority gives one. */
    CompletableFuture<RequestVoteResponse> ask(PeerId voter, Supplier<CompletableFuture<RequestVoteResponse>> request) {
        return request.get().thenCompose(answer -> {
            if (!answer.getGranted()) {
                return CompletableFuture.completedFuture(answer);
            }
            Vote vote = new Vote(answer, request, new CompletableFuture<>());
            votes.put(voter, vote);
            Map<PeerId, Vote> given = Map.copyOf(votes);
            if (elect.test(given.keySet())) {
                askAgain(given);
            }
            return vote.counted;
        });
    }

    private void askAgain(Map<PeerId, Vote> given) {
        Set<PeerId> repeated = ConcurrentHashMap.newKeySet();
        given.forEach((voter, vote) -> {
            var _ = vote.request.get().thenAccept(again -> {
                if (!again.getGranted()) {
                    vote.counted.complete(again);
                } else if (ExtraField.LIFE.in(again).equals(ExtraField.LIFE.in(vote.answer))
                        && repeated.add(voter)
                        && elect.test(repeated)) {
                    given.values().forEach(any -> any.counted.complete(any.answer));
                }
            });
        });
    }
}
