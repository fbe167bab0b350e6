package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.catalog.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class LateAnswersTest {
    @Test
    void aNodeWhosePeersAnswerLateDoesNotSendItsCallersOff() throws InterruptedException {
        Map<String, FakeNode> members = new ConcurrentHashMap<>();
        CompletableFuture<Reply> later = new CompletableFuture<>();
        try (FakeNode a = new FakeNode("a", members, FakeNode.ROOMY);
                FakeNode b = new FakeNode("b", members, FakeNode.ROOMY);
                FakeNode c = new FakeNode("c", members, FakeNode.ROOMY)) {
            await().atMost(Duration.ofMinutes(1)).until(() -> a.liveness.live().size() == 3);
            List.of(a, b, c).forEach(node -> node.farAway = true);
            await().atMost(Duration.ofMinutes(1)).until(() -> a.liveness.live().equals(Set.of("a")));
            a.catalog = _ -> later.join();
            var reply = a.start("POST", "/v1/namespaces/db/tables/t", new byte[1]);
            a.served.take();

            a.behind = true;

            await().atMost(Duration.ofSeconds(30)).during(Duration.ofSeconds(3)).until(() -> !reply.isDone());
            later.complete(Reply.noContent());
            assertThat(reply.join().statusCode()).isEqualTo(204);
        }
    }
}
