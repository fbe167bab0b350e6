package io.waybill.harness.protocol;

import static io.waybill.harness.protocol.SecureCluster.ADMIN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.server.Seams;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Principals commit, create tables and grant to themselves on three nodes while their access is changed. Some commands
 * are held up for longer than a revocation waits, so only their conditions can stop them. The seed chooses the changes
 * and the delays; the threads' timing is the machine's.
 */
class AccessRaceTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int NODES = 3;
    private static final int PRINCIPALS = 21;
    private static final Executor THREADS = Thread::startVirtualThread;

    private enum Change {
        REVOKE,
        LOWER,
        ROTATE,
        REMOVE,
        /** The grant in use goes, and a wider one stays. */
        REVOKE_ONE_OF_TWO,
        LEAVE_GROUP,
        REMOVE_GROUP
    }

    private final Random delays = new Random(SEED);
    private volatile boolean delaying;
    private SecureCluster cluster;
    private String adminToken;

    @Test
    void nothingLandsOnceAccessIsTakenAwayAndEveryAnswerIsTrue(@TempDir Path dir) throws Exception {
        Seams seams = new Seams(InstantSource.system(), _ -> true, this::slow, raft -> raft);
        try (SecureCluster started = new SecureCluster(dir, NODES, Map.of(), seams)) {
            cluster = started;
            adminToken = cluster.token(ADMIN);
            Random script = new Random(SEED);
            List<Race> races = IntStream.range(0, PRINCIPALS)
                    .mapToObj(n -> new Race("p" + n, Change.values()[n % Change.values().length], script))
                    .toList();
            delaying = true;
            races.stream()
                    .map(race -> CompletableFuture.runAsync(race::run, THREADS))
                    .toList()
                    .forEach(CompletableFuture::join);
            delaying = false;
            races.forEach(Race::check);
        }
    }

    private Ledger slow(Ledger ledger) {
        return Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (delaying && method.getName().equals("propose") && delays.nextInt(4) == 0) {
                Executor later = CompletableFuture.delayedExecutor(delays.nextInt(2500), MILLISECONDS, THREADS);
                return CompletableFuture.completedFuture((Command) arguments[0])
                        .thenComposeAsync(ledger::propose, later);
            }
            return method.invoke(ledger, arguments);
        });
    }

    /** One principal, its namespace, and one change to its access. */
    private final class Race {
        private final String name;
        private final Change change;
        private final String namespace;
        private final int answersBefore;
        private final Rest admin;
        private final String token;
        private final Map<String, Integer> statuses = new ConcurrentHashMap<>();
        private final Semaphore answered = new Semaphore(0);
        private volatile boolean over;
        private Set<String> landedAtChange;

        Race(String name, Change change, Random script) {
            this.name = name;
            this.change = change;
            this.namespace = "/v1/namespaces/" + name;
            this.answersBefore = 1 + script.nextInt(12);
            this.admin = cluster.withToken(adminToken, script.nextInt(NODES));
            token = cluster.token(add());
            succeed(admin.post("/v1/namespaces", "{\"namespace\": [\"%s\"]}".formatted(name)));
            succeed(admin.post(namespace + "/tables", Bodies.createTable("t", 1)));
            if (isThroughGroup()) {
                await("the cluster's format")
                        .atMost(Duration.ofMinutes(1))
                        .until(() ->
                                admin.post("/v1/admin/groups/" + name + "/members", "{\"member\": \"" + name + "\"}")
                                                .status()
                                        == 204);
            }
            succeed(admin.post("/v1/admin/grants", grant("admin", null)));
            if (change == Change.REVOKE_ONE_OF_TWO) {
                succeed(admin.post("/v1/admin/grants", grant("write", "t")));
            }
        }

        private boolean isThroughGroup() {
            return change == Change.LEAVE_GROUP || change == Change.REMOVE_GROUP;
        }

        void run() {
            List<CompletableFuture<Void>> workers = new ArrayList<>();
            for (int node = 0; node < NODES; node++) {
                Rest rest = cluster.withToken(token, node);
                String id = "n" + node + "_";
                workers.add(repeat(n -> send(rest, "/tables/t", "set_" + id + n, setting("set_" + id + n))));
                workers.add(
                        repeat(n -> send(rest, "/tables", "new_" + id + n, Bodies.createTable("new_" + id + n, 1))));
                if (change != Change.LOWER) {
                    workers.add(repeat(_ -> rest.post("/v1/admin/grants", grant("admin", null))));
                }
            }
            answered.acquireUninterruptibly(answersBefore);
            try {
                succeed(
                        switch (change) {
                            case REVOKE, REVOKE_ONE_OF_TWO -> admin.post("/v1/admin/grants", grant("none", null));
                            case LEAVE_GROUP ->
                                admin.send("DELETE", "/v1/admin/groups/" + name + "/members/" + name, "");
                            case REMOVE_GROUP -> admin.send("DELETE", "/v1/admin/principals/group:" + name, "");
                            case LOWER -> admin.post("/v1/admin/grants", grant("read", null));
                            case ROTATE -> admin.post("/v1/admin/principals/" + name + "/secret", "");
                            case REMOVE -> admin.send("DELETE", "/v1/admin/principals/" + name, "");
                        });
                landedAtChange = landed();
            } finally {
                over = true;
                workers.forEach(CompletableFuture::join);
            }
        }

        void check() {
            Set<String> landed = landed();
            statuses.forEach((id, status) -> {
                if (status < 500) {
                    assertThat(landed.contains(id))
                            .as("%s of %s got %d", id, name, status)
                            .isEqualTo(status == 200);
                }
                if (mayGoOn(id)) {
                    assertThat(status)
                            .as("%s of %s, which another grant allows", id, name)
                            .isNotIn(403, 419);
                }
            });
            landed.removeIf(id -> landedAtChange.contains(id) || mayGoOn(id));
            assertThat(landed)
                    .as("landed after %s of %s, seed %d", change, name, SEED)
                    .isEmpty();

            String bearer = change == Change.REMOVE ? cluster.token(add()) : token;
            for (int node = 0; node < NODES; node++) {
                assertThat(cluster.withToken(bearer, node)
                                .post(namespace + "/tables", Bodies.createTable("last", 1))
                                .status())
                        .as("after %s of %s", change, name)
                        .isEqualTo(change == Change.ROTATE ? 419 : 403);
            }
        }

        private boolean mayGoOn(String id) {
            return change == Change.REVOKE_ONE_OF_TWO && id.startsWith("set_");
        }

        private CompletableFuture<Void> repeat(IntConsumer step) {
            return CompletableFuture.runAsync(
                    () -> IntStream.iterate(0, _ -> !over, n -> n + 1).forEach(step), THREADS);
        }

        private void send(Rest rest, String path, String id, String body) {
            try {
                statuses.put(
                        id,
                        rest.keyed(Rest.newKey()).post(namespace + path, body).status());
            } finally {
                answered.release();
            }
        }

        /** Each commit sets a property of its own, and each new table has a name of its own. */
        private Set<String> landed() {
            Set<String> ids = new TreeSet<>(
                    succeed(admin.get(namespace + "/tables")).json().findValuesAsText("name"));
            succeed(admin.get(namespace + "/tables/t"))
                    .json()
                    .at("/metadata/properties")
                    .fieldNames()
                    .forEachRemaining(ids::add);
            return ids;
        }

        private String add() {
            return succeed(admin.post("/v1/admin/principals", "{\"name\": \"%s\"}".formatted(name)))
                    .json()
                    .get("credential")
                    .asText();
        }

        private String grant(String level, String table) {
            return "{\"principal\": \"%4$s%1$s\", \"level\": \"%2$s\", \"namespace\": [\"%1$s\"], \"table\": %3$s}"
                    .formatted(name, level, table == null ? null : '"' + table + '"', isThroughGroup() ? "group:" : "");
        }
    }

    private static String setting(String property) {
        return Bodies.commit("{\"action\": \"set-properties\", \"updates\": {\"%s\": \"\"}}".formatted(property));
    }

    private static Rest.Answer succeed(Rest.Answer answer) {
        assertThat(answer.status()).as(answer.text()).isIn(200, 204);
        return answer;
    }
}
