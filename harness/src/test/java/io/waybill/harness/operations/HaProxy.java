package io.waybill.harness.operations;

import static com.google.common.base.Preconditions.checkState;
import static org.awaitility.Awaitility.await;

import io.vertx.core.net.PemKeyCertOptions;
import io.waybill.cli.Ports;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** HAProxy with the configuration that we ship. */
public final class HaProxy implements AutoCloseable {
    private final URI uri;
    private final Process process;

    public HaProxy(int port, List<URI> nodes, Path dir) throws IOException {
        this(port, nodes, dir, Map.of());
    }

    HaProxy(int port, List<URI> nodes, Path dir, Map<String, String> tls) throws IOException {
        this(port, nodes, dir, tls, configFor(nodes, dir));
    }

    /** For more than three nodes, whose names only this server is asked for. */
    HaProxy(int port, List<URI> nodes, Path dir, Map<String, String> settings, NameServer dns) throws IOException {
        this(port, nodes, dir, settings, askingOnly(dns, Path.of(configFor(nodes, dir))));
    }

    HaProxy(int port, List<URI> nodes, Path dir, Map<String, String> tls, String config) throws IOException {
        uri = URI.create(nodes.getFirst().getScheme() + "://" + Ports.HOST + ":" + port);
        ProcessBuilder builder = new ProcessBuilder(Operator.program("haproxy").toString(), "-db", "-f", config)
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("haproxy.log").toFile());
        builder.environment().putAll(tls);
        builder.environment().put("FRONT", uri.getAuthority());
        for (int i = 0; nodes.size() == 3 && i < 3; i++) {
            builder.environment().put("NODE" + (i + 1), nodes.get(i).getAuthority());
        }
        process = builder.start();
        await().ignoreException(ConnectException.class)
                .untilAsserted(() -> new Socket(InetAddress.ofLiteral(Ports.HOST), port).close());
    }

    private static String askingOnly(NameServer dns, Path config) throws IOException {
        String text = Files.readString(config).replace("parse-resolv-conf", "nameserver only " + dns.address());
        return Files.writeString(config, text.replace("libc,", "")).toString();
    }

    static String configFor(List<URI> nodes, Path dir) throws IOException {
        if (nodes.size() == 3) {
            return Operator.CHECKOUT + "/deploy/haproxy.cfg";
        }
        Path config = dir.resolve("haproxy.cfg");
        ProcessBuilder maker = new ProcessBuilder(Operator.CHECKOUT + "/deploy/make-haproxy-config");
        nodes.forEach(node -> maker.command().add(node.getAuthority()));
        checkState(maker.redirectOutput(config.toFile()).start().onExit().join().exitValue() == 0);
        return config.toString();
    }

    public URI uri() {
        return uri;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    /** Also leaves their authority in the folder, as {@code ca.pem}. */
    static PemKeyCertOptions certificateForNodes(Path dir) throws Exception {
        new Shell(dir, Map.of())
                .run(Operator.CHECKOUT.resolve("deploy/make-certificates"), Ports.HOST)
                .output();
        return new PemKeyCertOptions()
                .setCertPath(dir + "/" + Ports.HOST + ".pem")
                .setKeyPath(dir + "/" + Ports.HOST + ".key");
    }
}
