package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Headers;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.api.Service;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Route;
import io.waybill.server.log.LogFiles;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Who changed what, or tried to: one {@link AuditLine} for each change that this node received. Requests that changed
 * nothing need no grant, so a flood of them goes to files of its own, and so do {@linkplain AuditedReads reads}.
 */
public final class AuditLog implements AutoCloseable {
    private static final int MAX_SCOPES_IF_REFUSED = 10;
    private static final int MAX_REMEMBERED = 50_000;
    private static final List<String> OPERATORS_FIELDS = List.of("name", "id", "member", "principal", "location");

    private final AuditLock lock;
    private final LogFiles files;
    private final LogFiles overflow;
    private final OpenChanges open;
    private final AuditedReads reads;
    private final InstantSource clock;
    /** The changes whose success this node has lately logged. */
    private final Set<HashCode> logged = Collections.newSetFromMap(Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_REMEMBERED)
            .<HashCode, Boolean>build()
            .asMap());

    public AuditLog(Path directory, long maxBytes, InstantSource clock) {
        this.files = new LogFiles(directory, "audit", maxBytes);
        this.lock = new AuditLock(directory);
        this.overflow = new LogFiles(directory, "overflow", maxBytes / 10);
        this.open = new OpenChanges(directory, maxBytes / 10, files);
        this.reads = new AuditedReads(directory, maxBytes / 2, clock);
        this.clock = clock;
    }

    /**
     * The catalog's changes. Their rejections come out as replies, so that a route's own can be told from them.
     *
     * @param access puts the check of grants before a service
     */
    public Service watch(UnaryOperator<Service> access, Service catalog) {
        return request -> {
            if (!request.operation().mutates()) {
                return access.apply(catalog).handle(request);
            }
            AuditLine line = describe(request);
            List<Scope> scopes = scopesOf(request);
            Passage passage = new Passage(() -> withScopes(line.copy(), scopes, true));
            Service guarded = access.apply(checked -> checked.caller().denial() == null
                    ? passage.allow().thenCompose(_ -> catalog.handle(checked))
                    : catalog.handle(checked));
            return after(
                    completedFuture(request).thenCompose(guarded::handle).exceptionallyCompose(AuditLog::asReply),
                    (reply, failure) -> {
                        boolean changed = passage.isAllowed() && mayHaveChanged(request, reply, failure);
                        return write(withScopes(line, scopes, changed), reply, failure, changed)
                                .thenRun(passage::end);
                    });
        };
    }

    /**
     * An operator's changes, and those of the catalog's that are turned away before they reach it, and reads.
     *
     * @param access puts the check of grants before a route
     */
    public Route watch(UnaryOperator<Route> access, Route route) {
        boolean operators = TokenGate.isOperatorsChange(route);
        if (!operators && route.access() != Route.Access.WRITER) {
            return reads.watch(access.apply(route));
        }
        return route.handledBy(call -> {
            Passage passage = new Passage(() -> describe(route, call, true));
            Route guarded = access.apply(route.handledBy(checked -> operators
                    ? passage.allow().thenCompose(_ -> route.handler().apply(checked))
                    : route.handler().apply(checked)));
            return after(completedFuture(call).thenCompose(guarded.handler()), (reply, failure) -> {
                boolean changed = passage.isAllowed() && statusOf(reply, failure) / 100 != 4;
                return operators || Rejection.in(failure) != null
                        ? write(describe(route, call, operators), reply, failure, changed)
                                .thenRun(passage::end)
                        : completedFuture(null);
            });
        });
    }

    /** One request's way past the grants. */
    private final class Passage {
        private final Supplier<AuditLine> line;
        private OpenChanges.@Nullable Change change;

        Passage(Supplier<AuditLine> line) {
            this.line = line;
        }

        /** Completes once the change would have a line even if the node died. */
        synchronized CompletableFuture<Void> allow() {
            change = change == null ? open.begin(line.get()) : change;
            return change.stored();
        }

        synchronized boolean isAllowed() {
            return change != null;
        }

        synchronized void end() {
            if (change != null) {
                open.end(change);
            }
        }
    }

    /** Holds an answer back until its line is stored. */
    private static CompletableFuture<Reply> after(
            CompletableFuture<Reply> answer,
            BiFunction<@Nullable Reply, @Nullable Throwable, CompletableFuture<Void>> logging) {
        return answer.handle((_, failure) -> Optional.ofNullable(failure))
                .thenCompose(failure -> logging.apply(failure.isEmpty() ? answer.join() : null, failure.orElse(null)))
                .thenCompose(_ -> answer);
    }

    /** A replay can be the only answer that a change ever gets, so a node counts the first that it sees as the change. */
    private boolean mayHaveChanged(Request request, @Nullable Reply reply, @Nullable Throwable failure) {
        if (reply == null || reply.status() >= 400) {
            return statusOf(reply, failure) / 100 != 4;
        }
        Caller caller = request.caller();
        String change = caller.key() != null
                ? caller.key()
                : reply.headers()
                        .getOrDefault(Headers.SNAPSHOT_ID, caller.spareKey().toString());
        return logged.add(Hashing.sha256()
                        .hashString(
                                request.warehouse().prefix()
                                        + caller.principal().id() + "\n" + change,
                                UTF_8))
                || !isReplay(reply);
    }

    private static boolean isReplay(Reply reply) {
        return Boolean.parseBoolean(reply.headers().get(Headers.REPLAYED));
    }

    @Override
    public void close() {
        open.close();
        files.close();
        overflow.close();
        reads.close();
        lock.close();
    }

    private AuditLine describe(Request request) {
        Caller caller = request.caller();
        AuditLine line = line(
                        clock.instant(),
                        caller.principal(),
                        request.parameters(),
                        request.operation().name())
                .putAny(Call.PREFIX, request.warehouse().prefix())
                .put("client", caller.client())
                .put("key", caller.key());
        return request.operation() == Operation.DROP_TABLE && request.flag("purgeRequested")
                ? line.put("purge", true)
                : line;
    }

    private AuditLine describe(Route route, Call call, boolean withBody) {
        AuditLine line = line(clock.instant(), call.principal(), call.query(), route.method() + " " + route.path());
        call.variables().forEach(line::put);
        line.put("client", call.connection());
        if (withBody && call.body().length > 0 && call.body().length <= AccessApi.MAX_BODY_BYTES) {
            try {
                line.putObject("body", fieldsOf(call.json()));
            } catch (Rejection _) {
                // The status says that the body was malformed.
            }
        }
        return line;
    }

    private static AuditLine fieldsOf(JsonNode body) {
        AuditLine fields = new AuditLine().putTexts(body, OPERATORS_FIELDS);
        if (!body.has("level")) {
            return fields;
        }
        try {
            Grant grant = Grant.parse(WarehouseId.FIRST, body);
            return fields.put("level", grant.level().toString()).putScope(grant.scope());
        } catch (IllegalArgumentException _) {
            return fields.putTexts(body, List.of("level"));
        }
    }

    private static List<Scope> scopesOf(Request request) {
        try {
            return Lists.transform(Needs.of(request), Grant::scope);
        } catch (Rejection _) {
            return List.of(new Scope(List.of(request.namespace().levels()), ""));
        }
    }

    /** A change that may have landed names all that it changed. */
    private static AuditLine withScopes(AuditLine line, List<Scope> scopes, boolean changed) {
        int shown = changed ? scopes.size() : Math.min(scopes.size(), MAX_SCOPES_IF_REFUSED);
        line.putScopes("on", scopes.subList(0, shown));
        return shown < scopes.size() ? line.put("more", scopes.size() - shown) : line;
    }

    /** The fields with which every line begins. */
    static AuditLine line(Instant time, Principal principal, Map<String, String> parameters, String operation) {
        return new AuditLine()
                .put("time", time.toString())
                .put("principal", principal.name())
                .putAny("user", principal.isAnonymous() ? null : parameters.get(TokenGate.END_USER))
                .put("operation", operation);
    }

    private CompletableFuture<Void> write(
            AuditLine line, @Nullable Reply reply, @Nullable Throwable failure, boolean changed) {
        line.put("status", statusOf(reply, failure));
        if (reply != null) {
            line.put("snapshot-id", reply.headers().get(Headers.SNAPSHOT_ID)).put("replayed", isReplay(reply));
        }
        byte[] bytes = line.bytes();
        if (changed) {
            return files.append(bytes);
        }
        if (!files.offerMinor(bytes)) {
            var _ = overflow.append(bytes);
        }
        return completedFuture(null);
    }

    private static int statusOf(@Nullable Reply reply, @Nullable Throwable failure) {
        if (reply != null) {
            return reply.status();
        }
        Rejection rejection = Rejection.in(failure);
        if (rejection != null) {
            return rejection.reply().status();
        }
        return failure != null && Throwables.getRootCause(failure) instanceof UnavailableException ? 503 : 500;
    }

    private static CompletableFuture<Reply> asReply(Throwable failure) {
        Rejection rejection = Rejection.in(failure);
        return rejection == null ? CompletableFuture.failedFuture(failure) : completedFuture(rejection.reply());
    }
}
