package io.waybill.server.credentials;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.ledger.HeapShare;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Problem;
import io.waybill.server.credentials.Permit.Action;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.storage.s3.Sts;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.SharedCaches;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Vends temporary keys from STS. None reaches a second principal, and they live only in nodes' memory: that of their
 * {@linkplain KeyExchange home}, and of those that have asked for them. Keys are given out for the first half of their life,
 * and those in use are replaced in the background before that ends.
 *
 * <p>S3 has one permission to create and to overwrite. So an appender's keys only read, and its writes are signed one by one.
 */
public final class Vending extends Mechanism {
    private static final int MAX_WAITING = 1024;
    private static final int BYTES_PER_ENTRY = 3 << 10;

    /** Half of the longest lifetime, since warehouses with different ones share the caches. */
    private static final Duration LONGEST_FRESH = Duration.ofHours(6);

    /**
     * Where a warehouse's keys come from.
     *
     * @param settings a hash of all that decides what its STS answers, which is the same on nodes that may share keys
     */
    public record Source(Supplier<Sts> sts, String settings, KeyExchange exchange) {}

    private final Source source;
    private final Mint mint;
    private final @Nullable Signing forAppenders;
    private final Terms terms;
    private final InstantSource clock;
    private final Semaphore waiting = new Semaphore(MAX_WAITING);
    private final SharedCaches.Part<Permit, Slot<Handout>> cache;

    /** @param forAppenders null to give appenders keys that write */
    public Vending(
            Source source, @Nullable Signing forAppenders, Terms terms, SharedCaches caches, InstantSource clock) {
        this.source = source;
        this.mint = new Mint(source.sts(), terms, caches, clock);
        this.forAppenders = forAppenders;
        this.terms = terms;
        this.clock = clock;
        this.cache = cache(caches, "handouts of keys", HeapShare.VENDED_CREDENTIALS.bytes() / 4 / BYTES_PER_ENTRY);
        source.exchange().open(source.settings(), mint);
    }

    /** It only bounds memory, since a slot judges freshness. It keeps what is used often, so a crawl does not flush it. */
    static <K, V> SharedCaches.Part<K, V> cache(SharedCaches caches, String name, long entries) {
        return caches.of(
                name,
                () -> Caffeine.newBuilder()
                        .maximumSize(entries)
                        .expireAfterAccess(LONGEST_FRESH)
                        .executor(Runnable::run)
                        .<Object, V>build()
                        .asMap());
    }

    @Override
    String name() {
        return "vended-credentials";
    }

    @Override
    Map<String, String> referral(Permit permit) {
        return Map.of("client.refresh-credentials-endpoint", permit.endpoint(terms.warehouse(), "credentials"));
    }

    @Override
    CompletableFuture<Handout> handOut(Permit permit) {
        return cache.computeIfAbsent(permit, _ -> new Slot<>(clock))
                .get(false, left -> obtain(permit, left.isPositive()));
    }

    /** Nobody else gets a signature, since that is the nodes' own and no role limits it. */
    @Override
    Map<String, BiFunction<Call, Permit, Reply>> posts() {
        return forAppenders == null
                ? Map.of()
                : Maps.transformValues(forAppenders.posts(), handler -> (call, permit) -> {
                    if (permit.privilege() != Privilege.APPEND) {
                        throw new Refusal(
                                Problem.FORBIDDEN,
                                "Requests are signed only under the grant 'append'. Load the table again for keys");
                    }
                    return handler.apply(call, permit);
                });
    }

    @Override
    public void tryOut(String location) {
        TableDirectories nothing = new TableDirectories(List.of(location + "/_waybill/none"), List.of(), true);
        try {
            var _ = mint.call(sessionOf(new Permit(
                    Principal.named("trial"), Privilege.READ, TableIdentifier.of("none"), null, nothing, false)));
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "No keys can be vended with these settings. For a store without STS, set credentials.mode to signing or off. "
                            + e.getMessage(),
                    e);
        }
    }

    @Override
    public void close() {
        source.exchange().close(source.settings(), mint);
        mint.close();
    }

    private Handout obtain(Permit permit, boolean isRenewal) {
        Mint.Session session = sessionOf(permit);
        if (!waiting.tryAcquire()) {
            throw new UnavailableException("Too many requests are waiting for credentials from STS");
        }
        try {
            return handoutOf(permit, source.exchange().keysFor(source.settings(), mint, session, isRenewal));
        } catch (Mint.Lack lack) {
            throw switch (lack.why) {
                case POLICY_TOO_LARGE ->
                    TableDirectories.withheld(
                            "STS finds its policy too large beside the session tags of the nodes' identity."
                                    + " Turn those tags off, or give the table fewer or shorter directories");
                case THROTTLED ->
                    new Rejection(Problem.OVERLOADED, "More tables need new credentials than STS gives a second");
                case FAILED ->
                    new UnavailableException("STS gave no credentials for the table; the node's log says why");
            };
        } finally {
            waiting.release();
        }
    }

    private @Nullable Signing signingFor(Permit permit) {
        return permit.privilege() == Privilege.APPEND ? forAppenders : null;
    }

    private Mint.Session sessionOf(Permit permit) {
        Namespace namespace = permit.table().namespace();
        String role = terms.roles().of(namespace);
        List<String> kmsKeys = terms.usableKeys(namespace);
        String policy = SessionPolicy.of(
                (signingFor(permit) == null ? permit : permit.readOnly()).inStorage(terms.buckets()),
                role == null ? "aws" : partitionOf(role),
                kmsKeys);
        return new Mint.Session(
                role, permit.principal().name(), permit.principal().id(), policy);
    }

    private Handout handoutOf(Permit permit, Mint.Minted minted) {
        Signing signing = signingFor(permit);
        Sts.Keys keys = minted.keys();
        Map<String, String> config = new HashMap<>(referral(permit));
        config.putAll(signing == null ? permit.clientConfig() : signing.referral(permit));
        config.put("s3.access-key-id", keys.id());
        config.put("s3.secret-access-key", keys.secret());
        config.put("s3.session-token", keys.token());
        config.put("s3.session-token-expires-at-ms", Long.toString(keys.expiry().toEpochMilli()));
        return Handout.of(
                config,
                signing == null ? Map.of() : permit.identity(),
                terms.kmsKeys().of(permit.table().namespace()),
                permit.where(Action.READ).stream().reduce(Strings::commonPrefix).orElseThrow(),
                minted.freshUntil());
    }

    /** Amazon's partitions, such as {@code aws-cn}, each name buckets in their own way. Other stores follow the first. */
    private static String partitionOf(String role) {
        return role.startsWith("arn:aws-") ? role.split(":", 3)[1] : "aws";
    }
}
