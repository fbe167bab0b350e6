package io.waybill.harness.bench;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.check.PromiseCheck;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.setup.Warehouse;
import io.waybill.harness.bench.workload.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Serves a run's folder to processes on other machines, which the operator starts. It hands out the run and its start,
 * takes in their logs, and hands those out again by table, since each shard sets up and checks a part of the tables.
 * The path in its address is all that keeps others from the storage credentials in the run.
 */
final class Meeting extends Participants {
    static final String TIME = "Bench-Time";
    /** Other machines set their clocks by the meeting's, and then drift. */
    static final Duration SKEW = Duration.ofMillis(50);

    // Posted when the shards may go on to these steps.
    static final String REHEARSE = "rehearse.json";
    static final String CHECK = "check.json";

    private static final Pattern SERVED = Pattern.compile("(run|rehearse|start|check)\\.json|shard-\\d+\\.events-\\d+");
    private static final Pattern TAKEN = Pattern.compile(
            "shard-\\d+\\.(set-up|progress|events|json|checked|found|failed)|machine-[\\w.:\\[\\]-]+\\.(ready|json)");
    private static final Duration TIME_TO_HAND_IN = Duration.ofMinutes(5);

    private final HttpServer server;
    private final String prefix;

    Meeting(RunFolder folder, int shards, URI address) throws IOException {
        super(folder, shards);
        this.prefix = address.getPath() + "/";
        Files.createDirectories(folder.path());
        try {
            server = HttpServer.create(
                    new InetSocketAddress(InetAddress.getAllByName(address.getHost())[0], address.getPort()),
                    1024,
                    "/",
                    this::serve);
        } catch (IOException e) {
            throw new Failure("Cannot listen on " + address.getAuthority() + ": " + e.getMessage(), e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    /** The hosts on which {@code bench watch} must run. */
    static List<String> watched(Run run) {
        List<URI> storage =
                Warehouse.CALLER.equals(run.storage().get("s3.access-key-id")) ? run.storageEndpoints() : List.of();
        return Stream.concat(run.target().uris().stream(), storage.stream())
                .map(URI::getHost)
                .distinct()
                .toList();
    }

    @Override
    void setUp() throws IOException, InterruptedException {
        follow("set-up", new Tracker("set up"));
    }

    @Override
    Duration gather() throws IOException, InterruptedException {
        folder.replace(REHEARSE, true);
        await(() -> missing("progress", "ready"));
        return Duration.ofSeconds(3);
    }

    @Override
    List<PromiseCheck.Found> check() throws IOException, InterruptedException {
        if (shards > 1) {
            IntStream.rangeClosed(1, shards).parallel().forEach(this::deal);
        }
        folder.replace(CHECK, true);
        follow("checked", new Tracker("checked"));
        await(() -> missingShards("found").toList());
        return posted("found", PromiseCheck.Found.class);
    }

    private void deal(int shard) {
        try {
            folder.deal(shard, shards);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits for the shards to finish a step that goes through their tables. */
    private void follow(String step, Tracker tracker) throws InterruptedException {
        await(() -> missingShards(step).toList());
        while (true) {
            List<Keeper.Headway> all = posted(step, Keeper.Headway.class);
            if (all.stream().anyMatch(headway -> headway.part().of() != shards)) {
                throw new Failure("Every shard needs --of " + shards + ", as in --processes.");
            }
            if (all.stream().allMatch(Keeper.Headway::finished)) {
                return;
            }
            tracker.show(all.stream().mapToLong(Keeper.Headway::tables).sum());
            pause();
        }
    }

    private void await(Supplier<List<String>> missing) throws InterruptedException {
        for (int tenths = 1; !missing.get().isEmpty(); tenths++) {
            if (tenths % 200 == 0) {
                Console.say("Waiting for " + String.join(", ", missing.get()));
            }
            pause();
        }
    }

    private void pause() throws InterruptedException {
        requireNoFailure();
        Thread.sleep(100);
    }

    private void requireNoFailure() {
        List<String> failures = posted("failed", String.class);
        if (!failures.isEmpty()) {
            throw new Failure(failures.getFirst());
        }
    }

    private <T> List<T> posted(String file, Class<T> type) {
        return IntStream.rangeClosed(1, shards)
                .boxed()
                .flatMap(shard -> folder.readIfPresent("shard-" + shard + "." + file, type).stream())
                .toList();
    }

    @Override
    boolean anyRunning() {
        requireNoFailure();
        List<String> missing = missing("json", "json");
        Instant end = folder.start().orElseThrow().plusSeconds((long)
                folder.run().workload().durationSeconds());
        if (!missing.isEmpty() && Instant.now().isAfter(end.plus(TIME_TO_HAND_IN))) {
            throw new Failure("The run is void: nothing came from " + String.join(", ", missing) + ".");
        }
        return !missing.isEmpty();
    }

    @Override
    public void close() {
        // The last upload may still be waiting for its answer.
        server.stop(5);
    }

    private List<String> missing(String shardsFile, String machinesFile) {
        return Stream.concat(
                        missingShards(shardsFile),
                        watched(folder.run()).stream()
                                .map(host -> "machine-" + host)
                                .filter(name -> lacks(name + "." + machinesFile)))
                .toList();
    }

    private Stream<String> missingShards(String file) {
        return IntStream.rangeClosed(1, shards)
                .mapToObj(shard -> "shard-" + shard)
                .filter(name -> lacks(name + "." + file));
    }

    private boolean lacks(String name) {
        return !Files.exists(folder.path().resolve(name));
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            String name = path.startsWith(prefix) ? path.substring(prefix.length()) : "";
            exchange.getResponseHeaders().set(TIME, Instant.now().toString());
            if (exchange.getRequestMethod().equals("PUT") && TAKEN.matcher(name).matches()) {
                Path draft = folder.path().resolve(UUID.randomUUID() + ".new");
                Files.copy(exchange.getRequestBody(), draft);
                Files.move(draft, folder.path().resolve(name), StandardCopyOption.ATOMIC_MOVE);
                exchange.sendResponseHeaders(204, -1);
            } else if (SERVED.matcher(name).matches() && !lacks(name)) {
                exchange.sendResponseHeaders(200, 0);
                Files.copy(folder.path().resolve(name), exchange.getResponseBody());
            } else {
                exchange.sendResponseHeaders(name.isEmpty() && !path.equals(prefix) ? 403 : 404, -1);
            }
        }
    }
}
