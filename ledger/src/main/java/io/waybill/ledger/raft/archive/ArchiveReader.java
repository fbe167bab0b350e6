package io.waybill.ledger.raft.archive;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.raft.archive.Piece.Checkpoint;
import io.waybill.ledger.raft.archive.Piece.Segment;
import io.waybill.ledger.store.Entry;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Reads an archive's pieces ahead on other threads, and uses them in order on the caller's. */
final class ArchiveReader {
    static final int READS_AT_ONCE = 32;

    private final Archive archive;
    private final Consumer<String> progress;
    private final RateLimiter reports = RateLimiter.create(0.5);

    ArchiveReader(Archive archive, Consumer<String> progress) {
        this.archive = archive;
        this.progress = progress;
    }

    void download(Checkpoint checkpoint, Path directory) {
        List<Map.Entry<String, Path>> chunks = archive.filesOf(checkpoint).stream()
                .flatMap(file -> file.chunks().stream().map(chunk -> Map.entry(chunk, directory.resolve(file.name()))))
                .toList();
        readEach("Downloading the checkpoint", chunks, chunk -> archive.read(chunk.getKey()), (chunk, content) -> {
            try (OutputStream out =
                    Files.newOutputStream(chunk.getValue(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                out.write(content.array(), content.arrayOffset(), content.limit());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /**
     * Shows the commands of some segments that come after an index, without their verdicts. Damage here must not stop a
     * restore, since it may be the very reason for going back.
     */
    void showLater(List<Segment> segments, long index, Consumer<Entry> visitor) {
        Function<Segment, List<List<Entry>>> readable = segment -> {
            try {
                return archive.roundsOf(segment);
            } catch (DamagedArchiveException e) {
                progress.accept(e.getMessage() + ". The report of what is lost leaves its commits out.");
                return List.of();
            }
        };
        Set<LogId> shown = new HashSet<>(); // Two shippers' segments may overlap.
        readEach(
                "Reading what came later",
                segments,
                readable,
                (segment, rounds) -> rounds.stream()
                        .filter(round -> round.getFirst().index() > index
                                && shown.add(new LogId(
                                        round.getFirst().index(), segment.last().getTerm())))
                        .flatMap(List::stream)
                        .filter(entry -> entry.command().hasRemaining())
                        .forEach(visitor));
    }

    <T, R> void readEach(String step, List<T> items, Function<T, R> read, BiConsumer<T, R> use) {
        AtomicInteger done = new AtomicInteger();
        items.stream().gather(Gatherers.mapConcurrent(READS_AT_ONCE, read)).forEachOrdered(result -> {
            use.accept(items.get(done.getAndIncrement()), result);
            if (done.get() == items.size() || reports.tryAcquire()) {
                progress.accept("%s: %d of %d pieces".formatted(step, done.get(), items.size()));
            }
        });
    }
}
