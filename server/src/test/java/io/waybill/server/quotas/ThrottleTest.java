package io.waybill.server.quotas;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.quotas.Quota;
import io.waybill.catalog.quotas.QuotaMarks;
import io.waybill.catalog.quotas.QuotaRows;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.Switchboard;
import io.waybill.server.http.Rejection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that share one ledger and a clock which the test moves. A request that has to wait is served at once, and noted. */
class ThrottleTest {
    private static final long MILLI = 1_000_000;

    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);
    private final Switchboard network = new Switchboard();
    private final List<Throttle> nodes = new ArrayList<>();
    private final List<Request> served = new ArrayList<>();
    private long now;
    private long longestWait;

    @ParameterizedTest
    @CsvSource({"1, 1, 100", "12, 1, 100", "12, 12, 100", "12, 12, 2", "3, 3, 1000"})
    void aFloodGetsItsRateHoweverItIsSpread(int size, int flooded, long rate) {
        start(size);
        cap("etl", rate);

        for (int millis = 0; millis < 120_000; millis++) {
            for (int i = 0; i < 3; i++) {
                send((3 * millis + i) % flooded, Operation.LOAD_TABLE, "etl");
            }
            advance(millis);
        }

        assertThat(served.size()).isBetween((int) (120 * rate), (int) ((120 + 2 + (flooded > 1 ? 12 : 0)) * rate));
        assertThat(longestWait).isLessThanOrEqualTo(1000 * MILLI);
    }

    @Test
    void aLoadWithinItsRateNeverWaits() {
        start(12);
        cap("etl", 1000);

        for (int millis = 0; millis < 10_000; millis++) {
            assertThat(send(millis % 12, Operation.LOAD_TABLE, "etl").status()).isEqualTo(204);
            advance(millis);
        }

        assertThat(longestWait).isZero();
    }

    @Test
    void aGroupSharesOneRateAndARefusalSpendsNothing() {
        start(1);
        cap("group:team", 5);
        cap(Quota.EVERYONE, 10);

        List<Reply> replies = IntStream.range(0, 100)
                .mapToObj(n -> send(0, Operation.LOAD_TABLE, "member" + n))
                .toList();

        assertThat(served).hasSize(10);
        assertThat(new String(replies.getLast().body(), StandardCharsets.UTF_8))
                .contains("'group:team' has used up its quota of 5 requests a second");
        assertThat(replies.getLast().headers()).containsKey("Retry-After");
        assertThat(send(0, Operation.LOAD_TABLE, "other").status()).isEqualTo(204);
        assertThat(send(0, Operation.LOOK_UP_KEY, "member0").status()).isEqualTo(204);
    }

    @Test
    void changesPassReadsAndOnlyTheirOwnerRefusesThem() {
        start(1);
        cap("etl", 1);
        send(0, Operation.LOAD_TABLE, "etl");
        send(0, Operation.LOAD_TABLE, "etl");

        assertThat(send(0, Operation.LOAD_TABLE, "etl").status()).isEqualTo(429);
        send(0, Operation.COMMIT_TABLE, "etl");
        assertThat(QuotaMarks.isOver(served.getLast())).isFalse();
        assertThat(send(0, Operation.COMMIT_TABLE, "etl").status())
                .as("the owner's answer")
                .isEqualTo(204);
        assertThat(QuotaMarks.isOver(served.getLast())).isTrue();
    }

    @Test
    void strangersCannotSpendAWarehousesRateNorClientsNameGroups() {
        start(1);
        cap(Quota.EVERYONE, 1);
        Request change = request(Operation.COMMIT_TABLE, "stranger");
        IntStream.range(0, 10)
                .forEach(_ -> nodes.getFirst()
                        .handle(change.by(change.caller().deny("No")))
                        .join());

        assertThat(send(0, Operation.LOAD_TABLE, "etl").status()).isEqualTo(204);
        assertThatThrownBy(() -> nodes.getFirst().handle(QuotaMarks.byMemberOf(List.of("group:rival"), change)))
                .isInstanceOf(Rejection.class);
    }

    private void start(int size) {
        for (int n = 0; n < size; n++) {
            String id = "n" + n;
            nodes.add(new Throttle(
                    new QuotaBook(
                            ledger, network.connect(id), () -> Sets.difference(network.nodes(), Set.of(id)), () -> now),
                    principal -> principal.name().startsWith("member") ? List.of("group:team") : List.of(),
                    _ -> {},
                    nanos -> {
                        longestWait = Math.max(longestWait, nanos);
                        return Runnable::run;
                    },
                    request -> {
                        served.add(request);
                        return CompletableFuture.completedFuture(Reply.noContent());
                    }));
        }
    }

    private void advance(int millis) {
        now += MILLI;
        if (millis % QuotaBook.PAUSE.toMillis() == 0) {
            nodes.forEach(node -> node.book().tick());
        }
    }

    private void cap(String holder, long rate) {
        Transaction transaction = new Transaction(ledger.rows());
        QuotaRows.begin(transaction);
        QuotaRows.put(transaction, new Quota(WarehouseId.FIRST, holder, rate, null));
        ledger.propose(transaction.command(null)).join();
        nodes.forEach(node -> node.book().tick());
    }

    private Reply send(int node, Operation operation, String principal) {
        return nodes.get(node).handle(request(operation, principal)).join();
    }

    private static Request request(Operation operation, String principal) {
        return new Request(
                operation,
                Namespace.empty(),
                "t",
                Map.of(),
                new byte[0],
                new Caller(principal, "", null, new UUID(0, 0), null));
    }
}
