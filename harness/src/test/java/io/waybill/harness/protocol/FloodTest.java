package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.ledger.Command;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import io.waybill.server.Seams;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The floods of testing/overload.py, in brief. The log holds the flood's changes back, so they fill the node on any machine, and
 * for as long as the test likes.
 */
class FloodTest {
    private static final Duration IN_THE_END = Duration.ofMinutes(1);
    /** The ledger knows them by it. */
    private static final Duration AGE_OF_FLOODS_KEYS = Duration.ofHours(1);

    private static final int MOST_CHANGES = 16;
    private static final int CLIENTS = 3 * MOST_CHANGES;
    private static final String FLOODED = "/v1/namespaces/flood/tables";
    private static final String HONEST = "/v1/namespaces/honest/tables";

    @AutoClose
    private static SecureCluster cluster;

    private static Rest flooder;
    private static Rest honest;
    private static volatile CompletableFuture<Void> over = CompletableFuture.completedFuture(null);

    private final Multiset<Integer> statuses = ConcurrentHashMultiset.create();
    private final String replayed = Rest.newKey();

    enum Flood {
        LOADS,
        LISTINGS,
        REPLAYS,
        COMMITS,
        CREATES
    }

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = new SecureCluster(
                dir,
                1,
                Map.of("limits.changes", Integer.toString(MOST_CHANGES)),
                new Seams(Seams.NONE.clock(), _ -> true, FloodTest::holding, raft -> raft));
        flooder = principalWithATable("flood");
        honest = principalWithATable("honest");
    }

    @ParameterizedTest
    @EnumSource
    void anotherPrincipalCommitsAndLoadsWhileAFloodIgnoresItsRefusals(Flood flood) {
        int tables = countTables();
        assertThat(flooder.keyed(replayed)
                        .post(FLOODED + "/t", commit(replayed))
                        .status())
                .isEqualTo(200);
        over = new CompletableFuture<>();
        boolean isHeld = flood == Flood.COMMITS || flood == Flood.CREATES;
        List<CompletableFuture<Void>> clients = IntStream.range(0, CLIENTS)
                .mapToObj(client -> CompletableFuture.runAsync(() -> askOn(flood, client), Thread::startVirtualThread))
                .toList();
        try {
            await().atMost(IN_THE_END)
                    .untilAsserted(() -> assertThat(statuses.count(isHeld ? 429 : 200))
                            .as("%s", statuses)
                            .isGreaterThanOrEqualTo(MOST_CHANGES));

            for (int i = 0; i < 3; i++) {
                String key = Rest.newKey();
                await().atMost(IN_THE_END)
                        .until(() -> honest.keyed(key)
                                        .post(HONEST + "/t", commit(key))
                                        .status()
                                == 200);
                await().atMost(IN_THE_END)
                        .until(() -> honest.get(HONEST + "/t").text().contains(key));
            }
        } finally {
            over.complete(null);
        }

        assertThat(clients).allSatisfy(client -> assertThat(client).succeedsWithin(IN_THE_END));
        assertThat(statuses.elementSet()).isSubsetOf(200, 429, 503);
        assertThat(countTables() - tables).isEqualTo(flood == Flood.CREATES ? statuses.count(200) : 0);
    }

    private void askOn(Flood flood, int client) {
        Rest rest = flooder.with(Headers.CLIENT, "flood-" + client);
        while (!over.isDone()) {
            String key = Rest.keyAged(AGE_OF_FLOODS_KEYS);
            Rest.Answer answer = switch (flood) {
                case LOADS -> rest.get(FLOODED + "/t");
                case LISTINGS -> rest.get(FLOODED);
                case REPLAYS -> rest.keyed(replayed).post(FLOODED + "/t", commit(replayed));
                case COMMITS -> rest.keyed(key).post(FLOODED + "/t", commit(key));
                case CREATES -> rest.keyed(key).post(FLOODED, create(key));
            };
            statuses.add(answer.status());
        }
    }

    private static Ledger holding(Ledger ledger) {
        return new ForwardingLedger(ledger) {
            @Override
            public CompletableFuture<Verdict> propose(Command command) {
                Command.Claim claim = command.claim();
                return claim != null
                                && Keys.mintedAtMillis(claim.key())
                                        < System.currentTimeMillis() - AGE_OF_FLOODS_KEYS.toMillis()
                        ? over.thenCompose(_ -> ledger.propose(command))
                        : ledger.propose(command);
            }
        };
    }

    private static Rest principalWithATable(String name) {
        Rest admin = cluster.withToken(cluster.token(SecureCluster.ADMIN), 0);
        Rest.Answer made = admin.post("/v1/admin/principals", "{\"name\":\"%s\"}".formatted(name));
        admin.post("/v1/namespaces", "{\"namespace\":[\"%s\"]}".formatted(name));
        admin.post(
                "/v1/admin/grants",
                "{\"principal\":\"%1$s\",\"level\":\"write\",\"namespace\":[\"%1$s\"]}".formatted(name));
        Rest rest =
                cluster.withToken(cluster.token(made.json().get("credential").asText()), 0);
        assertThat(rest.post("/v1/namespaces/" + name + "/tables", create("t")).status())
                .isEqualTo(200);
        return rest;
    }

    private static int countTables() {
        return flooder.get(FLOODED).json().get("identifiers").size();
    }

    private static String create(String name) {
        return """
                {"name": "%s", "schema": {"type": "struct", "fields": [{"id": 1, "name": "id", "type": "long", "required": true}]}}""".formatted(name);
    }

    private static String commit(String value) {
        return """
                {"requirements": [], "updates": [{"action": "set-properties", "updates": {"last": "%s"}}]}""".formatted(value);
    }
}
