package io.waybill.cli;

import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import io.waybill.blob.BlobMain;
import io.waybill.blob.BlobService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a {@link LocalCluster} is made of, and the config and command line of each of its processes. */
public final class ClusterPlan {
    private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

    private final Path dir;
    private final @Nullable ClusterFile existing;
    private final Map<String, String> config = new TreeMap<>(Map.of("warehouse", "s3://warehouse"));
    private final List<String> jvmOptions = new ArrayList<>();
    private final List<String> blobOptions = new ArrayList<>(List.of("-Xmx1280m"));
    private final Map<Integer, String> chosenZones = new ConcurrentHashMap<>();
    private Class<?> nodeMain = Main.class;
    private List<String> nodeArguments = List.of("serve", "--config");
    private @Nullable Ports ports;
    private int nodes = 3;
    private int voters;
    private int zones;
    private boolean tethered = true;
    private boolean sealed;

    ClusterPlan(Path dir) {
        try {
            this.dir = Files.isDirectory(dir)
                    ? dir.toRealPath()
                    : Files.createDirectories(dir).toRealPath();
        } catch (IOException e) {
            throw new Failure("Cannot use " + dir + " as the cluster's directory: " + e, e);
        }
        existing = ClusterFile.read(this.dir).orElse(null);
        if (existing != null) {
            ports = new Ports(existing.port());
            nodes = existing.nodes().size();
            voters = existing.voters();
            zones = existing.zones();
        }
    }

    /** How many nodes. Unless {@link #voters} says otherwise, five all vote, and of other numbers the first three. */
    public ClusterPlan nodes(int count) {
        if (count < 1 || count > Ports.MAX_NODES) {
            throw new Failure.Usage("A local cluster has 1 to " + Ports.MAX_NODES + " nodes, not " + count + ".");
        }
        nodes = existing == null ? count : Math.max(count, existing.nodes().size());
        return this;
    }

    public ClusterPlan voters(int count) {
        voters = count;
        return this;
    }

    /** Deals the nodes over zones z1, z2 and so on in turn, which spreads the voters too. With 0 they have none. */
    public ClusterPlan zones(int count) {
        if (count < 0 || count > Ports.MAX_NODES) {
            throw new Failure.Usage("A local cluster has 0 to " + Ports.MAX_NODES + " zones, not " + count + ".");
        }
        zones = count;
        return this;
    }

    /** The first of a hundred ports, and the first node's. */
    public ClusterPlan port(int first) {
        if (existing != null && existing.port() != first) {
            throw new Failure.Usage("The cluster in " + dir + " was made with --port " + existing.port()
                    + ". Use that port, or another --dir.");
        }
        ports = new Ports(first);
        return this;
    }

    /** Adds a line to every node's config file, or replaces one. */
    public ClusterPlan config(String key, String value) {
        config.put(key, value);
        return this;
    }

    /** Options for the nodes' JVMs, which override the standard ones. */
    public ClusterPlan jvmOptions(String... options) {
        jvmOptions.addAll(List.of(options));
        return this;
    }

    /** Runs nodes as {@code main(arguments..., configFile)} instead of {@code waybill serve}. */
    public ClusterPlan nodeMain(Class<?> main, String... arguments) {
        nodeMain = main;
        nodeArguments = List.of(arguments);
        return this;
    }

    /** For a light load that is soon over: small heaps, and no CPU spent on optimising code. */
    public ClusterPlan brief() {
        blobOptions.add(QUICK_COMPILER);
        return jvmOptions("-Xmx512m", QUICK_COMPILER);
    }

    /** Lets the processes outlive this one. */
    public ClusterPlan detached() {
        tethered = false;
        return this;
    }

    /** Has the nodes ignore the settings in the environment. */
    ClusterPlan sealed() {
        sealed = true;
        return this;
    }

    /** Writes the config files and starts nothing, so that data can be put in place first. */
    public LocalCluster build() {
        return new LocalCluster(this);
    }

    /** Starts the cluster, and waits until it is ready. */
    public LocalCluster start() {
        LocalCluster cluster = build();
        try {
            return cluster.start();
        } catch (RuntimeException e) {
            if (tethered && existing == null) {
                cluster.close();
            }
            throw e;
        }
    }

    LocalService blob() {
        Path data = dir.resolve("blob");
        int port = ports().blob();
        List<String> arguments = List.of("--dir", data.toString(), "--port", Integer.toString(port));
        JavaProcess process = JavaProcess.of(data, tethered, blobOptions, BlobMain.class, arguments);
        return new LocalService(data, List.of(port), "/_control", process);
    }

