package io.waybill.server;

import static java.util.Comparator.comparingInt;

import com.sun.management.UnixOperatingSystemMXBean;
import io.waybill.catalog.Settings;
import io.waybill.ledger.HeapShare;
import io.waybill.tables.validity.Spelling;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Every key of a node's configuration, with its default. One without a default is required. */
enum Option {
    NODE_ID("node.id", null),
    NODE_ADDRESS("node.address", ""),
    NODE_ZONE("node.zone", ""),
    DATA_DIR("data.dir", null),
    MEMBERS("members", null),
    WAREHOUSE("warehouse", null),
    WAREHOUSE_NAMES("warehouse.names", ""),
    /** The first encrypts the storage secrets of warehouses, and any of them decrypts. */
    SECRETS_KEYS("secrets.keys", ""),
    CHECK_DATA_FILES("check-data-files", "true"),
    CACHE_SIZE("cache.size", HeapShare.TABLES.bytes() + "B"),
    MAX_CHANGES("limits.changes", "4096"),
    /** Sockets must not use up the open files that the ledger needs: a node that cannot open one halts. */
    MAX_CONNECTIONS(
            "limits.connections",
            String.valueOf(Math.min(
                    50_000,
                    ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                                    .getMaxFileDescriptorCount()
                            / 2))),
    MAX_WORKING("limits.working", Settings.DEFAULT_WORKING_BYTES + "B"),
    COLLECTOR_REQUESTS("collector.requests-per-second", Integer.toString(Settings.DEFAULT_COLLECTOR_REQUESTS)),
    MAX_BUFFERED("limits.buffered", HeapShare.BUFFERED.bytes() + "B"),
    ELECTION_TIMEOUT("raft.election-timeout", "450ms"),
    /**
     * With false the voters vouch, which spares each commit a write to storage. Vouching is off because disks that all go
     * back by a moment then lose commits unnoticed, and an intact majority can wait for an operator. Turn it on only if
     * latency matters more, and no disk can forget a sync. See journal/commit-without-marks.md.
     */
    MARK_EVERY_COMMIT("raft.mark-every-commit", "true"),
    STOP_DELAY("stop.delay", "500ms"),
    HASH_INTERVAL("hash.interval", "6h"),
    BACKUP_DIR("backup.dir", ""),
    /**
     * Lets a cluster that loses every disk be restored to about its last commit. Without it only an open cluster on one
     * machine keeps an archive, because any other needs a place that engines cannot read. Set it in production. See
     * journal/archive.md.
     */
    ARCHIVE_LOCATION("archive.location", ""),
    ARCHIVE_RETENTION("archive.retention", ""),
    /**
     * Lets a node serve beyond loopback without TLS or authentication. It is off because whoever reaches the node could
     * then drop any table. Turn it on only for trials on a closed network. See journal/access-in-doubt.md.
     */
    INSECURE("insecure", "false"),
    TLS_CERTIFICATE("tls.certificate", ""),
    TLS_KEY("tls.key", ""),
    TLS_AUTHORITY("tls.authority", ""),
    ADMIN_SECRET("auth.admin-secret", ""),
    /**
     * Opens a cluster that has had authentication to everyone. It is off so that a node which has only lost its secret
     * serves nobody. Turn it on to end authentication on purpose. See journal/access-in-doubt.md.
     */
    AUTH_OFF("auth.off", "false"),
    /**
     * Lets {@code client.*} hand bucket keys to every caller, so that engines need none of their own. It is off because
     * grants then protect no file. Turn it on only if every principal may have the whole warehouse. See
     * journal/bugs/KS2-secrets-for-every-caller.md.
     */
    SHARE_SECRETS("auth.share-client-secrets", "false"),
    TOKEN_LIFETIME("auth.token-lifetime", "1h"),
    OIDC_ISSUER("auth.oidc.issuer", ""),
    OIDC_AUDIENCE("auth.oidc.audience", ""),
    OIDC_KEYS("auth.oidc.jwks-uri", ""),
    OIDC_CLAIM("auth.oidc.principal-claim", "sub"),
    OIDC_GROUPS("auth.oidc.groups-claim", "groups"),
    /**
     * Frees engines of bucket keys. It is off because it needs a role or a store that the operator has prepared. Turn it
     * on wherever grants should protect files too. See journal/vended-credentials.md.
     */
    CREDENTIALS_MODE("credentials.mode", "off"),
    CREDENTIALS_ROLE("credentials.role", ""),
    CREDENTIALS_KMS_KEY("credentials.kms-key", ""),
    CREDENTIALS_LIFETIME("credentials.lifetime", "1h"),
    /**
     * Lets engines that cannot have requests signed, such as Trino, write under the grant {@code append}. It is off because
     * keys that create files can also overwrite them. Turn it on if appenders are trusted not to. See journal/what-an-appender-can-harm.md.
     */
    APPENDERS_KEYS_WRITE("credentials.appenders-keys-write", "false"),
    STS_ENDPOINT("credentials.sts-endpoint", ""),
    AUDIT_DIR("audit.dir", ""),
    AUDIT_SIZE("audit.size", "10GB"),
    SLOW_COMMIT("tracing.slow-commit", "1s"),
    /** Off, since it needs a collector. Set it to see the catalog's time within engines' traces (journal/slow-commits.md). */
    TRACING_ENDPOINT("tracing.endpoint", ""),
    HTTP_BIND("http.bind", ""),
    ALLOWED_HOSTS("http.allowed-hosts", ""),
    /**
     * A busy machine is shared out by thread, and each core has a carrier for requests. Fewer loops would get too little of
     * it, and a backlog would wait in the sockets, where the scheduler cannot see it (journal/congestion-collapse.md).
     */
    HTTP_THREADS("http.threads", String.valueOf(Math.min(Runtime.getRuntime().availableProcessors(), 32)));

    final String key;
    final @Nullable String fallback;

    Option(String key, @Nullable String fallback) {
        this.key = key;
        this.fallback = fallback;
    }

    /** The option that is spelled most like a key. */
    static Option nearest(String key) {
        return Arrays.stream(values())
                .min(comparingInt(option -> option.editsFrom(key)))
                .orElseThrow();
    }

    int editsFrom(String spelling) {
        return Spelling.edits(key, spelling);
    }
}
