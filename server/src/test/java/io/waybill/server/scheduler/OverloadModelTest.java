package io.waybill.server.scheduler;

import static io.waybill.catalog.Operation.APPEND;
import static io.waybill.catalog.Operation.COMMIT_TABLE;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.server.scheduler.ModelNode.Group;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The model's core does about 1,080 appends a second, or 3,100 loads, or 640 stock commits with their two loads. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class OverloadModelTest {
    private final Group appends = new Group("appends", APPEND);
    private final Group stock = new Group("stock", LOAD_TABLE, LOAD_TABLE, COMMIT_TABLE);
    private final Group loads = new Group("loads", LOAD_TABLE);
    private final List<Group> all = List.of(appends, stock, loads);
    private final ModelNode node;

    OverloadModelTest(long seed) {
        node = new ModelNode(seed);
    }

    @Test
    void impatientClientsBringDownANodeWithoutTheRule() {
        node.hasRule = false;
        offerImpatientBurst();
        node.run(12 * SECOND);

        assertThat(appends.doneIn(11)).isZero();
    }

    @Test
    void impatientClientsAllGetThroughABurst() {
        offerImpatientBurst();
        node.run(41 * SECOND);

        for (Group group : all) {
            assertThat(group.gaveUp()).isZero();
            assertThat(group.p99(35, 40)).isLessThanOrEqualTo(group.p99(0, 5) * 3 / 2);
            // Each timeout is a new connection.
            assertThat(group.timeouts).isLessThan(group.jobs.size() / 10);
        }
    }

    @Test
    void aNodeThatCanAnswerOnlyThreeInTimeTakesOnFewEnough() {
        loads.clients = 400;
        loads.timeoutNanos = 500 * MILLI;
        loads.loadNanos = 150 * MILLI;
        node.offer(loads, 100, 0, 20);
        node.run(20 * SECOND);

        assertThat(IntStream.range(10, 20).mapToLong(loads::doneIn).sum()).isPositive();
    }

    @Test
    void aNodeThatIsOfferedThreeTimesTooMuchKeepsItsPace() {
        appends.storageNanos = 50 * MILLI;
        node.offer(appends, 3240, 0, 5);
        node.offer(appends, 100, 5, 30);
        node.run(36 * SECOND);

        assertThat(IntStream.range(1, 13).mapToLong(appends::doneIn)).allMatch(done -> done >= 1080 * 0.8);
        assertThat(appends.gaveUp()).isZero();
        assertThat(appends.p99(25, 30)).isLessThan(100);
    }

    @Test
    void clientsThatRetryARefusalAtOnceDoNotTakeTheCore() {
        appends.obeysRetryAfter = false;
        node.offer(appends, 3000, 0, 3);
        node.run(8 * SECOND);

        assertThat(IntStream.range(1, 7).mapToLong(appends::doneIn)).allMatch(done -> done >= 1080 * 0.75);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 1000})
    void aFloodOfLoadsAtMostDoublesTheP99OfCommits(int flooders) {
        Group flood = new Group("flood", LOAD_TABLE);
        flood.clients = flooders;
        for (Group group : all) {
            group.storageNanos = 20 * MILLI;
            node.offer(group, 100, 0, 20);
        }
        node.offer(flood, 6200, 10, 13);
        node.run(21 * SECOND);

        assertThat(flood.refusals).isPositive();
        // A flood from very many clients cannot be told from other readers.
        for (Group group : flooders > loads.clients ? List.of(appends, stock) : all) {
            assertThat(group.refusals).isZero();
            assertThat(group.p99(11, 20)).as(group.name).isLessThanOrEqualTo(2 * group.p99(5, 10));
        }
    }

    /** As when a node fails at the peak: the survivors are a fifth short until it is back. */
    @Test
    void busyReadersShareAShortageWithWritersAndNobodyGivesUp() {
        Group refreshed = new Group("refreshed", LOAD_TABLE, APPEND);
        loads.clients = 20;
        node.offer(refreshed, 400, 0, 35);
        node.offer(stock, 270, 0, 35);
        node.offer(loads, 670, 0, 35);
        node.run(70 * SECOND);

        assertThat(List.of(refreshed, stock, loads)).extracting(Group::gaveUp).containsOnly(0L);
    }

    @Test
    void slowStorageIsNoShortageEvenIfItsClientsHangUp() {
        appends.storageNanos = 4 * SECOND;
        stock.storageNanos = 20 * SECOND;
        stock.timeoutNanos = 500 * MILLI;
        node.offer(appends, 400, 0, 10);
        node.offer(stock, 30, 0, 10);
        node.offer(loads, 300, 0, 10);
        node.run(10 * SECOND);

        assertThat(all).extracting(group -> group.refusals).containsOnly(0);
        assertThat(loads.p99(0, 9)).isLessThan(30);
    }

    @Test
    void pausesOfANodeThatIsFourFifthsBusyCostNoRefusalAndAreSoonOver() {
        all.forEach(group -> node.offer(group, 285, 0, 10));
        IntStream.range(3, 6).forEach(second -> node.pause(second * SECOND, 100 * MILLI));
        node.run(11 * SECOND);

        for (Group group : all) {
            assertThat(group.refusals).isZero();
            assertThat(group.p99(7, 10)).isLessThanOrEqualTo(2 * group.p99(0, 2));
        }
    }

    private void offerImpatientBurst() {
        for (Group group : all) {
            int rate = group == stock ? 80 : 200;
            group.timeoutNanos = 500 * MILLI;
            node.offer(group, rate, 0, 5);
            node.offer(group, 8 * rate, 5, 9);
            node.offer(group, rate, 9, 40);
        }
    }
}
