package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/** A scheduler whose core, event loop and requests in service all do as the test says. */
final class Owner extends Clock implements Machine, Backend {
    static final int MOST_CHANGES = 2000;

    record Sent(Request request, CompletableFuture<Reply> reply) {
        int status() {
            return reply.resultNow().status();
        }

        int retryAfter() {
            return Integer.parseInt(reply.resultNow().headers().getOrDefault("Retry-After", ""));
        }

        void hangUp() {
            request.abandoned().complete(null);
        }
    }

    final Scheduler scheduler = new Scheduler(this, this, MOST_CHANGES);
    final Map<Request, CompletableFuture<Reply>> inService = new LinkedHashMap<>();
    final Map<Request, Means> means = new HashMap<>();
    /** The names of the requests that have started. */
    final List<String> started = new ArrayList<>();

    final Queue<Runnable> afterRound = new ArrayDeque<>();
    /** The one on which requests arrive from now on. */
    Executor loop = this::afterRound;

    boolean coreIsTaken;
    boolean loopGoesRound = true;
    boolean endsAtOnce;
    boolean storageIsBehind;

    /** Its table has its client's name. */
    static Request request(Operation operation, String client) {
        return request("", client, operation, client, UUID.randomUUID().toString(), "");
    }

    static Request request(
            String principal, String client, Operation operation, String table, @Nullable String key, String body) {
        Caller caller = new Caller(principal, client, key, new UUID(0, 0), null);
        return new Request(operation, Namespace.of("db"), table, Map.of(), body.getBytes(UTF_8), caller);
    }

    @CanIgnoreReturnValue
    Sent send(Request request) {
        return new Sent(request, scheduler.serve(request));
    }

    @CanIgnoreReturnValue
    Sent send(Operation operation, String client) {
        return send(request(operation, client));
    }

    /** The same request on another connection. */
    @CanIgnoreReturnValue
    Sent resend(Sent sent) {
        Request old = sent.request;
        return send(
                new Request(old.operation(), old.namespace(), old.name(), old.parameters(), old.body(), old.caller()));
    }

    @CanIgnoreReturnValue
    List<Sent> sendMany(int count, Supplier<Request> request) {
        return Stream.generate(request).limit(count).map(this::send).toList();
    }

    void end(Sent sent) {
        inService.remove(sent.request).complete(Reply.noContent());
    }

    boolean serves(Sent sent) {
        return inService.containsKey(sent.request);
    }

    void pass(long millis) {
        run(now + millis * MILLI);
    }

    List<String> startedOnceFree() {
        coreIsTaken = false;
        pass(1000);
        return started;
    }

    @Override
    List<Scheduler> schedulers() {
        return List.of(scheduler);
    }

    @Override
    public long runnable() {
        return coreIsTaken ? 100 : 0;
    }

    @Override
    public void start(Runnable task) {
        task.run();
    }

    @Override
    public Executor loop() {
        return loop;
    }

    private void afterRound(Runnable task) {
        if (loopGoesRound) {
            task.run();
        } else {
            afterRound.add(task);
        }
    }

    @Override
    public Work workOf(Request request) {
        return given -> {
            means.put(request, given);
            if (request.name().equals("broken")) {
                throw new IllegalStateException("broken");
            }
            started.add(request.name());
            return endsAtOnce
                    ? CompletableFuture.completedFuture(Reply.noContent())
                    : inService.computeIfAbsent(request, _ -> new CompletableFuture<>());
        };
    }

    @Override
    public boolean isReplay(Request request) {
        return String.valueOf(request.caller().key()).startsWith("decided");
    }

    @Override
    public boolean mayBeAwaited(Request request) {
        if ("fails to be asked about".equals(request.caller().key())) {
            throw new IllegalStateException("broken");
        }
        return "has the turn".equals(request.caller().key());
    }

    @Override
    public boolean isStorageBehind(Request request) {
        return storageIsBehind;
    }
}
