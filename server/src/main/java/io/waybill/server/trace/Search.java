package io.waybill.server.trace;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which slow commits of one warehouse are wanted. What is null may be anything. */
record Search(String prefix, @Nullable String key, @Nullable String snapshotId, Trace.@Nullable Table table) {
    private static final Set<String> PARAMETERS = Set.of("key", "snapshot-id", "namespace", "table");

    static Search of(Call call) {
        Map<String, String> query = call.query();
        String key = query.get("key");
        String snapshot = query.get("snapshot-id");
        String namespace = query.get("namespace");
        String name = query.get("table");
        require(PARAMETERS.containsAll(query.keySet()), "Search by key, snapshot-id, or namespace and table");
        require(snapshot == null || Longs.tryParse(snapshot) != null, "snapshot-id must be a whole number");
        require((namespace == null) == (name == null), "Give both namespace and table, or neither");
        return new Search(
                call.warehouse().prefix(),
                key == null ? null : Ascii.toLowerCase(key),
                snapshot,
                namespace == null || name == null
                        ? null
                        : new Trace.Table(List.of(namespace.split("\u001f", -1)), name));
    }

    /** Spares the parsing of most lines. */
    boolean mayMatch(String line) {
        return (key == null || line.contains(key)) && (snapshotId == null || line.contains(snapshotId));
    }

    boolean matches(Trace trace) {
        return prefix.equals(trace.prefix())
                && (key == null || key.equals(trace.key()))
                && (snapshotId == null || snapshotId.equals(trace.snapshotId()))
                && (table == null || trace.tables().contains(table));
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new Rejection(Problem.BAD_REQUEST, message);
        }
    }
}
