package io.waybill.server.credentials;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.ledger.HeapShare;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Problem;
import io.waybill.server.credentials.Permit.Action;
import io.waybill.server.http.Call;
import io.waybill.server.http.Threads;
import io.waybill.storage.s3.Sts;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.SharedCaches;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Vends temporary keys from STS. They are cached by their whole {@link Permit}, so none reaches a second principal, and
 * live only in the memory of the node that got them. Keys are given out for the first half of their life, and those in
 * use are replaced in the background before that ends.
 *
 * <p>S3 has one permission to create and to overwrite. So an appender's keys only read, and its writes are signed one by one.
 */
public final class Vending extends Mechanism {
    private static final Logger LOG = LoggerFactory.getLogger(Vending.class);
    private static final int MAX_WAITING = 1024;
    private static final int BYTES_PER_ENTRY = 3 << 10;
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    private final Supplier<Sts> sts;
    private final AtomicBoolean hasClient = new AtomicBoolean();
    private final @Nullable Signing forAppenders;
    private final Terms terms;
    private final InstantSource clock;
    private final Semaphore waiting = new Semaphore(MAX_WAITING);
    private final RateLimiter warnings = RateLimiter.create(1);
    private final SharedCaches.Part<Permit, Slot> cache;

    /** One permit's keys, and its one call to STS at a time. The cache only bounds memory: freshness is judged here. */
    private final class Slot {
        private @Nullable Handout held;
        private @Nullable CompletableFuture<Handout> latest;
        private Instant nextCall = Instant.MIN;

        synchronized CompletableFuture<Handout> get(Permit permit) {
            Instant now = clock.instant();
            if (latest == null || !now.isBefore(nextCall)) {
                nextCall = Instant.MAX;
                latest = CompletableFuture.supplyAsync(() -> attempt(permit), Threads.VIRTUAL)
                        .whenComplete((handout, _) -> settle(handout));
            }
            return held != null && now.isBefore(held.freshUntil()) ? completedFuture(held) : latest;
        }

        /** A failure stands for a moment, so that clients' retries do not all reach an STS that is in trouble. */
        private synchronized void settle(@Nullable Handout handout) {
            Instant now = clock.instant();
            if (handout == null) {
                nextCall = now.plus(PAUSE_AFTER_FAILURE);
            } else {
                held = handout;
                nextCall = now.plus(Duration.between(now, handout.freshUntil())
                        .multipliedBy(2)
                        .dividedBy(3));
            }
        }
    }

    /**
     * @param sts is asked once, when the first keys are wanted, since a client is too large to make for every idle warehouse
     * @param forAppenders null to give appenders keys that write
     */
    public Vending(
            Supplier<Sts> sts, @Nullable Signing forAppenders, Terms terms, SharedCaches caches, InstantSource clock) {
        this.sts = Suppliers.memoize(() -> {
            Sts client = sts.get();
            hasClient.set(true);
            return client;
        });
        if (terms.warehouse().isFirst()) {
            var _ = this.sts.get(); // So that a wrong setting stops the node's start.
        }
        this.forAppenders = forAppenders;
        this.terms = terms;
        this.clock = clock;
        this.cache = caches.of(
                "keys",
                () -> Caffeine.newBuilder()
                        .maximumSize(HeapShare.VENDED_CREDENTIALS.bytes() / BYTES_PER_ENTRY)
                        .expireAfterAccess(terms.lifetime())
                        .executor(Runnable::run)
                        .<Object, Slot>build()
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
        return cache.computeIfAbsent(permit, _ -> new Slot()).get(permit);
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
            var _ = mint(new Permit(
                    Principal.named("trial"), Privilege.READ, TableIdentifier.of("none"), null, nothing, false));
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "No keys can be vended with these settings. For a store without STS, set credentials.mode to signing or off. "
                            + e.getMessage(),
                    e);
        }
    }

    @Override
    public void close() {
        if (hasClient.get()) {
            sts.get().close();
        }
    }

    private Handout attempt(Permit permit) {
        if (!waiting.tryAcquire()) {
            throw new UnavailableException("Too many requests are waiting for credentials from STS");
        }
        try {
            return mint(permit);
        } catch (Sts.PolicyTooLarge _) {
            throw TableDirectories.withheld(
                    "STS finds its policy too large beside the session tags of the nodes' identity."
                            + " Turn those tags off, or give the table fewer or shorter directories");
        } catch (IOException e) {
            if (warnings.tryAcquire()) {
                LOG.warn("No credentials can be vended. {}", e.getMessage());
            }
            throw new UnavailableException("STS gave no credentials for the table; the node's log says why");
        } finally {
            waiting.release();
        }
    }

    private Handout mint(Permit permit) throws IOException {
        Namespace namespace = permit.table().namespace();
        String role = terms.roles().of(namespace);
        List<String> kmsKeys = terms.usableKeys(namespace);
        Signing signing = permit.privilege() == Privilege.APPEND ? forAppenders : null;
        String policy = SessionPolicy.of(
                (signing == null ? permit : permit.readOnly()).inStorage(terms.buckets()),
                role == null ? "aws" : partitionOf(role),
                kmsKeys);
        Sts.Keys keys = sts.get().assumeRole(role, permit.principal().name(), policy, terms.lifetime());
        Map<String, String> config = new HashMap<>(referral(permit));
        config.putAll(signing == null ? permit.clientConfig() : signing.referral(permit));
        config.put("s3.access-key-id", keys.id());
        config.put("s3.secret-access-key", keys.secret());
        config.put("s3.session-token", keys.token());
        config.put("s3.session-token-expires-at-ms", Long.toString(keys.expiry().toEpochMilli()));
        Instant now = clock.instant();
        return Handout.of(
                config,
                signing == null ? Map.of() : permit.identity(),
                terms.kmsKeys().of(namespace),
                permit.where(Action.READ).stream().reduce(Strings::commonPrefix).orElseThrow(),
                now.plus(Duration.between(now, keys.expiry()).dividedBy(2)));
    }

    /** Amazon's partitions, such as {@code aws-cn}, each name buckets in their own way. Other stores follow the first. */
    private static String partitionOf(String role) {
        return role.startsWith("arn:aws-") ? role.split(":", 3)[1] : "aws";
    }
}
