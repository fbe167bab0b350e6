package io.waybill.catalog.simulation;

import com.google.common.collect.Multiset;
import io.waybill.catalog.Operation;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One run: bursts of work under faults, with minutes, hours or a day between them. A broken promise ends it. */
final class Simulation {
    /** @param trace a hash of every request, log entry, reply and deletion, and of when each happened */
    record Result(String trace, Multiset<String> coverage) {}

    private static final int BURSTS = 3;
    private static final int ACTIONS_PER_BURST = 24;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** For how long a deletion whose node or storage failed may keep registers and commits out of its directory. */
    private static final Duration FAILED_DELETION = Duration.ofMinutes(30);

    private static final List<Duration> GAPS = List.of(
            Duration.ofMinutes(4),
            Duration.ofHours(2),
            Duration.ofHours(13),
            Duration.ofHours(24).minus(PATIENCE).minusSeconds(5),
            Duration.ofHours(26));

    private final World world;
    private final Scheduler scheduler;
    private final Cluster cluster;
    private final Operator operator;
    private final CollectionChecker collection;
    private final List<Client> clients;

    private Simulation(World world, UnaryOperator<Ledger> decorator) {
        this.world = world;
        scheduler = world.scheduler;
        Truth truth = new Truth(world);
        cluster = new Cluster(world, decorator);
        operator = new Operator(world, cluster, truth);
        truth.tell(new LogChecker(world, truth, new DeletionChecker(world, truth, operator::backedUp)));
        collection = new CollectionChecker(world, truth);
        ReplyChecker checker = new ReplyChecker(world, truth);
        clients = IntStream.range(0, scheduler.pick(List.of(3, 6, 12, 24)))
                .mapToObj(n -> "client" + n)
                .map(name -> new Client(world, new Session(world, cluster, truth, checker, name)))
                .toList();
    }

    /** @param decorator wraps each node's ledger, to plant a bug */
    static Result run(long seed, UnaryOperator<Ledger> decorator) {
        return new Simulation(new World(seed, Set.of()), decorator).run();
    }

    /** A run that is mostly of some kinds of work, and so finds a bug in those sooner. */
    static Result run(long seed, Set<World.Theme> focus) {
        return new Simulation(new World(seed, focus), UnaryOperator.identity()).run();
    }

    static Result runWithWindows(long seed) {
        return new Simulation(new World(seed, Set.of()).withWindows(), UnaryOperator.identity()).run();
    }

    /** One client follows a script, with no faults, under the same checks. */
    static void direct(UnaryOperator<Ledger> decorator, Consumer<Script> script) {
        Simulation simulation = new Simulation(new World(1, Set.of()), decorator);
        CompletableFuture<Void> work = simulation.start(simulation.clients.subList(0, 1), client -> {
            simulation.setUp(client);
            script.accept(client.script());
        });
        Promise.PROGRESS.check(simulation.scheduler.runUntil(work::isDone, Duration.ofDays(3)), "the script is stuck");
    }

    private Result run() {
        scheduler.trace(world.toString());
        finish(start(clients.subList(0, 1), this::setUp));
        for (int burst = 0; burst < BURSTS; burst++) {
            burst();
            if (hasManagedTables()) {
                // So that this burst's expiries are due in the next, under its faults.
                collect();
            }
            scheduler.skip(scheduler.pick(GAPS));
            world.log.tick();
            scheduler.runUntil(() -> false, Duration.ofSeconds(1));
            operator.betweenBursts();
        }
        operator.takeOver();
        idle();
        cluster.sweep();
        idle();
        finish(start(clients.subList(0, 3), client -> IntStream.range(0, 3).forEach(_ -> client.retryLate())));
        operator.bringFilesBack();
        finish(start(clients.subList(0, 1), client -> World.NAMES.forEach(client::doSoundWork)));
        if (hasManagedTables()) {
            collectAll();
        }
        return new Result(scheduler.traceHash(), world.coverage);
    }

    /** Outwaits every hold and every grace, after which the collector must have left nothing. */
    private void collectAll() {
        collect();
        scheduler.skip(Duration.ofHours(51));
        world.log.tick();
        // Commands that were held up land now, and get their own day.
        idle();
        operator.takeOver();
        idle();
        collect();
        scheduler.skip(Duration.ofHours(51));
        world.log.tick();
        cluster.atAnyCatalog(collection::checkDryRuns);
        idle();
        collect();
        collection.checkNothingIsLeft();
    }

    private void collect() {
        cluster.atAnyCatalog(catalog -> catalog.sweep(Chore.COLLECTION, _ -> true));
        idle();
    }

    private boolean hasManagedTables() {
        return world.weight(World.Theme.MANAGED) > 0;
    }

    private void setUp(Client client) {
        operator.raiseFormat().join();
        String body = "{\"namespace\":[\"" + World.NAMESPACE + "\"]}";
        cluster.send(Requests.of(Operation.CREATE_NAMESPACE, "", body, Requests.anonymous("set-up")), _ -> {})
                .join();
        World.NAMES.subList(0, 2).forEach(client::create);
    }

    private void burst() {
        world.weather.setFaulty(true);
        double strikeChance = scheduler.pick(List.of(0.0, 0.05, 0.3));
        CompletableFuture<Void> work = start(
                clients,
                client -> IntStream.range(0, ACTIONS_PER_BURST / clients.size()).forEach(_ -> client.act()));
        for (int round = 0; round < 40 && !scheduler.runUntil(work::isDone, scheduler.delay(40)); round++) {
            if (scheduler.chance(strikeChance)) {
                cluster.strike();
            }
            if (scheduler.chance(0.3)) {
                cluster.sweep();
            }
            if (hasManagedTables() && scheduler.chance(0.2)) {
                cluster.atAnyCatalog(collection::checkDryRuns);
            }
            if (hasManagedTables() && scheduler.chance(0.2)) {
                cluster.atAnyCatalog(catalog -> catalog.sweep(Chore.COLLECTION, _ -> true));
            }
            operator.duringWork();
        }
        // Small faults go on for longer, while nodes come back.
        scheduler.runUntil(work::isDone, Duration.ofSeconds(10));
        world.weather.setFaulty(false);
        finish(work);
        idle();
    }

    private CompletableFuture<Void> start(List<Client> some, Consumer<Client> work) {
        return CompletableFuture.allOf(some.stream()
                .map(client -> {
                    CompletableFuture<Void> done = new CompletableFuture<>();
                    world.outside.execute(() -> {
                        work.accept(client);
                        done.complete(null);
                    });
                    return done;
                })
                .toArray(CompletableFuture[]::new));
    }

    private void finish(CompletableFuture<Void> work) {
        if (!scheduler.runUntil(work::isDone, PATIENCE) && world.metADeletion) {
            world.coverage.add("waited for a failed deletion");
            scheduler.skip(FAILED_DELETION);
            world.log.tick();
        }
        Promise.PROGRESS.check(scheduler.runUntil(work::isDone, PATIENCE), "clients are stuck, with no fault left");
    }

    /** Lets every node come back, and every request that nobody waits for any more come to its end. */
    private void idle() {
        scheduler.runUntil(() -> false, PATIENCE);
    }
}
