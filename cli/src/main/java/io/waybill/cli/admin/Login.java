package io.waybill.cli.admin;

import io.waybill.cli.Failure;
import io.waybill.cli.NodeClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import picocli.CommandLine.Option;

/** The options for a cluster with TLS and authentication. Variables keep secrets out of the process list. */
final class Login {
    @Option(
            names = "--credential",
            paramLabel = "NAME:SECRET",
            description = "Who to act as. Default: WAYBILL_CREDENTIAL.")
    private String credential = System.getenv().getOrDefault("WAYBILL_CREDENTIAL", "");

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            description = "A bearer token to use instead. Default: WAYBILL_TOKEN.")
    private String token = System.getenv().getOrDefault("WAYBILL_TOKEN", "");

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "The authority that signed the nodes' certificates, as PEM. Default: WAYBILL_CA.")
    private String authority = System.getenv().getOrDefault("WAYBILL_CA", "");

    NodeClient apply(NodeClient plain) {
        NodeClient client = authority.isEmpty() ? plain : plain.trusting(trust());
        return client.withToken(
                token.isBlank() && !credential.isBlank() ? client.logIn(credential.strip()) : token.strip());
    }

    private SSLContext trust() {
        try (InputStream pem = Files.newInputStream(Path.of(authority))) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority" + store.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new Failure("Cannot read certificates from " + authority + ": " + e, e);
        }
    }
}
