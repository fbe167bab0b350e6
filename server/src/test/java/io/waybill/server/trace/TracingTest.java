package io.waybill.server.trace;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Messenger;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TracingTest implements Messenger {
    private static final Search ALL = new Search("", null, null, null);

    private final AtomicLong nanos = new AtomicLong();

    @TempDir
    private Path dir;

    @Test
    void onlyAnAllowedCommitThatWasSlowIsKept() {
        try (Tracing tracing = open()) {
            send(tracing, Operation.APPEND, "quick", 999, 200, "");
            send(tracing, Operation.LOAD_TABLE, "load", 5000, 200, "");
            send(tracing, Operation.APPEND, "denied", 5000, 403, "");
            send(tracing, Operation.APPEND, "slow", 1000, 200, "");
            send(tracing, Operation.COMMIT_TABLE, "lost", 2000, 409, "");

            assertThat(names(tracing)).containsExactly("slow", "lost");
        }
    }

    @Test
    void theyOutlastACrashThatTearsALine() throws IOException {
        try (Tracing tracing = open()) {
            send(tracing, Operation.APPEND, "before", 1000, 200, "");
        }
        Files.writeString(dir.resolve("slow-commits-0.jsonl"), "{\"at-ms\":17", APPEND);
        try (Tracing tracing = open()) {
            send(tracing, Operation.APPEND, "after", 1000, 200, "");

            assertThat(names(tracing)).containsExactly("before", "after");
        }
    }

    @Test
    void aCommitKeepsItsCallersTraceUnlessThatIsMalformed() {
        String trace = "ab".repeat(16);
        try (Tracing tracing = open()) {
            send(tracing, Operation.APPEND, "t", 1000, 200, "00-" + trace + "-" + "cd".repeat(8) + "-00");
            send(tracing, Operation.APPEND, "t", 1000, 200, "00-" + trace);

            assertThat(tracing.kept().find(ALL)).extracting(Trace::traceId).containsExactly(trace, null);
        }
    }

    private Tracing open() {
        SlowCommits kept = new SlowCommits("n1", false, dir, () -> Set.of("n1"), this);
        return new Tracing("n1", Duration.ofSeconds(1), kept, null, InstantSource.system(), nanos::get);
    }

    private void send(Tracing tracing, Operation operation, String table, long millis, int status, String parent) {
        Caller caller = new Caller("", "", null, UUID.randomUUID(), null);
        tracing.watch(_ -> {
                    nanos.addAndGet(Duration.ofMillis(millis).toNanos());
                    return completedFuture(new Reply(status, Map.of(), new byte[0], false));
                })
                .handle(new Request(
                        operation, Namespace.of("db"), table, Map.of(Headers.TRACEPARENT, parent), new byte[0], caller))
                .join();
    }

    private static List<String> names(Tracing tracing) {
        return tracing.kept().find(ALL).stream()
                .map(trace -> trace.tables().getFirst().name())
                .toList();
    }

    @Override
    public void answer(Kind kind, Function<byte[], CompletableFuture<byte[]>> handler) {}

    @Override
    public CompletableFuture<byte[]> ask(String member, Kind kind, byte[] message) {
        throw new UnsupportedOperationException();
    }
}
