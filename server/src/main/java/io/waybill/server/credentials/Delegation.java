package io.waybill.server.credentials;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter.Inclusion;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.names.LastUsers;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.catalog.tables.TableReads;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import io.waybill.server.api.Service;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Threads;
import io.waybill.tables.Refusal;
import io.waybill.tables.gzip.ExtendedObject;
import io.waybill.tables.memory.SharedCaches;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Adds access to storage to the replies that show a table, and serves the endpoints that renew it. It runs on the node
 * that received the request, after all else. So no secret passes through the ledger, the audit log or a cache of
 * replies. The caller's grant is confirmed last, after every wait.
 */
public final class Delegation implements AutoCloseable {
    /** The request header by which a client asks for access. */
    public static final String HEADER = "X-Iceberg-Access-Delegation";

    private static final String IF_NONE_MATCH = "if-none-match";
    private static final String TABLE = "/v1/namespaces/{namespace}/tables/{table}";
    private static final String CREDENTIALS = "GET " + TABLE + "/credentials";
    private static final String POST = "POST " + TABLE + "/";

    /** Those of any mechanism. */
    public static final List<String> ENDPOINTS = List.of(CREDENTIALS, POST + Signing.SIGN, POST + Signing.DELETE);

    private static final Set<Operation> SHOW_A_TABLE =
            Set.of(Operation.LOAD_TABLE, Operation.CREATE_TABLE, Operation.REGISTER_TABLE);
    private static final DirectoryFinder.Found NOWHERE =
            new DirectoryFinder.Found(null, new TableDirectories(List.of(), List.of(), false), false);

    /** The catalog's tag, then whose handout came with it, and until when that is fresh. Any node can judge it. */
    private static final Pattern TAG = Pattern.compile("(?:W/)?(\"[^\"~]+)~(\\w+)~(\\d{1,18})\"");

    /** @param identity the client's word for its table's {@link Permit#identity} */
    private record Asker(Principal principal, Map<String, String> identity) {}

    private final Grants grants;
    private final DirectoryFinder finder;
    private final Mechanism mechanism;
    private final InstantSource clock;
    private final List<String> endpoints;

    public Delegation(
            Ledger ledger,
            TableDirectories.Bounds bounds,
            Grants grants,
            Mechanism mechanism,
            SharedCaches caches,
            InstantSource clock) {
        this.grants = grants;
        this.finder = new DirectoryFinder(ledger, bounds, caches);
        this.mechanism = mechanism;
        this.clock = clock;
        this.endpoints = ENDPOINTS.stream()
                .filter(it -> it.equals(CREDENTIALS) || mechanism.posts().containsKey(it.substring(POST.length())))
                .toList();
    }

    /** The first makes stock clients ask unless they are told not to. The second tells Waybill's own that they can. */
    public Map<String, String> clientDefaults() {
        return Map.of("header." + HEADER, mechanism.name(), "waybill.access-delegation", mechanism.name());
    }

    /** Those of {@link #ENDPOINTS} that its mechanism has. */
    public List<String> endpoints() {
        return endpoints;
    }

    /** Serves one of its {@link #endpoints}. */
    public CompletableFuture<Reply> serve(String endpoint, Call call, TableIdentifier table) {
        if (endpoint.equals(CREDENTIALS)) {
            return serve(
                    permitByGrants(new Asker(call.principal(), call.query()), table),
                    permit -> mechanism.handOut(permit).thenApply(Handout::alone));
        }
        BiFunction<Call, Permit, Reply> handler =
                requireNonNull(mechanism.posts().get(endpoint.substring(POST.length())));
        return serve(
                Signing.identityIn(call)
                        .thenCompose(identity -> permitToSign(new Asker(call.principal(), identity), table)),
                permit -> supplyAsync(() -> handler.apply(call, permit), Threads.VIRTUAL));
    }

    /** Whether a call asks for access to the table that its reply shows. */
    public static boolean isAskedFor(Call call, Operation operation) {
        return SHOW_A_TABLE.contains(operation) && !call.header(HEADER, "none").equalsIgnoreCase("none");
    }

    /** Has the catalog serve a request that {@linkplain #isAskedFor asks for access}, and adds that to the reply. */
    public CompletableFuture<Reply> handle(Call call, Request request, Service catalog) {
        return request.operation() == Operation.LOAD_TABLE
                ? load(request, catalog)
                : catalog.handle(request.with(Map.of(TableReads.DEFINITION, "true")))
                        .thenComposeAsync(
                                reply -> reply.status() == 200
                                        ? afterCreate(call, request, reply, catalog)
                                        : completedFuture(reply),
                                Threads.VIRTUAL);
    }

    @Override
    public void close() {
        mechanism.close();
    }

