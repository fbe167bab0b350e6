package io.waybill.ledger.store;

import static io.waybill.ledger.store.Driver.EPOCH;
import static io.waybill.ledger.store.Driver.HOUR;
import static io.waybill.ledger.store.Driver.bytes;
import static io.waybill.ledger.store.Driver.edits;
import static io.waybill.ledger.store.Driver.entry;
import static io.waybill.ledger.store.Driver.key;
import static io.waybill.ledger.store.Driver.keyed;
import static io.waybill.ledger.store.Driver.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreTest {
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @Test
    void skipsEntriesThatItAppliedBeforeARestartButNotCommandsThatShareAnIndex() {
        try (Store store = open("a")) {
            assertThat(store.apply(
                            List.of(entry(5, EPOCH, edits(put("k", "1"))), entry(5, EPOCH, edits(put("k", "2"))))))
                    .containsExactly(new Verdict.Applied(), new Verdict.Applied());
        }
        try (Store store = open("a")) {
            assertThat(store.apply(List.of(entry(5, EPOCH, edits(put("k", "1"))), entry(9, EPOCH, edits()))))
                    .containsExactly(null, new Verdict.Applied());
            assertThat(store.rows().get(bytes("k"))).isEqualTo(bytes("2"));
            assertThat(store.appliedIndex()).isEqualTo(9);
        }
    }

    @Test
    void aCrashLeavesExactlyAPrefixOfTheLog() throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        String classes = System.getProperty("java.class.path");
        Process crashing = new ProcessBuilder(
                        java, "-cp", classes, "-Djava.io.tmpdir=" + directory, Crash.class.getName(), directory + "/a")
                .redirectErrorStream(true)
                .start();
        String output = new String(crashing.getInputStream().readAllBytes(), UTF_8);
        assertThat(crashing.waitFor()).as(output).isEqualTo(Crash.STATUS);

        try (Store store = open("a")) {
            assertThat(store.appliedIndex()).isBetween(Crash.CHECKPOINT, Crash.ENTRIES - 1);
            assertThat(store.digest().join()).isEqualTo(digestAt(store.appliedIndex()));
        }
    }

    @Test
    void aCheckpointTakenBesideApplyingHoldsOnePosition() {
        try (Store store = open("a")) {
            feed(store, 100);
            CompletableFuture<Void> feeding = CompletableFuture.runAsync(() -> feed(store, 4000));
            for (int i = 0; i < 3; i++) {
                long asked = store.appliedIndex();
                store.checkpoint(directory.resolve("checkpoint" + i));
                Digest saved = Backups.verify(directory.resolve("checkpoint" + i));
                assertThat(saved.index()).isGreaterThanOrEqualTo(asked);
                assertThat(saved).isEqualTo(digestAt(saved.index()));
            }
            feeding.join();
        }
    }

    @Test
    void aDigestKeepsItsPositionWhileApplyingGoesOn() {
        try (Store store = open("a")) {
            feed(store, 1000);
            CompletableFuture<Digest> digest = store.digest();
            feed(store, 1100);
            assertThat(digest.join()).isEqualTo(digestAt(1000));
            assertThat(digest.join().hash()).isNotEqualTo(digestAt(1001).hash());
        }
    }

    @Test
    void readersNeverSeePartOfACommandWhileEntriesAreAppliedAndCheckpointsInstalled() {
        AtomicBoolean done = new AtomicBoolean();
        try (Store leader = open("a");
                Store follower = open("b")) {
            feed(follower, 1);
            CompletableFuture<Void> reading = CompletableFuture.runAsync(
                    () -> {
                        while (!done.get()) {
                            byte[] newest = follower.rows().get(bytes("newest"));
                            assertThat(follower.rows().note(newest)).isNotNull();
                            assertThat(follower.rows().get(newest)).isNotNull();
                            assertThat(follower.<Boolean>read(rows ->
                                            rows.get(bytes("" + (number(rows.get(bytes("newest"))) + 1))) == null))
                                    .isTrue();
                        }
                    },
                    Thread.ofPlatform()::start);
            for (long round = 1; round <= 5; round++) {
                feed(leader, round * 400);
                leader.checkpoint(directory.resolve("checkpoint" + round));
                follower.install(directory.resolve("checkpoint" + round));
                assertThat(follower.digest().join()).isEqualTo(leader.digest().join());
                feed(follower, round * 400 + 200);
            }
            done.set(true);
            reading.join();
            assertThat(Backups.verify(directory.resolve("checkpoint1"))).isEqualTo(digestAt(400));
        }
    }

    @Test
    void anInstallThatACrashInterruptedIsFinishedAtTheNextStart() throws IOException {
        Files.createDirectories(directory.resolve("b/current"));
        Files.move(checkpointAt(10), directory.resolve("b/next"));
        try (Store store = open("b")) {
            assertThat(store.appliedIndex()).isEqualTo(10);
        }
    }

    @Test
    void installingWhatIsNoCheckpointChangesNothing() throws IOException {
        Path empty = Files.createDirectory(directory.resolve("empty"));
        try (Store store = open("b")) {
            feed(store, 10);
            assertThatThrownBy(() -> store.install(empty)).isInstanceOf(UncheckedIOException.class);
            assertThat(store.digest().join()).isEqualTo(digestAt(10));
        }
    }

    @Test
    void aRestoredStoreKeepsItsRecordsAndRefusesUnknownKeysFromBeforeTheRestore() {
        Path backup = checkpointAt(10);
        long restoredAt = EPOCH + HOUR;
        Backups.restore(backup, directory.resolve("b"));
        try (Store store = open("b")) {
            Driver log = new Driver(store);
            log.now = restoredAt;
            assertThat(store.appliedIndex()).isZero();
            assertThat(log.apply(command(10))).isInstanceOf(Verdict.Duplicate.class);
            assertThat(log.apply(command(11))).isEqualTo(new Verdict.Expired());
            assertThat(log.apply(keyed(key(restoredAt - 1, random)))).isEqualTo(new Verdict.Expired());
            assertThat(log.apply(keyed(key(restoredAt, random)))).isEqualTo(new Verdict.Applied());
        }
        assertThatThrownBy(() -> Backups.restore(backup, directory.resolve("b")))
                .hasMessageContaining("already holds a ledger");
    }

    @Test
    void aDamagedBackupIsNeitherVerifiedNorRestored() throws IOException {
        Path backup = checkpointAt(100);
        Path largest = MoreFiles.listFiles(backup).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        byte[] content = Files.readAllBytes(largest);
        content[content.length / 2] ^= 1;
        Files.write(largest, content);

        assertThatThrownBy(() -> Backups.verify(backup)).hasMessageContaining("checksum mismatch");
        assertThatThrownBy(() -> Backups.restore(backup, directory.resolve("b")))
                .hasMessageContaining("checksum mismatch");
    }

    @Test
    void refusesAnotherFormat() {
        open("a").close();
        try (Database database = Database.open(directory.resolve("a/current"), false)) {
            Batch batch = new Batch();
            batch.put(Space.POSITION, Position.KEY, new byte[] {Position.FORMAT + 1});
            database.write(batch);
        }
        assertThatThrownBy(() -> open("a")).hasMessageContaining("has format " + (Position.FORMAT + 1));
    }

    @Test
    void aClosedStoreIsUnavailable() {
        Store store = open("a");
        store.close();
        store.close();
        assertThatThrownBy(() -> store.rows().get(bytes("k"))).isInstanceOf(UnavailableException.class);
        assertThatThrownBy(() -> feed(store, 1)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void loadedKeysAnswerLikeDecidedOnesOnEveryStoppedNode() {
        List<Path> stores = List.of(directory.resolve("a"), directory.resolve("b"));
        try (Store running = open("b")) {
            assertThatThrownBy(() -> KeyLoader.load(stores, 1, StoreTest::decision, _ -> {}))
                    .hasMessageContaining("LOCK");
            assertThat(running.stats().keys()).isZero();
        }
        KeyLoader.load(stores, 1000, StoreTest::decision, _ -> {});
        for (Path path : stores) {
            try (Store store = Store.open(path)) {
                assertThat(new Driver(store).apply(command(999))).isInstanceOf(Verdict.Duplicate.class);
                assertThat(store.digest().join().keys()).isEqualTo(1000);
            }
        }
    }

    private Store open(String name) {
        return Store.open(directory.resolve(name));
    }

    private Path checkpointAt(long index) {
        try (Store store = open("source")) {
            feed(store, index);
            store.checkpoint(directory.resolve("checkpoint"));
            return directory.resolve("checkpoint");
        }
    }

    private static Digest digestAt(long index) {
        Replica replica = Replica.inMemory();
        feed(replica, index);
        return replica.digest().join();
    }

    /** Applies one fixed log up to an index. */
    private static void feed(Replica replica, long index) {
        LongStream.rangeClosed(replica.appliedIndex() + 1, index)
                .forEach(n -> replica.apply(List.of(entry(n, EPOCH + n, command(n)))));
    }

    private static Command command(long n) {
        Random random = new Random(n);
        byte[] name = bytes("" + n);
        return keyed(
                key(EPOCH + n, random),
                put("newest", "" + n),
                new Edit.Put(name, bytes(2000, random)),
                new Edit.Note(name, name));
    }

    private static KeyLoader.Decision decision(long n) {
        return new KeyLoader.Decision(command(n).claim(), EPOCH + n);
    }

    private static long number(byte[] text) {
        return Long.parseLong(new String(text, UTF_8));
    }

    /** Writes enough for RocksDB to be flushing by itself, and dies without closing. */
    static final class Crash {
        static final int STATUS = 9;
        static final long CHECKPOINT = 1000;
        static final long ENTRIES = 20_000;

        public static void main(String[] args) {
            Store store = Store.open(Path.of(args[0]));
            feed(store, CHECKPOINT);
            store.checkpoint(Path.of(args[0] + "-checkpoint"));
            feed(store, ENTRIES);
            Runtime.getRuntime().halt(STATUS);
        }
    }
}
