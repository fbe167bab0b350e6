package io.waybill.ledger.store;

import static io.waybill.ledger.store.Driver.bytes;
import static io.waybill.ledger.store.Driver.edits;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Edit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBehindTest {
    private static final long COMMANDS = 20_000;

    private final AtomicLong applied = new AtomicLong();

    @Test
    void readsShowAPileThatTheWriterHasYetToStore(@TempDir Path directory) {
        ExecutorService writer = Executors.newSingleThreadExecutor();
        CompletableFuture<Void> release = new CompletableFuture<>();
        writer.execute(release::join);
        DiskBackend disk = new DiskBackend(directory);
        WriteBehind writes = new WriteBehind(disk, writer);
        try {
            disk.write(putting("table/deleted", "stored"));
            Batch deletion = putting("table/added", "older");
            deletion.delete(Space.ROWS, bytes("table/deleted"));
            writes.write(deletion);
            for (int n = 1; n <= Pile.MAX_BATCHES; n++) {
                writes.write(putting("other", "" + n));
            }

            assertThat(disk.get(Space.ROWS, bytes("table/added"))).isNull();
            assertThat(writes.get(Space.ROWS, bytes("table/added"))).isEqualTo(bytes("older"));
            assertThat(writes.get(Space.ROWS, bytes("table/deleted"))).isNull();
            assertThat(writes.get(Space.ROWS, bytes("other"))).isEqualTo(bytes("" + Pile.MAX_BATCHES));
            assertThat(tableValues(writes)).containsExactly(bytes("older"));
            assertThat(writes.frozen(WriteBehindTest::tableValues)).containsExactly(bytes("older"));
        } finally {
            release.complete(null);
            writes.close();
            disk.close();
        }
    }

    /** Command n sets a counter to n, and replaces row n - 1 of a list with row n. */
    @Test
    void readersKeepUpWithEveryBatchAsPilesGoToTheDisk(@TempDir Path directory) {
        try (Store store = Store.open(directory)) {
            Driver log = new Driver(store);
            apply(log, 1);
            var readers = Stream.<Runnable>of(() -> checkGet(store), () -> checkScan(store))
                    .map(check -> CompletableFuture.runAsync(
                            () -> {
                                while (applied.get() < COMMANDS) {
                                    check.run();
                                }
                            },
                            Thread.ofPlatform().daemon()::start))
                    .toList();
            for (long n = 2; n <= COMMANDS; n++) {
                apply(log, n);
            }
            readers.forEach(CompletableFuture::join);
        }
    }

    private static Batch putting(String key, String value) {
        Batch batch = new Batch();
        batch.put(Space.ROWS, bytes(key), bytes(value));
        return batch;
    }

    private static List<byte[]> tableValues(View view) {
        List<byte[]> values = new ArrayList<>();
        view.scan(Space.ROWS, bytes("table/"), bytes("table0"), (_, value) -> values.add(value));
        return values;
    }

    private void apply(Driver log, long n) {
        byte[] before = Longs.toByteArray(n - 1);
        byte[] own = Longs.toByteArray(n);
        Edit removal = n % 100 == 0 ? new Edit.DeleteRange(before, own) : new Edit.Delete(before);
        log.apply(edits(removal, new Edit.Put(own, own), new Edit.Put(bytes("counter"), own)));
        applied.set(n);
    }

    private void checkGet(Store store) {
        long least = applied.get();
        long seen = Longs.fromByteArray(store.rows().get(bytes("counter")));
        assertThat(seen).isGreaterThanOrEqualTo(least);
        assertThat(store.rows().get(Longs.toByteArray(seen - 1))).isNull();
    }

    private void checkScan(Store store) {
        long least = applied.get();
        List<Long> values = new ArrayList<>();
        store.rows().scan(View.START, bytes("z"), (_, value) -> values.add(Longs.fromByteArray(value)));
        assertThat(values).hasSize(2).containsOnly(values.getFirst());
        assertThat(values.getFirst()).isGreaterThanOrEqualTo(least);

        store.rows().scan(bytes("count"), bytes("counu"), (_, value) -> values.add(Longs.fromByteArray(value)));
        assertThat(values).hasSize(3).isSorted();
    }
}
