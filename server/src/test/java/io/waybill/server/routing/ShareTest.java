package io.waybill.server.routing;

import static io.waybill.protocol.Ownership.FULL_WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.server.routing.ClusterModel.Node;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShareTest {
    private static final int SEEDS = Integer.getInteger("seeds", 5);

    enum Trouble {
        SHORT_OF_CPU,
        SHORT_PAUSES,
        LONG_PAUSES,
        SLOW_LINK,
        SLOW_STORAGE,
        CRAWLING_STORAGE;

        void afflict(Node node) {
            switch (this) {
                case SHORT_OF_CPU -> node.cores = 0.25;
                case SHORT_PAUSES -> node.pausedAt = millis -> millis % 400 < 300;
                case LONG_PAUSES -> node.pausedAt = millis -> millis % 3000 < 2000;
                case SLOW_LINK -> node.extraMillis = 200;
                case SLOW_STORAGE -> node.storageMedianMillis = 500;
                case CRAWLING_STORAGE -> node.extraMillis = 8000;
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSlowNodeGivesUpItsTablesWithinThreeSecondsAndTheOthersKeepTheirs(Trouble trouble) {
        forEachSeed((cluster, node) -> {
            trouble.afflict(node);
            cluster.run(3);

            assertThat(node.weight()).isZero();
            assertThat(lowestOf(cluster.nodes.subList(1, 3))).isEqualTo(FULL_WEIGHT);
        });
    }

    /** Its loops and its requests to storage then wait for cores too, which a dry run cannot tell from a slow link. */
    @Test
    void aNodeThatAHotTableHasFilledKeepsHalfOfItsWeightWhereverItsDryRunsWait() {
        forEachSeed((cluster, node) -> {
            cluster.work = 0.3;
            node.heavyTable = 0.93 * node.cores;
            cluster.run(5);
            node.extraMillis = 200;
            cluster.run(30);

            assertThat(node.lowest).isEqualTo(Share.BUSY_WEIGHT);
        });
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SHORT_OF_CPU")
    void aNodeThatIsSlowEvenWithoutTablesTakesNoneBack(Trouble trouble) {
        forEachSeed((cluster, node) -> {
            trouble.afflict(node);
            cluster.run(3);
            cluster.run(120);

            assertThat(node.highest).isZero();
        });
    }

    @ParameterizedTest
    @EnumSource
    void troubleThatAllNodesShareMovesNothing(Trouble trouble) {
        forEachSeed((cluster, _) -> {
            cluster.nodes.forEach(trouble::afflict);
            cluster.run(60);
            assertThat(lowestOf(cluster.nodes)).isEqualTo(FULL_WEIGHT);

            cluster.nodes.forEach(ShareTest::heal);
            cluster.run(30);
            assertThat(lowestOf(cluster.nodes)).isEqualTo(FULL_WEIGHT);
        });
    }

    @Test
    void theTailOfStorageAndCollectionsMoveNothingInTenMinutes() {
        forEachSeed((cluster, node) -> {
            node.pausedAt = millis -> millis % 3000 < 150;
            cluster.run(600);

            assertThat(lowestOf(cluster.nodes)).isEqualTo(FULL_WEIGHT);
        });
    }

    @Test
    void aHealedNodeEarnsItsTablesBackGradually() {
        assertReturnsGradually(Trouble.SLOW_STORAGE::afflict, ShareTest::heal);
    }

    @Test
    void aRestartedNodeEarnsItsTablesBackGradually() {
        assertReturnsGradually(node -> node.dead = true, Node::restart);
    }

    @Test
    void aNodeThatWasCutOffEarnsItsTablesBackGradually() {
        assertReturnsGradually(node -> node.cutOff = true, node -> node.cutOff = false);
    }

    @Test
    void aNodeThatWasBusyWhenItFrozeGivesUpItsTablesAllTheSame() {
        forEachSeed((cluster, node) -> {
            cluster.work = 20;
            cluster.run(5);
            node.pausedAt = _ -> true;
            cluster.run(10);
            heal(node);
            cluster.run(0.5);

            assertThat(node.lowest).isZero();
        });
    }

    @Test
    void aNodeThatIsSlowOnlyUnderLoadTriesAgainAboutOnceAMinute() {
        forEachSeed((cluster, node) -> {
            Trouble.SHORT_OF_CPU.afflict(node);
            cluster.run(180);
            cluster.run(300);

            assertThat(node.falls).isBetween(1, 5);
            assertThat(node.highest).isLessThan(15);
        });
    }

    @Test
    void theOwnerOfATableThatTakesAllItsCoresKeepsHalfItsWeight() {
        forEachSeed((cluster, node) -> {
            node.heavyTable = node.cores;
            cluster.run(120);

            assertThat(node.lowest).isEqualTo(FULL_WEIGHT / 2);
        });
    }

    @Test
    void unequalSurvivorsWithBarelyEnoughCoresShareTheWorkAndDrainTheirQueues() {
        forEachSeed((cluster, node) -> {
            cluster.work = 13.5;
            node.cores = 6.2;
            cluster.nodes.getLast().dead = true;
            cluster.run(30);

            assertThat(lowestOf(cluster.nodes)).isGreaterThanOrEqualTo(FULL_WEIGHT / 2);
            assertThat(cluster.nodes)
                    .allSatisfy(any -> assertThat(any.queueMillis).isLessThan(500));
        });
    }

    /** Each has 5.5 of its 8 cores, as behind a costly network, and so never uses nearly all. */
    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void aNodeThatLosesHalfOfItsCoresKeepsWhatItCanCarryAndNobodyFallsBehind(int size) {
        for (int seed = 0; seed < SEEDS; seed++) {
            ClusterModel cluster = new ClusterModel(size, seed);
            cluster.work = 0.75 * 5.5 * size;
            cluster.nodes.forEach(node -> {
                node.cores = 5.5;
                node.hidesWaits = true;
            });
            cluster.nodes.getFirst().cores = 2.75;
            cluster.run(15);
            cluster.run(120);

            assertThat(cluster.nodes.getFirst().lowest).isBetween(25, 60);
            assertThat(lowestOf(cluster.nodes.subList(1, size))).isEqualTo(FULL_WEIGHT);
        }
    }

    /** The two slower ones are the median, so neither is ever late. */
    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void nodesThatAreShortOfCoresPassTablesToAFasterOneAndStillCountAsSound(int size) {
        for (int seed = 0; seed < SEEDS; seed++) {
            ClusterModel cluster = new ClusterModel(size, seed);
            cluster.useTables(2000, 0.5);
            cluster.retries = true;
            cluster.nodes.subList(0, size / 3).forEach(node -> node.speed = 2);
            cluster.work = 1.1 * 8 * size;
            cluster.run(60);

            assertThat(cluster.backlog).as("with seed %d", seed).isLessThan(1);
            assertThat(cluster.nodes).allSatisfy(node -> {
                assertThat(node.queueMillis).isLessThan(500);
                assertThat(node.earned()).isEqualTo(FULL_WEIGHT);
            });

            cluster.work /= 3;
            cluster.run(20);
            assertThat(cluster.nodes).extracting(Node::weight).containsOnly(FULL_WEIGHT);
        }
    }

    @Test
    void aNodeWhoseHostStealsMostOfItsTimeKeepsOnlyWhatItCanCarry() {
        forEachSeed((cluster, node) -> {
            cluster.work = 14;
            cluster.retries = true;
            node.stolen = 0.75;
            cluster.run(60);

            assertThat(node.weight()).isBetween(10, 35);
            assertThat(cluster.backlog).isLessThan(1);
        });
    }

    @Test
    void survivorsThatAreBothShortOfCoresMoveNoTablesBetweenThem() {
        forEachSeed((cluster, node) -> {
            cluster.work = 20;
            node.speed = 0.7;
            cluster.nodes.getLast().dead = true;
            cluster.run(30);

            assertThat(lowestOf(cluster.nodes)).isGreaterThanOrEqualTo(90);
        });
    }

    @Test
    void aNodeThatComesBackToABacklogTakesItsShareInHalfOfTheUsualTime() {
        forEachSeed((cluster, node) -> {
            cluster.work = 18;
            cluster.retries = true;
            node.dead = true;
            cluster.run(30);
            node.restart();
            cluster.run(10);

            assertThat(node.highest).isGreaterThan(80);
        });
    }

    @Test
    void andAWarmOneSooner() {
        forEachSeed((cluster, node) -> {
            cluster.work = 18;
            cluster.retries = true;
            node.cutOff = true;
            cluster.run(30);
            node.cutOff = false;
            cluster.run(8);

            assertThat(node.highest).isGreaterThan(80);
        });
    }

    @Test
    void aColdNodeTakesNoMoreThanItCanServeThoughTheOthersAreAsLate() {
        forEachSeed((cluster, node) -> {
            cluster.work = 24;
            node.dead = true;
            cluster.run(30);
            node.speed = 0.2;
            node.restart();
            cluster.run(30);
            assertThat(node.highest).isBetween(10, 30);

            node.speed = 1;
            cluster.run(15);
            assertThat(node.weight()).isGreaterThan(90);
        });
    }

    /** Such as by a batch job of low priority, or by the other nodes on the same machine. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void coresThatOthersFillWithoutMakingANodeWaitCostItNothing(int filled) {
        forEachSeed((cluster, node) -> {
            cluster.nodes.subList(0, filled).forEach(any -> any.neverIdle = true);
            node.dead = true;
            cluster.run(5);
            node.restart();
            cluster.run(30);
            cluster.run(60);

            assertThat(lowestOf(cluster.nodes)).isEqualTo(FULL_WEIGHT);
        });
    }

    @Test
    void aSomewhatSlowNodeTakesTablesBackWhenTheOthersCannotCarryThem() {
        forEachSeed((cluster, node) -> {
            Trouble.SLOW_LINK.afflict(node);
            cluster.run(10);
            cluster.work = 20;
            cluster.run(30);

            assertThat(node.highest).isGreaterThan(50);
        });
    }

    @Test
    void twoSlowNodesOfFiveBothGiveUpTheirTables() {
        ClusterModel cluster = new ClusterModel(5, 1);
        Trouble.SLOW_STORAGE.afflict(cluster.nodes.get(0));
        Trouble.SHORT_OF_CPU.afflict(cluster.nodes.get(1));
        cluster.run(3);

        assertThat(cluster.nodes).extracting(Node::weight).containsExactly(0, 0, 100, 100, 100);
    }

    /** Each node waits for something other than its cores, such as its link, and the longer the more tables it has. */
    @Test
    void twelveOverloadedNodesDoNotGiveUpTheirTablesOneAfterAnother() {
        for (int seed = 0; seed < SEEDS; seed++) {
            ClusterModel cluster = new ClusterModel(12, seed);
            Random random = new Random(seed);
            double[] slowness = new double[12];
            for (int second = 0; second < 120; second++) {
                int weights = cluster.nodes.stream().mapToInt(Node::weight).sum();
                for (int i = 0; i < slowness.length; i++) {
                    Node node = cluster.nodes.get(i);
                    slowness[i] = second % 4 == 0 ? Math.exp(random.nextGaussian(0, 0.6)) : slowness[i];
                    node.extraMillis = (int) (3000 * slowness[i] * node.weight() / weights);
                }
                cluster.run(1);
                assertThat(cluster.nodes)
                        .as("the owners after %d s with seed %d", second, seed)
                        .filteredOn(node -> node.weight() > 0)
                        .hasSizeGreaterThanOrEqualTo(6);
            }
        }
    }

    private static void assertReturnsGradually(Consumer<Node> fault, Consumer<Node> repair) {
        forEachSeed((cluster, node) -> {
            fault.accept(node);
            cluster.run(30);
            repair.accept(node);
            cluster.run(5);
            assertThat(node.highest).isLessThan(20);

            cluster.run(30);
            assertThat(node.weight()).isEqualTo(FULL_WEIGHT);
            assertThat(node.falls).isZero();
        });
    }

    private static void heal(Node node) {
        node.cores = 8;
        node.pausedAt = _ -> false;
        node.extraMillis = 0;
        node.storageMedianMillis = 25;
    }

    private static int lowestOf(List<Node> nodes) {
        return nodes.stream().mapToInt(node -> node.lowest).min().orElseThrow();
    }

    /** Gives the check a cluster of three, and the first of its nodes. */
    private static void forEachSeed(BiConsumer<ClusterModel, Node> check) {
        for (int seed = 0; seed < SEEDS; seed++) {
            ClusterModel cluster = new ClusterModel(3, seed);
            try {
                check.accept(cluster, cluster.nodes.getFirst());
            } catch (AssertionError e) {
                throw new AssertionError("With seed " + seed + ": " + e.getMessage(), e);
            }
        }
    }
}
