package io.waybill.harness.faults.node;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.waybill.cli.Await;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** The ways in which {@code bench} and {@code faults} make one {@link FaultyNode} slow, and leave it running. */
public enum Slowdown {
    /** It is stopped for 300 ms in every 400. */
    STUTTER,
    /** It has one core, and shares that with busy loops. */
    STARVE,
    /** Each of its requests to storage takes half a second longer. */
    SLOW_STORAGE,
    /** Each sync of its log takes a quarter of a second longer. */
    SLOW_DISK;

    private static final int BUSY_LOOPS = 40;

    /** Returns what ends it. */
    public Runnable begin(LocalCluster cluster, LocalService node) {
        return switch (this) {
            case STUTTER -> stutter(node);
            case STARVE -> starve(node);
            case SLOW_STORAGE -> {
                delayStorage(cluster, node, Duration.ofMillis(500));
                yield () -> delayStorage(cluster, node, Duration.ZERO);
            }
            case SLOW_DISK -> {
                Switches.of(node).delaySyncs(Duration.ofMillis(250));
                yield () -> Switches.of(node).delaySyncs(Duration.ZERO);
            }
        };
    }

    private static Runnable stutter(LocalService node) {
        AtomicBoolean ended = new AtomicBoolean();
        Thread thread = Thread.ofPlatform().daemon().start(() -> {
            while (!ended.get()) {
                node.pause();
                sleepUninterruptibly(Duration.ofMillis(300));
                node.resume();
                sleepUninterruptibly(Duration.ofMillis(100));
            }
        });
        return () -> {
            ended.set(true);
            joinUninterruptibly(thread);
        };
    }

    private static Runnable starve(LocalService node) {
        String pid = Long.toString(node.process().pid());
        String cores = taskset("-cp", pid)
                .inputReader()
                .lines()
                .findFirst()
                .orElseThrow()
                .replaceFirst(".*:", "")
                .strip();
        String lastCore = cores.replaceFirst(".*[,-]", "");
        pin(pid, lastCore);
        // Each loop ends by itself if this process dies.
        List<Process> loops = Stream.generate(
                        () -> taskset("-c", lastCore, "sh", "-c", "while kill -0 $PPID; do :; done"))
                .limit(BUSY_LOOPS)
                .toList();
        return () -> {
            loops.forEach(Process::destroyForcibly);
            pin(pid, cores);
        };
    }

    /** The tool gives up at a thread that has just ended, so it is run until it has been through all of them. */
    private static void pin(String pid, String cores) {
        boolean pinned = Await.until(Duration.ofSeconds(10), () -> {
            Process tool = taskset("-acp", cores, pid);
            return tool.inputReader().lines().count() > 0
                    && tool.onExit().join().exitValue() == 0;
        });
        checkState(pinned, "Cannot move process %s to cores %s", pid, cores);
    }

    private static Process taskset(String... arguments) {
        try {
            return new ProcessBuilder(Stream.concat(Stream.of("taskset"), Stream.of(arguments))
                            .toList())
                    .start();
        } catch (IOException e) {
            throw new Failure("Starving a node needs taskset, from util-linux: " + e.getMessage());
        }
    }

    private static void delayStorage(LocalCluster cluster, LocalService node, Duration delay) {
        Message order = Message.of("PUT", "/_control/delay?access-key=%s&ms=%d".formatted(node.id(), delay.toMillis()));
        try (Courier courier = new Courier(Duration.ofSeconds(30))) {
            checkState(courier.send(cluster.blob().uri(), order).status() == 200, "The blob service refused %s", order);
        } catch (IOException | InterruptedException e) {
            throw new Failure("The blob service did not answer: " + e);
        }
    }
}
