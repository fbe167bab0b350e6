package io.waybill.catalog;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.sun.management.ThreadMXBean;
import io.waybill.ledger.Command;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.WatchedLedger;
import io.waybill.tables.state.RowKind;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** A node of a {@link TestCatalog} that counts what each request costs it. It serves one request at a time. */
final class MeteredNode {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** With {@code -Dcost.callers=true}, each read is listed with the methods that made it. */
    private static final boolean NAMES_CALLERS = Boolean.getBoolean("cost.callers");

    private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    private final Queue<CompletableFuture<Void>> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger edits = new AtomicInteger();
    private final AtomicInteger storageReads = new AtomicInteger();
    private final AtomicInteger storageWrites = new AtomicInteger();
    private final AtomicLong allocated = new AtomicLong();
    private final Platform platform = new Threads();
    private final Catalog node;

    /**
     * @param reads of rows, ranges, notes and keys' records, by their kinds
     * @param storageReads GETs and HEADs
     * @param bytes allocated on all threads, by the ledger and the storage in memory too
     */
    record Cost(Reply reply, Multiset<String> reads, int edits, int storageReads, int storageWrites, long bytes) {}

    private record Read(byte[] key, String callers) {
        @Override
        public String toString() {
            return (key.length == 0 ? "key's record" : kind()) + callers;
        }

        private String kind() {
            Unpacker in = new Unpacker(key);
            int first = in.tag();
            KeyTag tag = Stream.of(KeyTag.values())
                    .filter(it -> it.value() == first)
                    .findAny()
                    .orElseThrow();
            if (tag != KeyTag.TABLE) {
                return tag.name();
            }
            long table = in.number();
            if (!in.hasMore()) {
                return "whole table";
            }
            int kind = in.tag();
            return Stream.of(RowKind.values())
                    .filter(it -> (it.of(table).pack()[RowKind.table(table).pack().length] & 0xFF) == kind)
                    .findAny()
                    .orElseThrow()
                    .name();
        }
    }

    MeteredNode(TestCatalog catalog) {
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        node = new Catalog(
                new WatchedLedger(catalog.ledger, new Counter()),
                counted(catalog.io),
                settings,
                platform,
                _ -> Reply.noContent());
    }

    /** What that costs is not counted. */
    void standBy() {
        var _ = node.standBy(_ -> true);
        reads.clear();
    }

    /** Serves it on a new thread, as a node does, and waits for all the work that it started. */
    Cost serve(Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        reply.completeAsync(() -> node.handle(request), platform).join();
        while (!tasks.isEmpty()) {
            tasks.remove().join();
        }
        Multiset<String> kinds = TreeMultiset.create();
        while (!reads.isEmpty()) {
            kinds.add(reads.remove().toString());
        }
        return new Cost(
                reply.join(),
                kinds,
                edits.getAndSet(0),
                storageReads.getAndSet(0),
                storageWrites.getAndSet(0),
                allocated.getAndSet(0));
    }

    private static String callers() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(it -> it.getClassName().startsWith("io.waybill")
                                && !it.getClassName().matches(".*(MeteredNode|WatchedLedger|Rows).*")
                                && !it.getMethodName().startsWith("lambda"))
                        .limit(6)
                        .map(it -> " < " + it.getClassName().replaceAll(".*\\.", "") + "." + it.getMethodName())
                        .reduce("", String::concat));
    }

    private FileIO counted(FileIO io) {
        return new FileIO() {
            @Override
            public InputFile newInputFile(String location) {
                storageReads.incrementAndGet();
                return io.newInputFile(location);
            }

            @Override
            public OutputFile newOutputFile(String location) {
                storageWrites.incrementAndGet();
                return io.newOutputFile(location);
            }

            @Override
            public void deleteFile(String location) {
                storageWrites.incrementAndGet();
                io.deleteFile(location);
            }
        };
    }

    private final class Counter implements WatchedLedger.Watcher {
        @Override
        public void read(byte[] key) {
            reads.add(new Read(key, NAMES_CALLERS ? callers() : ""));
        }

        @Override
        public void proposed(Command command) {
            edits.addAndGet(command.edits().size());
        }
    }

    /** The JVM counts allocation only for platform threads. */
    private final class Threads extends ForwardingPlatform {
        @Override
        public void execute(Runnable task) {
            tasks.add(CompletableFuture.runAsync(
                    () -> {
                        task.run();
                        allocated.addAndGet(THREADS.getCurrentThreadAllocatedBytes());
                    },
                    Thread.ofPlatform().daemon()::start));
        }
    }
}
