package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Weather.Fault.FAILED_BLOB_CALL;
import static io.waybill.catalog.simulation.Weather.Fault.LOST_REPLY;
import static io.waybill.catalog.simulation.Weather.Fault.SECOND_OWNER;

import io.waybill.catalog.Catalog;
import io.waybill.catalog.Loads;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.Settings;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Keys;
import io.waybill.protocol.Ownership;
import io.waybill.protocol.Problem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.iceberg.catalog.TableIdentifier;

/** Three nodes, each a real catalog, the network to them, and the large faults that strike them. */
final class Cluster {
    private static final List<String> IDS = List.of("n1", "n2", "n3");
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Reply NO_REPLY = Reply.error(Problem.UNAVAILABLE, "No reply came");

    private record Node(Scheduler.Machine machine, SimulatedLedger ledger, Ledger decorated, Catalog catalog) {}

    private final World world;
    private final Scheduler scheduler;
    private final UnaryOperator<Ledger> decorator;
    private final Settings settings;
    private final double blobMillis;
    private final Map<String, Node> nodes = new TreeMap<>();
    private final Map<String, Long> suspectedUntilMillis = new TreeMap<>();

    Cluster(World world, UnaryOperator<Ledger> decorator) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.decorator = decorator;
        long cacheBytes = scheduler.pick(List.of(0L, 30_000L, 1L << 26, 1L << 26));
        settings = new Settings(List.of(World.WAREHOUSE), true, cacheBytes, scheduler.pick(List.of(3, 100, 100)));
        blobMillis = scheduler.pick(List.of(0.1, 2.0, 10.0));
        IDS.forEach(this::start);
    }

    /** Sends a request. The witness sees its reply even if that is lost or comes after the timeout. */
    CompletableFuture<Reply> send(Request request, Consumer<Reply> witness) {
        CompletableFuture<Reply> result = new CompletableFuture<>();
        world.outside.schedule(TIMEOUT, () -> result.complete(NO_REPLY));
        world.outside.schedule(scheduler.delay(0.5), () -> {
            String id = route(request);
            Node node = nodes.get(id);
            Request received = Requests.received(request, Keys.mint(scheduler.millis(), scheduler.random));
            serve(node, received, reply -> {
                scheduler.trace("%s answers %s of %s %s with %d"
                        .formatted(id, request.operation(), request.caller().client(), request.name(), reply.status()));
                witness.accept(reply);
                Reply arriving = world.weather.strikes(LOST_REPLY) ? NO_REPLY : reply;
                world.outside.schedule(scheduler.delay(0.5), () -> result.complete(arriving));
            });
        });
        return result;
    }

    /** As on a real node, most loads are tried on an event loop. Some get a thread, as forwarded ones do. */
    private void serve(Node node, Request request, Consumer<Reply> answer) {
        node.machine.execute(() -> {
            if (!Loads.serves(request) || scheduler.chance(0.2)) {
                answer.accept(node.catalog.handle(request));
                return;
            }
            Executor threads = task -> {
                world.coverage.add("load left its loop");
                node.machine.execute(task);
            };
            Executor loop = task -> {
                world.coverage.add("load tried on a loop");
                node.machine.executeOnLoop(task);
            };
            answer.accept(new Loads(node.decorated, threads, node.catalog::handle)
                    .serve(request, loop)
                    .join());
        });
    }

    /** Kills, freezes or cuts off a node for a while. Its tables move to the others, unless that goes unnoticed. */
    void strike() {
        String id = scheduler.pick(IDS);
        Node node = nodes.get(id);
        Duration time = Duration.ofMillis(scheduler.pick(List.of(20, 300, 4000)));
        String fault = scheduler.pick(List.of("killed", "frozen", "cut off"));
        scheduler.trace(id + " is " + fault + " for " + time);
        world.coverage.add("node " + fault);
        switch (fault) {
            case "killed" -> {
                node.machine.kill();
                start(id);
                nodes.get(id).machine.freeze(time);
            }
            case "frozen" -> node.machine.freeze(time);
            default -> node.ledger.cutOff(time);
        }
        if (scheduler.chance(0.8)) {
            suspectedUntilMillis.put(id, scheduler.millis() + time.toMillis());
        }
    }

    /** Starts a node's background work, for its own tables or for all. */
    void sweep() {
        String id = scheduler.pick(IDS);
        Node node = nodes.get(id);
        boolean all = scheduler.chance(0.5);
        node.machine.execute(
                () -> node.catalog.sweep(table -> all || ownerOf(table).equals(id)));
    }

    /** Runs an operator's command. It gets the node's ledger as the catalog has it, and the simulated one beneath. */
    void atAnyNode(BiConsumer<Ledger, SimulatedLedger> command) {
        Node node = nodes.get(scheduler.pick(IDS));
        node.machine.execute(() -> command.accept(node.decorated, node.ledger));
    }

    void atAnyCatalog(Consumer<Catalog> work) {
        Node node = nodes.get(scheduler.pick(IDS));
        node.machine.execute(() -> work.accept(node.catalog));
    }

    void restart() {
        nodes.values().forEach(node -> node.machine.kill());
        IDS.forEach(this::start);
    }

    private void start(String id) {
        Scheduler.Machine machine = scheduler.new Machine();
        SimulatedLedger ledger = new SimulatedLedger(world, machine);
        Runnable journey = () -> {
            machine.sleep(scheduler.delay(blobMillis / 2));
            if (world.weather.strikes(FAILED_BLOB_CALL)) {
                throw new UncheckedIOException(new IOException("The blob store failed"));
            }
        };
        Ledger decorated = decorator.apply(ledger);
        Catalog catalog = new Catalog(
                decorated,
                world.lake.access(journey),
                settings,
                machine,
                request -> send(request, _ -> {}).join());
        nodes.put(id, new Node(machine, ledger, decorated, catalog));
    }

    private String route(Request request) {
        TableIdentifier table = nodes.get(IDS.getFirst()).catalog.routeOf(request);
        return table == null || world.weather.strikes(SECOND_OWNER) ? scheduler.pick(IDS) : ownerOf(table);
    }

    private String ownerOf(TableIdentifier table) {
        List<String> live = IDS.stream()
                .filter(id -> suspectedUntilMillis.getOrDefault(id, 0L) <= scheduler.millis())
                .toList();
        return Ownership.ownerOf(table, live.isEmpty() ? IDS : live);
    }
}
