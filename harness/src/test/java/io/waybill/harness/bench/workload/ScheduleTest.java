package io.waybill.harness.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.ImmutableList;
import io.waybill.harness.bench.Workloads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScheduleTest {
    @TempDir
    Path folder;

    @Test
    void theSeedDecidesTheSchedule() throws IOException {
        assertThat(arrivals()).isEqualTo(arrivals()).isNotEqualTo(arrivals("/seed", "8"));
    }

    @Test
    void eachPhaseHasItsRate() throws IOException {
        List<Arrival> arrivals = arrivals("/groups/0/rate", "[[0, 5000], [2, 0], [3, 20000], [9, 1]]");

        assertThat(count(arrivals, arrival -> arrival.dueMicros() < 2e6)).isCloseTo(10_000, withinPercentage(4));
        assertThat(count(arrivals, arrival -> arrival.dueMicros() >= 3e6)).isCloseTo(60_000, withinPercentage(2));
        assertThat(arrivals).noneMatch(arrival -> arrival.dueMicros() / 1_000_000 == 2 || arrival.dueMicros() > 6e6);
    }

    @Test
    void theBusiestTableFollowsZipfAndMoves() throws IOException {
        List<Arrival> arrivals =
                arrivals("/groups/0/rate", "[[0, 10000]]", "/groups/0/zipf", "1", "/groups/0/shift_s", "3");
        long expected = Math.round(30_000
                / IntStream.rangeClosed(1, 12).mapToDouble(rank -> 1.0 / rank).sum());

        assertThat(count(
                        arrivals,
                        arrival -> arrival.dueMicros() < 3e6 && arrival.tables().getFirst() == 0))
                .isCloseTo(expected, withinPercentage(4));
        assertThat(count(
                        arrivals,
                        arrival -> arrival.dueMicros() > 3e6 && arrival.tables().getFirst() == 997 % 12))
                .isCloseTo(expected, withinPercentage(4));
    }

    @Test
    void aTransactionHasDistinctTablesHoweverSteepTheSkew() throws IOException {
        assertThat(arrivals("/groups/0/zipf", "100", "/groups/0/mix", "{\"multi_table\": 1}"))
                .isNotEmpty()
                .allSatisfy(arrival ->
                        assertThat(arrival.tables()).hasSizeBetween(2, 4).doesNotHaveDuplicates());
    }

    private List<Arrival> arrivals(String... edits) throws IOException {
        Workload workload = WorkloadFile.read(Workloads.with(folder, edits), 1);
        return ImmutableList.copyOf(
                new Schedule(workload, 0, IntStream.range(0, 12).toArray(), 0, 0));
    }

    private static long count(List<Arrival> arrivals, Predicate<Arrival> which) {
        return arrivals.stream().filter(which).count();
    }
}
