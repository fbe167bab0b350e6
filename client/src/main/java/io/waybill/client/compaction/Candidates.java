package io.waybill.client.compaction;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the files of a scan that a {@link Plan} could choose, up to a limit. Past that it keeps whole partitions, and other
 * ones each time, so that files which can never be merged hide no others for good.
 */
final class Candidates {
    private final Plan.Rules rules;
    private final int limit;
    private final Consumer<FileScanTask> onLeftOut;
    private final long salt = ThreadLocalRandom.current().nextLong();

    /** By the lot that each partition has drawn. The lowest stay. */
    private final NavigableMap<Long, List<FileScanTask>> partitions = new TreeMap<>();

    private long highestLot = Long.MAX_VALUE;
    private int count;
    private boolean areAll = true;
    private boolean metOneThatMustMove;

    /** Dangling deletes go only with a data file, even if every file is as it should be. */
    private @Nullable FileScanTask smallestOther;

    /** @param onLeftOut is told of each candidate that is not kept */
    Candidates(Plan.Rules rules, int limit, Consumer<FileScanTask> onLeftOut) {
        this.rules = rules;
        this.limit = limit;
        this.onLeftOut = onLeftOut;
    }

    void offer(FileScanTask task) {
        boolean mustMove = rules.mustMove().test(task);
        metOneThatMustMove |= mustMove;
        if (!mustMove && task.deletes().isEmpty() && !Plan.isSmall(task.length(), rules.targetBytes())) {
            smallestOther = smallestOther == null || task.length() < smallestOther.length() ? task : smallestOther;
            return;
        }
        long lot = lotOf(task);
        if (count == limit && lot < partitions.lastKey()) {
            highestLot = partitions.lastKey() - 1;
            List<FileScanTask> evicted = partitions.pollLastEntry().getValue();
            count -= evicted.size();
            evicted.forEach(this::leaveOut);
        }
        if (count == limit || lot > highestLot) {
            leaveOut(task);
        } else {
            partitions.computeIfAbsent(lot, unused -> new ArrayList<>()).add(task);
            count++;
        }
    }

    List<FileScanTask> files() {
        List<FileScanTask> files = new ArrayList<>();
        partitions.values().forEach(files::addAll);
        if (smallestOther != null) {
            files.add(smallestOther);
        }
        return files;
    }

    boolean areAll() {
        return areAll;
    }

    boolean metOneThatMustMove() {
        return metOneThatMustMove;
    }

    private void leaveOut(FileScanTask task) {
        areAll = false;
        onLeftOut.accept(task);
    }

    private long lotOf(FileScanTask task) {
        StructLike partition = task.file().partition();
        long hash = salt + task.file().specId();
        for (int i = 0; i < partition.size(); i++) {
            Object value = partition.get(i, Object.class);
            hash = 31 * hash + (value == null ? 0 : value.hashCode());
        }
        return new SplittableRandom(hash).nextLong();
    }
}
