package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.server.scheduler.ModelNode.Group;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shortages on a secured node, where a refusal costs a twelfth of a commit and more than a load. */
class BacklogModelTest {
    @ParameterizedTest
    @CsvSource({"1.1, 5000", "1.3, 5000", "1.1, 500", "1.3, 500"})
    void aShortageCostsLittleMoreThanWhatIsShortAndIsSoonOver(double times, int timeoutMillis) {
        PeakMix mix = new PeakMix(1, timeoutMillis * MILLI);
        double speed = 0.8 / times;
        mix.offer(0.8, 0, 95);
        mix.speed(speed, 10);
        mix.speed(1, 40);
        mix.node.run(125 * SECOND);

        // Reads are all served, and so take more than their part of the mix.
        assertThat(mix.meanLanded(15, 40)).isGreaterThan(0.85 * speed);
        assertThat(mix.meanLanded(40, 50)).isGreaterThan(0.9);
        assertThat(List.of(mix.appends, mix.stock, mix.readersCommits, mix.loads))
                .extracting(Group::gaveUp)
                .containsOnly(0L);
        // An impatient transaction cannot wait behind a wave of returns, and two times away are too long for it.
        assertThat(mix.transactions.gaveUp())
                .isLessThanOrEqualTo(timeoutMillis < 1000 ? mix.transactions.jobs.size() / 50 : 0);
        assertThat(mix.loads.refusals).isLessThan(mix.loads.jobs.size() / 100);
        assertThat(mix.appends.p99(90, 95)).isLessThanOrEqualTo(mix.appends.p99(4, 10) * 3 / 2);
    }

    /** As on a survivor: cold for the tables that it takes over, then too small, and then relieved by degrees. */
    @Test
    void aDeepBacklogIsRefusedOnceAndLeavesTheNodeItsPace() {
        PeakMix mix = new PeakMix(1, 5 * SECOND);
        mix.offer(0.85, 0, 100);
        mix.speed(0.4, 10);
        mix.speed(2.0 / 3, 13);
        mix.speed(0.8, 45);
        mix.speed(1, 55);
        mix.node.run(130 * SECOND);

        assertThat(IntStream.range(12, 20).mapToDouble(window -> mix.landed(5 * window)))
                .allMatch(share -> share >= 0.9);
        assertThat(List.of(mix.appends, mix.stock, mix.readersCommits, mix.loads))
                .extracting(Group::gaveUp)
                .containsOnly(0L);
        assertThat(mix.transactions.gaveUp()).isLessThan(mix.transactions.jobs.size() / 50);
        assertThat(mix.all.stream().mapToInt(group -> group.refusals).sum())
                .isLessThan(
                        mix.all.stream().mapToInt(group -> group.jobs.size()).sum() / 4);
    }

    @Test
    void aColdNodeKeepsUpWithItsOwnPaceAsThatRises() {
        PeakMix mix = new PeakMix(1, 5 * SECOND);
        mix.offer(0.75, 0, 90);
        IntStream.rangeClosed(0, 20).forEach(second -> mix.speed(Math.pow(10, second / 20.0 - 1), 10 + second));
        mix.node.run(120 * SECOND);

        assertThat(IntStream.range(7, 13).mapToDouble(window -> mix.landed(5 * window)))
                .allMatch(share -> share >= 0.9);
        assertThat(mix.appends.p99(85, 90)).isLessThanOrEqualTo(mix.appends.p99(4, 10) * 3 / 2);
    }

    @Test
    void writersWaitBeforeTheyBeginWhileStorageIsBehind() {
        PeakMix mix = new PeakMix(1, 5 * SECOND);
        double allowed = 0.6 / 1.3;
        mix.offer(0.6, 0, 90);
        mix.node.at(10 * SECOND, () -> mix.node.storageGapNanos = (long) (SECOND / allowed / PeakMix.CAPACITY));
        mix.node.at(70 * SECOND, () -> mix.node.storageGapNanos = 0);
        mix.node.run(120 * SECOND);

        assertThat(mix.meanLanded(15, 70)).isGreaterThan(0.95 * allowed);
        assertThat(mix.all).extracting(Group::gaveUp).containsOnly(0L);
        assertThat(mix.loads.refusals).isZero();
        assertThat(mix.appends.mostRefusalsOfARequest).isOne();
        assertThat(mix.appends.p99(80, 90)).isLessThanOrEqualTo(mix.appends.p99(4, 10) * 3 / 2);
    }

    @Test
    void aPrincipalThatFillsTheBoundOnChangesHoldsUpNoLoadOfALightOne() {
        PeakMix mix = new PeakMix(1, 60 * SECOND);
        mix.appends.principal = "heavy";
        mix.appends.storageNanos = 20 * SECOND;
        mix.node.offer(mix.appends, 350, 0, 40);
        mix.node.offer(mix.stock, 10, 0, 40);
        mix.node.run(45 * SECOND);

        assertThat(mix.appends.refusals).isPositive();
        assertThat(mix.stock.refusals).isZero();
    }

    @Test
    void begunOperationsDoNotComeInWavesOnANodeThatIsNearlyFull() {
        PeakMix mix = new PeakMix(1, 5 * SECOND);
        mix.offer(0.5, 0, 10);
        mix.offer(0.95, 10, 40);
        mix.node.run(45 * SECOND);

        assertThat(mix.all).extracting(group -> group.refusals).containsOnly(0);
        assertThat(mix.stock.p99(10, 40)).isLessThanOrEqualTo(2 * mix.stock.p99(4, 10));
    }
}
