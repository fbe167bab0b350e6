package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import io.vertx.core.MultiMap;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Route;
import io.waybill.server.http.Route.Access;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node's access control, over a ledger whose time and majority the test decides. */
class EndedAccessTest {
    private static final String SECRET = "x".repeat(32);
    private static final Duration LIFETIME = Duration.ofHours(1);
    private static final Principal ADMIN = Principal.named("admin");
    private static final Scope NAMESPACE = new Scope(List.of("db"), "");

    private final AtomicLong now = new AtomicLong(System.currentTimeMillis());
    private final Ledger rows = new MemoryLedger(now::get);
    private final AtomicLong standstill = new AtomicLong();
    private volatile boolean alone;
    /** While storage is out, a node that has a majority cannot read either. */
    private volatile boolean hasLeader;

    private final Ledger ledger =
            Reflection.newProxy(Ledger.class, (_, method, arguments) -> switch (method.getName()) {
                case "now" -> now.get();
                case "standstillMillis" -> standstill.get();
                case "presentMillis" -> now.get() + standstill.get();
                case "sync" ->
                    alone ? CompletableFuture.failedFuture(new UnavailableException("No majority")) : rows.sync();
                default -> method.invoke(rows, arguments);
            });
    private final MemoryMarks storage = new MemoryMarks();
    private final Ledger majority = new MemoryLedger(now::get);
    private final RuleEditor elsewhere = new RuleEditor(majority, new RuleBook(majority, storage));
    private AccessControl access = new TokenAccess(ledger, storage, () -> !alone || hasLeader, SECRET, LIFETIME, null);

    @Test
    void aTokenBuysOneMoreLifetimeAndNoMore() {
        String token = tokenOf(logIn("admin", SECRET));
        for (int step = 0; step < 3; step++) {
            now.addAndGet(LIFETIME.toMillis() * 6 / 10);
            token = tokenOf(exchange(token));
        }
        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(204);

        now.addAndGet(LIFETIME.toMillis() * 3 / 10);

        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(401);
        assertThat(exchange(token).status()).isEqualTo(401);
    }

    @ParameterizedTest
    @CsvSource({"GET /v1/admin/principals, ADMIN, 401", "POST /v1/admin/leader, ADMIN, 401", "POST /v1/t, WRITER, 419"})
    void aTokenThatEndsWhileTheBodyIsOnItsWayGetsNothing(String endpoint, Access callers, int status) {
        // A login that is slow to get the rules goes by the later of two clocks, which must not be the machine's.
        now.addAndGet(Duration.ofDays(1).toMillis());
        String token = tokenOf(logIn("admin", SECRET));

        assertThat(call(endpoint, callers, token, () -> now.addAndGet(LIFETIME.toMillis())))
                .isEqualTo(status);
    }

    @Test
    void aTokenEndsWhileTheLedgersTimeStandsStill() {
        String token = tokenOf(logIn("admin", SECRET));
        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(204);

        standstill.set(2 * LIFETIME.toMillis());

        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(401);
        assertThat(exchange(token).status()).isEqualTo(401);
        assertThat(call("GET /metrics", Access.READER, tokenOf(logIn("admin", SECRET)), () -> {}))
                .isEqualTo(204);
    }

    @Test
    void aChangeWithNoTokenGetsNoStatusOnWhichFilesAreDeleted() {
        assertThat(call("POST /v1/t", Access.WRITER, "", () -> {})).isEqualTo(419);
    }

    @Test
    void aNodeThatStartsWithoutAMajorityTrustsNoRuleOnItsDisk() {
        new RuleEditor(ledger, new RuleBook(ledger, new MemoryMarks()))
                .add(Principal.named("admin"), "ops", Tokens.hash("secret"));
        alone = true;

        assertThat(statusOf(() -> logIn("ops", "secret"))).isEqualTo(503);
        assertThat(logIn("admin", SECRET).status()).isEqualTo(200);

        // Once it has had a majority, it goes by what it learnt then.
        access.agreeWithCluster().join();
        assertThat(logIn("ops", "secret").status()).isEqualTo(200);
    }

