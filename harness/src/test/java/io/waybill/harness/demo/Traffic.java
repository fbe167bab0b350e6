package io.waybill.harness.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.harness.demo.Commit.Outcome;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.iceberg.rest.RESTCatalog;

/** The demo's engines as threads: stock clients that keep writing rows while a test does something to the cluster. */
public final class Traffic implements AutoCloseable {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<Engine, Future<?>> engines = new EnumMap<>(Engine.class);
    private final Path dir;

    public Traffic(URI uri, Path parent) throws IOException {
        dir = Files.createTempDirectory(parent, "traffic");
        try (RESTCatalog catalog = Freight.connect(uri)) {
            Freight.create(catalog);
        }
        for (Engine engine : Engine.values()) {
            engines.put(engine, threads.submit(() -> {
                EngineMain.run(engine, uri, dir);
                return engine;
            }));
        }
        awaitCommits();
    }

    /** Waits until every engine has committed again. */
    public void awaitCommits() {
        long since = System.currentTimeMillis();
        for (Engine engine : Engine.values()) {
            await().atMost(Duration.ofMinutes(2)).until(() -> {
                if (engines.get(engine).isDone()) {
                    engines.get(engine).get();
                }
                return Commit.readAll(engine.journal(dir)).stream().anyMatch(commit -> commit.endedAtMillis() > since);
            });
        }
    }

    /** Stops the engines, and checks that no commit failed and that a node serves exactly their rows. */
    public void assertFlawlessAt(URI node) throws Exception {
        stop();
        List<Commit> commits = new ArrayList<>();
        for (Engine engine : Engine.values()) {
            engines.get(engine).get();
            commits.addAll(Commit.readAll(engine.journal(dir)));
        }
        assertThat(commits)
                .filteredOn(commit -> commit.outcome() != Outcome.ACKNOWLEDGED)
                .isEmpty();
        try (RESTCatalog catalog = Freight.connect(node)) {
            assertThat(Audit.read(commits, catalog).findings()).allMatch(Finding::held);
        }
    }

    @Override
    public void close() throws IOException {
        stop();
        threads.close();
    }

    private void stop() throws IOException {
        Files.writeString(dir.resolve(EngineMain.STOP_FILE), "");
    }
}
