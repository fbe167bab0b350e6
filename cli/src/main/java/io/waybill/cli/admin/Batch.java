package io.waybill.cli.admin;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.cli.Terminal;
import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Does one job for each of many tables, several at once, and shows how far it has got. */
final class Batch {
    static final int AT_ONCE = 32;
    static final String FAILED = "failed";

    private static final Duration REPORT_EVERY = Duration.ofSeconds(1);
    private static final int BAR_WIDTH = 24;
    private static final String CLEAR_LINE = "\r\033[K";

    private final PrintWriter out;
    private final PrintWriter err;
    private final boolean hasTerminal;
    private final Multiset<String> counts = ConcurrentHashMultiset.create();
    private long reportedNanos = System.nanoTime();

    Batch(PrintWriter out, PrintWriter err) {
        Console console = System.console();
        this.out = out;
        this.err = err;
        this.hasTerminal = console != null && console.isTerminal();
    }

    /**
     * Returns whether no job has failed.
     *
     * @param results what a job can return, in the order in which they are counted for the operator
     */
    <T> boolean run(
            Collection<T> items, String noun, List<String> results, Function<T, String> name, Function<T, String> job) {
        long began = System.nanoTime();
        Supplier<String> totals = () -> Stream.concat(results.stream(), Stream.of(FAILED))
                .map(result -> counts.count(result) + " " + result)
                .collect(joining(", ", "%d of %d %s: ".formatted(counts.size(), items.size(), noun), "."));
        forEach(items, item -> {
            try {
                counts.add(job.apply(item));
            } catch (RuntimeException e) {
                warn(name.apply(item) + ": " + Objects.requireNonNullElse(e.getMessage(), e.toString()));
                counts.add(FAILED);
            }
            showProgress(items.size(), began, totals);
        });
        say(totals.get());
        return counts.size() == items.size() && !counts.contains(FAILED);
    }

    static <T> void forEach(Collection<T> items, Consumer<T> job) {
        try (ExecutorService workers = Executors.newFixedThreadPool(AT_ONCE)) {
            items.forEach(item -> workers.execute(() -> job.accept(item)));
        }
    }

    void say(String line) {
        print(out, line);
    }

    void warn(String line) {
        print(err, line);
    }

    private synchronized void print(PrintWriter to, String line) {
        if (hasTerminal) {
            out.print(CLEAR_LINE);
            out.flush();
        }
        to.println(Terminal.safe(line));
    }

    /** A terminal gets a bar, and a log gets a line each time. */
    private synchronized void showProgress(int total, long beganNanos, Supplier<String> totals) {
        int done = counts.size();
        long now = System.nanoTime();
        if (done == total || now - reportedNanos < REPORT_EVERY.toNanos()) {
            return;
        }
        reportedNanos = now;
        if (!hasTerminal) {
            say(totals.get());
            return;
        }
        int filled = (int) ((long) BAR_WIDTH * done / total);
        long secondsLeft = Duration.ofNanos((now - beganNanos) / done)
                .multipliedBy(total - done)
                .toSeconds();
        out.printf(
                "%s[%s%s] %d of %d, %d failed, %d:%02d left",
                CLEAR_LINE,
                "#".repeat(filled),
                "-".repeat(BAR_WIDTH - filled),
                done,
                total,
                counts.count(FAILED),
                secondsLeft / 60,
                secondsLeft % 60);
        out.flush();
    }
}
