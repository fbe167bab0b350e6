package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.catalog.Reply;
import io.waybill.ledger.Messenger.Kind;
import io.waybill.protocol.Ownership;
import io.waybill.server.http.Listener;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

/** A commit's owner dies in the middle of a reply of 8 MB, which a node with little room is passing on. */
class LargeReplyTest {
    private static final Set<String> BOTH = Set.of("a", "b");
    private static final Duration SOON = Duration.ofSeconds(60);
    private static final String TABLE = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> TableIdentifier.of("db", "t" + i))
            .filter(table -> Ownership.ownerOf(table, BOTH).equals("b"))
            .map(table -> "/v1/namespaces/db/tables/" + table.name())
            .findFirst()
            .orElseThrow();

    @Test
    void aReplyWhoseOwnerDiesComesWholeIfItFitsTheNodesBuffers() {
        assertComesWhole(9 << 20);
    }

    @Test
    void aReplyComesWholeThoughItDoesNotFitTheNodesBuffers() {
        assertComesWhole(4 << 20);
    }

    @Test
    void aReplyThatWaitedOnDiskHasItsOwnersBytes() {
        byte[] body = new byte[(8 << 20) + 7];
        new Random(1).nextBytes(body);
        Map<String, FakeNode> members = new ConcurrentHashMap<>();
        try (FakeNode entry = new FakeNode("a", members, new Listener.Limits(2, 1000, 4 << 20));
                FakeNode owner = new FakeNode("b", members, FakeNode.ROOMY)) {
            await().atMost(SOON).until(() -> entry.liveness.live().equals(BOTH));
            owner.catalog = _ -> new Reply(200, Map.of(), body, false);

            assertThat(entry.start("POST", TABLE, new byte[0]).thenApply(reply -> Arrays.mismatch(reply.body(), body)))
                    .succeedsWithin(SOON)
                    .isEqualTo(-1);
        }
    }

    private static void assertComesWhole(long room) {
        byte[] body = new byte[8 << 20];
        new Random(1).nextBytes(body);
        Map<String, FakeNode> members = new ConcurrentHashMap<>();
        CompletableFuture<Void> over = new CompletableFuture<>();
        FakeNode entry = new FakeNode("a", members, new Listener.Limits(2, 1000, room));
        FakeNode owner = new FakeNode("b", members, FakeNode.ROOMY);
        try (entry;
                owner) {
            await().atMost(SOON).until(() -> entry.liveness.live().equals(BOTH));
            owner.catalog = _ -> new Reply(200, Map.of(), new byte[body.length], false);
            entry.catalog = _ -> new Reply(200, Map.of(), body, false);
            AtomicInteger pieces = new AtomicInteger();
            owner.beforeAnswering = kind -> {
                if (kind == Kind.LARGE_REQUEST && pieces.incrementAndGet() == 3) {
                    owner.close();
                    over.join();
                }
            };

            assertThat(entry.start("POST", TABLE, new byte[0]).thenApply(reply -> Arrays.mismatch(reply.body(), body)))
                    .succeedsWithin(SOON)
                    .isEqualTo(-1);
            assertThat(pieces).hasValue(3);
        } finally {
            over.complete(null);
        }
    }
}
