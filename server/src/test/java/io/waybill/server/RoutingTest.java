package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.tables.TableReads;
import io.waybill.ledger.Messenger.Kind;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Ownership;
import io.waybill.protocol.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RoutingTest {
    private static final Set<String> ALL = Set.of("a", "b", "c");
    /** A table that b owns, and that c owns when b is gone. */
    private static final String TABLE = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> TableIdentifier.of("db", "t" + i))
            .filter(table -> Ownership.ownerOf(table, ALL).equals("b"))
            .filter(table -> Ownership.ownerOf(table, Set.of("a", "c")).equals("c"))
            .map(table -> "/v1/namespaces/db/tables/" + table.name())
            .findFirst()
            .orElseThrow();

    private final Map<String, FakeNode> members = new ConcurrentHashMap<>();
    private final FakeNode a = new FakeNode("a", members, FakeNode.ROOMY);
    private final FakeNode b = new FakeNode("b", members, FakeNode.ROOMY);
    private final FakeNode c = new FakeNode("c", members, FakeNode.ROOMY);
    private final CompletableFuture<Reply> later = new CompletableFuture<>();

    @BeforeEach
    void meet() {
        await().until(() ->
                members.values().stream().allMatch(node -> node.liveness.live().equals(ALL)));
    }

    @AfterEach
    void stop() {
        later.complete(Reply.noContent());
        List.of(a, b, c).forEach(FakeNode::close);
    }

    @Test
    void theOwnerGetsTheWholeRequestAndTheClientItsWholeReply() {
        b.catalog = _ -> Reply.error(Problem.CONFLICT, "stale").with("Waybill-Replayed", true);
        byte[] body = new byte[32 << 20];

        HttpResponse<byte[]> reply = a.start(
                        "POST", TABLE + "?x=1", body, "Idempotency-Key", "K", "Waybill-Rebase", "false")
                .join();

        Request request = b.served.remove();
        assertThat(request.body().length).isEqualTo(body.length);
        assertThat(request.parameters()).isEqualTo(Map.of("x", "1"));
        assertThat(request.caller().key()).isEqualTo("K");
        assertThat(request.caller().rebase()).isFalse();
        assertThat(reply.statusCode()).isEqualTo(409);
        assertThat(reply.headers().firstValue("Waybill-Replayed")).hasValue("true");
    }

    @Test
    void aLoadOfAnIdleTableStaysWhereItArrivesUnlessTheCatalogThereDeclines() {
        a.tablesMayBeIdle = true;
        assertThat(a.get(TABLE).headers().firstValue("Node")).hasValue("a");
        assertThat(a.served.remove().flag(TableReads.IF_IDLE)).isTrue();
        assertThat(b.served).isEmpty();

        a.catalog = _ -> TableReads.FOR_OWNER;
        assertThat(a.get(TABLE).headers().firstValue("Node")).hasValue("b");
        assertThat(b.served.remove().flag(TableReads.IF_IDLE)).isFalse();
    }

    @Test
    void aLargeReplyArrivesWhole() {
        byte[] body = new byte[5_000_001];
        new Random(1).nextBytes(body);
        b.catalog = _ -> new Reply(200, Map.of(), body, false);

        assertThat(Arrays.mismatch(a.get(TABLE).body(), body)).isEqualTo(-1);
    }

    @Test
    void aRequestThatKillsItsOwnersIsMarkedAndReachesNoThirdNode() throws InterruptedException {
        c.catalog = _ -> later.join();
        var reply = held();
        assertThat(b.served.take().redriven()).isFalse();
        b.close();
        assertThat(c.served.take().redriven()).isTrue();
        c.close();

        assertThat(reply.join().statusCode()).isEqualTo(503);
        assertThat(a.served).isEmpty();
    }

    @Test
    void aLargeReplyWhoseOwnerDiesIsCutShortAndNeverLooksWhole() throws Exception {
        b.catalog = _ -> new Reply(200, Map.of(), new byte[64 << 20], false);
        try (HttpClient client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build();
                InputStream body = client.send(
                                HttpRequest.newBuilder(URI.create(a.uri + TABLE))
                                        .build(),
                                BodyHandlers.ofInputStream())
                        .body()) {
            b.close();

            assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    /** A client that misses a commit's reply reports a failure, so that one is fetched whole even if it is large. */
    @ParameterizedTest
    @CsvSource({"GET, 3000000", "POST, 20000000"})
    void aReplyOfAFewMegabytesWhoseOwnerDiesInTheMiddleComesWholeFromTheNext(String method, int bytes) {
        byte[] body = new byte[bytes];
        new Random(1).nextBytes(body);
        b.catalog = _ -> new Reply(200, Map.of(), new byte[body.length], false);
        c.catalog = _ -> new Reply(200, Map.of(), body, false);
        AtomicInteger pieces = new AtomicInteger();
        b.beforeAnswering = kind -> {
            if (kind == Kind.LARGE_REQUEST && pieces.incrementAndGet() == 3) {
                b.close();
                later.join();
            }
        };

        assertThat(Arrays.mismatch(a.start(method, TABLE, new byte[0]).join().body(), body))
                .isEqualTo(-1);
    }

    @Test
    void aLargeReplyGoesOnWhenItsOwnerGivesUpItsTables() {
        b.catalog = _ -> new Reply(200, Map.of(), new byte[8 << 20], false);
        AtomicInteger pieces = new AtomicInteger();
        b.beforeAnswering = kind -> {
            if (kind == Kind.LARGE_REQUEST && pieces.incrementAndGet() == 3) {
                b.liveness.leave();
                await().until(() -> !a.liveness.live().contains("b"));
            }
        };

        assertThat(a.get(TABLE).body()).hasSize(8 << 20);
    }

    @Test
    void nodesThatNeverGotARequestDoNotCountAgainstIt() {
        b.refusesRequests = true;
        c.refusesRequests = true;

        assertThat(servedBy(a.start("POST", TABLE, new byte[1]).join())).isEqualTo("a");
        assertThat(a.served.remove().redriven()).isFalse();
    }

    @Test
    void anOwnerThatIsStoppedOnPurposeDoesNotCountAgainstItsRequests() throws InterruptedException {
        var reply = held();
        b.served.take();
        b.liveness.leave();

        assertThat(servedBy(reply.join())).isEqualTo("c");
        assertThat(c.served.remove().redriven()).isFalse();
    }

    @Test
    void aRequestWaitsAsLongAsItsOwnerLives() throws InterruptedException {
        var reply = held();
        Thread.sleep(1500);
        later.complete(Reply.noContent().with("Node", "b"));
        assertThat(servedBy(reply.join())).isEqualTo("b");
    }

    /** On a hot table it would lose every race to the owner. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "c"})
    void aRequestThatIsStuckOnAStandInFollowsItsTableBack(String receiver) throws Exception {
        var reply = heldByAStandIn(members.get(receiver));
        Request first = c.served.take();
        b.hasLeader = true;

        assertThat(servedBy(reply.get(30, TimeUnit.SECONDS))).isEqualTo("b");
        Request second = b.served.remove();
        assertThat(second.caller()).isEqualTo(first.caller());
        assertThat(second.redriven()).isFalse();
    }

    @Test
    void aRequestThatFollowedItsTableIsNeverSaidToHaveChangedNothing() throws Exception {
        b.catalog = _ -> Reply.error(Problem.OVERLOADED, "Nothing was changed");
        var reply = heldByAStandIn(a);
        c.served.take();
        b.hasLeader = true;

        assertThat(reply.get(30, TimeUnit.SECONDS).statusCode()).isEqualTo(503);
    }

    @Test
    void aDeadOwnersRequestIsDrivenAgain() throws InterruptedException {
        assertDrivenAgain(FakeNode::close);
    }

    @Test
    void aFrozenOwnersRequestIsDrivenAgain() throws InterruptedException {
        assertDrivenAgain(FakeNode::freeze);
    }

    @Test
    void anOwnerWithoutALeaderLosesItsRequests() throws InterruptedException {
        assertDrivenAgain(node -> node.hasLeader = false);
        await().until(() -> !b.liveness.live().contains("b"));
        assertThat(servedBy(b.get(TABLE))).isEqualTo("c");
    }

    @Test
    void aStoppingOwnerLosesItsRequests() throws InterruptedException {
        assertDrivenAgain(node -> node.liveness.leave());
    }

    @Test
    void aStoppingNodeHandsOnTheRequestsThatItReceivedItself() throws InterruptedException {
        b.catalog = _ -> later.join();
        var reply = b.start("POST", TABLE, new byte[1]);
        b.served.take();
        b.liveness.leave();

        assertThat(servedBy(reply.join())).isEqualTo("c");
    }

    @Test
    void aRequestThatWasDrivenTwiceIsNeverSaidToHaveChangedNothing() throws InterruptedException {
        c.catalog = _ -> Reply.error(Problem.OVERLOADED, "Nothing was changed");
        var reply = held();
        b.served.take();
        b.close();

        assertThat(reply.join().statusCode()).isEqualTo(503);
    }

    @Test
    void aMinorityGivesUpWhateverARequestWaitsFor() {
        var reply = held();
        c.catalog = _ -> later.join();
        Request relayed = new Request(
                Operation.LIST_NAMESPACES,
                Namespace.empty(),
                "",
                Map.of(),
                new byte[0],
                new Caller("", "", null, new UUID(0, 0), null));
        List.of(a, b, c).forEach(node -> node.hasLeader = false);

        assertThatThrownBy(() -> c.router.ask(relayed)).isInstanceOf(UnavailableException.class);
        assertThat(reply.join().statusCode()).isEqualTo(503);
    }

    @Test
    void aNodeThatFindsItselfInAMinoritySendsItsCallersOffAndHoldsLaterOnes() throws InterruptedException {
        a.freeze();
        c.freeze();
        await().until(() -> b.liveness.live().equals(Set.of("b")));
        b.catalog = _ -> later.join();
        var early = b.start("POST", TABLE, new byte[1]);
        b.served.take();
        b.hasLeader = false;

        assertThat(early.join().statusCode()).isEqualTo(503);
        assertThat(early.join().body()).asString(UTF_8).contains("cannot reach a majority\"");

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(b.start("POST", TABLE, new byte[1]))
                        .failsWithin(Duration.ofSeconds(1))
                        .withThrowableOfType(TimeoutException.class));
    }

    @Test
    void anElectionMovesNoTable() {
        List.of(a, b, c).forEach(node -> node.hasLeader = false);
        await().until(() -> !a.liveness.isServing() && !b.liveness.isServing() && !c.liveness.isServing());
        await().during(Duration.ofSeconds(1)).until(() -> a.liveness.live().equals(ALL));
    }

    @Test
    void aNodeThatAloneIsBehindLosesItsRequests() throws InterruptedException {
        assertDrivenAgain(node -> node.behind = true);
        assertThat(b.liveness.isServing()).isFalse();
    }

    @Test
    void whenMostNodesAreBehindAllOwnTablesAndAreReady() {
        b.behind = true;
        awaitOwners("a", "c");

        c.behind = true;

        awaitOwners("a", "b", "c");
        await().during(Duration.ofSeconds(3))
                .atMost(Duration.ofSeconds(40))
                .until(() -> a.liveness.live().equals(ALL) && b.liveness.isServing() && c.liveness.isServing());
    }

    @Test
    void nodesThatAreBehindInTurnKeepTheirTables() {
        b.behind = true;
        awaitOwners("a", "c");
        b.behind = false;
        awaitOwners("a", "b", "c");

        c.behind = true;

        await().pollDelay(Duration.ofSeconds(4))
                .atMost(Duration.ofSeconds(20))
                .until(() -> a.liveness.live().equals(ALL));
    }

    @Test
    void oneOfTwoSurvivorsThatIsBehindOwnsTables() {
        b.behind = true;
        awaitOwners("a", "c");

        c.freeze();

        awaitOwners("a", "b");
    }

    @Test
    void nodesWhoseReadsStopLoseTheirTablesHoweverManyTheyAre() {
        b.behind = true;
        awaitOwners("a", "c");
        c.behind = true;
        awaitOwners("a", "b", "c");

        b.hasLeader = false;
        c.hasLeader = false;

        awaitOwners("a");
    }

    @Test
    void onlyALargeReplyTakesTheLaneForLargeMessagesAndAllOfItDoes() {
        a.get(TABLE);
        assertThat(a.forwardedAs).containsExactly(Kind.REQUEST);

        b.catalog = _ -> new Reply(200, Map.of(), new byte[1 << 20], false);
        assertThat(a.get(TABLE).body()).hasSize(1 << 20);
        assertThat(a.get(TABLE).body()).hasSize(1 << 20);

        assertThat(a.answerBytes.get(Kind.REQUEST)).hasSize(3).allMatch(bytes -> bytes < 100);
    }

    @Test
    void anOwnerThatIsOnlySwampedKeepsItsTables() {
        b.clog();

        await().during(Duration.ofSeconds(1)).until(() -> a.liveness.live().equals(ALL));
    }

    @Test
    void aRequestWaitsUntilItsOwnerHasACoreForIt() throws InterruptedException {
        b.busy = true;
        var reply = a.start("POST", TABLE, new byte[1]);
        assertThat(b.served.poll(100, TimeUnit.MILLISECONDS)).isNull();

        b.busy = false;
        assertThat(servedBy(reply.join())).isEqualTo("b");
    }

    @Test
    void anOwnerThatStaysBusyShedsNewWorkButNoReplay() {
        b.busy = true;
        var fresh = a.start("POST", TABLE, new byte[1], "Idempotency-Key", "new");
        var replay = a.start("POST", TABLE, new byte[1], "Idempotency-Key", "decided");

        assertThat(fresh.join().statusCode()).isEqualTo(429);
        assertThat(fresh.join().headers().firstValue("Retry-After")).isPresent();
        assertThat(servedBy(replay.join())).isEqualTo("b");
        assertThat(b.served).hasSize(1);
    }

    private void awaitOwners(String... ids) {
        await().atMost(Duration.ofSeconds(30))
                .until(() -> a.liveness.live().equals(Set.of(ids))
                        && b.liveness.live().equals(Set.of(ids)));
    }

    private void assertDrivenAgain(Consumer<FakeNode> fault) throws InterruptedException {
        var reply = held();
        Request first = b.served.take();
        fault.accept(b);

        assertThat(servedBy(reply.join())).isEqualTo("c");
        assertThat(c.served.remove().caller()).isEqualTo(first.caller());
    }

    private CompletableFuture<HttpResponse<byte[]>> held() {
        b.catalog = _ -> later.join();
        return a.start("POST", TABLE, new byte[1]);
    }

    private CompletableFuture<HttpResponse<byte[]>> heldByAStandIn(FakeNode receiver) {
        b.hasLeader = false;
        await().until(() -> receiver.liveness.live().equals(Set.of("a", "c")));
        c.catalog = _ -> later.join();
        return receiver.start("POST", TABLE, new byte[1]);
    }

    private static String servedBy(HttpResponse<byte[]> reply) {
        return reply.headers().firstValue("Node").orElseThrow();
    }
}
