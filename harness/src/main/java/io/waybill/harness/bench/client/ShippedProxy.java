package io.waybill.harness.bench.client;

import com.google.common.io.Resources;
import io.waybill.cli.Await;
import io.waybill.cli.Ports;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** HAProxy with deploy/haproxy.cfg, on loopback. It ends with this process, however that ends. */
final class ShippedProxy implements Closeable {
    private static final String TETHERED =
            "PATH=$PATH:/usr/sbin; exec 3<&0; { read -r _ <&3; kill $$; } & exec haproxy -db -f \"$0\"";

    private final Process process;
    private final URI uri;

    /** @throws IOException if it cannot run here */
    ShippedProxy(List<URI> nodes) throws IOException {
        if (!nodes.stream().allMatch(node -> "http".equals(node.getScheme())) && System.getenv("AUTHORITY") == null) {
            throw new IOException("the nodes need TLS, and AUTHORITY does not name their certificate authority");
        }
        int port = Ports.claimFree().spare(0);
        uri = URI.create("http://" + Ports.HOST + ":" + port);
        Path config = Files.createTempFile("haproxy", ".cfg");
        try {
            Files.write(config, Resources.toByteArray(Resources.getResource(ShippedProxy.class, "haproxy.cfg")));
            ProcessBuilder builder = new ProcessBuilder("sh", "-c", TETHERED, config.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD);
            builder.environment().put("FRONT", uri.getAuthority());
            IntStream.range(0, 3)
                    .forEach(n -> builder.environment()
                            .put("NODE" + (n + 1), nodes.get(n % nodes.size()).getAuthority()));
            process = builder.start();
            if (!Await.until(Duration.ofMinutes(1), () -> !process.isAlive() || listens(port)) || !process.isAlive()) {
                close();
                throw new IOException("haproxy is not installed, or does not start");
            }
        } finally {
            Files.delete(config);
        }
    }

    URI uri() {
        return uri;
    }

    @Override
    public void close() throws IOException {
        process.getOutputStream().close();
    }

    private static boolean listens(int port) {
        try (var _ = new Socket(InetAddress.ofLiteral(Ports.HOST), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
