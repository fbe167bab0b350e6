package io.waybill.ledger.raft.archive;

import static java.util.stream.Collectors.toSet;

import io.waybill.ledger.raft.archive.Piece.Checkpoint;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes what no restore within the retention needs. Whatever an interrupted run leaves, the next one finds. */
final class Pruner {

    private static final Logger LOG = LoggerFactory.getLogger(Pruner.class);
    private static final int DELETIONS_AT_ONCE = 8;

    private Pruner() {}

    /** Keeps the newest checkpoint from before a time, and everything that follows it. */
    static void prune(Archive archive, long keepFromMillis) {
        List<Checkpoint> all = archive.checkpoints();
        int base = Math.max(
                0,
                (int) all.stream()
                                .takeWhile(it -> it.timeMillis() <= keepFromMillis)
                                .count()
                        - 1);
        if (base > 0) {
            // It looks one folder further back, for a write that landed after the last run.
            long from = Math.max(0, all.getFirst().last().getIndex() - Piece.Segment.MAX_ENTRIES);
            delete(
                    archive,
                    archive.segmentsBetween(from, all.get(base).last().getIndex()).stream()
                            // After all disks went back, a later term's segments can have lower indexes.
                            .filter(segment ->
                                    segment.last().compareTo(all.get(base).last()) <= 0)
                            .map(Piece::name));
            delete(archive, all.subList(0, base).stream().map(Piece::name));
        }
        Set<String> needed = all.subList(base, all.size()).stream()
                .flatMap(checkpoint -> chunksOf(archive, checkpoint))
                .collect(toSet());
        // A younger chunk may belong to an upload that is under way.
        delete(
                archive,
                archive.list(StoredFile.FOLDER).stream()
                        .filter(chunk ->
                                !needed.contains(chunk) && StoredFile.isChunkFromBefore(chunk, keepFromMillis)));
    }

    /** Deletes the folders of replaced clusters, once their successor's own archive reaches back to a time and borrows no file. */
    static void pruneReplaced(Archive successor, long keepFromMillis, Predicate<String> isReplaced) {
        if (successor.checkpoints().stream().allMatch(it -> it.timeMillis() > keepFromMillis)) {
            return;
        }
        for (Archive other : Archive.allIn(successor.storage())) {
            if (!other.equals(successor)
                    && isReplaced.test(other.cluster())
                    && endsBefore(other, keepFromMillis)
                    && !borrows(successor)) {
                delete(other, other.list("").stream());
                other.unregister();
            }
        }
    }

    private static boolean borrows(Archive archive) {
        return archive.checkpoints().stream()
                .flatMap(checkpoint -> archive.filesOf(checkpoint).stream())
                .anyMatch(StoredFile::isBorrowed);
    }

    private static boolean endsBefore(Archive archive, long millis) {
        return Stream.<Piece>concat(archive.checkpoints().stream(), archive.segments().stream())
                .allMatch(piece -> piece.timeMillis() < millis);
    }

    private static Stream<String> chunksOf(Archive archive, Checkpoint checkpoint) {
        try {
            return archive.filesOf(checkpoint).stream().flatMap(file -> file.chunks().stream());
        } catch (DamagedArchiveException e) {
            LOG.warn("No checkpoint's files are pruned until this one has left the retention. {}", e.getMessage());
            return archive.list(StoredFile.FOLDER).stream();
        }
    }

    private static void delete(Archive archive, Stream<String> names) {
        names.gather(Gatherers.mapConcurrent(DELETIONS_AT_ONCE, name -> {
                    archive.delete(name);
                    return name;
                }))
                .forEach(name -> LOG.debug("Pruned {}", archive.path(name)));
    }
}
