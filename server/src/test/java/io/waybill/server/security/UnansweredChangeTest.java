package io.waybill.server.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Problem;
import io.waybill.server.api.Service;
import io.waybill.server.http.Route;
import io.waybill.server.log.LogFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.InstantSource;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnansweredChangeTest {
    @Test
    void aChangeThatReachedTheCatalogHasAnAuditLine(@TempDir Path dir) throws Exception {
        Caller caller = new Caller("dropper", "client", null, new UUID(0, 0), null);
        CompletableFuture<Void> reached = new CompletableFuture<>();
        try (AuditLog log = new AuditLog(dir, 100_000, InstantSource.system())) {
            var answer = log.watch(UnaryOperator.identity(), _ -> {
                        reached.complete(null);
                        return new CompletableFuture<>();
                    })
                    .handle(new Request(Operation.DROP_TABLE, Namespace.of("db"), "t", Map.of(), new byte[0], caller));
            reached.get(100, TimeUnit.SECONDS);
            assertThat(answer).isNotDone();
        }

        assertThat(dir.resolve("audit-0.jsonl")).content().contains("dropper");
    }

    @Test
    void aChangeGetsItsAuditLineThoughTheLogCannotBeWrittenAtTheNextStart(@TempDir Path dir) throws Exception {
        Files.writeString(dir.resolve("open-0.jsonl"), "1 {\"principal\":\"dropper\",\"status\":null}\n");
        Path newest = dir.resolve("audit-0.jsonl");
        try (LogFiles log = new LogFiles(dir, "audit", 1_000_000)) {
            Files.delete(newest);
            Files.createDirectory(newest);
            try (OpenChanges open = new OpenChanges(dir, 100_000, log)) {
                open.end(open.begin(new AuditLine().put("principal", "later")));
            }
        }
        Files.delete(newest);

        new AuditLog(dir, 1_000_000, InstantSource.system()).close();

        assertThat(newest).content().contains("dropper");
    }

    @Test
    void aChangeGetsItsAuditLineThoughTheLogIsLeftWithHalfALine(@TempDir Path dir) throws Exception {
        Path newest = dir.resolve("audit-0.jsonl");
        try (AuditLog log = new AuditLog(dir, 1_000_000, InstantSource.system())) {
            Files.delete(newest);
            Files.createDirectory(newest);
            drop(log, "dropper", _ -> completedFuture(Reply.noContent())).join();
        }
        Files.delete(newest);
        Files.writeString(newest, "{\"time\":\"torn");

        new AuditLog(dir, 1_000_000, InstantSource.system()).close();

        assertThat(Files.readAllLines(newest)).hasSize(2).last().asString().contains("dropper");
    }

    @Test
    void aChangeGetsItsAuditLineThoughItsNodeDiesBeforeItsAnswer(@TempDir Path dir, @TempDir Path afterCrash)
            throws Exception {
        try (AuditLog log = new AuditLog(dir, 1_000_000, InstantSource.system())) {
            drop(log, "answered", _ -> completedFuture(Reply.noContent())).join();
            drop(log, "dropper", _ -> {
                        copy(dir, afterCrash);
                        return completedFuture(Reply.noContent());
                    })
                    .join();
        }
        Files.writeString(afterCrash.resolve("open-0.jsonl"), "9 {\"time\":\"torn", StandardOpenOption.APPEND);

        for (int start = 0; start < 2; start++) {
            new AuditLog(afterCrash, 1_000_000, InstantSource.system()).close();

            assertThat(Files.readAllLines(afterCrash.resolve("audit-0.jsonl")))
                    .satisfiesExactly(
                            line -> assertThat(line).contains("answered", "\"status\":204"),
                            line -> assertThat(line).contains("dropper", "\"table\":\"t\"", "\"status\":null"));
        }
    }

    @Test
    void aFloodOfRefusalsCannotMakeTheNodeForgetIt(@TempDir Path dir) {
        try (AuditLog log = new AuditLog(dir, 100_000, InstantSource.system())) {
            var _ = drop(log, "dropper", _ -> new CompletableFuture<>());
            for (int i = 0; i < 100; i++) {
                drop(log, "flood", _ -> completedFuture(Reply.error(Problem.CONFLICT, "Stale")))
                        .join();
            }
            drop(log, "last", _ -> completedFuture(Reply.noContent())).join();

            assertThat(dir.resolve("audit-0.jsonl")).content().containsOnlyOnce("dropper");
        }
    }

    @Test
    void anOperatorsUnansweredChangeHasAnAuditLine(@TempDir Path dir) throws Exception {
        CompletableFuture<Void> reached = new CompletableFuture<>();
        Route route = Route.instant("POST /v1/admin/leader", Route.Access.ADMIN, _ -> Reply.noContent())
                .handledBy(_ -> {
                    reached.complete(null);
                    return new CompletableFuture<>();
                });
        try (AuditLog log = new AuditLog(dir, 100_000, InstantSource.system())) {
            var _ = log.watch(UnaryOperator.<Route>identity(), route).handler().apply(EndedAccessTest.request(""));
            reached.get(100, TimeUnit.SECONDS);
        }

        assertThat(dir.resolve("audit-0.jsonl")).content().contains("/v1/admin/leader");
    }

    private static CompletableFuture<Reply> drop(AuditLog log, String principal, Service catalog) {
        Caller caller = new Caller(principal, "client", null, new UUID(0, 0), null);
        return log.watch(UnaryOperator.identity(), catalog)
                .handle(new Request(Operation.DROP_TABLE, Namespace.of("db"), "t", Map.of(), new byte[0], caller));
    }

    private static void copy(Path from, Path to) {
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(file.getFileName()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
