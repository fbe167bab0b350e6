package io.waybill.harness.operations;

import static org.awaitility.Awaitility.await;

import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.NodeClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** HAProxy with the configuration that we ship. */
public final class HaProxy implements AutoCloseable {
    private final URI uri;
    private final Process process;

    HaProxy(LocalCluster cluster) throws IOException {
        this(cluster.ports().spare(0), cluster.uris(), cluster.dir());
    }

    public HaProxy(int port, List<URI> nodes, Path dir) throws IOException {
        uri = URI.create("http://127.0.0.1:" + port);
        ProcessBuilder builder = new ProcessBuilder(
                        Operator.program("haproxy").toString(), "-db", "-f", Operator.CHECKOUT + "/deploy/haproxy.cfg")
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("haproxy.log").toFile());
        builder.environment().put("FRONT", uri.getAuthority());
        for (int i = 0; i < 3; i++) {
            builder.environment().put("NODE" + (i + 1), nodes.get(i).getAuthority());
        }
        process = builder.start();
        await().ignoreException(Failure.class)
                .until(() -> new NodeClient(List.of(uri), Duration.ofSeconds(5)).get("/livez") != null);
    }

    public URI uri() {
        return uri;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
