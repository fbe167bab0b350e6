package io.waybill.harness.demo;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/** The five kinds of engine. Each runs as one process of several {@link Writer}s. */
enum Engine {
    STREAMING(3, 200, "small appends to scans"),
    BATCH(1, 1500, "several large files at once to shipments"),
    SQL(2, 900, "inserts into shipments, and rewrites of those rows"),
    ML(1, 900, "one transaction over features and shipments"),
    NOTEBOOK(1, 1000, "a new session for each append, to any table");

    private final int writers;
    private final int pauseMillis;
    private final String habit;

    Engine(int writers, int pauseMillis, String habit) {
        this.writers = writers;
        this.pauseMillis = pauseMillis;
        this.habit = habit;
    }

    int writers() {
        return writers;
    }

    Duration pause() {
        return Duration.ofMillis(pauseMillis);
    }

    String habit() {
        return habit;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    Path journal(Path dir) {
        return dir.resolve(label() + ".jsonl");
    }
}
