package io.waybill.harness.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.log.Event.Result;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import io.waybill.harness.bench.workload.Workload.Fault;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FiguresTest {
    private final Fault kill = new Fault(50, 10, Fault.Action.KILL, Fault.Target.LEADER);
    private final Workload workload =
            new Workload(1, 110, 10, BlobLatency.NONE, 0, List.of(), List.of(), List.of(kill));
    private final Tally tally =
            new Tally(new Timing(workload, List.of(new Outage(kill, 50, List.of("n1"), List.of()))));

    @Test
    void givingUpIsInfinitelySlowAndBeingInvalidIsCountedApart() {
        IntStream.rangeClosed(1, 99).forEach(millis -> tally.add(append(20_000, millis, Result.DONE)));
        tally.add(append(20_000, 9_000, Result.REFUSED));
        tally.add(append(20_000, 5, Result.GAVE_UP));

        assertThat(tally.figures().commits().p99Ms()).isCloseTo(99, within(0.1));
        assertThat(tally.figures().commits().maxMs()).isInfinite();
        assertThat(tally.figures().refusedAsInvalid()).isEqualTo(1);

        tally.add(append(20_000, 5, Result.GAVE_UP));
        assertThat(tally.figures().commits().p99Ms()).isInfinite();
    }

    @Test
    void steadyLeavesOutWarmUpAndFiveSecondsOfEachFault() {
        tally.add(append(9_999, 700, Result.DONE));
        tally.add(append(54_999, 800, Result.DONE));
        assertThat(tally.figures().steadyAppendP99Ms()).isNull();

        tally.add(append(55_000, 30, Result.DONE));
        assertThat(tally.figures().steadyAppendP99Ms()).isCloseTo(30, within(0.1));
        assertThat(tally.figures().commits().maxMs()).isCloseTo(800, within(1.0));
    }

    @Test
    void aFaultLastsFromWhatWasInFlightUntilItsNodeHasSettled() {
        tally.add(append(48_999, 30, Result.DONE));
        tally.add(append(65_000, 40, Result.DONE));
        tally.add(append(49_000, 700, Result.DONE));
        tally.add(append(64_999, 800, Result.DONE));

        assertThat(tally.figures().appendP99OutsideFaultsMs()).isCloseTo(40, within(0.1));
        assertThat(tally.figures().commitsThroughFaults().p50Ms()).isCloseTo(700, within(1.0));
        assertThat(tally.figures().commitsThroughFaults().count()).isEqualTo(2);
    }

    @Test
    void theWindowsAroundAFaultGoByWhenOperationsWereDue() {
        Recovery recovery = new Recovery(50, 66);
        recovery.add(append(47_999, 1, Result.DONE));
        recovery.add(append(49_999, 900, Result.GAVE_UP));
        recovery.add(append(52_999, 9_000, Result.GAVE_UP));
        recovery.add(append(53_000, 2, Result.DONE));

        assertThat(recovery.windows())
                .containsExactly(
                        new Recovery.Window(-7, -2, 1.0, 1.0, null, 0),
                        new Recovery.Window(0, 3, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, null, 1),
                        new Recovery.Window(3, 8, 2.0, 2.0, null, 0),
                        new Recovery.Window(8, 13, null, null, null, 0));
    }

    @Test
    void onlyWhatTheCatalogCannotHaveCausedOnItsOwnMachineVoidsARun() {
        assertThat(Limit.of(new MachineRow("calm", true, 0.6, 0.01, 0, 100, 0, 5, 80)))
                .isEmpty();
        assertThat(Limit.of(new MachineRow("flooded", true, 1, 0, 1, 300, 900, 400, 4000)))
                .hasSize(2)
                .noneMatch(Limit::voids);
        assertThat(Limit.of(new MachineRow("robbed", true, 0.6, 0.2, 0, 100, 0, 5, 80)))
                .singleElement()
                .matches(Limit::voids);
        assertThat(Limit.of(new MachineRow("load", false, 0.95, 0, 0.8, 10, 0, 5, 80)))
                .singleElement()
                .matches(Limit::voids);
    }

    @Test
    void aBacklogThatClearsAfterTheRunIsNotThroughput() {
        tally.add(append(100_000, 1_000, Result.DONE));
        tally.add(append(100_000, 20_000, Result.DONE));

        assertThat(tally.figures().offeredCommitsPerS()).isEqualTo(0.02);
        assertThat(tally.figures().commitsPerS()).isEqualTo(0.01);
    }

    @Test
    void aGapIsTimeWithCommitsWaitingAndNoneAcknowledged() {
        Gaps gaps = new Gaps();
        gaps.add(append(1_000, 10, Result.DONE));
        gaps.add(append(9_000, 900, Result.DONE));
        gaps.add(append(9_100, 100, Result.DONE));

        assertThat(gaps.longestMillis(9.5, 12)).isEqualTo(700);
        assertThat(gaps.longestMillis(2, 8)).isZero();
    }

    private static Event append(long dueMillis, long tookMillis, Result result) {
        long due = dueMillis * 1000;
        return new Event(
                1, 0, 0, Operation.APPEND, due, due, due + tookMillis * 1000, result, false, false, 1, 0, List.of());
    }
}
