package io.waybill.server.trace;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Headers;
import io.waybill.server.metrics.Metrics;
import io.waybill.server.security.NamedScopes;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One request, as the node that received it saw it.
 *
 * @param atMs when it arrived
 * @param stagesMs its time at the owner, which is empty unless it was prepared there
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Trace(
        long atMs,
        long tookMs,
        Operation operation,
        String prefix,
        List<Table> tables,
        String principal,
        @Nullable String key,
        @Nullable String snapshotId,
        int status,
        boolean replayed,
        String node,
        String owner,
        Map<String, Double> stagesMs,
        @Nullable String traceId) {

    /** No real name or key is longer, and a request that is refused may hold any. */
    private static final int MAX_TEXT = 1024;

    private static final int MAX_TABLES = 100;

    record Table(List<String> namespace, String name) {
        Table {
            namespace = namespace.stream().map(Trace::bounded).toList();
            name = bounded(name);
        }

        @Override
        public String toString() {
            return String.join(".", namespace) + "." + name;
        }
    }

    static Trace of(Request request, Reply reply, String node, Instant end, Duration took, @Nullable String traceId) {
        String key = request.caller().key();
        return new Trace(
                end.minus(took).toEpochMilli(),
                took.toMillis(),
                request.operation(),
                request.warehouse().prefix(),
                tablesOf(request),
                request.caller().principal().name(),
                key == null ? null : Ascii.toLowerCase(bounded(key)),
                reply.headers().get(Headers.SNAPSHOT_ID),
                reply.status(),
                Boolean.parseBoolean(reply.headers().get(Headers.REPLAYED)),
                node,
                reply.headers().getOrDefault(Headers.OWNER, node),
                stagesOf(reply),
                traceId);
    }

    private static List<Table> tablesOf(Request request) {
        return switch (request.operation()) {
            case COMMIT_TRANSACTION, APPEND_TRANSACTION ->
                NamedScopes.tablesChangedBy(request.body()).stream()
                        .limit(MAX_TABLES)
                        .map(table -> new Table(List.of(table.namespace().levels()), table.name()))
                        .toList();
            default ->
                request.name().isEmpty()
                        ? List.of()
                        : List.of(new Table(List.of(request.namespace().levels()), request.name()));
        };
    }

    private static Map<String, Double> stagesOf(Reply reply) {
        Map<String, Double> stages = new LinkedHashMap<>();
        Splitter.on(", ")
                .omitEmptyStrings()
                .withKeyValueSeparator(";dur=")
                .split(reply.headers().getOrDefault(Metrics.SERVER_TIMING, ""))
                .forEach((stage, millis) -> stages.put(stage, Double.valueOf(millis)));
        return stages;
    }

    private static String bounded(String text) {
        return Ascii.truncate(text, MAX_TEXT, "...");
    }
}
