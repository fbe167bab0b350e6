package io.waybill.cli;

import io.waybill.ledger.raft.archive.RestoreRequest;
import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.RestoreReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The blob service and catalog nodes as processes on loopback. Unless detached, they die with this process.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.in(dir).config("check-data-files", "false").start()) {
 *     catalog.initialize("local", cluster.clientProperties());
 *     cluster.leader().kill();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
    private final ClusterPlan plan;
    private final LocalService blob;
    private final JavaProcess upkeep;
    private final List<LocalService> nodes = new CopyOnWriteArrayList<>();

    LocalCluster(ClusterPlan plan) {
        this.plan = plan;
        this.blob = plan.blob();
        this.upkeep = plan.upkeep();
        for (int number = 1; number <= plan.nodeCount(); number++) {
            nodes.add(plan.node(number));
        }
    }

    /** Plans a cluster in a directory: three nodes on free ports, or whatever the directory already holds. */
    public static ClusterPlan in(Path dir) {
        return new ClusterPlan(dir);
    }

    /** Starts whichever processes are not running, and waits until all are ready. Removed members stop again. */
    public LocalCluster start() {
        services().forEach(LocalService::requirePorts);
        services().forEach(LocalService::start);
        save();
        blob.awaitReady();
        for (LocalService node : nodes) {
            if (nodes.indexOf(node) >= plan.voterCount() && !Files.exists(admission(node))) {
                admit(node);
            } else if (!node.awaitReadyUnless(() -> wasRemoved(node))) {
                node.stop();
            }
        }
        return this;
    }

    /** Restores the first node from the archive, starts all, and takes the warehouse over. The nodes' data must be gone. */
    public RestoreReport restore(Consumer<String> progress) {
        for (LocalService node : nodes) {
            if (node.isRunning() || Files.exists(node.data().resolve("identity"))) {
                throw new Failure(
                        "A restore needs every node stopped and its directory gone, but %s runs or has data in %s."
                                .formatted(node.id(), node.data()));
            }
        }
        setAsideLeftovers(nodes.getFirst().data());
        blob.start();
        save();
        blob.awaitReady();
        NodeConfig first = NodeConfig.load(Path.of(nodes.getFirst().data() + ".properties"), System.getenv());
        RestoreReport report;
        try {
            // No node runs, so there is no need to watch the old cluster's marks.
            report = Node.restore(
                    first, new RestoreRequest(null, null, RestoreRequest.Fencing.EVEN_IF_RUNNING, progress));
        } catch (IllegalArgumentException | IllegalStateException | UncheckedIOException e) {
            throw new Failure("Cannot restore the cluster in " + dir() + ": " + e.getMessage(), e);
        }
        nodes.forEach(node -> LocalService.delete(admission(node)));
        start();
        admin().post("/v1/admin/takeover", Map.of());
        return report;
    }

    /** Starts one more node, which does not vote, and waits until it is ready. */
    public LocalService addNode() {
        LocalService node = startOutsider();
        admit(node);
        return node;
    }

    /** Adds a node in another's zone, so that it can take that one's vote without crowding the voters. */
    public synchronized LocalService addNodeBeside(LocalService neighbour) {
        plan.chooseZone(nodes.size() + 1, zoneOf(neighbour));
        return addNode();
    }

    /** Starts one more node, and returns once it is waiting for someone to make it a member. */
    public synchronized LocalService startOutsider() {
        LocalService node = plan.node(nodes.size() + 1);
        nodes.add(node);
        node.start();
        save();
        node.awaitListening();
        return node;
    }

    /** Every node, running or not, from n1 on. */
    public List<LocalService> nodes() {
        return List.copyOf(nodes);
    }

    /** The nodes that voted at first. */
    public List<LocalService> founders() {
        return nodes().subList(0, plan.voterCount());
    }

    public LocalService node(String id) {
        return find(id).orElseThrow(() -> new IllegalArgumentException("No node " + id));
    }

    /** Empty in a cluster without zones. */
    public String zoneOf(LocalService node) {
        return plan.zone(nodes.indexOf(node) + 1);
    }

    /** A node and all others of its zone. Without zones, each node stands alone. */
    public List<LocalService> zoneAround(LocalService node) {
        String zone = zoneOf(node);
        return zone.isEmpty()
                ? List.of(node)
                : nodes.stream().filter(other -> zoneOf(other).equals(zone)).toList();
    }

    public LocalService blob() {
        return blob;
    }

    /** {@code waybill upkeep} for this cluster. It stops with the others, but starts only when it is told to. */
    public JavaProcess upkeep() {
        return upkeep;
    }

    /** Waits for a node that says it is the leader. */
    public LocalService leader() {
        return Await.value(Duration.ofMinutes(1), this::findLeader)
                .orElseThrow(() -> new Failure("The cluster in " + dir() + " has no leader."));
    }

    /** A patient client of the first node that runs, which has logged in if the cluster needs that. */
    public NodeClient admin() {
        return asAdmin(new NodeClient(uris(), Duration.ofMinutes(3)));
    }

    private NodeClient asAdmin(NodeClient client) {
        return plan.adminSecret().isEmpty() ? client : client.withToken(client.logIn("admin:" + plan.adminSecret()));
    }

    public List<URI> uris() {
        return nodes.stream().map(LocalService::uri).toList();
    }

    /** What an Iceberg client needs: the first node's URI, and how to reach the blob service. */
    public Map<String, String> clientProperties() {
        return plan.clientProperties();
    }

    /** The FileIO properties that reach the blob service. */
    public Map<String, String> storageProperties() {
        return plan.storageProperties();
    }

    public String warehouse() {
        return plan.warehouse();
    }

    public Path dir() {
        return plan.dir();
    }

    /** A node as {@code waybill member add} takes it: {@code id=host:httpPort:raftPort}. */
    public String member(LocalService node) {
        return plan.member(nodes.indexOf(node) + 1);
    }

    public Ports ports() {
        return plan.ports();
    }

    /** A planned stop of every process. The data stays. */
    public void stop() {
        upkeep.kill();
        nodes.parallelStream().forEach(LocalService::stop);
        blob.stop();
    }

    /** Kills every process. The data stays. */
    @Override
    public void close() {
        upkeep.kill();
        services().forEach(LocalService::kill);
    }

    /** Kills every process and deletes the cluster's directory. */
    public void destroy() {
        close();
        LocalService.delete(dir());
    }

    /** A node that has waited with an empty disk leaves a log and a store. They are kept, in case only its identity was lost. */
    private static void setAsideLeftovers(Path data) {
        List<Path> parts = Stream.of("raft", "store")
                .map(data::resolve)
                .filter(Files::exists)
                .toList();
        if (parts.isEmpty()) {
            return;
        }
        try {
            Path aside = Files.createTempDirectory(data, "before-restore-");
            for (Path part : parts) {
                Files.move(part, aside.resolve(part.getFileName()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A node that is not among the founders waits until it is made a member. */
    private void admit(LocalService node) {
        NodeClient leader = asAdmin(new NodeClient(List.of(leader().uri()), Duration.ofMinutes(3)));
        if (!leader.get("/v1/nodes").findValuesAsText("id").contains(node.id())) {
            leader.post("/v1/admin/members", Map.of("member", member(node)));
        }
        try {
            Files.write(admission(node), new byte[0]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        node.awaitReady();
    }

    /** Tells a node that was removed from one that has yet to be added. */
    private static Path admission(LocalService node) {
        return node.data().resolveSibling(node.id() + ".admitted");
    }

    private boolean wasRemoved(LocalService node) {
        return findLeader()
                .flatMap(leader -> leader.ask("/v1/nodes", this::asAdmin))
                .filter(view -> !view.findValuesAsText("id").contains(node.id()))
                .isPresent();
    }

    private void save() {
        ClusterFile.of(this, plan.voterCount(), plan.zoneCount()).write(dir());
    }

    private List<LocalService> services() {
        List<LocalService> all = new ArrayList<>(nodes);
        all.addFirst(blob);
        return all;
    }

    private Optional<LocalService> find(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findAny();
    }

    private Optional<LocalService> findLeader() {
        return nodes.stream()
                .filter(node -> node.ask("/v1/nodes", this::asAdmin)
                        .filter(view -> view.path("leader").asText().equals(node.id()))
                        .isPresent())
                .findAny();
    }
}