    /** A query that runs across a rename keeps its table, if its principal has a grant on both names. */
    private CompletableFuture<Permit> permitByGrants(Asker asker, TableIdentifier name) {
        String uuid = asker.identity().get(Permit.UUID);
        return grants.privilegeOf(asker.principal(), name, null).thenCompose(privilege -> {
            CompletableFuture<Permit> byName = permit(asker, name, privilege);
            return uuid == null
                    ? byName
                    : byName.handle((permit, failure) -> failure == null && uuid.equals(permit.uuid()))
                            .thenCompose(isMeant -> isMeant ? completedFuture(name) : finder.follow(name, uuid))
                            .thenCompose(now -> now.equals(name) ? byName : afterRename(asker, now));
        });
    }

    /**
     * Vended keys outlast a swap or a drop, so signatures go on too, for the {@link LastUsers} that still have their grant on
     * the name.
     */
    private CompletableFuture<Permit> permitToSign(Asker asker, TableIdentifier name) {
        String uuid = asker.identity().get(Permit.UUID);
        CompletableFuture<Permit> usual = permitByGrants(asker, name);
        if (uuid == null) {
            return usual;
        }
        return usual.thenApply(permit -> {
                    if (permit.uuid() != null && !uuid.equals(permit.uuid())) {
                        throw Names.noSuchTable(name);
                    }
                    return permit;
                })
                .exceptionallyCompose(failure -> Throwables.getRootCause(failure) instanceof Refusal refusal
                        ? permitToFinish(asker.principal(), name, uuid, refusal.problem())
                                .thenCompose(permit -> permit.map(CompletableFuture::completedFuture)
                                        .orElse(usual))
                        : usual);
    }

    private CompletableFuture<Optional<Permit>> permitToFinish(
            Principal principal, TableIdentifier name, String uuid, Problem obstacle) {
        return switch (obstacle) {
            case FORBIDDEN ->
                grants.holdersFor(principal)
                        .thenCompose(holders -> finder.swappedOut(name, uuid, holders))
                        .thenApply(found -> found.map(table -> table.permit(principal, Privilege.READ, name)));
            case NO_SUCH_TABLE ->
                grants.privilegeOf(principal, name, null)
                        .thenCombine(
                                finder.droppedBy(principal, name, uuid),
                                (privilege, found) -> found.map(table -> table.permit(principal, privilege, name)));
            default -> completedFuture(Optional.empty());
        };
    }

    private CompletableFuture<Reply> serve(
            CompletableFuture<Permit> permitted, Function<Permit, CompletableFuture<Reply>> answer) {
        return permitted
                .thenCompose(permit -> answer.apply(permit)
                        .thenCompose(reply -> grants.confirm(permit.principal(), permit.table(), permit.privilege())
                                .thenApply(_ -> reply)))
                .exceptionally(failure -> {
                    Refusal refusal = refusalIn(failure);
                    return Reply.error(refusal.problem(), refusal.reason());
                });
    }

    private CompletableFuture<Permit> permit(Asker asker, TableIdentifier name, Privilege privilege) {
        // A staged table's files are open only to those who could create it.
        return finder.find(
                        name,
                        null,
                        privilege == Privilege.WRITE ? asker.identity().get(Permit.STAGED) : null)
                .thenApply(found -> found.permit(asker.principal(), privilege, name));
    }

    private CompletableFuture<Permit> afterRename(Asker asker, TableIdentifier now) {
        return grants.privilegeOf(asker.principal(), now, null)
                .exceptionally(failure -> {
                    // The usual reason would show the new name.
                    throw Rejection.in(failure) == null
                            ? new CompletionException(failure)
                            : new Refusal(
                                    Problem.FORBIDDEN,
                                    "The table has been renamed, and the principal has no grant on its new name");
                })
                .thenCompose(privilege -> permit(asker, now, privilege));
    }

    /** A 304 keeps the client's handout in use too, so it counts only if that is fresh and suits the caller. */
    private CompletableFuture<Reply> load(Request request, Service catalog) {
        Principal principal = request.caller().principal();
        Matcher held = TAG.matcher(request.parameters().getOrDefault(IF_NONE_MATCH, ""));
        String tag = held.matches() && clock.millis() < Long.parseLong(held.group(3)) ? held.group(1) + '"' : "";

        return catalog.handle(request.with(Map.of(IF_NONE_MATCH, tag, TableReads.DEFINITION, "true")))
                .thenCompose(reply -> {
                    if (reply.status() >= 400) {
                        return completedFuture(reply);
                    }
                    CompletableFuture<Privilege> granted = grants.privilegeOf(
                            principal, request.table(), reply.headers().get(Grants.RULES));
                    return reply.status() == 200
                            ? extend(reply, principal, request.table(), granted, null)
                            : granted.thenCompose(privilege -> held.group(2).equals(holder(principal, privilege))
                                    ? completedFuture(new Reply(304, Map.of("ETag", held.group()), new byte[0], false))
                                    : load(request.with(Map.of(IF_NONE_MATCH, "")), catalog));
                });
    }

