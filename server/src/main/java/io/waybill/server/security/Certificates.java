package io.waybill.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.impl.KeyStoreHelper;
import io.waybill.ledger.raft.MutualTls;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's certificate, key and authority, for clients and for other nodes. Its own thread reads the three files each
 * second. They come into use only together, and only once they have made a handshake, so no change to the files can
 * leave the node without a set that worked. Connections that are open keep what they began with.
 */
public final class Certificates implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Certificates.class);
    private static final int MAX_FILE_BYTES = 1 << 20;

    public record PemFiles(Path certificate, Path key, Path authority) {}

    /** Files are compared by content, since neither a time nor an inode shows every way to replace one. */
    private record Contents(String certificate, String key, String authority) {}

    private record Loaded(Contents contents, X509Certificate own, KeyCertOptions forClients, MutualTls forNodes) {}

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("certificates").daemon().factory());
    private final PemFiles files;
    private final String host;
    private volatile Loaded inUse;
    private volatile @Nullable String refusal;

    /** @throws IllegalStateException if the files would not serve a node at that host */
    public Certificates(PemFiles files, String host) {
        this.files = files;
        this.host = host;
        inUse = load(read());
    }

    public KeyCertOptions forClients() {
        return inUse.forClients();
    }

    public MutualTls forNodes() {
        return inUse.forNodes();
    }

    /** Why the files as they now are did not come into use, or null if they did. */
    public @Nullable String refusal() {
        return refusal;
    }

    /** How much of its life the certificate in use has behind it. It expires at 1. */
    public double lifeUsed(Instant now) {
        X509Certificate own = inUse.own();
        Instant start = own.getNotBefore().toInstant();
        return (double) Duration.between(start, now).toSeconds()
                / Duration.between(start, own.getNotAfter().toInstant()).toSeconds();
    }

    /** Starts to watch the files, and hands each new certificate to the server that clients call. */
    public void watch(Consumer<KeyCertOptions> server) {
        var _ = thread.scheduleWithFixedDelay(() -> reload(server), 1, 1, SECONDS);
    }

    @Override
    public void close() {
        thread.close();
    }

    @VisibleForTesting
    void reload(Consumer<KeyCertOptions> server) {
        try {
            Contents contents = read();
            if (!contents.equals(inUse.contents())) {
                // Refused files are tried again each time, because a certificate may only be not yet valid.
                Loaded next = load(contents);
                server.accept(next.forClients());
                inUse = next;
                LOG.info(
                        "Reloaded the TLS files. Certificate {} is valid until {}",
                        next.own().getSerialNumber().toString(16),
                        next.own().getNotAfter().toInstant());
            }
            refusal = null;
        } catch (RuntimeException e) {
            String reason = String.valueOf(e.getMessage());
            if (!reason.equals(refusal)) {
                LOG.warn("The node keeps its earlier TLS files. {}", reason);
            }
            refusal = reason;
        }
    }

    private Contents read() {
        return new Contents(read(files.certificate()), read(files.key()), read(files.authority()));
    }

    private static String read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(MAX_FILE_BYTES);
            if (in.read() >= 0) {
                throw new IllegalStateException(file + " is over 1 MB, which is too much for a PEM file");
            }
            return new String(bytes, ISO_8859_1);
        } catch (IOException e) {
            throw new IllegalStateException("Cannot read " + file + ": " + e, e);
        }
    }

    /** Vert.x parses the files for both ports, because Netty's own parser knows only PKCS#8. */
    private Loaded load(Contents contents) {
        KeyStore pair = orRefuse(
                "%s and %s must hold a certificate and its unencrypted RSA, P-256 or P-384 key, as PEM"
                        .formatted(files.certificate(), files.key()),
                () -> parsePair(contents));
        KeyStore authority = orRefuse(
                files.authority() + " must hold certificates, as PEM",
                () -> KeyStoreHelper.loadCA(Stream.of(Buffer.buffer(contents.authority()))));
        return orRefuse(
                "%s must match %s, be signed by %s, and be valid now for %s as a server and as a client"
                        .formatted(files.certificate(), files.key(), files.authority(), host),
                () -> tryOut(contents, pair, authority));
    }

    /** BoringSSL does not offer P-521 in a handshake, and its own error does not say that the key is at fault. */
    private static KeyStore parsePair(Contents contents) throws Exception {
        KeyStore pair = KeyStoreHelper.loadKeyCert(
                List.of(Buffer.buffer(contents.key())), List.of(Buffer.buffer(contents.certificate())));
        if (certificateOf(pair).getPublicKey() instanceof ECPublicKey key) {
            int bits = key.getParams().getOrder().bitLength();
            checkArgument(bits <= 384, "The key's curve has %s bits", bits);
        }
        return pair;
    }

    private static X509Certificate certificateOf(KeyStore pair) throws GeneralSecurityException {
        return (X509Certificate) pair.getCertificate(pair.aliases().nextElement());
    }

    private Loaded tryOut(Contents contents, KeyStore pair, KeyStore authority)
            throws GeneralSecurityException, IOException {
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(pair, KeyStoreHelper.DUMMY_PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(authority);
        MutualTls forNodes = MutualTls.of(keys, trust);
        forNodes.tryHandshake(host);
        return new Loaded(contents, certificateOf(pair), KeyCertOptions.wrap(keys), forNodes);
    }

    private static <T> T orRefuse(String rule, Callable<T> step) {
        try {
            return step.call();
        } catch (Exception e) {
            throw new IllegalStateException(
                    rule + ": " + Throwables.getRootCause(e).getMessage(), e);
        }
    }
}
