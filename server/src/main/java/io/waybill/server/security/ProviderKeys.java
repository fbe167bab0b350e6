package io.waybill.server.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import io.waybill.server.http.Threads;
import java.io.IOException;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** The keys that an OIDC provider publishes, fetched when they are needed and at most once a second. */
final class ProviderKeys {
    /** How long a key that the provider has withdrawn can still count. */
    static final Duration MAX_AGE = Duration.ofSeconds(10);

    /** How long the last keys count while the provider does not answer. */
    static final Duration MAX_OUTAGE = Duration.ofHours(1);

    private static final Duration MIN_PAUSE = Duration.ofSeconds(1);
    private static final int TIMEOUT_MILLIS = 5000;
    private static final int MAX_BYTES = 1 << 20;

    private final URL url;
    private final LongSupplier nanoTime;
    private volatile Known known;
    private long triedAtNanos;
    private CompletableFuture<Known> last = CompletableFuture.failedFuture(new IllegalStateException());
    private boolean lastIsWaiting;

    /**
     * @param outage why the last fetch failed, if it did
     * @param learntAtNanos when the last fetch ended
     */
    record Known(
            List<JWK> keys, long fetchedAtNanos, @Nullable String outage, long learntAtNanos) {}

    ProviderKeys(URL url, LongSupplier nanoTime) {
        this.url = url;
        this.nanoTime = nanoTime;
        this.triedAtNanos = nanoTime.getAsLong() - MAX_OUTAGE.toNanos();
        this.known = new Known(List.of(), triedAtNanos, null, triedAtNanos);
    }

    /** Keys that may be relied on. It waits for the provider only if they are old and it was not down just now. */
    CompletableFuture<Known> recent() {
        Known held = known;
        long now = nanoTime.getAsLong();
        long age = now - held.fetchedAtNanos();
        if (age < MAX_AGE.toNanos() / 2) {
            return completedFuture(held);
        }
        CompletableFuture<Known> next = underWay();
        boolean isDown = held.outage() != null && now - held.learntAtNanos() < MAX_AGE.toNanos();
        return age < (isDown ? MAX_OUTAGE : MAX_AGE).toNanos() ? completedFuture(held) : next;
    }

    /** The result of a fetch that starts after this call. */
    synchronized CompletableFuture<Known> fresh() {
        if (!lastIsWaiting) {
            lastIsWaiting = true;
            long pause = triedAtNanos + MIN_PAUSE.toNanos() - nanoTime.getAsLong();
            last = last.exceptionally(_ -> known)
                    .thenApplyAsync(_ -> fetch(), delayedExecutor(pause, NANOSECONDS, Threads.VIRTUAL));
        }
        return last;
    }

    private synchronized CompletableFuture<Known> underWay() {
        return last.isDone() ? fresh() : last;
    }

    private Known fetch() {
        long now = nanoTime.getAsLong();
        synchronized (this) {
            lastIsWaiting = false;
            triedAtNanos = now;
        }
        Known before = known;
        try {
            String set = new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_BYTES)
                    .retrieveResource(url)
                    .getContent();
            known = new Known(publicKeysIn(set), now, null, now);
        } catch (IOException | RuntimeException e) {
            boolean usable = now - before.fetchedAtNanos() < MAX_OUTAGE.toNanos();
            known = new Known(
                    usable ? before.keys() : List.of(), before.fetchedAtNanos(), e.toString(), nanoTime.getAsLong());
        }
        return known;
    }

    private static List<JWK> publicKeysIn(String set) throws IOException {
        JsonNode keys = JsonUtil.mapper().readTree(set).path("keys");
        if (!keys.isArray()) {
            throw new IOException("Its answer is no key set");
        }
        return keys.valueStream().flatMap(ProviderKeys::publicKeyOf).toList();
    }

    /** A key that cannot be parsed is left out alone. Were the set given up for it, withdrawn keys would still count. */
    private static Stream<JWK> publicKeyOf(JsonNode key) {
        try {
            return Stream.ofNullable(JWK.parse(key.toString()).toPublicJWK());
        } catch (ParseException | RuntimeException _) {
            return Stream.empty();
        }
    }
}
