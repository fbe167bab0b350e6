package io.waybill.harness.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/** A run's temporary folder and whatever else must be undone at its end, also when that end is Ctrl-C. */
final class Scratch implements AutoCloseable {
    private final Path path;
    private final Deque<Runnable> undo = new ArrayDeque<>();

    Scratch(Path parent, boolean keep) throws IOException {
        path = Files.createTempDirectory(Files.createDirectories(parent), "bench-")
                .toRealPath();
        onClose(keep ? () -> Console.say("The run's data and logs are in " + path) : this::delete);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    Path path() {
        return path;
    }

    synchronized void onClose(Runnable step) {
        undo.push(step);
    }

    @Override
    public synchronized void close() {
        while (!undo.isEmpty()) {
            try {
                undo.pop().run();
            } catch (RuntimeException e) {
                Console.say("While cleaning up: " + e.getMessage());
            }
        }
    }

    private void delete() {
        try {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            Console.say("Could not delete " + path + ": " + e);
        }
    }
}
