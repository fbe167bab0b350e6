package io.waybill.engines;

import static java.util.stream.Collectors.joining;

import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.NodeClient;
import io.waybill.protocol.Ownership;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.TableIdentifier;

/** Three nodes and their storage. The processes end with the tests' JVM at the latest. */
record Site(LocalCluster cluster, Map<String, String> storage, URI stockUri) {
    private static final Map<Backend, Site> SHARED = new EnumMap<>(Backend.class);

    enum Backend {
        BLOB_SERVICE,
        MINIO
    }

    /** For tests that harm no node. */
    static synchronized Site shared(Backend backend) throws IOException {
        if (!SHARED.containsKey(backend)) {
            SHARED.put(backend, start(backend));
        }
        return SHARED.get(backend);
    }

    static Site start(Backend backend) throws IOException {
        return start(backend, ClusterPlan::brief);
    }

    static Site start(Backend backend, UnaryOperator<ClusterPlan> adjust) throws IOException {
        ClusterPlan plan =
                adjust.apply(LocalCluster.in(Checkout.workDirectory("cluster"))).jvmOptions("-Xmx1g");
        Map<String, String> minio = backend == Backend.MINIO
                ? Minio.start(Checkout.workDirectory("minio")).clientProperties()
                : Map.of();
        minio.forEach((key, value) -> plan.config("storage." + key, value).config("client." + key, value));
        LocalCluster cluster = plan.config("warehouse", Minio.WAREHOUSE).start();
        return new Site(
                cluster,
                minio.isEmpty() ? cluster.storageProperties() : minio,
                cluster.uris().getFirst());
    }

    Site withStockClientsAt(URI address) {
        return new Site(cluster, storage, address);
    }

    /** Makes one node both, and freezes it first so that it dies with commits in flight. */
    LocalService killLeaderAndOwnerOf(TableIdentifier table) {
        List<String> ids = cluster.nodes().stream().map(LocalService::id).toList();
        String owner = Ownership.ownerOf(table, ids);
        new NodeClient(cluster.uris(), Duration.ofMinutes(1)).post("/v1/admin/leader", Map.of("id", owner));
        LocalService leader = cluster.leader();
        leader.pause();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
        leader.kill();
        return leader;
    }

    /** The manual's snippet for an engine and client, pointed at this site. */
    String snippet(String engine, Client client) throws IOException {
        String label = engine + " " + client.name().toLowerCase(Locale.ROOT);
        Matcher block = Pattern.compile("<!-- " + label + " -->\\s*```\\w+\\s(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Checkout.file("docs/operating/engines.md")));
        if (!block.find()) {
            throw new IllegalStateException("docs/operating/engines.md has no snippet labelled " + label);
        }
        return block.group(1)
                .replace(
                        "http://localhost:8181,http://localhost:8182,http://localhost:8183",
                        cluster.uris().stream().map(URI::toString).collect(joining(",")))
                .replace("http://localhost:8181", stockUri.toString())
                .replace("http://localhost:8280", storage.get("s3.endpoint"))
                .replace("-key=local", "-key=" + storage.get("s3.access-key-id"));
    }
}
