package io.waybill.catalog;

import static java.util.concurrent.CompletableFuture.runAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.catalog.loans.Borrower;
import io.waybill.catalog.turns.Turns;
import io.waybill.catalog.turns.Writer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.FileMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Turns for writers that may read the list of each snapshot that has overtaken them, at 80 ms a list. */
class RevalidationsTest extends OnOneTable {
    private static final Duration READ = Duration.ofMillis(40);
    private static final Duration OWN_WORK = Duration.ofMillis(300);

    private final ManualClock clock = new ManualClock();
    private final Turns turns =
            new Turns(catalog.ledger, new Borrower(catalog.ledger, clock, _ -> Reply.noContent()), clock, () -> READ);
    private long snapshotIds;

    @BeforeEach
    void fill() {
        append(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 15, 55})
    void validatingWritersLandAtTheirSecondAttemptOneAfterAnother(int overtakers) {
        for (int i = 0; i < 3; i++) {
            Statement overwrite = loser(true, overtakers);

            assertThat(overwrite.attempt(overtakers)).isTrue();
        }
    }

    @Test
    void aWriterWithTooMuchToReadForAnyTurnStallsNobody() {
        Statement overwrite = loser(true, 60);

        for (int i = 0; i < 3; i++) {
            assertThat(overwrite.load()).as("has a turn").isFalse();
            assertThat(overwrite.finish(10)).isFalse();
        }
    }

