package io.waybill.ledger.raft.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProposerTest {
    private record Sent(long term, Parcel parcel) {}

    private final List<Sent> sent = new ArrayList<>();
    private final ManualClock clock = new ManualClock();
    private final Proposer proposer = new Proposer(
            (term, parcel) -> sent.add(new Sent(term, parcel)), clock, Duration.ofHours(1), step -> _ -> step.run());

    @Test
    void sendsToANewTermOnlyWhatTheOldOneDidNotDecide() {
        proposer.reached(1);
        CompletableFuture<Verdict> first = proposer.propose(new byte[] {1});
        CompletableFuture<Verdict> second = proposer.propose(new byte[] {2});
        proposer.decided(sent.getFirst().parcel, List.of(new Verdict.Stale()));
        proposer.reached(2);

        assertThat(first).isCompletedWithValue(new Verdict.Stale());
        assertThat(second).isNotDone();
        assertThat(sent).hasSize(3).last().isEqualTo(new Sent(2, sent.get(1).parcel));
    }

    @Test
    void resendsALostParcelToTheSameTerm() {
        proposer.reached(1);
        var _ = proposer.propose(new byte[] {1});
        clock.advance(Duration.ofSeconds(1));
        proposer.pulse();
        assertThat(sent).hasSize(2).containsOnly(sent.getFirst());
    }

    @Test
    void doesNotResendWhatACheckpointMayHold() {
        proposer.reached(1);
        CompletableFuture<Verdict> unknown = proposer.propose(new byte[] {1});
        proposer.skipped();
        proposer.reached(2);

        assertThat(unknown).isCompletedExceptionally();
        assertThat(sent).hasSize(1);
    }

    @Test
    void sendsSmallParcelsWithoutWaitingForThoseThatAwaitTheirMarks() {
        proposer.reached(1);
        for (int i = 0; i < 100; i++) {
            var _ = proposer.propose(new byte[] {1});
        }
        assertThat(sent).hasSize(100);
    }

    @Test
    void holdsLargeParcelsBackUntilOthersAreDecided() {
        proposer.reached(1);
        for (int i = 0; i < 10; i++) {
            var _ = proposer.propose(new byte[1 << 20]);
        }
        assertThat(sent).hasSize(4);

        proposer.decided(sent.getFirst().parcel, List.of(new Verdict.Stale()));
        assertThat(sent).hasSize(5);
    }

    @Test
    void refusesMoreThanItCanHold() {
        byte[] megabyte = new byte[1 << 20];
        assertThat(IntStream.range(0, 200).mapToObj(_ -> proposer.propose(megabyte)))
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(200 - 128);
    }
}
