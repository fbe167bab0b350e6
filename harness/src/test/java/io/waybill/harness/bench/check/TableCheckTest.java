package io.waybill.harness.bench.check;

import static io.waybill.harness.bench.workload.Operation.APPEND;
import static io.waybill.harness.bench.workload.Operation.COMPACTION;
import static io.waybill.harness.bench.workload.Operation.DELETE;
import static io.waybill.harness.bench.workload.Operation.LOAD;
import static io.waybill.harness.bench.workload.Operation.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import io.waybill.harness.bench.check.FinalTable.Link;
import io.waybill.harness.bench.check.TableCheck.Deed;
import io.waybill.harness.bench.log.Breach;
import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.log.Event.Result;
import io.waybill.harness.bench.workload.Group.Output;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each operation here has the same number as its file and its snapshot. */
class TableCheckTest {
    private final List<Deed> deeds = new ArrayList<>();
    private final List<Link> chain = new ArrayList<>();
    private List<Long> bases = List.of();
    private long micros;
    private Output output = Output.PLAIN;
    private Map<Integer, Long> oldestData = Map.of();
    private boolean vectors;

    @Test
    void aCommitOfManyFilesLandsWholeOrNotAtAll() {
        output = new Output(2, false);
        long second = Layout.file(101, 1);
        tell(APPEND, 101, Result.GAVE_UP, true, 0, 0);

        assertThat(breaches()).isEmpty();
        assertThat(breaches(101L, second)).isEmpty();
        assertThat(breaches(101L)).containsExactly(Breach.LOST);
        assertThat(breaches(second)).containsExactly(Breach.LOST);
    }

    @Test
    void equalityDeletesStayWhileTheirPartitionHasOlderData() {
        land(APPEND, 101, 0);
        land(Operation.UPSERT, 102, 0);
        oldestData = Map.of(0, 1L);
        assertThat(breaches(101L, 102L, Layout.file(102, 1))).isEmpty();
        assertThat(breaches(101L, 102L)).containsExactly(Breach.LOST);

        land(COMPACTION, 103, 2, 101L);
        oldestData = Map.of(0, 2L);
        assertThat(breaches(102L, 103L)).isEmpty();
    }

    @Test
    void aVectorMustReplaceTheLatestOneOfItsFile() {
        vectors = true;
        land(APPEND, 101, 0);
        land(DELETE, 102, 1, 101L);
        land(DELETE, 103, 2, 101L, 102L);
        assertThat(breaches(101L, 103L)).isEmpty();
        assertThat(breaches(101L, 102L, 103L)).containsExactly(Breach.APPLIED_TWICE);
        assertThat(breaches(101L)).containsOnly(Breach.LOST);

        land(DELETE, 104, 2, 101L, 102L);
        assertThat(breaches(101L, 103L, 104L)).containsExactly(Breach.APPLIED_THOUGH_INVALID);
    }

    @Test
    void acceptsAHistoryWhoseFilesWereRewrittenAndWhoseSnapshotsExpired() {
        land(APPEND, 101, 0);
        land(DELETE, 102, 1, 101L);
        land(COMPACTION, 103, 2, 101L);
        land(OVERWRITE, 104, 3, 103L);
        chain.subList(1, 4).clear();

        assertThat(breaches(104L)).isEmpty();
    }

    @Test
    void anUnknownOutcomeMayBeEitherAndARefusalOnlyOne() {
        tell(APPEND, 101, Result.GAVE_UP, true, 0, 0);
        tell(APPEND, 102, Result.GAVE_UP, false, 0, 0);

        assertThat(breaches()).isEmpty();
        assertThat(breaches(101L)).isEmpty();
        assertThat(breaches(102L)).containsExactly(Breach.APPLIED_THOUGH_REFUSED);
    }

    @Test
    void findsALostOrRepeatedAppend() {
        land(APPEND, 101, 0);

        assertThat(breaches()).containsExactly(Breach.LOST);
        assertThat(breaches(101L, 101L)).containsExactly(Breach.APPLIED_TWICE);
    }

    @Test
    void aRewriteThatDidNotLandExcusesNoLoss() {
        land(APPEND, 101, 0);
        tell(COMPACTION, 102, Result.GAVE_UP, true, 1, 0, 101L);

        assertThat(breaches()).containsExactly(Breach.LOST);
        assertThat(breaches(102L)).isEmpty();
    }

    @Test
    void findsAnAppendRepeatedAfterItsFileWasCompacted() {
        land(APPEND, 101, 0);
        land(COMPACTION, 102, 1, 101L);

        assertThat(breaches(101L, 102L)).containsExactly(Breach.APPLIED_TWICE);
    }

    @Test
    void findsTwoWinnersOnOneBase() {
        land(APPEND, 101, 0);
        tell(APPEND, 102, Result.DONE, false, 0, 1);

        assertThat(breaches(101L, 102L)).containsExactly(Breach.FORKED_HISTORY);
    }

    @Test
    void findsACompactionThatUndidADelete() {
        land(APPEND, 101, 0);
        land(DELETE, 102, 1, 101L);
        land(COMPACTION, 103, 1, 101L);

        assertThat(breaches(102L, 103L)).containsExactly(Breach.APPLIED_THOUGH_INVALID);
    }

