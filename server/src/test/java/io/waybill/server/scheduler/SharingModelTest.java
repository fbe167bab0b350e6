package io.waybill.server.scheduler;

import static io.waybill.catalog.Operation.APPEND;
import static io.waybill.catalog.Operation.COMMIT_TABLE;
import static io.waybill.catalog.Operation.CREATE_TABLE;
import static io.waybill.catalog.Operation.LIST_TABLES;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waybill.catalog.Operation;
import io.waybill.server.scheduler.ModelNode.Group;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Long bursts, floods by one principal and throttled storage, on the core of {@link OverloadModelTest}. */
class SharingModelTest {
    private final Group appends = new Group("appends", APPEND);
    private final Group stock = new Group("stock", LOAD_TABLE, LOAD_TABLE, COMMIT_TABLE);
    private final Group loads = new Group("loads", LOAD_TABLE);
    private final List<Group> all = List.of(appends, stock, loads);
    private final ModelNode node = new ModelNode(1);

    /** Stock writers take a while between their requests, so their commits come in waves. */
    @ParameterizedTest
    @CsvSource({"2, 5000", "2, 500", "3, 5000", "3, 500"})
    void operationsKeepLandingThroughALongBurstAndNewOnesArePromptSoonAfter(int times, int timeoutMillis) {
        loads.clients = 20;
        for (Group group : all) {
            group.timeoutNanos = timeoutMillis * MILLI;
            group.storageNanos = 60 * MILLI;
            group.thinkNanos = 100 * MILLI;
            int capacity = group == loads ? 600 : 300;
            node.offer(group, capacity * 2 / 5, 0, 10);
            node.offer(group, capacity * times, 10, 40);
            node.offer(group, capacity * 2 / 5, 40, 80);
        }
        node.run(81 * SECOND);

        for (int second = 10; second < 60; second += 5) {
            assertThat(appends.doneIn(second, second + 5) + stock.doneIn(second, second + 5))
                    .as("from second %d", second)
                    .isGreaterThanOrEqualTo(5 * 600 * 9 / 10);
        }
        for (Group group : List.of(appends, stock)) {
            assertThat(group.p99(75, 80)).as(group.name).isLessThanOrEqualTo(group.p99(2, 8) * 3 / 2);
            assertThat(group.timeouts).as(group.name).isLessThan(group.jobs.size() / 20);
            assertThat(group.mostRefusalsOfARequest).as(group.name).isLessThanOrEqualTo(5);
        }
    }

    /**
     * As on the survivors of a secured cluster at its peak, where receiving a load costs more than serving it. The node is first
     * cold for some seconds. Iceberg's client resends a request five times.
     */
    @Test
    void nobodyGivesUpOnANodeThatIsATenthShortAndMostLoadsAreNeverRefused() {
        Group readersCommits = new Group("readers' commits", LOAD_TABLE, LOAD_TABLE, COMMIT_TABLE);
        readersCommits.team = loads.team;
        loads.clients = 20;
        readersCommits.clients = 20;
        node.receiveNanos = 100_000;
        Map<Group, Integer> capacity = Map.of(appends, 453, stock, 272, readersCommits, 30, loads, 755);
        List<Group> groups = List.of(appends, stock, readersCommits, loads);
        for (Group group : groups) {
            group.loadNanos = 80_000;
            group.storageNanos = 60 * MILLI;
            group.thinkNanos = 100 * MILLI;
            group.mostResends = 5;
            node.offer(group, capacity.get(group) * 2 / 5, 0, 5);
            node.offer(group, capacity.get(group) * 11 / 10, 5, 50);
        }
        IntStream.range(50, 100).forEach(tenth -> node.pause(tenth * (SECOND / 10), 50 * MILLI));
        node.run(81 * SECOND);

        assertThat(groups).extracting(Group::gaveUp).containsOnly(0L);
        assertThat(loads.refusals).isLessThan(loads.jobs.size() / 2);
    }

    @Test
    void aFloodOfLoadsLeavesTheWritersOfItsOwnPrincipalMostOfTheNode() {
        appends.storageNanos = 40 * MILLI;
        loads.clients = 20;
        node.offer(appends, 650, 0, 12);
        node.offer(loads, 5000, 2, 12);
        node.run(13 * SECOND);

        assertThat(appends.refusals).isZero();
        assertThat(appends.p99(5, 12)).isLessThanOrEqualTo(2 * appends.p99(0, 2));
    }

    enum Flood {
        LOADS(LOAD_TABLE, 5000, 0),
        APPENDS(APPEND, 3000, 0),
        STANDARD_COMMITS(COMMIT_TABLE, 3000, 0),
        CREATES(CREATE_TABLE, 3000, 0),
        LISTINGS(LIST_TABLES, 50, 200),
        COSTLY_COMMITS(COMMIT_TABLE, 5, 1000);

