package io.waybill.ledger.raft;

import io.waybill.ledger.AgedKeys;
import io.waybill.ledger.Command;
import io.waybill.ledger.Commits;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.archive.ArchiveConfig;
import io.waybill.ledger.raft.archive.Restore;
import io.waybill.ledger.raft.archive.RestoreRequest;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Times a restore from an archive on the heap, which leaves storage's speed out. Its arguments are an empty directory, the
 * keys in the checkpoint, and the commits that follow it. It needs about 60 bytes of heap for a key, and 1 KB for a commit.
 */
final class RestoreBenchmark implements Restore.Observer {

    private static final int IN_FLIGHT = 100;

    public static void main(String[] args) {
        Path root = Path.of(args[0]);
        TestCluster.MemoryMarks storage = new TestCluster.MemoryMarks();
        ArchiveConfig archive = new ArchiveConfig(storage, Duration.ofDays(1), Long.MAX_VALUE);
        try (TestCluster old = new TestCluster(root.resolve("old"), 1)) {
            new AgedKeys(Long.parseLong(args[1]), System.currentTimeMillis())
                    .loadInto(List.of(old.directory("n1").resolve("store")));
            old.tuning = config -> config.archive(archive);
            commit(old.startAll().node("n1"), Long.parseLong(args[2]));
        }
        for (String folder : List.of("/files/", "/log/")) {
            long bytes = storage.stored.entrySet().stream()
                    .filter(it -> it.getKey().contains(folder))
                    .mapToLong(it -> it.getValue().length)
                    .sum();
            System.out.printf("%s holds %d MiB%n", folder, bytes >> 20);
        }
        long start = System.nanoTime();
        Consumer<String> progress = line -> System.out.printf("%6.1f s  %s%n", (System.nanoTime() - start) / 1e9, line);
        try (TestCluster restored = new TestCluster(root.resolve("new"), 3)) {
            RaftLedger.restore(
                    new RestoreRequest(null, null, Fencing.NONE, progress),
                    restored.config("n1").archive(archive),
                    new RestoreBenchmark());
            progress.accept("Restored");
            restored.startAll().touch("n2");
            progress.accept("Three nodes serve");
        }
        System.exit(0);
    }

    private static void commit(RaftLedger node, long count) {
        node.propose(Commits.createTables()).join();
        node.archived().join();
        Commits commits = new Commits();
        Deque<CompletableFuture<Verdict>> pending = new ArrayDeque<>();
        for (long i = 0; i < count; i++) {
            pending.add(node.propose(commits.next(node.now())));
            if (pending.size() > IN_FLIGHT) {
                pending.remove().join();
            }
        }
        pending.forEach(CompletableFuture::join);
        node.archived().join();
    }

    @Override
    public void dropped(Command command) {}

    @Override
    public void restored(Rows rows, long timeMillis) {}
}
