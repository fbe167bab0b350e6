package io.waybill.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.netty.handler.codec.DateFormatter;
import io.vertx.core.http.HttpMethod;
import io.waybill.storage.s3.Connections.Response;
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
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Signs, sends and retries. Every request that it makes is safe to repeat. */
final class S3Client implements AutoCloseable {
    static final int PAST_THE_END = 416;

    private static final Pattern ERROR = Pattern.compile("<Code>(\\w+)</Code>\\s*(?:<Message>([^<]*))?");

    private static final Set<String> PASSING_ERRORS = Set.of("RequestTimeout", "OperationAborted");
    private static final Duration MAX_SKEW = Duration.ofMinutes(4);

    private final S3Settings settings;
    private final Signer signer;
    private final Connections connections;
    private volatile Duration clockError = Duration.ZERO;

    S3Client(S3Settings settings, long maxBodyBytes) {
        this.settings = settings;
        signer = new Signer(settings.credentials(), settings.region());
        connections = new Connections(settings, maxBodyBytes);
    }

    List<URI> endpoints() {
        return settings.endpoints();
    }

    /** Returns a success, or a 404 that says the key is absent, or any 404 to a HEAD. Anything else is an exception. */
    Response call(HttpMethod method, S3Location file, List<byte[]> body) throws IOException {
        Map<String, String> headers = method.equals(HttpMethod.PUT) ? settings.writeHeaders() : Map.of();
        return send(S3Request.of(method, shardOf(file), settings.pathStyle(), file, Map.of(), headers, body));
    }

    /** The same for a range of a file, with a 416 if it starts past the end, as any range of an empty file does. */
    Response read(S3Location file, long from, int length) throws IOException {
        Map<String, String> range = Map.of("range", "bytes=" + from + "-" + (from + length - 1));
        return send(
                S3Request.of(HttpMethod.GET, shardOf(file), settings.pathStyle(), file, Map.of(), range, List.of()));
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
        return ListPage.parse(send(request).body(), bucket);
    }

    @Override
    public void close() {
        connections.close();
    }

    private URI shardOf(S3Location file) {
        List<URI> shards = settings.endpoints();
        return shards.get(Hashing.consistentHash(file.key().hashCode(), shards.size()));
    }

    /**
     * A deletion that may yet reach storage is not sent again: its caller must know, or it could take a later file. One
     * of which every try was refused fails with an {@link AccessDeniedException}.
     */
    private Response send(S3Request request) throws IOException {
        boolean isDeletion = request.method().equals(HttpMethod.DELETE);
        boolean isDeniedDeletion = isDeletion;
        for (int attempt = 0; ; attempt++) {
            Instant signedAt = Instant.now().plus(clockError);
            Response response;
            try {
                response = connections.send(request, signer.sign(request, signedAt));
            } catch (IOException e) {
                backOff(
                        isDeletion ? settings.retries() : attempt,
                        new IOException("%s did not answer: %s".formatted(request.endpoint(), e.getMessage()), e));
                continue;
            }
            if (isSuccess(request, response)) {
                return response;
            }
            Matcher error = ERROR.matcher(new String(response.body(), UTF_8));
            String code = error.find() ? error.group(1) : "";
            if (findsNothing(request.method(), response.status(), code)) {
                return response;
            }
            String detail = code.isEmpty() || error.group(2) == null ? code : code + ": " + error.group(2);
            String message = "%s answered %d %s".formatted(request.endpoint(), response.status(), detail);
            isDeniedDeletion &= StorageReplies.isDenial(response.status());
            IOException failure = isDeniedDeletion ? new AccessDeniedException(message) : new IOException(message);
            boolean passing = response.status() < 300
                    || response.status() >= 500
                    || response.status() == 429
                    || PASSING_ERRORS.contains(code);
            if ((isDeletion && !StorageReplies.isTurnedAway(response.status()))
                    || (!passing && !correctClock(response, signedAt))) {
                throw failure;
            }
            backOff(attempt, failure);
        }
    }

    /** A gateway's error page can come with 200 too. A listing is parsed. */
    private static boolean isSuccess(S3Request request, Response response) {
        if (response.status() / 100 != 2) {
            return false;
        } else if (request.method().equals(HttpMethod.DELETE)) {
            return response.body().length == 0;
        } else if (request.method().equals(HttpMethod.PUT)) {
            // Its type says nothing: some stores call their empty reply HTML.
            return response.isStorages()
                    && response.body().length == 0
                    && (request.length() == 0 || !response.describesEmptyFile());
        }
        return (response.isStorages() && !response.isWebPage())
                || !request.query().isEmpty();
    }

    private static boolean findsNothing(HttpMethod method, int status, String code) {
        return status == 404
                ? method.equals(HttpMethod.HEAD) || (code.equals("NoSuchKey") && !method.equals(HttpMethod.PUT))
                : status == PAST_THE_END && code.equals("InvalidRange");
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

    private void backOff(int attempt, IOException failure) throws IOException {
        if (attempt >= settings.retries()) {
            throw failure;
        }
        long ceilingMs = Math.min(settings.maxWaitMs(), (long) settings.minWaitMs() << Math.min(attempt + 1, 30));
        try {
            Thread.sleep(ThreadLocalRandom.current().nextLong(ceilingMs / 2, ceilingMs + 1));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(failure.getMessage());
        }
    }
}
