package io.waybill.ledger.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.ledger.AgedKeys;
import io.waybill.ledger.Command;
import io.waybill.ledger.Commits;
import io.waybill.ledger.Condition;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.store.KeyLoader.Decision;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** One process of {@link LogBenchmark}. It takes orders on its standard input, and answers on its output. */
final class BenchmarkNode {
    static final AgedKeys KEYS = new AgedKeys(Long.getLong("keys", 0), Long.getLong("until", 0));

    private static final int MAX_IN_FLIGHT = 3000;
    private static final int AGEING = 600;
    private static final long DAY = Ledger.KEY_LIFETIME.toMillis();

    private static volatile String unreachable = "none";
    private static volatile long agedMillis;

    public static void main(String[] args) throws Exception {
        serve(Path.of(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
    }

    private static void serve(Path root, int port, int place) throws Exception {
        List<Member> members = Stream.of(0, 1, 2)
                .map(i -> new Member(i.toString(), "127.0.0.1", port + 2 * i, port + 2 * i + 1))
                .toList();
        Path directory = Files.createDirectories(root.resolve("node" + place));
        InstantSource wall = () -> Instant.now().plusMillis(agedMillis);
        TestCluster.MemoryMarks marks = new TestCluster.MemoryMarks(wall);
        marks.beforeWrite = _ -> Uninterruptibles.sleepUninterruptibly(Long.getLong("markMillis", 0), MILLISECONDS);
        RaftLedger ledger = RaftLedger.open(new RaftConfig(members.get(place), members, directory, marks)
                .clock(MachineClock.withWall(wall))
                .mayReach(id -> !unreachable.equals("all") && !unreachable.equals(id)));
        TestCluster.await().forever().until(() -> ledger.status().ready());
        ledger.sync().join();
        if (ledger.rows().get(Commits.name(0)) == null) {
            ledger.propose(Commits.createTables()).join();
        }
        Commits source = new Commits();
        for (String line; (line = IO.readln()) != null; ) {
            if (line.startsWith("block ")) {
                unreachable = line.substring("block ".length());
            } else if (line.equals("leader")) {
                TestCluster.await().until(() -> ledger.status().ready());
                IO.println(
                        ledger.sync().thenApply(_ -> ledger.status().leader()).join());
            } else {
                String[] step = line.split(":", -1);
                int rate = Integer.parseInt(step[1]) / Integer.parseInt(step[3]);
                int seconds = Integer.parseInt(step[2]);
                Thread.ofPlatform()
                        .name("driver")
                        .start(() -> IO.println(drive(ledger, source, step[0], rate, seconds)));
            }
        }
    }

    /** At a given rate, commands are timed from when they were due. */
    private static String drive(RaftLedger ledger, Commits source, String kind, int rate, int seconds) {
        boolean stale = kind.equals("stale");
        Multiset<String> retries = ConcurrentHashMultiset.create();
        long agedBefore = agedMillis;
        Histogram commits = new ConcurrentHistogram(3);
        Histogram reads = new ConcurrentHistogram(3);
        Semaphore room = new Semaphore(MAX_IN_FLIGHT);
        long term = ledger.status().term();
        Duration cpu = cpu();
        long logNanos = cpuNanosOfTheLog();
        long start = System.nanoTime();
        AtomicLong lastDone = new AtomicLong(start);
        AtomicLong longestGap = new AtomicLong();
        AtomicLong failed = new AtomicLong();
        for (long n = 0; System.nanoTime() - start < SECONDS.toNanos(seconds); n++) {
            room.acquireUninterruptibly();
            long due = rate == 0 ? System.nanoTime() : start + n * SECONDS.toNanos(1) / rate;
            LockSupport.parkNanos(due - System.nanoTime());
            Command command = source.next(ledger.now());
            if (kind.equals("age") && n % 20 == 0) {
                agedMillis = agedBefore + AGEING * NANOSECONDS.toMillis(System.nanoTime() - start);
                var _ = retryNearTheEdge(ledger).thenAccept(retries::add);
            }
            var _ = ledger.propose(stale ? stale(command) : command).whenComplete((verdict, _) -> {
                long now = System.nanoTime();
                commits.recordValue(Math.max(0, now - due) / 1000);
                longestGap.accumulateAndGet(now - lastDone.getAndSet(now), Math::max);
                failed.addAndGet((stale ? new Verdict.Stale() : new Verdict.Applied()).equals(verdict) ? 0 : 1);
                room.release();
            });
            for (int i = rate > 0 && rate <= 2000 ? 2 : n % 10 == 0 ? 1 : 0; i > 0; i--) {
                long asked = System.nanoTime();
                var _ = ledger.sync().thenRun(() -> reads.recordValue((System.nanoTime() - asked) / 1000));
            }
        }
        room.acquireUninterruptibly(MAX_IN_FLIGHT);
        return "%6d/s  commit %s  read %s  gap %4d ms  failed %d  elections %d  cores %.2f (log %.3f)  keys %,d MB  %s"
                .formatted(
                        commits.getTotalCount() * SECONDS.toNanos(1) / (System.nanoTime() - start),
                        percentiles(commits),
                        percentiles(reads),
                        longestGap.get() / MILLISECONDS.toNanos(1),
                        failed.get(),
                        ledger.status().term() - term,
                        cpu().minus(cpu).toMillis() / 1000.0 / seconds,
                        (cpuNanosOfTheLog() - logNanos) / 1e9 / seconds,
                        ledger.stats().keyBytes() >> 20,
                        retries);
    }

    /** The log decides at some time between the call and its verdict. */
    private static CompletableFuture<String> retryNearTheEdge(RaftLedger ledger) {
        long before = ledger.now();
        Decision first = KEYS.near(before - DAY + ThreadLocalRandom.current().nextLong(-300_000, 300_000));
        return ledger.propose(new Command(first.claim(), List.of(), List.of())).thenApply(verdict -> switch (verdict) {
            case Verdict.Duplicate(KeyRecord record)
            when before - first.atMillis() < DAY
                    && Arrays.equals(record.outcome(), first.claim().outcome()) -> "replayed";
            case Verdict.Expired _ when ledger.now() - first.atMillis() >= DAY -> "refused";
            default -> "WRONG";
        });
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    /** The threads of Raft, its network and the applier, which unlike the whole process owe nothing to the compiler. */
    private static long cpuNanosOfTheLog() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("(raft|JRaft).*"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private static String percentiles(Histogram micros) {
        return "p50 %5.2f p99 %6.2f ms"
                .formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
    }

    private static Command stale(Command command) {
        return new Command(null, List.of(new Condition.Absent(Commits.name(0))), command.edits());
    }
}