    @Test
    void aTokenFromANodeWithAnEmptyDiskLastsALifetimeOnceItHasCaughtUp() {
        long present = now.getAndSet(0);
        alone = true;
        String token = tokenOf(logIn("admin", SECRET));
        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(204);

        alone = false;
        now.set(present);
        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(204);

        now.set(System.currentTimeMillis() + LIFETIME.toMillis());
        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(401);
    }

    @Test
    void aNodeThatStartsWithoutAMajorityAdmitsNoTokenThatEndedWhileItWasDown() {
        now.addAndGet(-2 * LIFETIME.toMillis());
        new RuleEditor(ledger, new RuleBook(ledger, storage)).add(ADMIN, "ops", Tokens.hash("secret"));
        String token = tokenOf(logIn("admin", SECRET));
        alone = true;
        access = new TokenAccess(ledger, storage, () -> false, SECRET, LIFETIME, null);

        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(503);
        assertThat(call("GET /metrics", Access.READER, tokenOf(logIn("admin", SECRET)), () -> {}))
                .isEqualTo(204);
    }

    @Test
    void aNodeThatIsCutOffShowsItsMonitoringToNoRemovedPrincipal() {
        String token = cutOffAfterLogin();

        elsewhere.remove(ADMIN, "ops");

        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(503);
    }

    @Test
    void aNodeThatIsCutOffShowsNoMonitoringAfterANewSecret() {
        String token = cutOffAfterLogin();

        elsewhere.rotate(ADMIN, "ops", Tokens.hash("new"));

        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(503);
    }

    @Test
    void aNodeThatIsCutOffHeedsALoweredGrantAndNoOtherRevocation() {
        String token = cutOffAfterLogin();
        elsewhere.set(ADMIN, new Grant("ops", Grant.Level.NONE, NAMESPACE));
        assertThat(call("GET /v1/admin/overview", Access.ADMIN, token, () -> {}))
                .isEqualTo(204);

        elsewhere.set(ADMIN, new Grant("ops", Grant.Level.READ, Scope.CATALOG));

        assertThat(call("GET /v1/admin/overview", Access.ADMIN, token, () -> {}))
                .isEqualTo(503);
    }

    @ParameterizedTest
    @CsvSource({"a, b", "b, a"})
    void aNodeThatIsCutOffShowsNoMonitoringOnceTheLastGrantHasEnded(String first, String last) {
        String token = cutOffAfterLogin(on(first, Grant.Level.READ), on(last, Grant.Level.READ));
        elsewhere.set(ADMIN, on(first, Grant.Level.NONE));
        assertThat(call("GET /v1/nodes", Access.READER, token, () -> {})).isEqualTo(204);

        elsewhere.set(ADMIN, on(last, Grant.Level.NONE));

        assertThat(call("GET /v1/nodes", Access.READER, token, () -> {})).isEqualTo(503);
    }

    @Test
    void aNodeThatIsCutOffShowsNoMetricsOnceTheirGrantHasEnded() {
        String token = cutOffAfterLogin(on("a", Grant.Level.READ), on("none", Grant.Level.READ));
        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(204);

        elsewhere.set(ADMIN, on("none", Grant.Level.NONE));

        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(503);
    }

    @Test
    void anotherGrantDoesNotMakeUpForARemoval() {
        String token = cutOffAfterLogin(on("a", Grant.Level.READ), on("b", Grant.Level.READ));

        elsewhere.remove(ADMIN, "ops");

        assertThat(call("GET /v1/nodes", Access.READER, token, () -> {})).isEqualTo(503);
    }

    @Test
    void aNodeThatReachesNeitherALeaderNorStorageShowsItsMonitoringOnlyToTheAdmin() {
        String token = cutOffAfterLogin();

        elsewhere.remove(ADMIN, "ops");
        storage.down = true;

        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(503);
        assertThat(call("GET /metrics", Access.READER, tokenOf(logIn("admin", SECRET)), () -> {}))
                .isEqualTo(204);
    }

