package io.waybill.catalog.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two days of a table with 60 appends a second, and stock statements of 2 to 60 s, against the real {@link Lease}. A statement on
 * fresh rows is lost to any commit of upkeep after its load, and one on settled rows only to a commit that moves settled files.
 * It prints the figures of journal/yielding.md, beside those of upkeep that commits by the clock.
 */
class YieldingModelTest {
    private static final long TICK = 250;
    private static final long END = 2 * 24 * 3600_000L;
    private static final long YIELD = 90_000;
    private static final long PREPARATION = 6000;
    private static final long TOP_UP_PAUSE = 60_000;
    private static final long COMMIT = 1500;
    private static final long SPARKS_CACHE = 30_000;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # Writers | Queue | Mean gap in s | Who queries | Least that lands, in % | Most files
            trino             | true  | 0    | nobody | 100 | 5500
            spark             | true  | 0    | nobody | 100 | 5500
            spark             | true  | 20   | others | 99  | 6500
            trino             | true  | 20   | trino  | 99  | 6500
            spark trino       | true  | 5    | others | 99  | 6500
            spark spark trino | true  | 5    | others | 99  | 16000
            job               | true  | 600  | others | 99  | 4000
            trino             | true  | 600  | others | 99  | 4000
            trino             | true  | 600  | trino  | 92  | 12000
            spark trino       | false | 120  | others | 99  | 6000
            spark trino       | false | 0    | others | 95  | 19000
            spark spark trino | false | 0    | others | 95  | 19000
            """)
    void statementsLandAndFilesStayFew(
            String writers, boolean queue, int gapSeconds, String queries, int leastLanded, int mostFiles) {
        List<Run> runs = new ArrayList<>();
        for (long period : new long[] {20_000, 90_000, 360_000, 0}) {
            runs.add(new Run(writers.split(" ", -1), queue, gapSeconds * 1000L, queries, period).toTheEnd());
        }
        System.out.printf("%s, queue %s, gap %d, %s: %s%n", writers, queue, gapSeconds, queries, runs);

        Run yielding = runs.getLast();
        assertThat(yielding.percent(yielding.freshLanded)).isGreaterThanOrEqualTo(leastLanded);
        assertThat(yielding.percent(yielding.settledLanded)).isGreaterThanOrEqualTo(97);
        assertThat(yielding.meanFiles()).isLessThan(mostFiles);
    }

    private static final class Writer {
        final String engine;
        String client;
        long loadedAt = -END;
        long idleSince = -END;
        long startsAt;
        long endsAt = -1;

        /** Whether it has a load to send, or one that is being held. */
        boolean isLoading;

        Writer(String engine, int number) {
            this.engine = engine;
            this.client = engine.equals("trino") ? engine : engine + number;
        }
    }

    private static final class Run {
        final Random random = new Random(1);
        final Lease lease = new Lease(0, 0, YIELD);
        final List<Writer> writers = new ArrayList<>();
        final boolean queue;
        final long gap;
        final String queries;
        final long period;

        long now;
        long plannedAt = -1;
        long commitsAt = -1;
        boolean movesSettled;
        long committedAt;
        long settledAt;
        long compactedThrough;
        long files;
        int statements;
        int freshLanded;
        int settledLanded;

        /** @param period between the commits of upkeep that goes by the clock, or 0 */
        Run(String[] engines, boolean queue, long gap, String queries, long period) {
            this.queue = queue;
            this.gap = gap;
            this.queries = queries;
            this.period = period;
            for (String engine : engines) {
                Writer writer = new Writer(engine, writers.size());
                writer.startsAt = queue && !writers.isEmpty() ? END : 0;
                writers.add(writer);
            }
        }

        Run toTheEnd() {
            for (now = 0; now < END; now += TICK) {
                lease.committed("sink", Traffic.Commit.APPEND, now);
                if (now % 5000 == 0 && !queries.equals("nobody")) {
                    var _ = lease.loading(queries, now);
                }
                keepUp();
                writers.forEach(this::write);
                files += (now - compactedThrough) * 60 / 1000;
            }
            return this;
        }

        private void keepUp() {
            assertThat(lease.take(new Lease.Holder("worker", "upkeep", ""), false, now))
                    .isTrue();
            long wait = period > 0 ? committedAt + period - COMMIT - now : lease.spacingLeft(now);
            if (plannedAt < 0 && wait <= PREPARATION) {
                plannedAt = now;
                movesSettled = period > 0 || lease.mayMoveSettled(now);
            }
            if (period == 0 && plannedAt >= 0 && commitsAt < 0 && now >= plannedAt + PREPARATION + TOP_UP_PAUSE) {
                plannedAt = now;
            }
            if (plannedAt >= 0
                    && commitsAt < 0
                    && now >= plannedAt + PREPARATION
                    && (period > 0 || lease.askForTurn(movesSettled, false, now) == Lease.Wait.NONE)) {
                commitsAt = now + COMMIT;
            }
            if (now == commitsAt) {
                lease.committed("upkeep", Traffic.Commit.APPEND, now);
                committedAt = now;
                settledAt = movesSettled ? now : settledAt;
                compactedThrough = plannedAt;
                plannedAt = -1;
                commitsAt = -1;
            }
        }

        private void write(Writer writer) {
            if (now == writer.endsAt) {
                end(writer);
            }
            if (writer.isLoading && lease.loading(writer.client, now) == null) {
                writer.isLoading = false;
                writer.loadedAt = now;
            }
            if (writer.endsAt < 0 && now >= writer.startsAt && !writer.isLoading) {
                if (writer.engine.equals("job")) {
                    writer.client = "job at " + now;
                }
                boolean isCached = writer.engine.equals("spark") && now - writer.idleSince < SPARKS_CACHE;
                if (isCached || lease.loading(writer.client, now) == null) {
                    writer.loadedAt = isCached ? writer.loadedAt : now;
                    writer.endsAt = now + TICK * random.nextLong(2000 / TICK, 60_000 / TICK + 1);
                }
            }
        }

        private void end(Writer writer) {
            statements++;
            boolean lands = committedAt <= writer.loadedAt;
            freshLanded += lands ? 1 : 0;
            settledLanded += settledAt <= writer.loadedAt ? 1 : 0;
            var _ = lease.loading(writer.client, now);
            writer.loadedAt = now;
            if (lands) {
                lease.committed(writer.client, Traffic.Commit.STATEMENT, now);
                writer.isLoading = !writer.engine.equals("trino");
            }
            writer.endsAt = -1;
            writer.idleSince = now;
            writer.startsAt = END;
            Writer next = queue ? writers.get((writers.indexOf(writer) + 1) % writers.size()) : writer;
            next.startsAt = now + TICK + Math.round(gap * random.nextExponential());
        }

        double percent(int landed) {
            return 100.0 * landed / statements;
        }

        long meanFiles() {
            return files / (END / TICK);
        }

        @Override
        public String toString() {
            return "%.1f%% / %.1f%% / %d".formatted(percent(freshLanded), percent(settledLanded), meanFiles());
        }
    }
}
