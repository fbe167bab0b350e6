package io.waybill.storage.s3;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the requests, each of which is safe to repeat, and holds what their {@link Transfer}s share. A future that it returns
 * completes on an event loop, with an {@linkplain Response#isAnswer answer} or an {@link IOException}.
 */
final class S3Client implements AutoCloseable {
    private static final Duration MAX_SKEW = Duration.ofMinutes(4);

    /** A larger transfer is slow for its size and not by luck, and its loser would hold memory that nobody counts. */
    private static final int MAX_HEDGED_BYTES = 256 << 10;

    final OwnVersions versions = new OwnVersions(this);
    final S3Settings settings;
    final Signer signer;
    final Connections connections;
    final RetryBudget budget = new RetryBudget();
    final Hedger hedger = new Hedger(Ticker.systemTicker(), budget, this::mayBeWrittenTwice);

    // S3 limits the two apart.
    private final CongestionWindow reads = new CongestionWindow(Ticker.systemTicker());
    private final CongestionWindow writes = new CongestionWindow(Ticker.systemTicker());

    private volatile Duration clockError = Duration.ZERO;

    /** A bucket with Object Lock refuses uploads without a digest. For any other, computing one would be waste. */
    private volatile boolean wantsDigests;

    /** Null while nothing is hedged. */
    private volatile @Nullable Predicate<String> isWrittenOnce;

    S3Client(S3Settings settings, long maxBodyBytes) {
        this.settings = settings;
        signer = new Signer(settings.credentials(), settings.region());
        connections = new Connections(settings, maxBodyBytes);
    }

    /** See {@link LeanS3FileIO#hedge}. */
    void hedge(Predicate<String> isWrittenOnce) {
        this.isWrittenOnce = settings.hedge() ? isWrittenOnce : null;
    }

    List<URI> endpoints() {
        return settings.endpoints();
    }

    CompletableFuture<Response> head(S3Location file) {
        return send(request(HttpMethod.HEAD, file, Map.of(), Map.of(), List.of()), isWrittenOnce != null);
    }

    /** The answer is a 416 if the range starts past the end, as any range of an empty file does. */
    CompletableFuture<Response> get(S3Location file, long from, int length) {
        Map<String, String> range = Map.of("range", "bytes=" + from + "-" + (from + length - 1));
        return send(
                request(HttpMethod.GET, file, Map.of(), range, List.of()),
                isWrittenOnce != null && length <= MAX_HEDGED_BYTES);
    }

    CompletableFuture<Response> put(S3Location file, List<byte[]> body) {
        S3Request request = request(HttpMethod.PUT, file, Map.of(), settings.writeHeaders(), body);
        return send(
                wantsDigests ? request.withDigest() : request,
                isWrittenOnce != null && request.length() <= MAX_HEDGED_BYTES);
    }

    void delete(S3Location file) throws IOException {
        awaitLosers(List.of(file));
        var _ = await(send(request(HttpMethod.DELETE, file, Map.of(), Map.of(), List.of()), false));
    }

    /**
     * Deletes files of one bucket and shard with one request. Returns false if storage has refused the request or some of the
     * files, so that no deletion is still on its way.
     */
    boolean deleteAll(List<S3Location> files) throws IOException {
        S3Request request = request(
                HttpMethod.POST,
                shardOf(files.getFirst()),
                files.getFirst().withKey(""),
                Map.of("delete", ""),
                Map.of("content-type", "application/xml"),
                List.of(DeleteObjects.body(files)));
        awaitLosers(files);
        try {
            return DeleteObjects.deletedAll(await(send(request.withDigest(), false)));
        } catch (AccessDeniedException _) {
            return false;
        }
    }

    /** Fails unless the reply names that version, since storage that ignores the parameter deletes the present one. */
    void deleteVersion(S3Location file, String version) throws IOException {
        S3Request request = request(HttpMethod.DELETE, file, Map.of("versionId", version), Map.of(), List.of());
        if (!version.equals(await(send(request, false)).version())) {
            throw new IOException("%s did not say that it deleted version %s".formatted(request.endpoint(), version));
        }
    }

    ListPage list(URI endpoint, S3Location prefix, String token) throws IOException {
        Map<String, String> parameters =
                new HashMap<>(Map.of("list-type", "2", "encoding-type", "url", "prefix", prefix.key()));
        if (!token.isEmpty()) {
            parameters.put("continuation-token", token);
        }
        S3Location bucket = prefix.withKey("");
        S3Request request = request(HttpMethod.GET, endpoint, bucket, parameters, Map.of(), List.of());
        return ListPage.parse(await(send(request, false)).body(), bucket);
    }

    /** Waits for a request. An interrupt stops its further tries, but not one that is under way. */
    static <T> T await(CompletableFuture<T> request) throws IOException {
        checkState(!Connections.isOnALoop(), "Storage's own event loop must not wait for storage");
        try {
            return request.get();
        } catch (InterruptedException _) {
            request.cancel(false);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(e);
        }
    }

    @Override
    public void close() {
        connections.close();
    }

    URI shardOf(S3Location file) {
        List<URI> shards = settings.endpoints();
        return shards.get(Hashing.consistentHash(file.key().hashCode(), shards.size()));
    }

    Duration backlog() {
        return Duration.ofNanos(Math.max(reads.longestWaitNanos(), writes.longestWaitNanos()));
    }

    CongestionWindow windowOf(S3Request request) {
        return request.isRead() ? reads : writes;
    }

    void noteDigestsWanted() {
        wantsDigests = true;
    }

    /** By storage's clock, as far as that is known. */
    Instant now() {
        return Instant.now().plus(clockError);
    }

    /**
     * S3 refuses a signature whose time is 15 minutes out, which would leave a node with a wrong clock no storage. A
     * refused HEAD has no body to say so, but its date tells. Returns whether that was the trouble.
     */
    boolean correctClock(Response refusal, Instant signedAt) {
        String text = refusal.header("date");
        Date date = text == null ? null : DateFormatter.parseHttpDate(text);
        if (date == null || Duration.between(signedAt, date.toInstant()).abs().compareTo(MAX_SKEW) < 0) {
            return false;
        }
        clockError = Duration.between(Instant.now(), date.toInstant());
        return true;
    }

    private S3Request request(
            HttpMethod method,
            S3Location file,
            Map<String, String> parameters,
            Map<String, String> headers,
            List<byte[]> body) {
        return request(method, shardOf(file), file, parameters, headers, body);
    }

    private S3Request request(
            HttpMethod method,
            URI endpoint,
            S3Location file,
            Map<String, String> parameters,
            Map<String, String> headers,
            List<byte[]> body) {
        String bucket = settings.buckets().standInFor(file.bucket());
        return S3Request.of(method, endpoint, settings.pathStyle(), file, bucket, parameters, headers, body);
    }

    private boolean mayBeWrittenTwice(S3Location file) {
        Predicate<String> test = isWrittenOnce;
        return test != null && test.test(file.toString());
    }

    private CompletableFuture<Response> send(S3Request request, boolean mayHedge) {
        return Transfer.start(this, request, mayHedge);
    }

    private void awaitLosers(List<S3Location> files) throws IOException {
        for (S3Location file : files) {
            // A copy, since an interrupt must not cancel what other deletions wait for.
            await(hedger.losersOf(file).copy());
        }
    }
}
