package io.waybill.catalog.turns;

import static java.util.Objects.requireNonNull;

import io.waybill.catalog.Platform;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Who has each table to itself, and who is waiting. Commits by others wait out a turn and then go together, and the next
 * turn starts when they are done. A table has a line only while something is happening on it.
 */
final class Lines {
    private static final CompletableFuture<Void> NOW = CompletableFuture.completedFuture(null);

    private final Platform platform;
    private final Map<TableIdentifier, Line> lines = new HashMap<>();
    private volatile long typicalTurnNanos = Duration.ofMillis(50).toNanos();

    private static final class Line {
        final Deque<Turn> waiting = new ArrayDeque<>();
        final List<CompletableFuture<Void>> heldCommits = new ArrayList<>();

        @Nullable
        Turn current;

        int runningCommits;
    }

    private static final class Turn {
        final String client;
        final CompletableFuture<Void> granted = new CompletableFuture<>();
        final Duration length;
        CompletableFuture<Void> timer = NOW;
        long startNanos;

        Turn(String client, Duration length) {
            this.client = client;
            this.length = length;
        }
    }

    Lines(Platform platform) {
        this.platform = platform;
    }

    /** How long turns have lately taken, from the load to the end of the commit. */
    Duration typicalTurn() {
        return Duration.ofNanos(typicalTurnNanos);
    }

    /** Completes when a client's commit may go ahead. The caller then owes a {@link #leave}. */
    synchronized CompletableFuture<Void> enter(TableIdentifier table, String client) {
        Line line = lines.computeIfAbsent(table, _ -> new Line());
        if (line.current == null ? line.waiting.isEmpty() : line.current.client.equals(client)) {
            line.runningCommits++;
            return NOW;
        }
        line.heldCommits.add(new CompletableFuture<>());
        return line.heldCommits.getLast();
    }

    synchronized void leave(TableIdentifier table) {
        Line line = requireNonNull(lines.get(table));
        line.runningCommits--;
        advance(table, line);
    }

    /** Completes when the client's turn starts. A client that has the turn gets more time, and one that is waiting keeps its place. */
    synchronized CompletableFuture<Void> take(TableIdentifier table, String client, Duration length) {
        Line line = lines.computeIfAbsent(table, _ -> new Line());
        if (line.current != null && line.current.client.equals(client)) {
            startTimer(table, line.current, length);
            return NOW;
        }
        CompletableFuture<Void> place = placeOf(table, client);
        if (place != null) {
            return place;
        }
        Turn turn = new Turn(client, length);
        line.waiting.add(turn);
        advance(table, line);
        return turn.granted;
    }

    /** The start of a turn that the client is already waiting for. */
    synchronized @Nullable CompletableFuture<Void> placeOf(TableIdentifier table, String client) {
        Line line = lines.get(table);
        return line == null
                ? null
                : line.waiting.stream()
                        .filter(turn -> turn.client.equals(client))
                        .findFirst()
                        .map(turn -> turn.granted)
                        .orElse(null);
    }

    /** Ends the client's turn, if it has it. */
    synchronized void end(TableIdentifier table, String client) {
        Line line = lines.get(table);
        if (line != null && line.current != null && line.current.client.equals(client)) {
            typicalTurnNanos += (platform.nanoTime() - line.current.startNanos - typicalTurnNanos) / 8;
            finish(table, line.current);
        }
    }

    private synchronized void finish(TableIdentifier table, Turn turn) {
        Line line = lines.get(table);
        if (line != null && turn.equals(line.current)) {
            turn.timer.cancel(false);
            line.current = null;
            line.runningCommits += line.heldCommits.size();
            line.heldCommits.forEach(commit -> commit.complete(null));
            line.heldCommits.clear();
            advance(table, line);
        }
    }

    private void advance(TableIdentifier table, Line line) {
        if (line.current != null || line.runningCommits > 0) {
            return;
        }
        Turn next = line.waiting.poll();
        if (next == null) {
            lines.remove(table);
            return;
        }
        line.current = next;
        next.startNanos = platform.nanoTime();
        startTimer(table, next, next.length);
        next.granted.complete(null);
    }

    private void startTimer(TableIdentifier table, Turn turn, Duration length) {
        turn.timer.cancel(false);
        turn.timer = platform.after(length);
        var _ = turn.timer.thenRun(() -> finish(table, turn));
    }
}
