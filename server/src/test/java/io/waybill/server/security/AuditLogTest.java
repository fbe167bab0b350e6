package io.waybill.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.MultiMap;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import io.waybill.server.api.Service;
import io.waybill.server.http.Call;
import io.waybill.server.http.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
    @Test
    void refusalsAndReplaysCannotPushOutAChange(@TempDir Path dir) {
        try (AuditLog log = new AuditLog(dir, 100_000, InstantSource.system())) {
            drop(log, "first", Reply.noContent());
            for (int i = 0; i < 2000; i++) {
                drop(log, "flood", Reply.error(Problem.FORBIDDEN, "No grant"));
                drop(log, "flood", Reply.noContent().with(Headers.REPLAYED, true));
            }
            drop(log, "second", Reply.noContent());
        }

        assertThat(dir.resolve("audit-0.jsonl")).content().contains("first", "flood", "second");
        assertThat(dir.resolve("overflow-1.jsonl")).content().contains("flood");
    }

    @Test
    void aDeniedRequestCannotPushOutAChangeWhateverItsStatus(@TempDir Path dir) {
        UnaryOperator<Service> denying =
                catalog -> request -> catalog.handle(request.by(request.caller().deny("No grant")));
        try (AuditLog log = new AuditLog(dir, 100_000, InstantSource.system())) {
            drop(log, "first", Reply.noContent());
            for (int i = 0; i < 2000; i++) {
                drop(log, denying, "flood", Reply.error(Problem.UNAVAILABLE, "No storage"));
            }
        }
        assertThat(dir.resolve("audit-0.jsonl")).content().contains("first");
    }

    @Test
    void aChangeThatIsOnlySeenAsAReplayIsKeptAsAChange(@TempDir Path dir) {
        try (AuditLog log = new AuditLog(dir, 100_000, InstantSource.system())) {
            for (int i = 0; i < 100; i++) {
                drop(log, "flood", Reply.error(Problem.FORBIDDEN, "No grant"));
            }
            drop(log, "redriven", Reply.noContent().with(Headers.REPLAYED, true));
        }
        assertThat(dir.resolve("audit-0.jsonl")).content().contains("redriven");
    }

    @Test
    void aChangeIsInItsFileBeforeItIsAnswered(@TempDir Path dir) {
        try (AuditLog log = new AuditLog(dir, 1_000_000, InstantSource.system())) {
            for (int i = 0; i < 5; i++) {
                drop(log, "writer" + i, Reply.noContent());
                assertThat(dir.resolve("audit-0.jsonl")).content().contains("writer" + i);
            }
        }
    }

    @Test
    void refusalsGetNoNewShareOfAFileAtARestart(@TempDir Path dir) {
        for (int run = 0; run < 3; run++) {
            try (AuditLog log = new AuditLog(dir, 100_000, InstantSource.system())) {
                for (int i = 0; i < 100; i++) {
                    drop(log, "flood", Reply.error(Problem.FORBIDDEN, "No grant"));
                }
            }
        }
        assertThat(dir.resolve("audit-1.jsonl")).doesNotExist();
    }

    @Test
    void aSecondNodeCannotTakeTheSameDirectory(@TempDir Path dir) {
        try (AuditLog _ = new AuditLog(dir, 100_000, InstantSource.system())) {
            assertThatThrownBy(() -> new AuditLog(dir, 100_000, InstantSource.system()).close())
                    .hasMessageContaining("audit.dir");

            assertThat(dir.resolve("audit-0.jsonl")).isEmptyFile();
        }
        new AuditLog(dir, 100_000, InstantSource.system()).close();
    }

    @Test
    void aReaderGetsOneLineForEachTableInEachMinute(@TempDir Path dir) throws IOException {
        AtomicLong now = new AtomicLong();
        try (AuditLog log = new AuditLog(dir, 1_000_000, () -> Instant.ofEpochSecond(now.get()))) {
            for (long second : List.of(0L, 59L, 60L)) {
                now.set(second);
                load(log, "ann", "a\"\n", 200);
                load(log, "bob", "a\"\n", 304);
                load(log, "ann", "b", 200);
                load(log, "eve", "b", 403);
            }
        }

        assertThat(Files.readAllLines(dir.resolve("reads-0.jsonl")))
                .map(line -> JsonUtil.mapper().readTree(line))
                .map(line -> line.get("time").asText().substring(14, 16) + " "
                        + line.get("principal").asText() + " "
                        + line.at("/on/0/table").asText())
                .containsExactly(
                        "00 ann a\"\n", "00 bob a\"\n", "00 ann b", "01 ann a\"\n", "01 bob a\"\n", "01 ann b");
    }

    @Test
    void readsCannotPushOutAChange(@TempDir Path dir) {
        try (AuditLog log = new AuditLog(dir, 100_000, InstantSource.system())) {
            drop(log, "first", Reply.noContent());
            for (int i = 0; i < 2000; i++) {
                load(log, "flood", "t" + i, 200);
            }
        }

        assertThat(dir.resolve("audit-0.jsonl")).content().contains("first");
        assertThat(dir.resolve("reads-9.jsonl")).content().contains("flood");
    }

    @Test
    void aFileThatAnOperatorHasMovedOrCutIsBegunAgain(@TempDir Path dir) throws IOException {
        Path newest = dir.resolve("audit-0.jsonl");
        try (AuditLog log = new AuditLog(dir, 1_000_000, InstantSource.system())) {
            drop(log, "first", Reply.noContent());
            Files.move(newest, dir.resolve("shipped"));
            drop(log, "second", Reply.noContent());
            assertThat(newest).content().contains("second").doesNotContain("first");

            Files.writeString(newest, "{\"time");
            drop(log, "third", Reply.noContent());
            assertThat(Files.readAllLines(newest)).hasSize(2).last().asString().contains("third");
        }
    }

    private static void load(AuditLog log, String principal, String table, int status) {
        Route route = Route.instant(
                "GET /v1/namespaces/{namespace}/tables/{table}",
                Route.Access.READER,
                _ -> new Reply(status, Map.of(), new byte[0], false));
        Call call = new Call(
                Map.of("namespace", "db", "table", table),
                Map.of(),
                MultiMap.caseInsensitiveMultiMap(),
                new byte[0],
                "client",
                Principal.named(principal),
                new CompletableFuture<>());
        log.watch(UnaryOperator.<Route>identity(), route).handler().apply(call).join();
    }

    private static void drop(AuditLog log, String principal, Reply reply) {
        drop(log, UnaryOperator.identity(), principal, reply);
    }

    private static void drop(AuditLog log, UnaryOperator<Service> access, String principal, Reply reply) {
        Caller caller = new Caller(principal, "client", null, new UUID(0, 0), null);
        log.watch(access, _ -> CompletableFuture.completedFuture(reply))
                .handle(new Request(Operation.DROP_TABLE, Namespace.of("db"), "t", Map.of(), new byte[0], caller))
                .join();
    }
}
