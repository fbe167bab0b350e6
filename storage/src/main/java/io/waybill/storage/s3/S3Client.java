package io.waybill.storage.s3;

import com.google.common.base.Ascii;
import com.google.common.base.Ticker;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpMethod;
import io.waybill.storage.s3.Connections.Response;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Signs, sends, hedges and retries. Every request that it makes is safe to repeat. */
final class S3Client implements AutoCloseable {
    static final int PAST_THE_END = 416;

    /** The log and elections wait for the few files here, so those never wait behind tables' files. */
    private static final String OWN_FOLDER = "_waybill";

    private static final String DIGEST = "content-md5";
    private static final Duration MAX_SKEW = Duration.ofMinutes(4);

    /** A larger transfer is slow for its size and not by luck, and its loser would hold memory that nobody counts. */
    private static final int MAX_HEDGED_BYTES = 256 << 10;

    final OwnVersions versions = new OwnVersions(this);

    private final S3Settings settings;
    private final Signer signer;
    private final Connections connections;
    private final RetryBudget budget = new RetryBudget();
    private final Hedger hedger = new Hedger(Ticker.systemTicker(), Connections.busiestLoop(), budget);

    // S3 limits the two apart.
    private final CongestionWindow reads = new CongestionWindow();
    private final CongestionWindow writes = new CongestionWindow();

    private volatile Duration clockError = Duration.ZERO;

    /** A bucket with Object Lock refuses uploads without a digest. For any other, computing one would be waste. */
    private volatile boolean wantsDigests;

    /** Null while nothing is hedged. */
    private volatile @Nullable Predicate<String> isWrittenOnce;

    /** How the first try of a request is sent. */
    private interface Sender {
        Sender ONCE = call -> call.send().get();

        CompletableFuture<Response> send(Hedger.Call call) throws InterruptedException;
    }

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

    /** Returns a success, or a 404 that says the key is absent, or any 404 to a HEAD. Anything else is an exception. */
    Response call(HttpMethod method, S3Location file, List<byte[]> body) throws IOException {
        boolean isUpload = method.equals(HttpMethod.PUT);
        Map<String, String> headers = new HashMap<>(isUpload ? settings.writeHeaders() : Map.of());
        if (isUpload && wantsDigests) {
            headers.put(DIGEST, md5Of(body));
        }
        S3Request request = S3Request.of(method, shardOf(file), settings.pathStyle(), file, Map.of(), headers, body);
        try {
            return send(request, senderOf(method, file, request.length()));
        } catch (IOException e) {
            if (!isUpload
                    || headers.containsKey(DIGEST)
                    || !Ascii.toLowerCase(e.toString()).contains(DIGEST)) {
                throw e;
            }
            wantsDigests = true;
            return call(method, file, body);
        }
    }

    /** The same for a range of a file, with a 416 if it starts past the end, as any range of an empty file does. */
    Response read(S3Location file, long from, int length) throws IOException {
        Map<String, String> range = Map.of("range", "bytes=" + from + "-" + (from + length - 1));
        return send(
                S3Request.of(HttpMethod.GET, shardOf(file), settings.pathStyle(), file, Map.of(), range, List.of()),
                senderOf(HttpMethod.GET, file, length));
    }

    /**
     * Deletes files of one bucket and shard with one request. Returns false if storage has refused the request or some of the
     * files, so that no deletion is still on its way.
     */
    boolean deleteAll(List<S3Location> files) throws IOException {
        List<byte[]> body = List.of(DeleteObjects.body(files));
        S3Request request = S3Request.of(
                HttpMethod.POST,
                shardOf(files.getFirst()),
                settings.pathStyle(),
                files.getFirst().withKey(""),
                Map.of("delete", ""),
                Map.of(DIGEST, md5Of(body), "content-type", "application/xml"),
                body);
        try {
            return DeleteObjects.deletedAll(send(request, afterHedgedWritesOf(files)));
        } catch (AccessDeniedException _) {
            return false;
        }
    }

