package io.waybill.ledger.raft.bridge;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import io.waybill.ledger.raft.engine.ExtraField;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The candidate is one of five voters, and so needs two more. */
class PollTest {
    private final Poll poll = new Poll(7, voters -> voters.size() >= 2);

    /** A voter that is asked as it is made. */
    private final class Voter {
        boolean grants = true;
        long life;
        final CompletableFuture<Boolean> counted;

        Voter(String name) {
            counted = poll.ask(new PeerId(name, 1), this::answer).thenApply(RequestVoteResponse::getGranted);
        }

        private CompletableFuture<RequestVoteResponse> answer() {
            return completedFuture(RequestVoteResponse.newBuilder()
                    .setTerm(poll.term())
                    .setGranted(grants)
                    .mergeUnknownFields(ExtraField.LIFE.with(life))
                    .build());
        }
    }

    @Test
    void aVoteThatWasForgottenWhileTheCandidatePausedDoesNotCount() {
        Voter forgetful = new Voter("a");
        assertThat(forgetful.counted).isNotDone();
        forgetful.grants = false; // It was emptied, and has voted for another in the same term.

        Voter second = new Voter("b");
        assertThat(forgetful.counted).isCompletedWithValue(false);
        assertThat(second.counted).isNotDone();

        assertThat(new Voter("c").counted).isCompletedWithValue(true);
        assertThat(second.counted).isCompletedWithValue(true);
    }

    @Test
    void votersThatNeverKnewTheTermAtOneMomentElectNobody() {
        Voter first = new Voter("a");
        first.life++;
        Voter second = new Voter("b");
        second.life++;
        Voter third = new Voter("c");

        assertThat(CompletableFuture.anyOf(first.counted, second.counted, third.counted))
                .isNotDone();
    }

    @Test
    void aRefusalComesAtOnce() {
        RequestVoteResponse refusal =
                RequestVoteResponse.newBuilder().setTerm(8).setGranted(false).build();

        assertThat(poll.ask(new PeerId("a", 1), () -> completedFuture(refusal))).isCompletedWithValue(refusal);
    }
}
