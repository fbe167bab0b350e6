package io.waybill.harness.protocol;

import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.waybill.cli.Ports;
import io.waybill.harness.operations.Operator;
import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.Seams;
import io.waybill.storage.LocalFileIO;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.auth.TLSConfigurer;

/** Nodes in this process, with TLS, authentication and a warehouse in a local directory. */
final class SecureCluster implements AutoCloseable {
    static final String ADMIN = "admin:0123456789abcdef0123456789abcdef";

    private static final X509Bundle AUTHORITY =
            issue(new CertificateBuilder().subject("CN=authority").setIsCertificateAuthority(true), null);
    private static final X509Bundle NODE =
            issue(new CertificateBuilder().subject("CN=node").addSanIpAddress("127.0.0.1"), AUTHORITY);

    final List<Node> nodes = new ArrayList<>();
    final Path dir;

    private final Ports ports = Ports.claimFree();
    private final HttpClient http =
            HttpClient.newBuilder().sslContext(context()).build();

    /** How a stock client comes to trust the nodes. */
    public static final class Trust implements TLSConfigurer {
        @Override
        public SSLContext sslContext() {
            return context();
        }
    }

    SecureCluster(Path dir, int size, Map<String, String> more) throws Exception {
        this(dir, size, more, Seams.NONE);
    }

    SecureCluster(Path dir, int size, Map<String, String> more, Seams seams) throws Exception {
        this.dir = dir;
        Map<String, String> settings = new HashMap<>(more);
        settings.put(
                "members",
                IntStream.rangeClosed(1, size)
                        .mapToObj(n -> "n%d=127.0.0.1:%d:%d".formatted(n, ports.http(n), ports.raft(n)))
                        .collect(joining(",")));
        settings.put("warehouse", dir.resolve("warehouse").toString());
        settings.put(
                "tls.authority",
                Files.writeString(authority(), AUTHORITY.getCertificatePEM()).toString());
        settings.put(
                "tls.certificate",
                Files.writeString(dir.resolve("node.pem"), NODE.getCertificatePEM())
                        .toString());
        settings.put(
                "tls.key",
                Files.writeString(dir.resolve("node.key"), NODE.getPrivateKeyPEM())
                        .toString());
        settings.put("auth.admin-secret", ADMIN.substring("admin:".length()));
        for (int n = 1; n <= size; n++) {
            settings.put("node.id", "n" + n);
            settings.put("data.dir", dir.resolve("n" + n).toString());
            nodes.add(Node.start(new NodeConfig(settings), seams));
        }
        await().atMost(Duration.ofMinutes(2))
                .until(() -> IntStream.range(0, size)
                        .allMatch(n -> anonymous(n).get("/readyz").status() == 200));
    }

    Path authority() {
        return dir.resolve("ca.pem");
    }

    URI uri(int node) {
        return URI.create("https://127.0.0.1:" + ports.http(node % nodes.size() + 1));
    }

    /**
     * Begins a message with a certificate of the authority that names no member, and returns what it reads next. A node
     * that took the caller would wait for the rest.
     */
    int callRaftPortAsStranger() throws IOException, GeneralSecurityException {
        X509Bundle stranger = issue(new CertificateBuilder().subject("CN=printer"), AUTHORITY);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                stranger.toKeyManagerFactory().getKeyManagers(), new TrustManager[] {AUTHORITY.toTrustManager()}, null);
        try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", ports.raft(1))) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(0);
            return socket.getInputStream().read();
        }
    }

    Rest anonymous(int node) {
        return new Rest(http, uri(node), Map.of());
    }

    Rest withToken(String token, int node) {
        return anonymous(node).with("Authorization", "Bearer " + token);
    }

    Rest.Answer logIn(String credential) {
        return anonymous(0)
                .post(
                        "/v1/oauth/tokens",
                        "grant_type=client_credentials&client_id=" + credential.replace(":", "&client_secret="));
    }

    String token(String credential) {
        return logIn(credential).json().get("access_token").asText();
    }

    /** @param login "credential" or "token" */
    <C extends RESTCatalog> C open(C catalog, String login, String value) {
        return open(catalog, login, value, Map.of());
    }

    <C extends RESTCatalog> C open(C catalog, String login, String value, Map<String, String> more) {
        Map<String, String> properties = new HashMap<>(Map.of(
                "uri",
                uri(0).toString(),
                login,
                value,
                "rest.auth.type",
                "oauth2",
                "oauth2-server-uri",
                uri(0) + "/v1/oauth/tokens",
                "io-impl",
                LocalFileIO.class.getName(),
                "rest.client.tls.configurer-impl",
                Trust.class.getName()));
        properties.putAll(more);
        catalog.initialize("secure", properties);
        return catalog;
    }

    /** Runs the command line as the admin. */
    JsonNode waybill(String... arguments) {
        Stream<String> login = Stream.of("--credential=" + ADMIN, "--ca=" + authority());
        return new Operator(uri(0))
                .json(Stream.concat(Stream.of(arguments), login).toArray());
    }

    @Override
    public void close() {
        nodes.parallelStream().forEach(Node::close);
    }

    private static SSLContext context() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {AUTHORITY.toTrustManager()}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static X509Bundle issue(CertificateBuilder certificate, X509Bundle issuer) {
        try {
            return issuer == null ? certificate.buildSelfSigned() : certificate.buildIssuedBy(issuer);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
