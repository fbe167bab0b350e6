package io.waybill.ledger.raft.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.waybill.ledger.Command;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.DeletionMarks;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.archive.Piece.Segment;
import io.waybill.ledger.store.Backups;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds a store from the archive, on the caller's thread. It downloads a checkpoint and applies the log that follows,
 * which gives every command the verdict that it had before. It changes nothing in the archive.
 */
public final class Restore {

    /** How a refusal for lack of files ends. */
    public static final String BY_A_DRILL = "To go back all the same, stop the old cluster, restore with --drill,"
            + " see which tables load, and then take over";

    /** A cluster that serves adds five entries a second, even if it is idle. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(2);

    private static final int WRITE_ENTRIES = 4096;

    private final Archive archive;
    private final MarkStore marks;
    private final List<String> successors;
    private final boolean isDrill;
    private final boolean isNamed;
    private final long untilMillis;
    private final Consumer<String> progress;
    private final ArchiveReader reader;
    private Chain chain;

    /** Learns what a restore leaves out, in terms that the ledger does not know. */
    public interface Observer {

        /** Is shown each archived command that came after the restore point. It may have been stale. */
        void dropped(Command command);

        /** Is shown the restored rows last, with the ledger's time after which commands may be missing. */
        void restored(Rows rows, long timeMillis);
    }

    /** What the warehouse records of the clusters that have used it. Each call asks storage. */
    public interface Clusters {

        /** Whether the cluster with an id is fenced. */
        boolean isReplaced(String cluster);

        /** The clusters that have ever replaced it, those that replaced them, and so on. */
        List<String> successorsOf(String cluster);
    }

    /** Plans the restore, and refuses a gap, a lost end or too early a time before anything is downloaded. */
    public Restore(MarkStore storage, MarkStore marks, RestoreRequest request, Clusters clusters) {
        Instant until = request.until();
        this.archive = choose(storage, request.cluster(), clusters::isReplaced);
        this.successors = clusters.successorsOf(archive.cluster());
        this.isDrill = request.fencing() == RestoreRequest.Fencing.NONE;
        this.isNamed = request.cluster() != null;
        this.untilMillis = until == null ? Long.MAX_VALUE : until.toEpochMilli();
        this.progress = request.progress();
        this.reader = new ArchiveReader(archive, progress);
        this.marks = marks;
        this.chain = Chain.to(untilMillis, archive, marks);
        requireFilesKept();
    }

    /** The id of the cluster that is restored. */
    public String cluster() {
        return archive.cluster();
    }

    /**
     * @param fence stops the old clusters, given the rows so far and the ids of those that the archive shows. It runs once
     *     the archive has proved sound, and before the store appears. What was shipped meanwhile is restored too.
     */
    public void into(Path directory, BiConsumer<Rows, List<String>> fence, Observer observer) {
        Backups.restore(directory, into -> reader.download(chain.checkpoint(), into), store -> {
            replay(store);
            requireServedThen(store);
            requireFilesKept(); // A cluster that still runs has gone on deleting.
            if (!isDrill) {
                DeletionMarks.requireFilesKept(marks, store, pointMillis());
            }
            fence.accept(store.rows(), Lists.asList(cluster(), successors.toArray(String[]::new)));
            chain = chain.renewed(untilMillis, archive, marks);
            replay(store);
            reader.showLater(
                    chain.later(), store.appliedIndex(), entry -> observer.dropped(Commands.decode(entry.command())));
            successors.forEach(successor -> progress.accept(
                    "Cluster %s had replaced this one. Whatever it committed is left out, and is not in the report."
                            .formatted(successor)));
            observer.restored(store.rows(), store.appliedMillis());
        });
    }

    private long pointMillis() {
        return Math.min(untilMillis, chain.endMillis());
    }

