package io.waybill.ledger.store;

import com.google.common.io.MoreFiles;
import io.waybill.ledger.Command;
import io.waybill.ledger.Commits;
import io.waybill.ledger.Edit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Counts the bytes that each of the archive's checkpoints would upload at the peak, where tables keep 100 snapshots. Its
 * arguments are an empty directory and the number of checkpoints, each of which stands for ten minutes.
 */
final class CheckpointCostBenchmark {

    private static final int COMMITS_PER_SECOND = 4000;
    private static final int SECONDS_PER_CHECKPOINT = 600;
    private static final int ROWS_PER_SNAPSHOT = 4;
    private static final int KEPT_ROWS = 100 * Commits.TABLES * ROWS_PER_SNAPSHOT;
    private static final int SNAPSHOT_KEY_BYTES = Commits.row(0, 's').fixed(0).pack().length;

    private final Commits commits = new Commits();
    private final Deque<byte[]> history = new ArrayDeque<>();

    public static void main(String[] args) throws IOException {
        CheckpointCostBenchmark load = new CheckpointCostBenchmark();
        Set<Path> uploaded = new HashSet<>();
        Path draft = Path.of(args[0], "checkpoint");
        long now = System.currentTimeMillis();
        try (Store store = Store.open(Path.of(args[0], "store"))) {
            store.apply(List.of(new Entry(1, now, ByteBuffer.wrap(Commands.encode(Commits.createTables())))));
            for (int checkpoint = 1; checkpoint <= Integer.parseInt(args[1]); checkpoint++) {
                for (int second = 0; second < SECONDS_PER_CHECKPOINT; second++, now += 1000) {
                    store.apply(load.secondFrom(store.appliedIndex() + 1, now));
                }
                store.checkpoint(draft);
                long whole = 0;
                long fresh = 0;
                for (Path file : MoreFiles.listFiles(draft)) {
                    whole += Files.size(file);
                    fresh += uploaded.add(file) ? Files.size(file) : 0;
                }
                Disk.delete(draft);
                System.out.printf(
                        "Checkpoint %d uploads %d of %d MB%n", checkpoint, fresh / 1_000_000, whole / 1_000_000);
            }
        }
    }

    private List<Entry> secondFrom(long index, long startMillis) {
        List<Entry> entries = new ArrayList<>();
        for (int i = 0; i < COMMITS_PER_SECOND; i++) {
            long now = startMillis + i * 1000L / COMMITS_PER_SECOND;
            entries.add(new Entry(index, now, ByteBuffer.wrap(Commands.encode(withExpiry(commits.next(now))))));
        }
        return entries;
    }

    private Command withExpiry(Command append) {
        List<Edit> edits = new ArrayList<>(append.edits());
        for (Edit edit : append.edits()) {
            if (edit instanceof Edit.Put put && put.key().length == SNAPSHOT_KEY_BYTES) {
                history.add(put.key());
            }
        }
        while (history.size() > KEPT_ROWS) {
            edits.add(new Edit.Delete(history.remove()));
        }
        return new Command(append.claim(), append.conditions(), edits);
    }
}
