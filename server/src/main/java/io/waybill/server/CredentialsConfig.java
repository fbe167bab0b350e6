package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.credentials.KeyExchange;
import io.waybill.server.credentials.Mechanism;
import io.waybill.server.credentials.NamespaceSetting;
import io.waybill.server.credentials.Signing;
import io.waybill.server.credentials.Terms;
import io.waybill.server.credentials.Vending;
import io.waybill.storage.s3.EngineSigner;
import io.waybill.storage.s3.LeanS3FileIO;
import io.waybill.storage.s3.Sts;
import io.waybill.tables.memory.SharedCaches;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code credentials.*} settings, checked as a whole before the node opens anything. */
final class CredentialsConfig {
    static final String OF_NAMESPACE = "credentials.namespace.";

    private static final Pattern NAMESPACE_KEY = Pattern.compile("((?:(?:[^.%]|%\\p{XDigit}{2})+\\.)+)(role|kms-key)");
    private static final Pattern ARN = Pattern.compile("arn:[\\w-]+:\\w+:[^\\s*?$]+");

    // These are the limits of AssumeRole.
    private static final Duration MIN_LIFETIME = Duration.ofMinutes(15);
    private static final Duration MAX_LIFETIME = Duration.ofHours(12);

    private final NodeConfig config;
    private final String mode;
    private final Terms terms;
    private final @Nullable String stsEndpoint;

    CredentialsConfig(NodeConfig config, boolean authenticates) {
        this(WarehouseId.FIRST, config, authenticates);
    }

    CredentialsConfig(WarehouseId warehouse, NodeConfig config, boolean authenticates) {
        this.config = config;
        mode = config.text(Option.CREDENTIALS_MODE);
        terms = new Terms(
                warehouse,
                config.duration(Option.CREDENTIALS_LIFETIME),
                byNamespace(Option.CREDENTIALS_ROLE),
                byNamespace(Option.CREDENTIALS_KMS_KEY),
                config.storage().get("s3.sse.key"),
                config.buckets());
        stsEndpoint = config.text(Option.STS_ENDPOINT).isEmpty()
                ? config.storage().get("s3.endpoint")
                : config.text(Option.STS_ENDPOINT);
        require(
                mode.matches("off|sts|signing"),
                "The setting 'credentials.mode' must be off, sts or signing, not '" + mode + "'");
        if (mode.equals("off")) {
            return;
        }
        require(authenticates, "The setting 'credentials.mode' needs 'auth.admin-secret', since access follows grants");
        require(
                config.catalog().warehouses().stream().allMatch(LeanS3FileIO::handles),
                "The setting 'credentials.mode' needs warehouses in S3");
        require(
                terms.lifetime().compareTo(MIN_LIFETIME) >= 0
                        && terms.lifetime().compareTo(MAX_LIFETIME) <= 0,
                "The setting 'credentials.lifetime' must be from 15m to 12h");
        require(
                mode.equals("signing")
                        || stsEndpoint != null
                        || !config.text(Option.CREDENTIALS_ROLE).isEmpty(),
                "Amazon's STS needs the setting 'credentials.role'");
        require(
                mode.equals("sts") || terms.roles().values().isEmpty(),
                "Requests are signed as the nodes' own identity, so a role needs credentials.mode=sts");
        if (terms.nodesKey() != null) {
            requireArn("storage.s3.sse.key", terms.nodesKey());
        }
    }

    /** Null if engines bring their own keys. */
    @Nullable
    Mechanism mechanism(
            Consumer<String> deleteFile, URI self, SharedCaches caches, KeyExchange exchange, InstantSource clock) {
        Supplier<Signing> signing = () -> new Signing(
                new EngineSigner(config.storage(), config.client().get("s3.endpoint")),
                deleteFile,
                terms,
                self,
                caches,
                clock);
        return switch (mode) {
            case "sts" ->
                new Vending(
                        new Vending.Source(() -> new Sts(config.storage(), stsEndpoint), hashOfSource(), exchange),
                        config.flag(Option.APPENDERS_KEYS_WRITE) ? null : signing.get(),
                        terms,
                        caches,
                        clock);
            case "signing" -> signing.get();
            default -> null;
        };
    }

    TableDirectories.Bounds bounds() {
        return new TableDirectories.Bounds(config.catalog().warehouses(), config.list(Option.ARCHIVE_LOCATION));
    }

    private String hashOfSource() {
        List<?> settings =
                Arrays.asList(terms.warehouse(), new TreeMap<>(config.storage()), stsEndpoint, terms.lifetime());
        return Hashing.sha256().hashString(settings.toString(), UTF_8).toString();
    }

    private NamespaceSetting byNamespace(Option fallback) {
        Map<List<String>, String> values = new HashMap<>();
        if (!config.text(fallback).isEmpty()) {
            requireArn(fallback.key, config.text(fallback));
            values.put(List.of(), config.text(fallback));
        }
        config.withPrefix(OF_NAMESPACE).forEach((key, value) -> {
            Matcher parts = NAMESPACE_KEY.matcher(key);
            require(
                    parts.matches(),
                    "The setting '%1$s%2$s' is neither %1$sNAME.role nor %1$sNAME.kms-key"
                            .formatted(OF_NAMESPACE, key));
            requireArn(OF_NAMESPACE + key, value);
            if (fallback.key.endsWith(parts.group(2))) {
                values.put(
                        Splitter.on('.')
                                .omitEmptyStrings()
                                .splitToStream(parts.group(1))
                                .map(level -> URLDecoder.decode(level.replace("+", "%2B"), UTF_8))
                                .toList(),
                        value);
            }
        });
        return new NamespaceSetting(values);
    }

    private static void requireArn(String key, String value) {
        require(ARN.matcher(value).matches(), "The setting '%s' must be a whole ARN, with no wildcard".formatted(key));
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new ConfigException(message);
        }
    }
}