    @Test
    void aNodeWithALeaderShowsAMonitorThatStorageFailsOrHangs() {
        String token = cutOffAfterLogin();
        hasLeader = true;

        storage.down = true;
        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(204);

        storage.down = false;
        storage.locations.add(Reflection.newProxy(MarkStore.class, (_, _, _) -> new CompletableFuture<>().get()));
        assertThat(call("GET /metrics", Access.READER, token, () -> {})).isEqualTo(204);
    }

    @Test
    void aNodeThatCannotTellWhetherItsClusterIsOpenSavesNoBackup() {
        alone = true;

        access = new OpenAccess(ledger, List.of(), false, _ -> {});
        assertThat(call("POST /v1/admin/backups", Access.ADMIN, "", () -> {})).isEqualTo(503);

        access = new OpenAccess(ledger, List.of(), true, _ -> {});
        assertThat(call("POST /v1/admin/backups", Access.ADMIN, "", () -> {})).isEqualTo(204);
    }

    @Test
    void theAdminSavesABackupWithoutAMajority() {
        alone = true;

        assertThat(call("POST /v1/admin/backups", Access.ADMIN, tokenOf(logIn("admin", SECRET)), () -> {}))
                .isEqualTo(204);
    }

    /** Returns the token of a principal that this node and the majority both know. */
    private String cutOffAfterLogin() {
        return cutOffAfterLogin(
                new Grant("ops", Grant.Level.READ, NAMESPACE), new Grant("ops", Grant.Level.ADMIN, Scope.CATALOG));
    }

    private String cutOffAfterLogin(Grant... grants) {
        for (RuleEditor editor : List.of(elsewhere, new RuleEditor(ledger, new RuleBook(ledger, storage)))) {
            editor.add(ADMIN, "ops", Tokens.hash("secret"));
            List.of(grants).forEach(grant -> editor.set(ADMIN, grant));
        }
        access.agreeWithCluster().join();
        alone = true;
        return tokenOf(logIn("ops", "secret"));
    }

    private static Grant on(String namespace, Grant.Level level) {
        return new Grant("ops", level, new Scope(List.of(namespace), ""));
    }

    private int call(String endpoint, Access callers, String token, Runnable beforeTheBody) {
        Route route = access.guard(Route.instant(endpoint, callers, _ -> Reply.noContent()));
        Call head = request("");
        head.headers().add("Authorization", "Bearer " + token);
        return statusOf(() -> {
            Principal principal = access.gate().admit(route, head).join();
            beforeTheBody.run();
            return route.handler().apply(head.by(principal)).join();
        });
    }

    private static int statusOf(Supplier<Reply> answer) {
        try {
            return answer.get().status();
        } catch (Rejection | CompletionException e) {
            return switch (Throwables.getRootCause(e)) {
                case Rejection rejection -> rejection.reply().status();
                case UnavailableException _ -> 503;
                default -> throw e;
            };
        }
    }

    private Reply logIn(String principal, String secret) {
        return askForToken("grant_type=client_credentials&client_id=%s&client_secret=%s".formatted(principal, secret));
    }

    private Reply exchange(String token) {
        return askForToken("grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token=" + token);
    }

    private Reply askForToken(String form) {
        return access.routes().getLast().handler().apply(request(form)).join();
    }

    private static String tokenOf(Reply reply) {
        return JsonUtil.parse(new String(reply.body(), UTF_8), json -> JsonUtil.getString("access_token", json));
    }

    static Call request(String body) {
        return new Call(
                Map.of(),
                Map.of(),
                MultiMap.caseInsensitiveMultiMap(),
                body.getBytes(UTF_8),
                "client",
                Principal.ANONYMOUS,
                new CompletableFuture<>());
    }
}
