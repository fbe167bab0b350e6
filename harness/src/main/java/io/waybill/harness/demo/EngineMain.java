package io.waybill.harness.demo;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import org.apache.iceberg.rest.RESTCatalog;

/** An engine's process: {@code ENGINE URI DIRECTORY}. It commits until a file named "stop" appears there. */
final class EngineMain {
    static final String STOP_FILE = "stop";

    private EngineMain() {}

    public static void main(String[] args) throws Exception {
        run(Engine.valueOf(args[0]), URI.create(args[1]), Path.of(args[2]));
        System.exit(0);
    }

    /** Fails as soon as one writer does. */
    static void run(Engine engine, URI uri, Path dir) throws InterruptedException, ExecutionException {
        // Not virtual threads: Hadoop takes locks in class initialisers, which deadlocks them on a small machine.
        var writers = new ExecutorCompletionService<Boolean>(
                task -> Thread.ofPlatform().start(task));
        for (int number = 1; number <= engine.writers(); number++) {
            String name = engine.label() + number;
            writers.submit(() -> {
                try (RESTCatalog catalog = Freight.connect(uri)) {
                    Writer writer = new Writer(name, catalog);
                    while (!Files.exists(dir.resolve(STOP_FILE))) {
                        writer.commitLike(engine, uri).appendTo(engine.journal(dir));
                        Thread.sleep(engine.pause());
                    }
                }
                return true;
            });
        }
        for (int i = 0; i < engine.writers(); i++) {
            writers.take().get();
        }
    }
}