    /** The change has landed, so no failure here may look like its refusal. */
    private CompletableFuture<Reply> afterCreate(Call call, Request request, Reply reply, Service catalog) {
        JsonNode sent = call.json();
        TableIdentifier table =
                TableIdentifier.of(request.namespace(), sent.path("name").asText());
        boolean isStaged = request.operation() == Operation.CREATE_TABLE
                && sent.path("stage-create").booleanValue();
        boolean isReplay = Boolean.parseBoolean(reply.headers().get(Headers.REPLAYED));
        // A reply from another node can be read only once.
        Reply shown = isStaged || isReplay ? new Reply(200, reply.headers(), reply.body(), reply.gzipped()) : reply;
        String staged = isStaged ? metadataField(shown, "location") : null;
        CompletableFuture<Privilege> granted = grants.privilegeOf(call.principal(), table, null);

        CompletableFuture<Boolean> isOpen = !isReplay
                ? completedFuture(true)
                : isStillOpen(granted, table, isStaged ? null : metadataField(shown, "table-uuid"));
        // Otherwise it is replayed once more, as for a client that asks for no access.
        return isOpen.thenCompose(open ->
                        open ? extend(shown, call.principal(), table, granted, staged) : catalog.handle(request))
                .exceptionally(failure -> Reply.error(
                        Problem.UNAVAILABLE,
                        "The request succeeded, but no access to the table's storage can be given: "
                                + Throwables.getRootCause(failure).getMessage()));
    }

    /** Whether a replay's principal still has a grant on the name, and the name its table, unless that was only staged. */
    private CompletableFuture<Boolean> isStillOpen(
            CompletableFuture<Privilege> granted, TableIdentifier name, @Nullable String uuid) {
        return granted.thenCompose(_ -> uuid == null ? completedFuture(true) : finder.isOn(name, uuid))
                .exceptionally(failure -> {
                    if (Rejection.in(failure) == null) {
                        throw new CompletionException(failure);
                    }
                    return false;
                });
    }

    /** It builds no tree, since a registered table may be large. */
    private static String metadataField(Reply reply, String name) {
        InputStream stored = new ByteArrayInputStream(reply.body());
        try (InputStream in = reply.gzipped() ? new GZIPInputStream(stored) : stored;
                JsonParser json = new FilteringParserDelegate(
                        JsonUtil.factory().createParser(in),
                        new JsonPointerBasedFilter("/metadata/" + name),
                        Inclusion.ONLY_INCLUDE_ALL,
                        false)) {
            json.nextToken();
            return json.getText();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CompletableFuture<Reply> extend(
            Reply reply,
            Principal principal,
            TableIdentifier table,
            CompletableFuture<Privilege> granted,
            @Nullable String staged) {
        return granted.thenCompose(privilege -> finder.find(
                                table, reply.headers().get(TableReads.DEFINITION), staged)
                        .thenCompose(found -> mechanism.handOut(found.permit(principal, privilege, table)))
                        .exceptionally(failure -> {
                            // The table must still load, or nobody could move it to a better place.
                            var _ = refusalIn(failure);
                            return Handout.of(
                                    mechanism.referral(NOWHERE.permit(principal, privilege, table)),
                                    Map.of(),
                                    null,
                                    null,
                                    Instant.EPOCH);
                        })
                        .thenCompose(handout -> grants.confirm(principal, table, privilege)
                                .thenApply(_ -> join(reply, handout, holder(principal, privilege)))))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        reply.content().discard();
                    }
                });
    }

    private static Reply join(Reply reply, Handout handout, String holder) {
        Map<String, String> headers = new HashMap<>(reply.headers());
        headers.remove(TableReads.DEFINITION);
        headers.put("Cache-Control", "no-store");
        headers.computeIfPresent(
                "ETag",
                (_, tag) -> tag.substring(0, tag.length() - 1) + "~" + holder + "~"
                        + handout.freshUntil().toEpochMilli() + '"');
        return new Reply(
                200, headers, new ExtendedObject(reply.content(), reply.gzipped(), handout.fields()), reply.gzipped());
    }

    /** It need not be secret or unique, since a false tag earns only a 304. */
    private static String holder(Principal principal, Privilege privilege) {
        return privilege.name().substring(0, 1)
                + Integer.toHexString(principal.name().hashCode());
    }

    /** Any other failure is thrown on. */
    private static Refusal refusalIn(Throwable failure) {
        if (Throwables.getRootCause(failure) instanceof Refusal refusal) {
            return refusal;
        }
        throw new CompletionException(failure);
    }
}
