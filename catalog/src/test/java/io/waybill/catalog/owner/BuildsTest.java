package io.waybill.catalog.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.waybill.catalog.ManualClock;
import io.waybill.catalog.Waits;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.tables.files.CriticalSection;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;
import org.junit.jupiter.api.Test;

/** A table does not wait for one commit's storage, and no version is queued on any but the newest. */
class BuildsTest {
    private static final Duration SOON = Duration.ofSeconds(30);
    private static final String FILE = "s3://warehouse/manifest.avro";

    private final ManualClock clock = new ManualClock();
    private final Waits waits = new Waits(clock);
    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);
    private final TableLocks locks = new TableLocks(waits);
    private final Builds builds = new Builds(locks, clock);
    private final Lane lane = lane(0);
    private final AtomicInteger reads = new AtomicInteger();
    private volatile Runnable duringRead = () -> {};

    private final Warehouse warehouse = new Warehouse(
            new InMemoryFileIO() {
                @Override
                public InputFile newInputFile(String location) {
                    reads.incrementAndGet();
                    duringRead.run();
                    return new InMemoryInputFile(location, new byte[1]);
                }
            },
            List.of("s3://warehouse"),
            true,
            new Parallel(clock),
            () -> true);

    @Test
    void aBuildThatWaitedCountsIfNobodyCameBetween() {
        assertThat(build(builds, List.of(lane), () -> warehouse.read(FILE))).isTrue();
    }

    @Test
    void everyKindOfWaitLetsAnotherCommitPassAndThenVoidsTheBuild() {
        duringRead = this::overtake;
        Parallel parallel = warehouse.parallel();
        List<Runnable> kinds = List.of(
                () -> warehouse.read(FILE),
                () -> warehouse.readStart(FILE, 1),
                () -> warehouse.exists(FILE),
                () -> parallel.forEach(List.of(FILE, FILE + "2"), warehouse::read),
                () -> Parallel.await(parallel.start(() -> warehouse.read(FILE))));

        assertThat(kinds).noneMatch(wait -> build(new Builds(locks, clock), List.of(lane), wait));
    }

    @Test
    void theNextBuildDoesNotReadAgainWhatAVoidOneRead() {
        duringRead = this::overtake;

        assertThat(build(builds, List.of(lane), () -> warehouse.read(FILE))).isFalse();
        assertThat(build(builds, List.of(lane), () -> warehouse.read(FILE))).isTrue();

        assertThat(reads).hasValue(1);
    }

    @Test
    void aFileIsReadAgainOnceTheVersionThatNamedItMayHaveFailed() {
        Lane.Link queued = join(lane, lane.tip());
        duringRead = this::overtake;
        assertThat(build(builds, List.of(lane), () -> warehouse.read(FILE))).isFalse();

        lane.abandon(queued);
        var _ = build(builds, List.of(lane), () -> warehouse.read(FILE));

        assertThat(reads).hasValue(2);
    }

    @Test
    void aCommitThatKeepsBeingOvertakenKeepsTheLockInTheEnd() {
        loseThreeBuilds();

        assertRivalWaitsFor(() -> warehouse.exists(FILE));
    }

    @Test
    void commitsWaitForWorkThatEachOfThemWouldRepeat() {
        assertRivalWaitsFor(() -> {
            CriticalSection.leaveLater();
            var _ = warehouse.read(FILE);
        });
    }

    @Test
    void storageThatHangsCannotHoldATableThroughACommitThatKeepsTheLock() {
        loseThreeBuilds();
        duringRead = () -> {
            clock.advance(Duration.ofSeconds(1));
            overtake();
        };

        assertThat(build(builds, List.of(lane), () -> warehouse.exists(FILE))).isFalse();
    }

    @Test
    void aBuildThatFailsFreesItsTable() {
        assertThatThrownBy(() -> build(builds, List.of(lane), () -> warehouse.read("s3://elsewhere/file")))
                .hasMessageContaining("outside the warehouse");

        overtake();
    }

    @Test
    void aTransactionThatWaitsLongForOneTableFreesTheOther() {
        Lane busy = lane(1);
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> end = new CompletableFuture<>();
        var _ = start(List.of(busy), () -> {
            begun.complete(null);
            end.join();
        });
        assertThat(begun).succeedsWithin(SOON);
        CompletableFuture<Boolean> transaction = start(List.of(lane, busy), () -> {});
        awaitTimers(1);

        clock.advance(Duration.ofSeconds(2));

        overtake();
        end.complete(null);
        assertThat(transaction).succeedsWithin(SOON).isEqualTo(false);
    }

    /** The clock stands still, so a deadlock would never end. */
    @Test
    void transactionsOnTablesInAnyOrderExcludeEachOtherAndAllEnd() {
        Random random = new Random(1);
        List<Lane> all = new ArrayList<>(List.of(lane, lane(1), lane(2), lane(3), lane(4)));
        AtomicIntegerArray holders = new AtomicIntegerArray(all.size());
        List<CompletableFuture<Boolean>> commits = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            Collections.shuffle(all, random);
            List<Lane> some = List.copyOf(all.subList(0, random.nextInt(1, 4)));
            commits.add(start(some, () -> {
                some.forEach(it ->
                        assertThat(holders.incrementAndGet((int) it.tableId())).isOne());
                clock.after(Duration.ofNanos(1000)).join();
                some.forEach(it -> holders.decrementAndGet((int) it.tableId()));
            }));
        }

        commits.forEach(commit -> assertThat(commit).succeedsWithin(SOON).isEqualTo(true));
    }

    private void assertRivalWaitsFor(Runnable read) {
        List<CompletableFuture<Boolean>> rivals = new ArrayList<>();
        duringRead = () -> {
            rivals.add(start(List.of(lane), () -> {}));
            awaitTimers(2);
        };

        assertThat(build(builds, List.of(lane), read)).isTrue();
        assertThat(rivals.getFirst()).succeedsWithin(SOON).isEqualTo(true);
    }

    private void loseThreeBuilds() {
        duringRead = this::overtake;
        for (int i = 0; i < 3; i++) {
            assertThat(build(builds, List.of(lane), () -> warehouse.exists(FILE)))
                    .isFalse();
        }
    }

    private void overtake() {
        assertThat(start(List.of(lane), () -> {})).succeedsWithin(SOON).isEqualTo(true);
    }

    private CompletableFuture<Boolean> start(List<Lane> lanes, Runnable work) {
        return CompletableFuture.supplyAsync(() -> build(new Builds(locks, clock), lanes, work), clock);
    }

    /** Returns whether it joined the lanes. */
    private boolean build(Builds commit, List<Lane> lanes, Runnable work) {
        Boolean joined = commit.run(lanes, tips -> {
            work.run();
            return () -> {
                tips.forEach(this::join);
                return true;
            };
        });
        return joined != null;
    }

    private Lane.Link join(Lane table, Lane.Tip tip) {
        Step step = new Step(7, new Uploads(warehouse), new Transaction(ledger.rows()), waits);
        Lane.Link link = new Lane.Link(step, tip.table(), tip.rows().edits());
        table.enqueue(link, tip);
        return link;
    }

    private void awaitTimers(int count) {
        await().atMost(SOON).until(() -> clock.runningTimers() == count);
    }

    private Lane lane(long tableId) {
        return new Lane(tableId, ledger, waits, _ -> {});
    }
}
