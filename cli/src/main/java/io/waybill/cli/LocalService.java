package io.waybill.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** One process of a {@link LocalCluster}: a node, or the blob service. */
public final class LocalService {
    private static final Duration TIME_TO_START = Duration.ofMinutes(3);

    private final Path data;
    private final List<Integer> ports;
    private final String readyPath;
    private final JavaProcess process;

    /** @param ports those it listens on, HTTP first */
    LocalService(Path data, List<Integer> ports, String readyPath, JavaProcess process) {
        this.data = data;
        this.ports = ports;
        this.readyPath = readyPath;
        this.process = process;
    }

    public String id() {
        return data.getFileName().toString();
    }

    public URI uri() {
        return URI.create("http://" + Ports.HOST + ":" + ports.getFirst());
    }

    /** Everything it stores. Its config and log are beside this directory. */
    public Path data() {
        return data;
    }

    public JavaProcess process() {
        return process;
    }

    public boolean isRunning() {
        return process.isRunning();
    }

    /** Starts it unless it is running, and does not wait for it to be ready. */
    public LocalService start() {
        requirePorts();
        process.start();
        return this;
    }

    public boolean isReady() {
        return ask(readyPath).isPresent();
    }

    /** Its answer to a GET, if it gives a good one promptly. */
    Optional<JsonNode> ask(String path) {
        return ask(path, UnaryOperator.identity());
    }

    Optional<JsonNode> ask(String path, UnaryOperator<NodeClient> logIn) {
        try {
            return Optional.of(logIn.apply(new NodeClient(List.of(uri()), Duration.ofSeconds(1)))
                    .get(path));
        } catch (Failure e) {
            return Optional.empty();
        }
    }

    public LocalService awaitReady() {
        var _ = awaitReadyUnless(() -> false);
        return this;
    }

    void awaitListening() {
        var _ = await("does not answer", () -> ask("/livez").isPresent(), () -> false);
    }

    /** Returns false if it is excused. */
    boolean awaitReadyUnless(BooleanSupplier excused) {
        boolean needed = await("is not ready", this::isReady, excused);
        if (needed && !isRunning()) {
            throw new Failure(id() + " stopped." + process.logTail());
        }
        return needed;
    }

    /** Returns true once it is done or has stopped, and false if it is excused. */
    private boolean await(String complaint, BooleanSupplier done, BooleanSupplier excused) {
        return Await.value(
                        TIME_TO_START,
                        () -> excused.getAsBoolean()
                                ? Optional.of(false)
                                : Optional.of(true).filter(_ -> !isRunning() || done.getAsBoolean()))
                .orElseThrow(() -> new Failure("%s %s after %d s.%s"
                        .formatted(id(), complaint, TIME_TO_START.toSeconds(), process.logTail())));
    }

    /** A planned stop. */
    public void stop() {
        process.stop();
    }

    /** A crash. */
    public void kill() {
        process.kill();
    }

    public void pause() {
        process.pause();
    }

    public void resume() {
        process.resume();
    }

    /** A planned stop, then a start that waits until it is ready. */
    public void restart() {
        stop();
        start().awaitReady();
    }

    /** Kills it and deletes its data. */
    public void wipe() {
        kill();
        delete(data);
    }

    @Override
    public String toString() {
        return id();
    }

    void requirePorts() {
        if (!isRunning()) {
            ports.forEach(port -> Ports.requireFree(port, id()));
        }
    }

    static void delete(Path directory) {
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
