package io.waybill.ledger.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.ledger.Command.Claim;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.SstFileWriter;

/**
 * Fills the stores of a stopped cluster with aged key records, for benchmarks. The records are in no log, so a node
 * that joins later gets them only from a checkpoint taken after the load.
 */
public final class KeyLoader {
    /** A key that was decided within half an hour of being minted. */
    public record Decision(Claim claim, long atMillis) {}

    private static final long RECORDS_PER_FILE = 1_000_000;

    private KeyLoader() {}

    /**
     * Writes the records once, in parallel, and hard-links them into stores that share a file system.
     *
     * @param nth gives decisions in ascending order of their keys, and is called from many threads
     * @param progress is told how many records have been written
     */
    public static void load(List<Path> stores, long count, LongFunction<Decision> nth, LongConsumer progress) {
        List<Store> stopped = new ArrayList<>();
        Path scratch = stores.getFirst().resolve("loading");
        try {
            stores.forEach(store -> stopped.add(Store.open(store))); // a running node holds its store's lock
            Disk.run(scratch, () -> Files.createDirectories(scratch));
            AtomicLong written = new AtomicLong();
            List<Path> files = LongStream.range(0, Math.ceilDiv(count, RECORDS_PER_FILE))
                    .parallel()
                    .mapToObj(number -> {
                        long from = number * RECORDS_PER_FILE;
                        long to = Math.min(count, from + RECORDS_PER_FILE);
                        Path file = write(scratch.resolve(number + ".sst"), from, to, nth);
                        progress.accept(written.addAndGet(to - from));
                        return file;
                    })
                    .toList();
            if (!files.isEmpty()) {
                stopped.forEach(store ->
                        store.ingestKeys(files.stream().map(KeyLoader::link).toList()));
            }
        } finally {
            stopped.forEach(Store::close);
            Disk.run(scratch, () -> Disk.delete(scratch));
        }
    }

    private static Path write(Path file, long from, long to, LongFunction<Decision> nth) {
        return Disk.call(file, () -> {
            try (Options options = new Options(Tuning.DATABASE, Tuning.of(Space.KEYS));
                    EnvOptions environment = new EnvOptions();
                    SstFileWriter writer = new SstFileWriter(environment, options)) {
                writer.open(file.toString());
                for (long n = from; n < to; n++) {
                    Decision decision = nth.apply(n);
                    Claim claim = decision.claim();
                    checkArgument(
                            KeyRecords.spaceOf(claim.key(), decision.atMillis()) == Space.KEYS,
                            "Key %s was decided too long after it was minted",
                            claim.key());
                    writer.put(KeyRecords.pack(claim.key()), KeyRecords.pack(claim, decision.atMillis()));
                }
                writer.finish();
                return file;
            }
        });
    }

    /** Ingesting a file takes its name away, so each store is given another name for it. */
    private static Path link(Path file) {
        return Disk.call(file, () -> Files.createLink(file.resolveSibling("link-" + file.getFileName()), file));
    }
}