        final Operation operation;
        final int perSecond;
        final int loopMillis;

        Flood(Operation operation, int perSecond, int loopMillis) {
            this.operation = operation;
            this.perSecond = perSecond;
            this.loopMillis = loopMillis;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFloodFromAFewClientsLeavesOtherPrincipalsTheirP99AndGetsTheRestOfTheNode(Flood of) {
        flood(of, 3, true);
    }

    @ParameterizedTest
    @EnumSource
    void soDoesOneFromThousandsThatIgnoreRetryAfter(Flood of) {
        flood(of, 3000, false);
    }

    private void flood(Flood of, int clients, boolean obeysRetryAfter) {
        Group flood = new Group("flood", of.operation);
        flood.principal = "flooder";
        flood.clients = clients;
        flood.obeysRetryAfter = obeysRetryAfter;
        flood.loopNanos = of.loopMillis * MILLI;
        for (Group group : all) {
            group.storageNanos = 40 * MILLI;
            node.offer(group, 100, 0, 14);
        }
        node.offer(flood, of.perSecond, 5, 10);
        node.run(15 * SECOND);

        for (Group group : all) {
            assertThat(group.refusals).isZero();
            assertThat(group.p99(6, 14)).as(group.name).isLessThanOrEqualTo(group.p99(0, 5) * 3 / 2);
        }
        long costOfOne = flood.loopNanos + (of.operation.mutates() ? 900_000 : 300_000);
        assertThat(flood.doneIn(5, 15) * costOfOne).isGreaterThan(2500 * MILLI);
    }

    /** A flood that builds up slowly looks modest at first. A pause puts the other behind, as a flood's connections do. */
    @ParameterizedTest
    @CsvSource({"3000, 0, 6", "1000, 0, 5", "1000, 600, 8"})
    void aPrincipalThatKeepsUpIsSparedByAFloodThoughItNeedsOverHalfOfTheNode(
            int perSecond, int pauseMillis, int sparedFrom) {
        Group flood = new Group("flood", COMMIT_TABLE);
        flood.principal = "flooder";
        flood.clients = 3000;
        flood.obeysRetryAfter = false;
        flood.storageNanos = 40 * MILLI;
        for (Group group : all) {
            group.storageNanos = 40 * MILLI;
            node.offer(group, 200, 0, 14);
        }
        node.offer(flood, perSecond, 5, 10);
        node.pause(5 * SECOND, pauseMillis * MILLI);
        node.run(15 * SECOND);

        for (Group group : all) {
            assertThat(group.refusals).isZero();
            assertThat(group.p99(sparedFrom, 10)).as(group.name).isLessThanOrEqualTo(group.p99(0, 5) * 3 / 2);
        }
    }

    @Test
    void twoPrincipalsThatBothWantAllGetAboutHalfOfTheCostEach() {
        Group cheap = new Group("cheap", LIST_TABLES);
        cheap.loopNanos = MILLI;
        cheap.loadNanos = 100_000;
        Group dear = new Group("dear", LIST_TABLES);
        dear.principal = "other";
        dear.loopNanos = 4 * MILLI;
        dear.loadNanos = 100_000;
        node.offer(cheap, 3000, 0, 10);
        node.offer(dear, 300, 0, 10);
        node.run(10 * SECOND);

        assertThat(1.1 * cheap.doneIn(0, 10) + 0.1 * cheap.refusals)
                .isCloseTo(4.1 * dear.doneIn(0, 10) + 0.1 * dear.refusals, withinPercentage(25));
    }

    @Test
    void oneBusyClientMayHaveTheWholeNode() {
        loads.clients = 1;
        appends.principal = "other";
        node.offer(loads, 2600, 0, 10);
        node.offer(appends, 10, 0, 10);
        node.run(11 * SECOND);

        assertThat(loads.refusals).isZero();
        assertThat(loads.p99(0, 10)).isLessThan(50);
    }

    @Test
    void storageThatThrottlesLandsWhatItAllowsAndLeavesNoCollapse() {
        appends.timeoutNanos = 5 * SECOND;
        appends.storageNanos = 60 * MILLI;
        node.offer(appends, 400, 0, 85);
        node.at(5 * SECOND, () -> node.storageGapNanos = 10 * MILLI);
        node.at(65 * SECOND, () -> node.storageGapNanos = 0);
        node.run(86 * SECOND);

        assertThat(IntStream.range(6, 65).mapToLong(appends::doneIn)).allMatch(done -> done >= 90);
        assertThat(appends.timeouts).isZero();
        assertThat(appends.p99(75, 85)).isLessThanOrEqualTo(appends.p99(0, 5) * 3 / 2);
    }
}
