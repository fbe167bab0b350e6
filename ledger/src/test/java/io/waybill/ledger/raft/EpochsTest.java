package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** However claims of the warehouse overlap or fail, and whatever writes land again, one cluster at most holds it. */
class EpochsTest {
    private static final long FOUNDER = 100;

    private final TestCluster.MemoryMarks marks = new TestCluster.MemoryMarks();
    private final ManualClock clock = new ManualClock();
    private final Epochs epochs = epochsIn(marks, clock);

    @Test
    void eachClaimEndsTheEpochBeforeAndOutlastsItsLeases() {
        marks.write(DataDirectory.name(FOUNDER) + "/n1", new byte[2]);
        Epoch first = epochs.claim(1, List.of()).epoch();
        long before = clock.nanoTime();
        Epoch second = epochs.claim(2, List.of()).epoch();

        assertThat(List.of(first, second)).containsExactly(new Epoch(1, 1, false), new Epoch(2, 2, false));
        assertThat(Duration.ofNanos(clock.nanoTime() - before)).isGreaterThanOrEqualTo(Duration.ofSeconds(30));
        assertThat(epochs.hasEnded(first)).isTrue();
        assertThat(epochs.hasEnded(second)).isFalse();
        assertThat(marks.list("replaced/")).containsOnly(noticeOf(FOUNDER), noticeOf(1));
    }

    @Test
    void aClaimThatLosesItsRaceFencesNobody() {
        marks.write(DataDirectory.name(FOUNDER) + "/n1", new byte[2]);
        marks.beforeWrite = _ -> marks.stored.put("epochs/claimed/0000000001-" + DataDirectory.name(2), new byte[8]);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> epochs.claim(1, List.of()))
                .withMessageContaining("Another restore or takeover is under way");

        assertThat(marks.list("replaced/")).isEmpty();
        assertThat(epochs.claim(1, List.of()).epoch().number()).isEqualTo(2);
    }

    @Test
    void storageWhoseListingLacksTheClaimIsRefused() {
        marks.write(DataDirectory.name(FOUNDER) + "/n1", new byte[2]);
        marks.swallows = name -> name.startsWith("epochs/");

        assertThatIllegalStateException()
                .isThrownBy(() -> epochs.claim(1, List.of()))
                .withMessageContaining("FileIO that can list");

        assertThat(marks.list("replaced/")).isEmpty();
    }

    @Test
    void aClaimOutnumbersAndEndsThoseOfEveryLocation() {
        Epoch first = epochs.claim(1, List.of()).epoch();
        TestCluster.MemoryMarks former = marks.moveToASecondLocation();

        assertThat(epochs.claim(2, List.of()).epoch().number()).isEqualTo(2);
        assertThat(epochsIn(former, clock).hasEnded(first)).isTrue();
    }

    /** The notices are left out of the judgement, since an operator may delete them. */
    @Test
    void ofClaimsThatOverlapOrDieOnlyTheNewestWinnerHoldsTheWarehouse() throws InterruptedException {
        int withSeveralWinners = 0;
        int withRefusals = 0;
        for (int seed = 0; seed < 500; seed++) {
            Race race = new Race(new Random(seed));
            race.run("seed " + seed);
            withSeveralWinners += race.winners.size() > 1 ? 1 : 0;
            withRefusals += race.refusals > 0 ? 1 : 0;
        }
        assertThat(List.of(withSeveralWinners, withRefusals)).allMatch(runs -> runs > 20);
    }

    private static String noticeOf(long cluster) {
        return "replaced/" + DataDirectory.name(cluster);
    }

    private static Epochs epochsIn(MarkStore storage, MachineClock clock) {
        Member self = new Member("n1", "127.0.0.1", 1, 2);
        return new Epochs(new RaftConfig(self, List.of(self), Path.of("unused"), storage).clock(clock));
    }

    /** Three claimants, of which one at a time runs until its next write or listing of the claims. */
    private static final class Race {
        private final List<Epoch> winners = new ArrayList<>();
        private int refusals;

        private final Random random;
        private final TestCluster.MemoryMarks storage = new TestCluster.MemoryMarks();
        private final Epochs judge = epochsIn(storage, new ManualClock());
        private final List<Map.Entry<String, byte[]>> written = new ArrayList<>();
        private final Semaphore scheduler = new Semaphore(0);
        private final List<Claimant> running = new ArrayList<>();

        Race(Random random) {
            this.random = random;
        }

        void run(String seed) throws InterruptedException {
            storage.write(DataDirectory.name(FOUNDER) + "/n1", new byte[2]);
            for (long cluster = 1; cluster <= 3; cluster++) {
                running.add(new Claimant(cluster));
                Thread.startVirtualThread(running.getLast());
                scheduler.acquire();
            }
            Claimant next = running.getFirst();
            while (!running.isEmpty()) {
                if (!running.contains(next) || random.nextInt(4) == 0) {
                    next = running.get(random.nextInt(running.size()));
                }
                next.dies.set(random.nextInt(40) == 0);
                next.turn.release();
                scheduler.acquire();
                if (!written.isEmpty() && random.nextInt(4) == 0) {
                    Map.Entry<String, byte[]> again = written.get(random.nextInt(written.size()));
                    storage.write(again.getKey(), again.getValue());
                }
                if (!winners.isEmpty()) {
                    assertThat(winners).as(seed).map(Epoch::number).isSorted().doesNotHaveDuplicates();
                    assertThat(winners.subList(0, winners.size() - 1)).as(seed).allMatch(judge::hasEnded);
                    assertThat(judge.replacementsOf(FOUNDER)).as(seed).isNotEmpty();
                }
            }
            // Whatever they have left, a claim that runs alone wins.
            Epoch last = judge.claim(4, List.of()).epoch();
            assertThat(winners).as(seed).allMatch(judge::hasEnded);
            assertThat(judge.hasEnded(last)).as(seed).isFalse();
        }

        private final class Claimant implements Runnable, MarkStore {
            private final long cluster;
            private final Semaphore turn = new Semaphore(0);
            private final AtomicBoolean dies = new AtomicBoolean();

            Claimant(long cluster) {
                this.cluster = cluster;
            }

            @Override
            public void run() {
                try {
                    winners.add(epochsIn(this, new ManualClock())
                            .claim(cluster, List.of())
                            .epoch());
                } catch (IllegalArgumentException _) {
                    refusals++;
                } catch (UnavailableException _) {
                    // It has died.
                } finally {
                    running.remove(this);
                    scheduler.release();
                }
            }

            @Override
            public byte[] read(String name) {
                return storage.read(name);
            }

            @Override
            public void write(String name, byte[] mark) {
                written.add(Map.entry(name, mark)); // It may land at any time from now on, also if this one dies.
                awaitTurn();
                storage.write(name, mark);
            }

            @Override
            public List<String> list(String folder) {
                if (folder.startsWith("epochs/")) {
                    awaitTurn();
                }
                return storage.list(folder).stream().sorted().toList();
            }

            @Override
            public void delete(String name) {
                throw new AssertionError("A claim deletes nothing");
            }

            private void awaitTurn() {
                scheduler.release();
                turn.acquireUninterruptibly();
                checkState(!dies.get());
            }
        }
    }
}
