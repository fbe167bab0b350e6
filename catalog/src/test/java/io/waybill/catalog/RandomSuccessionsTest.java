package io.waybill.catalog;

import static io.waybill.catalog.SharedWarehouse.BRIEF;
import static io.waybill.catalog.SharedWarehouse.LONG;
import static io.waybill.catalog.SharedWarehouse.OFF;
import static io.waybill.catalog.SharedWarehouse.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.waybill.catalog.SharedWarehouse.Cluster;
import io.waybill.catalog.simulation.Reachability;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.protocol.Keys;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An operator saves, restores, drills, takes over, undoes that and changes the archive's settings at random, while the
 * catalog deletes files. No load that gets 200 names a missing file, no key gets a second outcome, a restore that is
 * accepted gives its point's state with all its files, and one that is refused fences nobody.
 */
class RandomSuccessionsTest extends OnASharedWarehouse {
    /** So few that an hour never passes, after which a later save would have ended a backup's hold. */
    private static final int STEPS = 24;

    private enum Step {
        APPEND,
        OVERWRITE,
        DELETE,
        SAVE,
        CHANGE_THE_ARCHIVE,
        RESTORE_THE_ARCHIVE,
        RESTORE_A_BACKUP,
        DRILL,
        TAKE_OVER_BY_THE_DRILL,
        UNDO
    }

    private record Point(Cluster cluster, Instant time, long snapshotId) {}

    private record Backup(Path directory, long snapshotId) {}

    private final List<Point> points = new ArrayList<>();
    private final List<Backup> backups = new ArrayList<>();
    private final List<Cluster> replaced = new ArrayList<>();
    private final Map<Request, Long> landed = new LinkedHashMap<>();
    /** What the object store's own versions would keep. */
    private final Map<String, byte[]> versions = new HashMap<>();

    private Random random;
    private Cluster live;
    private Cluster drill;

