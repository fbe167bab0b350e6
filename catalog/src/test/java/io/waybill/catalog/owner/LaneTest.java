package io.waybill.catalog.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.catalog.ManualClock;
import io.waybill.catalog.StoppedClock;
import io.waybill.catalog.Waits;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.RowKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** A step must never see a version without the rows that belong to it: an append then took a table for empty. */
class LaneTest {
    private static final String LOCATION = "s3://warehouse/t";

    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);
    private final Warehouse warehouse = new Warehouse(
            new InMemoryFileIO(), List.of("s3://warehouse"), true, new Parallel(Runnable::run), () -> true);
    private final Waits waits = new Waits(new StoppedClock());
    private final Lane lane = new Lane(1, ledger, waits, _ -> {});

    @Test
    void aStepBuiltWhileItsPredecessorWasAbandonedIsNotBuiltOn() {
        Lane.Link first = create(lane.tip());
        Lane.Tip behindFirst = lane.tip();

        lane.abandon(first);
        refuse(behindFirst);

        assertThat(lane.tip().table()).isNull();
    }

    @Test
    void anAbandonedRefusalTakesNoOtherStepWithIt() {
        Lane.Link refusal = refuse(lane.tip());
        Lane.Link made = create(lane.tip());

        lane.abandon(refusal);

        assertThat(lane.tip().table()).isSameAs(made.table());
        assertThat(lane.tip().rows().get(RowKind.DEFINITION.of(1).pack())).isNotNull();
    }

    @Test
    void aQueuedRefusalDoesNotHideWhatAnotherNodeCommitted() {
        refuse(lane.tip());

        Lane.Link elsewhere = create(new Lane(1, ledger, waits, _ -> {}).tip());
        lane.abandon(elsewhere);
        ledger.propose(new Command(
                        null, List.of(), List.copyOf(elsewhere.edits().all())))
                .join();

        assertThat(lane.tip().table()).isNotNull();
    }

    @Test
    void aLoadDoesNotShareTheFileOfAVersionThatItHasAlreadyPassed() {
        Lane.Link filed = create(lane.tip());
        long version = filed.table().head().version();

        assertThat(lane.nextWithFile(version - 1)).isSameAs(filed);
        assertThat(lane.nextWithFile(version)).isNull();
    }

    @Test
    void aStepThatFailsBeforeItIsProposedLeavesNobodyWaiting() {
        Lane.Link first = create(lane.tip());
        lane.abandon(first);
        Step failed = step();
        failed.join(lane, lane.tip(), first.table());
        Step behind = step();
        behind.join(lane, lane.tip(), null);

        failed.close();

        assertThat(behind.propose(ledger, null, null)).isInstanceOf(Verdict.Stale.class);
        assertThat(lane.tip().table()).isNull();
    }

    @Test
    void aRetryDoesNotQueueBehindTheRefusalsThatItsFirstAttemptDoomed() {
        Step first = refusalOn(lane.tip());
        Step behind = refusalOn(lane.tip());

        first.close();

        assertThatARetryOutlives(behind);
    }

    @Test
    void aRetryDoesNotQueueBehindARefusalThatWasBeingBuiltAsItsFirstAttemptFailed() {
        Step first = refusalOn(lane.tip());
        Lane.Tip behindFirst = lane.tip();

        first.close();

        assertThatARetryOutlives(refusalOn(behindFirst));
    }

    private void assertThatARetryOutlives(Step doomed) {
        Step retry = refusalOn(lane.tip());

        assertThat(doomed.propose(ledger, null, null)).isInstanceOf(Verdict.Stale.class);
        assertThat(retry.propose(ledger, null, null)).isInstanceOf(Verdict.Applied.class);
    }

    private Step refusalOn(Lane.Tip tip) {
        Step step = step();
        step.join(lane, tip, null);
        return step;
    }

    @Test
    void aTransactionThatWaitsForASlotInOneQueueGivesUpItsSlotInAnother() {
        ManualClock clock = new ManualClock();
        Lane healthy = new Lane(1, ledger, new Waits(clock), _ -> {});
        Lane stuck = new Lane(2, ledger, new Waits(clock), _ -> {});
        for (int i = 0; i < Lane.MAX_UNDECIDED; i++) {
            assertThat(healthy.slots.take(Duration.ZERO)).isTrue();
            assertThat(stuck.slots.take(Duration.ZERO)).isTrue();
        }
        healthy.slots.giveBack();
        Duration hold = Duration.ofSeconds(2);
        CompletableFuture<Void> transaction = CompletableFuture.runAsync(
                () -> step().takeSlots(List.of(healthy, stuck), hold), Thread::startVirtualThread);
        await().atMost(Duration.ofSeconds(30)).until(() -> clock.runningTimers() == 1);

        clock.advance(hold);

        await().atMost(Duration.ofSeconds(30)).until(() -> healthy.slots.take(Duration.ZERO));
        healthy.slots.giveBack();
        stuck.slots.giveBack();
        assertThat(transaction).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void aTransactionKeepsItsSlotInOneQueueWhileTheOtherMoves() {
        ManualClock clock = new ManualClock();
        Lane one = new Lane(1, ledger, new Waits(clock), _ -> {});
        Lane busy = new Lane(2, ledger, new Waits(clock), _ -> {});
        for (int i = 0; i < Lane.MAX_UNDECIDED; i++) {
            assertThat(one.slots.take(Duration.ZERO)).isTrue();
            assertThat(busy.slots.take(Duration.ZERO)).isTrue();
        }
        one.slots.giveBack();
        var _ = CompletableFuture.supplyAsync(() -> busy.slots.take(Waits.LONGEST), Thread::startVirtualThread);
        await().atMost(Duration.ofSeconds(30)).until(() -> clock.runningTimers() == 1);
        Duration hold = Duration.ofSeconds(2);
        CompletableFuture<Void> transaction = CompletableFuture.runAsync(
                () -> step().takeSlots(List.of(one, busy), hold), Thread::startVirtualThread);
        await().atMost(Duration.ofSeconds(30)).until(() -> clock.runningTimers() == 2);
        busy.slots.giveBack();
        await().atMost(Duration.ofSeconds(30)).until(() -> clock.runningTimers() == 1);

        clock.advance(hold);
        await().atMost(Duration.ofSeconds(30)).until(() -> clock.runningTimers() == 1);

        assertThat(one.slots.take(Duration.ZERO))
                .as("another commit takes its slot")
                .isFalse();
        busy.slots.giveBack();
        assertThat(transaction).succeedsWithin(Duration.ofSeconds(30));
    }

    private Lane.Link create(Lane.Tip tip) {
        Draft draft = new Draft(1, tip.table(), tip.rows(), 7, ledger.now());
        Schema schema = new Schema(Types.NestedField.required(1, "id", Types.LongType.get()));
        draft.define(
                TableMetadata.newTableMetadata(schema, PartitionSpec.unpartitioned(), LOCATION, Map.of()), warehouse);
        return enqueue(
                new Lane.Link(
                        step(),
                        draft.finish(true, new Uploads(warehouse)),
                        tip.rows().edits()),
                tip);
    }

    private Lane.Link refuse(Lane.Tip tip) {
        return enqueue(new Lane.Link(step(), tip.table(), null), tip);
    }

    private Lane.Link enqueue(Lane.Link link, Lane.Tip tip) {
        lane.enqueue(link, tip);
        return link;
    }

    private Step step() {
        return new Step(7, new Uploads(warehouse), new Transaction(ledger.rows()), waits);
    }
}