    @Test
    void aWriterThatShowsThatItSkipsAppendsLandsBehindAnyNumberOfThem() {
        Statement rowDelta = loser(false, 60);

        assertThat(rowDelta.attempt(60)).isFalse();
        assertThat(rowDelta.attempt(60)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"3, 4", "8, 3", "15, 3"})
    void writersThatAbandonTheirTurnsDoNotStarveOneThatSkipsAppends(int overtakers, int attempts) {
        int abandoned = 0;
        while (abandoned < 10 && loser(true, overtakers).load()) {
            abandonTurnBesideAnAppend();
            abandoned++;
        }
        assertThat(abandoned).isBetween(1, 4);
        Statement rowDelta = loser(false, overtakers);

        for (int attempt = 2; attempt < attempts; attempt++) {
            assertThat(rowDelta.attempt(overtakers)).isFalse();
        }
        assertThat(rowDelta.attempt(overtakers)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherThreadsLoadDoesNotMakeASlowValidationLookQuick(boolean takesItsTurn) {
        Statement overwrite = loser(true, 70);
        if (takesItsTurn) {
            // The retry's own load is then taken for the one that follows this commit.
            try (Turns.Pass other =
                    turns.pass(List.of(NAME), new Writer("writer" + overwrite.id, -2L, false, null), false)) {
                other.used();
            }
        }
        overwrite.beforeSending = overwrite::load;

        assertThat(overwrite.attempt(10)).isFalse();
        assertThat(overwrite.load()).as("has a turn").isFalse();
    }

    @Test
    void aSlowWriterThatSkipsAppendsLandsAtItsThirdAttemptThoughLongTurnsAreUsedUp() {
        loser(true, 15).load();
        abandonTurnBesideAnAppend();
        Statement rowDelta = new Statement(false);
        rowDelta.beforeSending = () -> clock.advance(Duration.ofSeconds(2));

        assertThat(Stream.generate(() -> rowDelta.attempt(8)).limit(3)).containsExactly(false, false, true);
    }

    @Test
    void abandonedLongTurnsTakeAHundredthOfATablesTime() {
        assertThat(loser(true, 15).load()).isTrue();
        Duration stall = abandonTurnBesideAnAppend();

        clock.advance(stall.multipliedBy(80));
        assertThat(loser(true, 15).load()).as("has a long turn").isFalse();
        assertThat(loser(true, 3).attempt(3)).as("lands in a short one").isTrue();
        clock.advance(stall.multipliedBy(20));
        assertThat(loser(true, 15).attempt(15)).isTrue();
    }

    @Test
    @ExpectedToFail("Nothing in its request tells it from a validation that will fail and abandon its turn")
    void aValidLongValidationLandsSoonAfterAnotherWasAbandoned() {
        loser(true, 15).load();
        abandonTurnBesideAnAppend();

        assertThat(loser(true, 15).attempt(15)).isTrue();
    }

    @Test
    void aTurnAllowsForTheCommitsThatLandWhileItsLoadWaits() {
        Statement overwrite = loser(true, 1);
        Turns.Pass running = turns.pass(List.of(NAME), appender(), false);
        var load = runAsync(overwrite::load, clock);
        await().atMost(Duration.ofMinutes(1)).until(() -> clock.runningTimers() == 1);

        append(30);
        running.close();
        load.join();

        assertThat(overwrite.finish(1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeTimesItsReadsAndAllowsForThemOnlyWithIcebergsJavaLibrary(boolean isJava) {
        var rowDelta = Prepared.of(
                        table,
                        it -> it.newRowDelta()
                                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                                        .ofPositionDeletes()
                                        .withPath(catalog.touch())
                                        .withFileSizeInBytes(1)
                                        .withRecordCount(1)
                                        .build())
                                .commit())
                .request();
        if (!isJava) {
            snapshotIn(rowDelta).withObjectProperty("summary").remove("iceberg-version");
        }
        append(30);
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        Catalog node = new Catalog(catalog.ledger, catalog.io, settings, clock, _ -> Reply.noContent());
        catalog.beforeRead = location -> clock.advance(location.contains("/snap-") ? READ : Duration.ZERO);
        Caller writer = catalog.caller("writer", catalog.newKey(), null);

        Reply lost = node.handle(catalog.request(Operation.COMMIT_TABLE, NAME.name(), rowDelta.toString(), writer));
        node.handle(catalog.request(Operation.LOAD_TABLE, NAME.name(), "", writer));
        clock.advance(Duration.ofSeconds(2));

        assertThat(lost.status()).isEqualTo(409);
        assertThat(clock.runningTimers()).as("turns under way").isEqualTo(isJava ? 1 : 0);
    }

    private Statement loser(boolean readsAppends, int overtakers) {
        Statement statement = new Statement(readsAppends);
        assertThat(statement.attempt(overtakers)).isFalse();
        return statement;
    }

    /** Returns how long the append waited. */
    private Duration abandonTurnBesideAnAppend() {
        Thread append = Thread.startVirtualThread(
                () -> turns.pass(List.of(NAME), appender(), false).close());
        await().atMost(Duration.ofMinutes(1)).until(() -> append.getState() == Thread.State.WAITING);
        long began = clock.nanoTime();
        while (clock.runningTimers() > 0) {
            clock.advance(Duration.ofMillis(10));
        }
        await().atMost(Duration.ofMinutes(1)).until(() -> !append.isAlive());
        return Duration.ofNanos(clock.nanoTime() - began);
    }

    private static Writer appender() {
        return new Writer("appender", -1L, true, null);
    }

    private void append(int count) {
        IntStream.range(0, count)
                .forEach(_ -> assertThat(call(Operation.APPEND, appendOf(Lake.file(table)))
                                .status())
                        .isEqualTo(200));
        table.refresh();
    }

    /** A model of one commit of Iceberg's Java library, on a table so busy that it can land only in a turn. */
    private final class Statement {
        private final long id = ++snapshotIds;
        private final long start = table.currentSnapshot().sequenceNumber();
        private final boolean readsAppends;
        Runnable beforeSending = () -> {};

        Statement(boolean readsAppends) {
            this.readsAppends = readsAppends;
        }

        boolean attempt(int overtakers) {
            load();
            return finish(overtakers);
        }

        /** Returns whether it got a turn. */
        boolean load() {
            turns.beforeLoad(NAME, "writer" + id);
            return clock.runningTimers() > 0;
        }

        /** Returns whether it landed. Otherwise so many appends have overtaken it. */
        boolean finish(int overtakers) {
            Writer writer =
                    new Writer("writer" + id, id, false, table.currentSnapshot().snapshotId());
            long lists = readsAppends ? table.currentSnapshot().sequenceNumber() - start : 0;
            clock.advance(OWN_WORK.plus(READ.multipliedBy(2 * lists)));
            beforeSending.run();
            boolean lands = clock.runningTimers() > 0;
            append(lands ? 0 : overtakers);
            try (Turns.Pass pass = turns.pass(List.of(NAME), writer, !lands)) {
                if (lands) {
                    pass.used();
                } else {
                    pass.lost();
                }
            }
            return lands;
        }
    }
}