    /** Fails unless the reply names that version, since storage that ignores the parameter deletes the present one. */
    void deleteVersion(S3Location file, String version) throws IOException {
        Map<String, String> query = Map.of("versionId", version);
        S3Request request =
                S3Request.of(HttpMethod.DELETE, shardOf(file), settings.pathStyle(), file, query, Map.of(), List.of());
        if (!version.equals(send(request, Sender.ONCE).version())) {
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
        S3Request request =
                S3Request.of(HttpMethod.GET, endpoint, settings.pathStyle(), bucket, parameters, Map.of(), List.of());
        return ListPage.parse(send(request, Sender.ONCE).body(), bucket);
    }

    @Override
    public void close() {
        connections.close();
    }

    @SuppressWarnings("deprecation") // The protocol names MD5.
    private static String md5Of(List<byte[]> body) {
        Hasher md5 = Hashing.md5().newHasher();
        body.forEach(md5::putBytes);
        return Base64.getEncoder().encodeToString(md5.hash().asBytes());
    }

    URI shardOf(S3Location file) {
        List<URI> shards = settings.endpoints();
        return shards.get(Hashing.consistentHash(file.key().hashCode(), shards.size()));
    }

    private Sender senderOf(HttpMethod method, S3Location file, long bytes) {
        Predicate<String> mayHedgeWrite = isWrittenOnce;
        if (method.equals(HttpMethod.DELETE)) {
            return afterHedgedWritesOf(List.of(file));
        } else if (mayHedgeWrite == null || bytes > MAX_HEDGED_BYTES) {
            return Sender.ONCE;
        } else if (method.equals(HttpMethod.PUT)) {
            return mayHedgeWrite.test(file.toString()) ? call -> hedger.write(file, bytes, call) : Sender.ONCE;
        }
        return hedger::read;
    }

    private Sender afterHedgedWritesOf(List<S3Location> files) {
        return call -> {
            for (S3Location file : files) {
                hedger.awaitLosers(file);
            }
            return Sender.ONCE.send(call);
        };
    }

    private Response send(S3Request request, Sender sender) throws IOException {
        try {
            if (isUrgent(request)) {
                return persist(request, sender);
            } else if (!windowOf(request).enter(settings.timeoutMs())) {
                throw new IOException(
                        "%s says SlowDown, and too many requests wait for it".formatted(request.endpoint()));
            }
            try {
                return persist(request, sender);
            } finally {
                windowOf(request).leave();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static boolean isUrgent(S3Request request) {
        return request.path().contains("/" + OWN_FOLDER + "/")
                || request.query().contains(OWN_FOLDER + "%2F");
    }

    private CongestionWindow windowOf(S3Request request) {
        return request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD) ? reads : writes;
    }

    /**
     * A deletion that may yet reach storage is not sent again: its caller must know, or it could take a later file. One
     * of which every try was refused fails with an {@link AccessDeniedException}, as does a read that is forbidden.
     */
    private Response persist(S3Request request, Sender first) throws IOException, InterruptedException {
        boolean isDeletion =
                request.method().equals(HttpMethod.DELETE) || request.method().equals(HttpMethod.POST);
        boolean isDeniedDeletion = isDeletion;
        for (int attempt = 0; ; ) {
            Instant signedAt = Instant.now().plus(clockError);
            Response response;
            try {
                response = exchange(request, signer.sign(request, signedAt), attempt == 0 ? first : Sender.ONCE);
            } catch (IOException e) {
                IOException silence =
                        new IOException("%s did not answer: %s".formatted(request.endpoint(), e.getMessage()), e);
                if (isDeletion) {
                    throw silence;
                }
                attempt = backOff(request, attempt, silence);
                continue;
            }
            if (attempt == 0) {
                windowOf(request).noteFirstReply(Answers.saysSlowDown(response));
            }
            if (Answers.isAnswer(request, response)) {
                budget.noteAnswer();
                return response;
            }
            String message =
                    "%s answered %d %s".formatted(request.endpoint(), response.status(), Answers.detailOf(response));
            isDeniedDeletion &= StorageReplies.isDenial(response.status());
            // The reply to a HEAD has no code, so whoever sent it asks again with a GET.
            boolean isDeniedRead = request.method().equals(HttpMethod.HEAD)
                    ? response.status() == 403
                    : request.method().equals(HttpMethod.GET)
                            && StorageReplies.forbidsReading(response.status(), Answers.codeOf(response));
            IOException failure =
                    isDeniedDeletion || isDeniedRead ? new AccessDeniedException(message) : new IOException(message);
            if ((isDeletion && !StorageReplies.isTurnedAway(response.status()))
                    || (!Answers.mayPass(response) && !correctClock(response, signedAt))) {
                throw failure;
            }
            attempt = backOff(request, attempt, failure);
        }
    }

    private Response exchange(S3Request request, Map<String, String> headers, Sender sender)
            throws IOException, InterruptedException {
        Hedger.Call call = new Hedger.Call(
                () -> connections.send(request, headers).thenApply(this::noteSlowDown),
                response -> Answers.isAnswer(request, response));
        try {
            return sender.send(call).get();
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private Response noteSlowDown(Response response) {
        if (Answers.saysSlowDown(response)) {
            hedger.noteSlowDown();
        }
        return response;
    }

    /**
     * S3 refuses a signature whose time is 15 minutes out, which would leave a node with a wrong clock no storage. A
     * refused HEAD has no body to say so, but its date tells. Returns whether that was the trouble.
     */
    private boolean correctClock(Response refusal, Instant signedAt) {
        Date date = refusal.date() == null ? null : DateFormatter.parseHttpDate(refusal.date());
        if (date == null || Duration.between(signedAt, date.toInstant()).abs().compareTo(MAX_SKEW) < 0) {
            return false;
        }
        clockError = Duration.between(Instant.now(), date.toInstant());
        return true;
    }

    /**
     * Waits for the next try and returns its number. One that the budget does not allow is left out, but never the last,
     * so a request outlasts as long an outage with the budget as without.
     */
    private int backOff(S3Request request, int attempt, IOException failure) throws IOException, InterruptedException {
        for (int next = attempt + 1; next <= settings.retries(); next++) {
            long ceilingMs = Math.min(settings.maxWaitMs(), (long) settings.minWaitMs() << Math.min(next, 30));
            Thread.sleep(ThreadLocalRandom.current().nextLong(ceilingMs / 2, ceilingMs + 1));
            if (next == settings.retries() || isUrgent(request) || budget.tryRetry()) {
                return next;
            }
        }
        throw failure;
    }
}