    static IntStream seeds() {
        int first = Integer.getInteger("successions.first", 0);
        return IntStream.range(first, first + Integer.getInteger("successions.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingThatIsGoneIsServedAndNoKeyIsDecidedTwice(int seed) throws IOException {
        random = new Random(seed);
        live = warehouse.found(LONG);
        check();
        List<Step> steps = new ArrayList<>();
        while (steps.size() < STEPS) {
            steps.add(anyOf(List.of(Step.values())));
            try {
                take(steps.getLast());
                check();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("Seed %d failed after %s: %s".formatted(seed, steps, e.getMessage()), e);
            }
        }
    }

    private void take(Step step) {
        switch (step) {
            case APPEND -> append();
            case OVERWRITE -> live.overwrite();
            case DELETE -> {
                live.overwrite();
                live.collect();
            }
            case SAVE -> backups.add(new Backup(live.save(), headOf(live)));
            case CHANGE_THE_ARCHIVE -> live.restartWith(anyRetention());
            case RESTORE_THE_ARCHIVE -> restoreTheArchive();
            case RESTORE_A_BACKUP -> restoreABackup();
            case DRILL -> startADrill();
            case TAKE_OVER_BY_THE_DRILL -> {
                if (drill != null) {
                    append();
                    goOnWith(drill);
                }
            }
            case UNDO -> undo();
        }
    }

    private void append() {
        long lead = anyOf(List.of(Duration.ZERO, Duration.ofMinutes(4))).toMillis();
        Request append = appendUnder(Keys.mint(live.ledger.now() + lead, random).toString());
        landed.put(append, snapshotIn(live.send(append)));
    }

    private void restoreTheArchive() {
        Point point = anyOf(points);
        // While the live cluster keeps no archive, nothing there says which cluster is meant.
        Cluster named = random.nextBoolean() && live.isArchived() ? null : point.cluster;
        Cluster next = restoreUnlessRefused(named, point, Fencing.EVEN_IF_RUNNING);
        if (next != null) {
            live.stop();
            assertThat(headOf(next.start())).isEqualTo(point.snapshotId);
            goOnWith(next);
        }
    }

    private void restoreABackup() {
        if (!backups.isEmpty()) {
            Backup backup = anyOf(backups);
            live.stop();
            Cluster next = warehouse.restore(backup.directory, anyRetention()).start();
            assertThat(headOf(next)).isEqualTo(backup.snapshotId);
            goOnWith(next);
        }
    }

    private void startADrill() {
        if (drill == null) {
            Point point = anyOf(points);
            Cluster next = restoreUnlessRefused(point.cluster, point, Fencing.NONE);
            drill = next == null ? null : next.start();
        }
    }

    private Cluster restoreUnlessRefused(Cluster named, Point point, Fencing fencing) {
        List<String> fenced = warehouse.fenced();
        try {
            return warehouse.restore(named, point.time, fencing, anyRetention());
        } catch (IllegalArgumentException | IllegalStateException refusal) {
            assertThat(refusal.getMessage()).containsAnyOf("may lack files", "--cluster", "has a gap");
            assertThat(warehouse.fenced()).isEqualTo(fenced);
            assertThat(live.isArchived() && point.equals(points.getLast()))
                    .as("the present is refused: %s", refusal)
                    .isFalse();
            return null;
        }
    }

    private void undo() {
        if (!replaced.isEmpty()) {
            append();
            live.stop();
            Cluster earlier = replaced.remove(random.nextInt(replaced.size()));
            earlier.comeBack();
            assertServesNothingMissing(earlier);
            earlier.runOn(); // For a moment the gap refuses new keys too.
            assertTakesNoCommit(earlier);
            goOnWith(earlier);
        }
    }

    private void goOnWith(Cluster next) {
        next.takeOver(drill != null);
        live.stop();
        replaced.add(live);
        if (drill != null && drill != next) {
            drill.stop();
        }
        drill = null;
        live = next;
    }

    private void check() throws IOException {
        assertServesNothingMissing(live);
        if (drill != null) { // It learns of a deletion only afterwards.
            await().untilAsserted(() -> assertServesNothingMissing(drill));
            assertTakesNoCommit(drill);
        }
        bringFilesBack();
        landed.forEach((append, snapshotId) -> {
            Reply again = live.send(append);
            if (again.status() != 422) {
                assertThat(snapshotIn(again)).isEqualTo(snapshotId);
            }
        });
        for (String file : warehouse.client.files) {
            try (InputStream in = warehouse.client.io.newInputFile(file).newStream()) {
                versions.put(file, in.readAllBytes());
            }
        }
        if (live.isArchived()) {
            points.add(new Point(live, live.point(), headOf(live)));
        }
    }

    /** As the runbook says, after a drill's takeover or an undone one has left the table without some. */
    private void bringFilesBack() {
        for (Reply load = live.load(); load.status() != 200; load = live.load()) {
            String refusal = TestCatalog.text(load);
            String file = versions.keySet().stream()
                    .filter(refusal::contains)
                    .findAny()
                    .orElseThrow();
            assertThat(warehouse.client.files.add(file))
                    .as("%s was missing", file)
                    .isTrue();
            warehouse.client.io.addFile(file, versions.get(file));
        }
    }

    private void assertServesNothingMissing(Cluster cluster) {
        Reply load = cluster.load();
        if (load.status() == 200) {
            assertThatNoException()
                    .isThrownBy(() -> assertThat(new Reachability(warehouse.client.io).of(TestCatalog.metadata(load)))
                            .filteredOn(file -> !file.endsWith(".metadata.json"))
                            .isSubsetOf(warehouse.client.files));
        } else {
            assertLacksAFile(load);
        }
    }

    private void assertTakesNoCommit(Cluster cluster) {
        assertThat(TestCatalog.text(cluster.send(newAppend()))).contains("is a drill");
    }

    private static long headOf(Cluster cluster) {
        return TestCatalog.metadata(cluster.load()).currentSnapshot().snapshotId();
    }

    private static long snapshotIn(Reply append) {
        assertThat(append.status()).as(() -> TestCatalog.text(append)).isEqualTo(200);
        return TestCatalog.json(append).required("snapshot-id").asLong();
    }

    private Duration anyRetention() {
        return anyOf(List.of(OFF, BRIEF, LONG));
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