    LocalService node(int number) {
        Path data = dir.resolve("n" + number);
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + heapMegabytes() + "m",
                "-Djdk.virtualThreadScheduler.parallelism=" + coresEach(),
                "-XX:ParallelGCThreads=" + coresEach() * 3 / 2));
        options.addAll(jvmOptions);
        List<String> arguments = new ArrayList<>(nodeArguments);
        arguments.add(writeConfig(number, data).toString());
        JavaProcess process =
                JavaProcess.of(data, tethered, options, nodeMain, arguments).sealed(sealed);
        return new LocalService(data, List.of(ports().http(number), ports().raft(number)), "/readyz", process);
    }

    /** It takes little memory until a table asks for it. */
    JavaProcess upkeep() {
        String uris = IntStream.rangeClosed(1, voterCount())
                .mapToObj(number -> "http://" + Ports.HOST + ":" + ports().http(number))
                .collect(joining(","));
        List<String> options = List.of(
                "-Xms32m",
                "-Xmx" + Math.min(heapMegabytes(), 4096) + "m",
                "-XX:ParallelGCThreads=" + coresEach(),
                "-XX:CICompilerCount=" + coresEach());
        List<String> arguments = new ArrayList<>(List.of("upkeep", "--uri", uris));
        if (!adminSecret().isEmpty()) {
            arguments.addAll(List.of("--credential", "admin:" + adminSecret()));
        }
        return JavaProcess.of(dir.resolve("upkeep"), tethered, options, Main.class, arguments);
    }

    Path dir() {
        return dir;
    }

    Ports ports() {
        if (ports == null) {
            ports = Ports.claimFree();
        }
        return ports;
    }

    int nodeCount() {
        return nodes;
    }

    int voterCount() {
        return voters > 0 ? voters : usualVoters(nodes);
    }

    public static int usualVoters(int nodes) {
        return nodes == 5 ? 5 : Math.min(nodes, 3);
    }

    int zoneCount() {
        return zones;
    }

    String zone(int number) {
        return chosenZones.getOrDefault(number, zones == 0 ? "" : "z" + ((number - 1) % zones + 1));
    }

    void chooseZone(int number, String zone) {
        chosenZones.put(number, zone);
    }

    String member(int number) {
        return "n" + number + "=" + address(number);
    }

    String warehouse() {
        return config.getOrDefault("warehouse", "");
    }

    String adminSecret() {
        return config.getOrDefault("auth.admin-secret", "");
    }

    Map<String, String> storageProperties() {
        return BlobService.clientProperties(URI.create("http://" + Ports.HOST + ":" + ports().blob()));
    }

    Map<String, String> clientProperties() {
        Map<String, String> properties = new TreeMap<>(storageProperties());
        properties.put("uri", "http://" + Ports.HOST + ":" + ports().http(1));
        return properties;
    }

    private Path writeConfig(int number, Path data) {
        Properties properties = new Properties();
        properties.put("node.id", "n" + number);
        properties.put("data.dir", data.toString());
        properties.put(
                "members",
                IntStream.rangeClosed(1, voterCount()).mapToObj(this::member).collect(joining(",")));
        if (number > voterCount()) {
            properties.put("node.address", address(number));
        }
        if (zones > 0) {
            properties.put("node.zone", zone(number));
        }
        storageProperties().forEach((key, value) -> {
            properties.put("storage." + key, value);
            properties.put("client." + key, value);
        });
        // The bundled blob service's keys protect nothing.
        if (config.keySet().stream().noneMatch(key -> key.startsWith("client."))) {
            properties.put("auth.share-client-secrets", "true");
        }
        properties.put("http.threads", Integer.toString(coresEach()));
        properties.putAll(config);
        Path file = Path.of(data + ".properties");
        try (Writer out = Files.newBufferedWriter(file)) {
            properties.store(out, "Written each time the local cluster starts.");
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String address(int number) {
        return Ports.HOST + ":" + ports().http(number) + ":" + ports().raft(number);
    }

    /** Threads beyond a node's share of the machine add nothing but wake-ups. Half is left to everything else. */
    private int coresEach() {
        return Math.max(3, Runtime.getRuntime().availableProcessors() / (2 * nodes + 2));
    }

    /** The nodes share a third of the machine. RocksDB, the page cache and the clients need the rest. */
    private long heapMegabytes() {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((memory >> 20) / 3 / nodes, 512, 8192);
    }
}
