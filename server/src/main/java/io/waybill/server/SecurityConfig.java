package io.waybill.server;

import com.google.common.net.HostAndPort;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.Member;
import io.waybill.server.security.AccessControl;
import io.waybill.server.security.AuditLog;
import io.waybill.server.security.Certificates;
import io.waybill.server.security.Oidc;
import io.waybill.server.security.OpenAccess;
import io.waybill.server.security.TokenAccess;
import java.net.InetAddress;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settings for TLS and authentication, checked as a whole before the node opens anything. */
final class SecurityConfig {
    private static final int MIN_SECRET_LENGTH = 32;
    /** How the secrets of Iceberg's and PyIceberg's storage clients are named. */
    private static final Pattern SECRET_PROPERTY = Pattern.compile(
            "(?i)secret|password|connection.string|sas.token|authorization|sse\\.key|(token|credential|credentials?.(key|json)|(account|encryption|decryption|private|api).key)$");

    private final NodeConfig config;
    private final Certificates.@Nullable PemFiles tls;
    private final @Nullable Oidc oidc;
    private final Duration tokenLifetime;

    SecurityConfig(NodeConfig config) {
        this.config = config;
        tls = isAnySet(Option.TLS_CERTIFICATE, Option.TLS_KEY, Option.TLS_AUTHORITY)
                ? new Certificates.PemFiles(
                        file(Option.TLS_CERTIFICATE), file(Option.TLS_KEY), file(Option.TLS_AUTHORITY))
                : null;
        oidc = isAnySet(Option.OIDC_ISSUER, Option.OIDC_AUDIENCE, Option.OIDC_KEYS) ? oidc() : null;
        tokenLifetime = config.duration(Option.TOKEN_LIFETIME);
        if (authenticates() && required(Option.ADMIN_SECRET).length() < MIN_SECRET_LENGTH) {
            throw new ConfigException("The setting 'auth.admin-secret' must be %d or more random characters"
                    .formatted(MIN_SECRET_LENGTH));
        }
        if (config.list(Option.SECRETS_KEYS).stream().anyMatch(key -> key.length() < MIN_SECRET_LENGTH)) {
            throw new ConfigException(
                    "Each of the 'secrets.keys' must be %d or more random characters".formatted(MIN_SECRET_LENGTH));
        }
        if (authenticates() && config.flag(Option.AUTH_OFF)) {
            throw new ConfigException("The setting 'auth.off' contradicts the other 'auth.*' settings");
        }
        if (authenticates() && !config.flag(Option.SHARE_SECRETS)) {
            config.client().forEach(SecurityConfig::requireNoSecret);
        }
        if (!config.flag(Option.INSECURE)) {
            requireProtected(config.bind());
            requireProtected(config.self().host());
        }
    }

    /** Whether the whole cluster is on this machine, and shows all that it holds to anyone there. */
    static boolean isLocalAndOpen(NodeConfig config) {
        return config.text(Option.ADMIN_SECRET).isEmpty()
                && config.text(Option.OIDC_ISSUER).isEmpty()
                && isLoopback(config.self().host());
    }

    boolean authenticates() {
        return oidc != null || isAnySet(Option.ADMIN_SECRET);
    }

    /** Null without TLS. */
    @Nullable
    Certificates loadCertificates() {
        return tls == null ? null : new Certificates(tls, config.self().host());
    }

    /** @throws ConfigException if this node's rows show that it lacks the cluster's secret */
    AccessControl accessControl(Ledger ledger, MarkStore notices, BooleanSupplier hasLeader, Consumer<String> halt) {
        if (authenticates()) {
            return new TokenAccess(ledger, notices, hasLeader, config.text(Option.ADMIN_SECRET), tokenLifetime, oidc);
        }
        List<String> hosts = new ArrayList<>(config.list(Option.ALLOWED_HOSTS));
        hosts.add(config.self().host());
        OpenAccess open = new OpenAccess(ledger, hosts, config.flag(Option.AUTH_OFF), halt);
        if (open.isShut()) {
            throw new ConfigException(OpenAccess.LACKS_SECRET);
        }
        return open;
    }

    @Nullable
    AuditLog auditLog(InstantSource clock) {
        if (!authenticates() && !isAnySet(Option.AUDIT_DIR)) {
            return null;
        }
        Path directory = isAnySet(Option.AUDIT_DIR)
                ? Path.of(config.text(Option.AUDIT_DIR))
                : config.dataDirectory().resolve("audit");
        return new AuditLog(directory, config.bytes(Option.AUDIT_SIZE), clock);
    }

    URI uriOf(Member member) {
        return URI.create(
                (tls == null ? "http://" : "https://") + HostAndPort.fromParts(member.host(), member.httpPort()));
    }

    HttpServerOptions serverOptions(@Nullable Certificates certificates) {
        HttpServerOptions options = new HttpServerOptions()
                .setHost(config.bind())
                .setPort(config.self().httpPort());
        // The JDK's handshakes are so dear that clients reconnecting after a stall keep a node down.
        return certificates == null
                ? options
                : options.setSsl(true)
                        .setSslEngineOptions(new OpenSSLEngineOptions())
                        .setKeyCertOptions(certificates.forClients());
    }

    static boolean isSecret(String clientProperty) {
        return SECRET_PROPERTY.matcher(clientProperty).find();
    }

    private static void requireNoSecret(String property, String value) {
        if (!value.isEmpty() && isSecret(property)) {
            throw new ConfigException(
                    "The setting 'client.%s' would hand a secret to every principal, whatever its grants."
                                    .formatted(property)
                            + " Give each client its own, or set auth.share-client-secrets=true");
        }
    }

    private void requireProtected(String host) {
        if (!(authenticates() && tls != null) && !isLoopback(host)) {
            throw new ConfigException(
                    host + " is beyond loopback, so the node needs 'auth.admin-secret' and the 'tls.*' settings."
                            + " To run without them, open to all who can reach it, set insecure=true");
        }
    }

    private Oidc oidc() {
        URL keys = url(Option.OIDC_KEYS);
        if (!keys.getProtocol().equals("https") && !isLoopback(keys.getHost())) {
            throw new ConfigException("The setting 'auth.oidc.jwks-uri' must use https");
        }
        return new Oidc(
                required(Option.OIDC_ISSUER),
                required(Option.OIDC_AUDIENCE),
                config.text(Option.OIDC_CLAIM),
                config.text(Option.OIDC_GROUPS),
                keys,
                System::nanoTime);
    }

    private URL url(Option option) {
        String text = required(option);
        try {
            return URI.create(text).toURL();
        } catch (MalformedURLException | IllegalArgumentException e) {
            throw new ConfigException("The setting '%s' must be a URL, not '%s'".formatted(option.key, text));
        }
    }

    private Path file(Option option) {
        Path file = Path.of(required(option)).toAbsolutePath();
        if (!Files.isReadable(file)) {
            throw new ConfigException(
                    "The setting '%s' does not name a file that the node can read".formatted(option.key));
        }
        return file;
    }

    private String required(Option option) {
        if (!isAnySet(option)) {
            throw new ConfigException("The setting '%s' is required with the others of its kind".formatted(option.key));
        }
        return config.text(option);
    }

    private boolean isAnySet(Option... options) {
        return Stream.of(options).anyMatch(option -> !config.text(option).isEmpty());
    }

    private static boolean isLoopback(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException e) {
            throw new ConfigException("The host '%s' is unknown".formatted(host));
        }
    }
}
