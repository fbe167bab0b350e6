package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Ownership;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's owner learns that a request's client has gone, whichever node the client had called. */
@Timeout(120)
class HangUpTest {
    private static final Duration SOON = Duration.ofSeconds(30);
    private static final Set<String> ALL = Set.of("a", "b");
    private static final String TABLE_OF_B = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> TableIdentifier.of("db", "t" + i))
            .filter(table -> Ownership.ownerOf(table, ALL).equals("b"))
            .map(table -> "/v1/namespaces/db/tables/" + table.name())
            .findFirst()
            .orElseThrow();

    private final Map<String, FakeNode> members = new ConcurrentHashMap<>();
    private final FakeNode a = new FakeNode("a", members, FakeNode.ROOMY);
    private final FakeNode b = new FakeNode("b", members, FakeNode.ROOMY);
    private final CompletableFuture<Reply> later = new CompletableFuture<>();

    @AfterEach
    void stop() {
        later.complete(Reply.noContent());
        a.close();
        b.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aRequestIsAbandonedWhenItsConnectionCloses(String called) throws IOException, InterruptedException {
        await().atMost(SOON)
                .until(() -> a.liveness.live().equals(ALL) && b.liveness.live().equals(ALL));
        b.catalog = _ -> later.join();
        Request request;
        try (Socket client = new Socket(b.uri.getHost(), members.get(called).uri.getPort())) {
            client.getOutputStream()
                    .write(("GET " + TABLE_OF_B + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").getBytes(UTF_8));
            request = b.served.poll(SOON.toSeconds(), TimeUnit.SECONDS);
            assertThat(request.abandoned()).isNotDone();
        }

        assertThat(request.abandoned()).succeedsWithin(SOON);
    }

    @Test
    void aLoopThatIsBehindDoesNotServeThoseWhoLeftMeanwhile() throws IOException, InterruptedException {
        await().atMost(SOON).until(() -> b.liveness.live().equals(ALL));
        assertThat(b.get(TABLE_OF_B).statusCode()).isEqualTo(204);
        b.served.clear();
        b.fallBehind();
        b.clog().join();
        for (int gone = 0; gone < 20; gone++) {
            try (Socket client = new Socket(b.uri.getHost(), b.uri.getPort())) {
                client.getOutputStream()
                        .write(("GET " + TABLE_OF_B + "?gone=1 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").getBytes(UTF_8));
            }
        }

        b.unclog();

        for (int patient = 0; patient < 5; patient++) {
            assertThat(b.get(TABLE_OF_B).statusCode()).isEqualTo(204);
        }
        assertThat(b.served).hasSize(5).allMatch(request -> request.parameters().isEmpty());
    }
}