    /**
     * The cluster that is chosen by default need not have served at the time asked for. Its first checkpoint can bear its
     * own restore point's time, and a successor may have served until that was undone.
     */
    private void requireServedThen(Store store) {
        if (isNamed || untilMillis == Long.MAX_VALUE) {
            return;
        }
        long silence = untilMillis - store.appliedMillis();
        boolean anotherServed = store.appliedIndex() == 0
                ? silence > 0
                : silence > LONGEST_SILENCE.toMillis()
                        && successors.stream()
                                .flatMap(successor -> Receipts.last(marks, successor).stream())
                                .anyMatch(receipt -> receipt.piece().timeMillis() > store.appliedMillis());
        if (anotherServed) {
            throw new IllegalArgumentException(
                    "Cluster %s did not serve at %s, and has only the state of %s. Name the one that you mean with --cluster: %s"
                            .formatted(
                                    cluster(),
                                    Instant.ofEpochMilli(untilMillis),
                                    Instant.ofEpochMilli(store.appliedMillis()),
                                    Lists.transform(Archive.allIn(archive.storage()), Restore::describe)));
        }
    }

    /**
     * Otherwise it would fence a sound cluster for one whose tables lack files. A drill fences nobody, and shows which do.
     * This needs no download, and covers clusters of earlier releases, which left no {@link DeletionMarks}.
     */
    private void requireFilesKept() {
        if (isDrill) {
            return;
        }
        // A cluster's own deletions never reach what is live at its archive's end, however old that is.
        Receipts.last(marks, cluster())
                .filter(receipt -> untilMillis < receipt.piece().timeMillis())
                .ifPresent(receipt -> requireFilesKept(cluster(), receipt, untilMillis));
        for (String successor : successors) {
            Receipts.last(marks, successor).ifPresent(receipt -> requireFilesKept(successor, receipt, pointMillis()));
        }
    }

    private static void requireFilesKept(String cluster, Receipts.Receipt receipt, long pointMillis) {
        checkArgument(
                pointMillis >= receipt.filesKeptFromMillis(),
                "Tables may lack files at %s. By its archive.retention, cluster %s has kept them only from %s on. %s",
                Instant.ofEpochMilli(pointMillis),
                cluster,
                Instant.ofEpochMilli(receipt.filesKeptFromMillis()),
                BY_A_DRILL);
    }

    /**
     * A cluster that began empty after the disks were lost is newer than the one to restore, so age cannot decide. One that
     * was lost during its first checkpoint counts too, since passing over it would hide the loss of its commits.
     */
    static Archive choose(MarkStore storage, @Nullable String wanted, Predicate<String> isReplaced) {
        List<Archive> all = Archive.allIn(storage);
        checkArgument(!all.isEmpty(), "The archive is empty. Check archive.location");
        List<Archive> candidates = all.stream()
                .filter(it -> wanted == null
                        ? all.size() == 1 || !isReplaced.test(it.cluster())
                        : wanted.equals(it.cluster()))
                .toList();
        checkArgument(
                candidates.size() == 1 && !candidates.getFirst().checkpoints().isEmpty(),
                "Choose one of the archive's clusters with `waybill backup restore --archive --cluster ID`: %s",
                all.stream().map(Restore::describe).toList());
        return candidates.getFirst();
    }

    private static String describe(Archive archive) {
        List<Instant> times = Lists.transform(archive.checkpoints(), it -> Instant.ofEpochMilli(it.timeMillis()));
        return times.isEmpty()
                ? archive.cluster() + " never finished a checkpoint, so what it committed cannot be restored"
                : "%s has checkpoints from %s to %s".formatted(archive.cluster(), times.getFirst(), times.getLast());
    }

    private void replay(Store store) {
        List<Segment> rest = chain.segments().stream()
                .filter(segment -> segment.last().getIndex() > store.appliedIndex())
                .toList();
        reader.readEach("Replaying the log", rest, archive::roundsOf, (_, rounds) -> {
            List<Entry> write = new ArrayList<>();
            for (List<Entry> round : rounds) {
                if (round.getFirst().timeMillis() > untilMillis) {
                    break; // Only the chain's last segment has such entries.
                }
                write.addAll(round);
                if (write.size() >= WRITE_ENTRIES) {
                    store.apply(write);
                    write = new ArrayList<>();
                }
            }
            store.apply(write);
        });
    }
}
