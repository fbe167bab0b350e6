package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentConnectionTest {
    private static final long FOREVER = 600_000;

    @Test
    void idleConnectionsThatLoseEitherDirectionAreReplacedAndOneThatWaitsForSlowWorkIsKept(@TempDir Path root) {
        Member node = new Member("a", "127.0.0.1", TestCluster.freePort(), TestCluster.freePort());
        RaftConfig config = new RaftConfig(node, List.of(node), root, new TestCluster.MemoryMarks());
        try (Network network = new Network(config, () -> 7)) {
            CompletableFuture<byte[]> work = new CompletableFuture<>();
            List<Topic> quick = List.of(Topic.APPEND, Topic.REQUEST);
            Dispatcher dispatcher = new Dispatcher(config, network, _ -> {});
            dispatcher.answer(Topic.INSTALL, (_, _) -> work);
            quick.forEach(topic -> dispatcher.hear(topic, (_, _) -> {}));
            network.listen(dispatcher, _ -> true);
            CompletableFuture<byte[]> slow = network.call(node, Topic.INSTALL, new byte[0], FOREVER);
            quick.forEach(
                    topic -> network.call(node, topic, new byte[0], FOREVER).join());
            await().until(() -> Connection.allOf(network).size() == 3);

            Connection log = Connection.allOf(network).getFirst();
            Connection requests = Connection.allOf(network).getLast();
            log.loseRequests();
            requests.loseReplies();
            await().until(() -> !log.channel().isOpen() && !requests.channel().isOpen());

            await().ignoreExceptions()
                    .untilAsserted(() -> quick.forEach(topic ->
                            network.call(node, topic, new byte[0], FOREVER).join()));
            work.complete(bytes("done"));
            assertThat(slow.join()).isEqualTo(bytes("done"));
        }
    }
}
