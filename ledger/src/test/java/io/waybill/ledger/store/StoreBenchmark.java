package io.waybill.ledger.store;

import static io.waybill.ledger.Commits.claim;
import static io.waybill.ledger.store.Driver.DAY;
import static io.waybill.ledger.store.Driver.EPOCH;
import static io.waybill.ledger.store.Driver.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.AgedKeys;
import io.waybill.ledger.Command;
import io.waybill.ledger.Commits;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The figures in docs/internals/keys-at-scale.md. It runs only when named: {@code -Dtest=StoreBenchmark}. */
class StoreBenchmark {
    private static final long KEYS = Long.getLong("keys", 10_000_000);
    private static final int COMMANDS = Integer.getInteger("commands", 1_000_000);
    private static final int BATCH = Integer.getInteger("batch", 256);

    private final AgedKeys aged = new AgedKeys(KEYS, EPOCH);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aDayOfKeys(@TempDir Path directory) {
        long start = System.nanoTime();
        aged.loadInto(List.of(directory));
        System.out.printf("loaded %,d keys in %.1f s%n", KEYS, secondsSince(start));
        start = System.nanoTime();
        try (Store store = Store.open(directory)) {
            System.out.printf("opened in %.2f s: %s%n", secondsSince(start), store.stats());
            new Driver(store).tickTo(EPOCH);
            if (KEYS > 0) {
                time(
                        store,
                        "day-old key",
                        _ -> assertThat(store.record(aged.nth(random.nextLong(KEYS / 24))
                                        .claim()
                                        .key()))
                                .isNotNull());
                time(
                        store,
                        "any old key",
                        _ -> assertThat(store.record(
                                        aged.nth(random.nextLong(KEYS)).claim().key()))
                                .isNotNull());
            }
            apply(store, 4 * HOUR); // the oldest keys expire meanwhile
            time(store, "fresh key", _ -> store.record(Driver.key(store.timeMillis(), random)));
            time(store, "absent note", _ -> store.rows().note(Driver.bytes(17, random)));
            start = System.nanoTime();
            store.checkpoint(directory.resolve("checkpoint"));
            System.out.printf("checkpoint in %.2f s: %s%n", secondsSince(start), store.stats());
            start = System.nanoTime();
            System.out.printf("%s in %.1f s%n", store.digest().join(), secondsSince(start));
        }
    }

    /** Three days of keys and notes, one key in a thousand decided late, with the clock running as fast as they go in. */
    @Test
    void levelsOff(@TempDir Path directory) {
        long perHour = KEYS / 24;
        try (Store store = Store.open(directory)) {
            Driver log = new Driver(store);
            for (int hour = 0; hour < 72; hour++) {
                for (long n = 0; n < perHour; n += BATCH) {
                    log.now = EPOCH + hour * HOUR + n * HOUR / perHour;
                    assertThat(Set.copyOf(log.apply(Stream.generate(() -> keyAndNote(log.now))
                                    .limit(BATCH)
                                    .toList())))
                            .containsOnly(new Verdict.Applied());
                }
                Store.Stats stats = store.stats();
                System.out.printf(
                        "hour %d: %.1f hours of keys, %.1f of notes, %s%n",
                        hour + 1, (double) stats.keys() / perHour, (double) stats.notes() / perHour, stats);
            }
            time(store, "absent note", _ -> store.rows().note(Driver.bytes(17, random)));
        }
    }

    private Command keyAndNote(long now) {
        UUID key = Driver.key(now - random.nextLong(random.nextInt(1000) == 0 ? DAY : 2000), random);
        return new Command(
                claim(key, random),
                List.of(),
                List.of(new Edit.Note(Driver.bytes(17, random), Driver.bytes(16, random))));
    }

    /** Commits at 4,000 a second of ledger time, and the CPU that they take, flushes and compactions included. */
    @Test
    void costOfACommit(@TempDir Path directory) {
        try (Store store = Store.open(directory)) {
            apply(store, COMMANDS / 4);
            time(store, "first row of a table", _ -> {
                Packer table = Commits.row(random.nextInt(Commits.TABLES), 's');
                store.rows().scan(table.pack(), table.packEnd(), (_, _) -> false);
            });
            time(
                    store,
                    "absent note",
                    _ -> store.rows()
                            .note(Commits.row(random.nextInt(Commits.TABLES), 'f')
                                    .fixed(random.nextLong())
                                    .pack()));
            System.out.println(store.stats());
        }
    }

    private void apply(Store store, long overMillis) {
        Driver log = new Driver(store);
        log.apply(Commits.createTables());
        Commits source = new Commits();
        long[] nanos = new long[COMMANDS / BATCH];
        Duration cpu = cpu();
        long start = System.nanoTime();
        for (int batch = 0; batch < nanos.length; batch++) {
            log.now = EPOCH + overMillis * batch / nanos.length;
            List<Command> commands =
                    Stream.generate(() -> source.next(log.now)).limit(BATCH).toList();
            long begun = System.nanoTime();
            assertThat(Set.copyOf(log.apply(commands))).containsOnly(new Verdict.Applied());
            nanos[batch] = System.nanoTime() - begun;
        }
        System.out.printf(
                "%,.0f commands/s, %d us of CPU each%n",
                COMMANDS / secondsSince(start), cpu().minus(cpu).toNanos() / 1000 / COMMANDS);
        report("batch of " + BATCH, nanos);
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static void time(Store store, String name, LongConsumer lookup) {
        long[] nanos = new long[100_000];
        long reads = store.stats().reads();
        for (int i = 0; i < nanos.length; i++) {
            long start = System.nanoTime();
            lookup.accept(i);
            nanos[i] = System.nanoTime() - start;
        }
        report(
                "%s, %.3f reads of RocksDB each"
                        .formatted(name, (store.stats().reads() - reads) / (double) nanos.length),
                nanos);
    }

    private static void report(String name, long[] nanos) {
        Arrays.sort(nanos);
        System.out.printf(
                "%s: p50 %.1f us, p99 %.1f us, max %.0f us%n",
                name,
                nanos[nanos.length / 2] / 1e3,
                nanos[nanos.length * 99 / 100] / 1e3,
                nanos[nanos.length - 1] / 1e3);
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