    @Test
    void findsAnOverwriteThatMissedAnAppend() {
        land(APPEND, 101, 0);
        land(APPEND, 102, 0);
        land(OVERWRITE, 103, 1, 101L);

        assertThat(breaches(102L, 103L)).containsExactly(Breach.APPLIED_THOUGH_INVALID);
    }

    @Test
    void aLoadIsStaleOnlyIfItBeganAfterTheAcknowledgmentByMoreThanTheSkew() {
        land(APPEND, 101, 0);
        Event load = new Event(102, 0, 0, LOAD, 1500, 1500, 1600, Result.DONE, false, false, 0, 0, List.of());
        deeds.add(new Deed(load, Effect.ofLoad(0, 0), 2, 0));
        List<String> stale = new ArrayList<>();

        StaleLoads.find(deeds, 600, stale::add);
        assertThat(stale).isEmpty();
        StaleLoads.find(deeds, 400, stale::add);
        assertThat(stale).containsExactly("load 102 showed sequence 0 after append 101 had 1");
    }

    @Test
    void findsAStrictCommitOnABaseThatItDidNotAssert() {
        land(APPEND, 101, 0);
        bases = List.of(0L, 1L);
        land(APPEND, 102, 0);
        assertThat(breaches(101L, 102L)).isEmpty();

        land(APPEND, 103, 0);
        assertThat(breaches(101L, 102L, 103L)).containsExactly(Breach.APPLIED_ON_ANOTHER_BASE);
    }

    @Test
    void aRefusalNeedsAChangeThatCameAfterItsPlanAndInvalidatesIt() {
        land(APPEND, 101, 0);
        land(DELETE, 102, 1, 101L);
        land(APPEND, 103, 0);
        tell(COMPACTION, 104, Result.REFUSED, false, 1, 0, 101L);
        assertThat(breaches(101L, 102L, 103L)).isEmpty();

        tell(COMPACTION, 105, Result.REFUSED, false, 2, 0, 101L);
        assertThat(breaches(101L, 102L, 103L)).containsExactly(Breach.REFUSED_WITHOUT_CAUSE);
    }

    @Test
    void neitherAChangeThatDidNotLandNorAnExpiryOfOlderSnapshotsIsACause() {
        land(APPEND, 101, 0);
        land(APPEND, 102, 0);
        tell(OVERWRITE, 103, Result.GAVE_UP, true, 1, 0, 101L);
        tell(Operation.EXPIRE, 104, Result.DONE, false, 0, 0);
        tell(DELETE, 105, Result.REFUSED, false, 1, 0, 101L);
        tell(APPEND, 106, Result.REFUSED, false, 0, 0);

        assertThat(breaches(101L, 102L)).containsExactly(Breach.REFUSED_WITHOUT_CAUSE, Breach.REFUSED_WITHOUT_CAUSE);
    }

    @Test
    void anExpiryIsACauseIfASnapshotBeyondTheNextWasOldEnough() {
        micros = 20_000_000;
        land(APPEND, 101, 0);
        land(APPEND, 102, 0);
        tell(Operation.EXPIRE, 103, Result.DONE, false, 0, 0);
        tell(COMPACTION, 104, Result.REFUSED, false, 1, 0, 101L);
        assertThat(breaches(101L, 102L)).containsExactly(Breach.REFUSED_WITHOUT_CAUSE);

        micros = 0;
        land(APPEND, 105, 0);
        assertThat(breaches(101L, 102L, 105L)).isEmpty();
    }

    @Test
    void aLateCompactionsSnapshotIsOlderThanItsStart() {
        land(APPEND, 101, 0);
        land(APPEND, 102, 0);
        micros = 5_000_000;
        land(COMPACTION, 103, 2, 102L);
        micros = 11_000_000;
        tell(Operation.EXPIRE, 104, Result.DONE, false, 0, 0);
        tell(COMPACTION, 105, Result.REFUSED, false, 2, 0, 101L);

        assertThat(breaches(101L, 103L)).isEmpty();
    }

    private void land(Operation operation, long id, long plannedAt, Long... files) {
        chain.addFirst(new Link(id, chain.size() + 1));
        tell(operation, id, Result.DONE, false, plannedAt, chain.size(), files);
    }

    private void tell(
            Operation operation,
            long id,
            Result result,
            boolean inDoubt,
            long plannedAt,
            long sequence,
            Long... files) {
        Effect effect = new Effect(0, 0, plannedAt, id, sequence, sequence, List.of(files), bases);
        deeds.add(new Deed(
                new Event(
                        id,
                        0,
                        0,
                        operation,
                        micros,
                        micros,
                        micros + 1000,
                        result,
                        inDoubt,
                        false,
                        1,
                        0,
                        List.of(effect)),
                effect,
                1,
                output.filesOf(operation)));
    }

    private List<Breach> breaches(Long... live) {
        long last = chain.isEmpty() ? 0 : chain.getFirst().sequence();
        FinalTable table = new FinalTable(
                chain, chain.size(), last, ImmutableMultiset.copyOf(live), Set.of(), List.of(), oldestData, vectors);
        List<Breach> found = new ArrayList<>();
        TableCheck check = new TableCheck(table, deeds, (breach, _) -> found.add(breach));
        check.run(LongStream.empty());
        new Refusals(check, deeds, _ -> false).explain((_, _) -> {}, (breach, _) -> found.add(breach));
        return found;
    }
}
