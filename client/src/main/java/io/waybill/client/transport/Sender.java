package io.waybill.client.transport;

import io.waybill.protocol.Headers;
import io.waybill.protocol.Ownership;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.HTTPHeaders;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.ImmutableHTTPRequest;
import org.apache.iceberg.rest.auth.AuthSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resends a call until a node gives a final answer. A change whose outcome stays unknown always ends in {@link
 * CommitStateUnknownException}, after which Iceberg and its engines delete no files.
 *
 * @param headers sent with every call that does not set them itself
 */
public record Sender(
        Nodes nodes,
        Transport transport,
        RetryPolicy policy,
        Map<String, String> headers,
        AuthSession auth,
        Login login) {
    private static final Logger LOG = LoggerFactory.getLogger(Sender.class);
    private static final int TOO_MANY_REQUESTS = 429;

    public Sender with(AuthSession session) {
        return new Sender(nodes, transport, policy, headers, session, login);
    }

    public Answer send(Call call) {
        return send(call, false);
    }

    /** @param sentBefore whether the call's key may have been sent already, here or by another process */
    public Answer send(Call call, boolean sentBefore) {
        long start = System.nanoTime();
        boolean inDoubt = sentBefore;
        boolean justLoggedIn = false;
        URI node = nodes.pick(routeOf(call.table()), null);
        for (int failures = 1; ; failures++) {
            Exception failure;
            Answer answer = null;
            try {
                AuthSession session = call.asksForToken() ? auth : login.sessionOr(auth);
                long sentNanos = System.nanoTime();
                answer = attempt(node, nodes.addressed(call), session);
                nodes.answered(node, answer, sentNanos);
                if (refusesToken(answer) && !call.asksForToken() && !justLoggedIn && login.renew(session)) {
                    justLoggedIn = true;
                    continue;
                }
                if (isFinal(answer)) {
                    return trusted(call, answer, inDoubt);
                }
                failure = new RESTException("%s answered %s: %s", node, answer.status(), answer.text());
            } catch (IOException e) {
                failure = new IOException("No answer from " + node + ": " + e.getMessage(), e);
            } catch (RuntimeException e) {
                // Such as a token that could not be renewed.
                throw inDoubt && call.isChange() && e instanceof CleanableFailure ? giveUp(call, e) : e;
            }
            justLoggedIn = false;
            boolean shed = answer != null && answer.status() == TOO_MANY_REQUESTS;
            if (!shed) {
                inDoubt = true;
                nodes.suspect(node);
            }
            Duration elapsed = Duration.ofNanos(System.nanoTime() - start);
            pause(call, failures, elapsed, shed ? retryAfter(answer) : Duration.ZERO, failure);
            node = nodes.pick(routeOf(call.table()), shed ? null : node);
        }
    }

    /** What tells a table from those of its name in other warehouses, and decides its owner. */
    public @Nullable TableIdentifier routeOf(@Nullable TableIdentifier table) {
        WarehouseId warehouse = WarehouseId.ofPrefix(headers.getOrDefault(Headers.PREFIX, ""));
        return table == null || warehouse == null ? table : Ownership.routeOf(warehouse, table);
    }

    /** Sends once, to a server outside the cluster such as an identity provider. */
    Answer sendOutside(URI server, Call call) {
        try {
            return transport.send(new Attempt(
                    server, authenticated(server, call, auth), policy.timeout(), new CompletableFuture<>()));
        } catch (IOException e) {
            throw new RESTException(e, "No answer from %s to %s", server, call);
        }
    }

    private Answer attempt(URI node, Call call, AuthSession session) throws IOException {
        // Before 1.12 Iceberg writes a space as a plus, which in a path is a plus. No release leaves a real one bare.
        Call authenticated = authenticated(
                node,
                new Call(call.method(), call.path().replace("+", "%20"), call.headers(), call.body(), call.table()),
                session);
        var abandoned = new CompletableFuture<Void>();
        Future<?> watch = nodes.watch(node, authenticated, abandoned);
        try {
            return transport.send(new Attempt(node, authenticated, policy.timeout(), abandoned));
        } finally {
            watch.cancel(false);
        }
    }

    /** Done for each attempt, because a token may have been renewed since the last. */
    private Call authenticated(URI node, Call call, AuthSession session) {
        HTTPRequest request = ImmutableHTTPRequest.builder()
                .baseUri(node)
                .method(HTTPRequest.HTTPMethod.valueOf(call.method()))
                .path(call.path())
                .headers(HTTPHeaders.of(call.headers()))
                .build();
        Map<String, String> all = new HashMap<>(headers);
        // A commit retries on its own thread. Under one name, the other threads' commits would use up its turn.
        all.computeIfPresent(
                Headers.CLIENT,
                (name, catalog) -> catalog + "-" + Thread.currentThread().getId());
        all.putIfAbsent(Headers.TIMEOUT, Long.toString(policy.timeout().toMillis()));
        session.authenticate(request).headers().entries().forEach(header -> all.put(header.name(), header.value()));
        return call.with(all);
    }

    static boolean refusesToken(Answer answer) {
        return answer.status() == Problem.TOKEN_REFUSED.status() || answer.status() == Problem.NOT_AUTHORIZED.status();
    }

    private static boolean isFinal(Answer answer) {
        int status = answer.status();
        return status == 501 || (status < 500 && status != 408 && status != TOO_MANY_REQUESTS);
    }

    /**
     * Only a refusal that the log has decided speaks for an earlier sending. One from a proxy does not, nor does a
     * node's refusal of a token, which comes before the key is looked up.
     */
    private static Answer trusted(Call call, Answer answer, boolean inDoubt) {
        boolean decided = answer.header(Headers.REPLAYED) != null && answer.status() != Problem.FORBIDDEN.status();
        if (call.isChange() && answer.status() / 100 == 3) {
            throw giveUp(call, new RESTException("It was answered with %s, which no node sends", answer.status()));
        }
        if (inDoubt && call.isChange() && answer.status() >= 400 && !decided) {
            throw giveUp(
                    call, new RESTException("A resend was turned away with %s: %s", answer.status(), answer.text()));
        }
        return answer;
    }

    private void pause(Call call, int failures, Duration elapsed, Duration atLeast, Exception failure) {
        Duration pause = policy.pause(call, failures, elapsed);
        if (pause == null || Thread.currentThread().isInterrupted()) {
            throw giveUp(call, failure);
        }
        if (failures >= 16 && Integer.bitCount(failures) == 1) {
            LOG.warn("Still resending {} after {} s. {}", call, elapsed.toSeconds(), failure.getMessage());
        }
        try {
            Thread.sleep(Math.max(pause.toMillis(), atLeast.toMillis()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw giveUp(call, failure);
        }
    }

    /** A node spreads its returns over whole seconds, so this adds only enough to spread them within one. */
    private static Duration retryAfter(@Nullable Answer answer) {
        String seconds = answer == null ? null : answer.header("Retry-After");
        long millis = seconds != null && seconds.matches("\\d{1,3}") ? Long.parseLong(seconds) * 1000 : 100;
        return Duration.ofMillis(millis + ThreadLocalRandom.current().nextLong(Math.min(millis, 1000) / 2 + 1));
    }

    private static RuntimeException giveUp(Call call, Exception failure) {
        return call.isChange()
                ? new CommitStateUnknownException("Gave up on " + call, failure)
                : new RESTException(failure, "Gave up on %s. %s", call, failure.getMessage());
    }
}
