package io.waybill.ledger.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real ledgers under a {@link Nemesis}, judged by {@link CheckingClients}. A seed fixes the draws, but not the threads'
 * timing or who leads. Set -Dseed, -Depisodes and -Dvoters for more.
 */
class OverlappingFaultsTest {
    static Stream<Integer> sizes() {
        Integer chosen = Integer.getInteger("voters");
        return chosen == null ? Stream.of(1, 3, 5) : Stream.of(chosen);
    }

    @ParameterizedTest
    @MethodSource("sizes")
    void noAnswerIsWrongAndEveryIntactMajorityServes(int voters, @TempDir Path root) throws IOException {
        run(voters, true, root, Nemesis::episode);
    }

    @ParameterizedTest
    @MethodSource("sizes")
    void theSameHoldsForVotersThatVouch(int voters, @TempDir Path root) throws IOException {
        run(voters, false, root, Nemesis::episode);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void noCommitWithoutMarksIsLostWhenMostDisksGoBackByAMoment(int voters, @TempDir Path root) throws IOException {
        run(voters, false, root, Nemesis::losePowerAndAMoment);
    }

    private interface Episode {
        void play(Nemesis nemesis) throws IOException;
    }

    private static void run(int voters, boolean markEveryCommit, Path root, Episode episode) throws IOException {
        long seed = Long.getLong("seed", 1);
        try (TestCluster cluster = new TestCluster(root, voters).markingEveryCommit(markEveryCommit)) {
            cluster.tuning = config -> config.checkpointBytes(300_000).patience(Duration.ofSeconds(3));
            try (CheckingClients clients = new CheckingClients(cluster.startAll())) {
                Random random = new Random(new Random(seed).nextLong() + voters);
                Nemesis nemesis = new Nemesis(cluster, clients, random, root.resolve("snapshots"));
                try {
                    for (int left = Integer.getInteger("episodes", 2); left > 0; left--) {
                        episode.play(nemesis);
                    }
                } catch (RuntimeException | AssertionError e) {
                    cluster.ids()
                            .forEach(id -> nemesis.story.add(
                                    id + ": " + cluster.node(id).status()));
                    throw new AssertionError("Seed " + seed + ": " + e + "\n" + String.join("\n", nemesis.story), e);
                }
                System.out.printf("%d voters: %d events, %d writes%n", voters, nemesis.story.size(), clients.writes());
            }
        }
    }
}
