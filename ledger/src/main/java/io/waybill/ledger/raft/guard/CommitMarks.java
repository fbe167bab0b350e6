package io.waybill.ledger.raft.guard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.collect.Comparators;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.legacy.NamedMarks;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * The marks that commits wait for, as one node has them in one location. They overlap, so there are several lanes, each a
 * {@link Series} with one write under way at most. These keep a late write from lowering a mark:
 *
 * <ul>
 *   <li>Each file holds the highest entry of any mark that its writer has read or been asked for.
 *   <li>A mark counts only under a number that was never sent with other content. After a start or a failure the next
 *       number may have been, so that one is filled first and the mark takes the one after.
 * </ul>
 */
final class CommitMarks {
    static final int LANES = 8;

    private static final class Lane {
        final Series series;
        long last;
        LogId mark = new LogId();
        boolean nextMayHaveBeenSent = true;

        Lane(Series series) {
            this.series = series;
            this.last = Series.highest(this::read);
        }

        private boolean read(long number) {
            byte[] bytes = series.location().read(series.name(number));
            if (bytes != null) {
                mark = Comparators.max(mark, Marks.unpackEntry(bytes));
            }
            return bytes != null;
        }
    }

    private final Resender resender = new Resender();
    private final Tidier tidier = new Tidier();
    private final BlockingDeque<Lane> free;
    private final AtomicReference<LogId> highest;

    private CommitMarks(List<Lane> lanes, LogId highest) {
        this.free = new LinkedBlockingDeque<>(lanes);
        this.highest = new AtomicReference<>(highest);
    }

    /**
     * Waits for storage. It lists what 0.3.0 left only until a lane has a file, which then covers that.
     *
     * @param owner the cluster and the node, as a path
     */
    static CommitMarks read(MarkStore location, String owner) {
        String folder = "pledges/" + owner + "/";
        List<Lane> lanes = Marks.atOnce(
                IntStream.range(0, LANES).boxed(), lane -> new Lane(new Series(location, folder + lane + "/")));
        List<LogId> marks = lanes.stream().anyMatch(lane -> lane.last > 0)
                ? lanes.stream().map(lane -> lane.mark).toList()
                : NamedMarks.in(location, folder);
        return new CommitMarks(lanes, marks.stream().reduce(new LogId(), Comparators::max));
    }

    LogId highest() {
        return requireNonNull(highest.get());
    }

    /** Returns whether storage has a mark that reaches the entry. */
    boolean write(LogId entry) {
        highest.accumulateAndGet(entry, Comparators::max);
        Lane lane;
        try {
            lane = free.poll(5, SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
        if (lane == null) {
            return false;
        }
        boolean stored = false;
        try {
            stored = (!lane.nextMayHaveBeenSent || append(lane)) && append(lane);
            return stored;
        } finally {
            lane.nextMayHaveBeenSent = !stored;
            // The lanes that need no filling are taken first.
            var _ = stored ? free.offerFirst(lane) : free.offerLast(lane);
        }
    }

    private boolean append(Lane lane) {
        boolean stored =
                resender.write(lane.series.location(), lane.series.name(lane.last + 1), Marks.packEntry(highest()));
        if (stored) {
            tidier.deleteSoon(lane.series.location(), lane.series.namesSupersededBy(++lane.last));
        }
        return stored;
    }
}
