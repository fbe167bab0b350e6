package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The troubles of testing/overload.py, in brief. Storage is slowed and a node takes few changes, so any machine is overloaded
 * until the test says otherwise. How fast a node recovers is tested on a model, in the server's {@code SharingModelTest}.
 */
class OverloadTest {
    private static final Duration IN_THE_END = Duration.ofMinutes(3);
    private static final int WRITERS = 120;

    @AutoClose
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static RESTCatalog catalog;

    private final AtomicInteger refusals = new AtomicInteger();

    enum Trouble {
        BURST,
        IMPATIENT_CLIENTS,
        THROTTLED_STORAGE,
        KILL,
        FREEZE,
        RESTART_OF_ALL
    }

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = LocalCluster.in(dir)
                .brief()
                .config("limits.changes", "4")
                .config("check-data-files", "false")
                .start();
        catalog = new RESTCatalog();
        catalog.initialize("overload", cluster.clientProperties());
        catalog.createNamespace(Namespace.of("db"));
    }

    @ParameterizedTest
    @EnumSource
    void everyRefusedCommitLandsOnceWhenItComesBackAndNoneIsToldToDeleteItsFiles(Trouble trouble) throws Exception {
        Table table = catalog.createTable(TableIdentifier.of("db", trouble.name()), Commit.SCHEMA);
        Duration timeout = trouble == Trouble.IMPATIENT_CLIENTS ? Duration.ofMillis(500) : Duration.ofSeconds(10);
        setStorage(trouble == Trouble.THROTTLED_STORAGE ? "max-rate=8" : "median-ms=400&p99-ms=400");

        List<CompletableFuture<String>> snapshots = IntStream.range(0, WRITERS)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> append(table, trouble.name(), timeout), Thread::startVirtualThread))
                .toList();
        await().atMost(IN_THE_END)
                .until(() ->
                        refusals.get() > 0 || snapshots.stream().anyMatch(CompletableFuture::isCompletedExceptionally));
        setStorage("");
        strike(trouble);

        assertThat(snapshots).allSatisfy(snapshot -> assertThat(snapshot).succeedsWithin(IN_THE_END));
        cluster.nodes().forEach(LocalService::awaitReady);
        table.refresh();
        assertThat(table.snapshots())
                .extracting(snapshot -> Long.toString(snapshot.snapshotId()))
                .containsExactlyInAnyOrderElementsOf(
                        snapshots.stream().map(CompletableFuture::join).toList());
        assertThat(table.currentSnapshot().summary()).containsEntry("total-data-files", Integer.toString(WRITERS));
    }

    private static void strike(Trouble trouble) throws InterruptedException {
        switch (trouble) {
            case KILL -> {
                LocalService leader = cluster.leader();
                leader.kill();
                leader.start();
            }
            case FREEZE -> {
                LocalService leader = cluster.leader();
                leader.pause();
                Thread.sleep(Duration.ofSeconds(3));
                leader.resume();
            }
            case RESTART_OF_ALL -> {
                cluster.nodes().forEach(LocalService::kill);
                cluster.nodes().forEach(LocalService::start);
            }
            default -> {}
        }
    }

    /** Sends one append to any node until it lands, and returns its snapshot. */
    private String append(Table table, String name, Duration timeout) {
        String body = Bodies.append(
                table, List.of(Commit.file(table, table.location() + "/data/" + UUID.randomUUID() + ".parquet")));
        String key = Rest.newKey();
        String client = UUID.randomUUID().toString();
        try {
            while (true) {
                int node = ThreadLocalRandom.current().nextInt(cluster.uris().size());
                HttpRequest request = HttpRequest.newBuilder(
                                cluster.uris().get(node).resolve("/v1/namespaces/db/tables/" + name + "/append"))
                        .header(Headers.KEY, key)
                        .header(Headers.CLIENT, client)
                        .timeout(timeout)
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build();
                try {
                    HttpResponse<String> reply = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
                    if (reply.statusCode() == 200) {
                        return reply.headers().firstValue(Headers.SNAPSHOT_ID).orElseThrow();
                    }
                    assertThat(reply.statusCode()).as(reply.body()).isIn(429, 503);
                    refusals.addAndGet(reply.statusCode() == 429 ? 1 : 0);
                    Thread.sleep(1000
                            * reply.headers().firstValueAsLong("Retry-After").orElse(0));
                } catch (IOException _) {
                    Thread.sleep(50);
                }
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void setStorage(String conditions) {
        assertThat(Rest.at(cluster.blob().uri())
                        .send("PUT", "/_control?" + conditions, "")
                        .status())
                .isEqualTo(200);
    }
}
