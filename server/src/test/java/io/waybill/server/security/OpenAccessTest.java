package io.waybill.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.Waits;
import io.waybill.catalog.keys.AccessChangedException;
import io.waybill.catalog.keys.Decider;
import io.waybill.catalog.keys.Decision;
import io.waybill.catalog.keys.Fingerprint;
import io.waybill.catalog.keys.Outcome;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.protocol.Keys;
import io.waybill.protocol.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node without the secret, in a cluster whose other nodes have it. */
class OpenAccessTest {
    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);
    private final List<String> halts = new ArrayList<>();
    private final TokenAccess secured =
            new TokenAccess(ledger, new MemoryMarks(), () -> true, "x".repeat(32), Duration.ofHours(1), null);

    @Test
    void aNodeWhoseDiskHasHadAuthenticationStaysShutUnlessThatIsTurnedOff() {
        secured.agreeWithCluster().join();

        assertThat(open(false).isShut()).isTrue();
        assertThat(serve(open(true))).isEqualTo(204);
    }

    @Test
    void withAnEmptyDiskItHaltsBeforeItServesAndItsPeersRefuseWhatItForwards() {
        OpenAccess joining = open(false);
        secured.agreeWithCluster().join();

        assertThat(serve(joining)).isEqualTo(503);
        assertThat(halts).singleElement().asString().contains("auth.admin-secret");
        assertThat(serve(secured)).isEqualTo(503);
    }

    @Test
    void aNodeThatWasServingStopsServingButStaysUp() {
        OpenAccess running = open(false);
        assertThat(serve(running)).isEqualTo(204);
        secured.agreeWithCluster().join();

        assertThat(serve(running)).isEqualTo(503);
        assertThat(running.agreeWithCluster()).isCompletedExceptionally();
        assertThat(serve(running)).isEqualTo(503);
        assertThat(halts).isEmpty();
    }

    @Test
    void aPrincipalsKeyStillAnswersOnceAuthenticationIsTurnedOff() {
        secured.agreeWithCluster().join();
        Decider decider = new Decider(ledger, 1, new Waits(Platform.system()));
        UUID key = Keys.mint(ledger.now(), new Random(1));
        Caller anyone = new Caller("", "", key.toString(), key, null);
        Request drop = new Request(Operation.DROP_TABLE, Namespace.of("db"), "t", Map.of(), new byte[0], anyone);
        List<Boolean> replayed = new ArrayList<>();
        Function<Request, Reply> catalog = request -> {
            replayed.add(decider.decide(
                            request.caller(),
                            Fingerprint.of(request, null),
                            null,
                            () -> null,
                            ticket -> decider.transact(ticket, _ -> Outcome.done()),
                            (_, refusal) -> fail(refusal))
                    .replayed());
            return Reply.noContent();
        };

        var _ = catalog.apply(drop.by(anyone.as(Principal.named("admin"))));
        var _ = open(true).atOwner(catalog).apply(drop);

        assertThat(replayed).containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKeyThatIsUnderWayAtAnOpenAndASecuredNodeLandsOnce(boolean openNodeBegins) {
        secured.agreeWithCluster().join();
        UUID key = Keys.mint(ledger.now(), new Random(1));
        Caller anyone = new Caller("", "", key.toString(), key, null);
        Request drop = new Request(Operation.DROP_TABLE, Namespace.of("db"), "t", Map.of(), new byte[0], anyone);
        List<Boolean> landed = new ArrayList<>();
        Function<Runnable, Reply> atOpen = meanwhile -> open(true)
                .atOwner(request -> decide(request, meanwhile, landed))
                .apply(drop);
        Function<Runnable, Reply> atSecured =
                meanwhile -> decide(drop.by(anyone.as(Principal.named("admin"))), meanwhile, landed);
        Function<Runnable, Reply> first = openNodeBegins ? atOpen : atSecured;

        var _ = first.apply(() -> {
            var _ = (openNodeBegins ? atSecured : atOpen).apply(() -> {});
        });

        assertThat(first.apply(() -> {}).status()).as("its resend").isEqualTo(204);
        assertThat(landed).containsOnlyOnce(true);
    }

    @Test
    void theKeyOfAProvidersPrincipalThatNoGrantNamesLandsOnce() {
        secured.agreeWithCluster().join();
        UUID key = Keys.mint(ledger.now(), new Random(1));
        Caller anyone = new Caller("", "", key.toString(), key, null);
        Request drop = new Request(Operation.DROP_TABLE, Namespace.of("db"), "t", Map.of(), new byte[0], anyone);
        List<Edit> groupsGrant = List.of(
                RuleRows.put(new Grant("oidc-group:ops", Grant.Level.ADMIN, Scope.CATALOG)),
                new Edit.Put(RuleRows.VERSION, RuleRows.newVersion()));
        ledger.propose(new Command(null, List.of(), groupsGrant)).join();
        Principal member = new Principal("oidc:ana", "oidc:ana", 0, List.of("oidc-group:ops"));
        List<Boolean> landed = new ArrayList<>();

        secured.atEntry(request -> CompletableFuture.completedFuture(decide(request, () -> {}, landed)))
                .handle(drop.by(anyone.as(member)))
                .join();
        var _ = open(true).atOwner(request -> decide(request, () -> {}, landed)).apply(drop);

        assertThat(landed).containsExactly(true, false);
    }

    /** Decides a request on a node of its own, which does something else just before it proposes. */
    private Reply decide(Request request, Runnable meanwhile, List<Boolean> landed) {
        Decider decider = new Decider(ledger, 1, new Waits(Platform.system()));
        try {
            Decision decision = decider.decide(
                    request.caller(),
                    Fingerprint.of(request, null),
                    null,
                    () -> null,
                    ticket -> {
                        meanwhile.run();
                        return decider.transact(ticket, _ -> Outcome.done());
                    },
                    (_, refusal) -> fail(refusal));
            landed.add(!decision.replayed());
            return Reply.noContent();
        } catch (AccessChangedException e) {
            return Reply.error(Problem.TOKEN_REFUSED, e.toString());
        }
    }

    private OpenAccess open(boolean forced) {
        return new OpenAccess(ledger, List.of(), forced, halts::add);
    }

    private static int serve(AccessControl access) {
        Caller anyone = new Caller("", "", null, new UUID(0, 0), null);
        return access.atOwner(_ -> Reply.noContent())
                .apply(new Request(Operation.LIST_NAMESPACES, Namespace.empty(), "", Map.of(), new byte[0], anyone))
                .status();
    }
}
