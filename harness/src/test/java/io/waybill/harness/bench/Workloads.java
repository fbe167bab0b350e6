package io.waybill.harness.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A small workload with every operation and both clients, for tests to vary. */
public final class Workloads {
    public static final String SMALL = """
            {"seed": 7, "duration_s": 6, "warmup_s": 1, "blob_latency_ms": [0, 0], "existing_keys": 0,
             "tables": {"few": {"count": 12, "columns": [1, 40], "snapshots": [3, 30]}},
             "groups": [
              {"engine": "batch", "count": 3, "client": "stock", "tables": ["few"], "zipf": 0.5, "shift_s": 0,
               "rate": [[0, 15]],
               "mix": {"append": 6, "overwrite": 1, "delete": 1, "compaction": 1, "schema_change": 1, "expire": 1,
                       "multi_table": 1, "load": 3, "old_retry": 2},
               "retry": "exponential_jitter", "timeout_ms": 20000, "drop_p": 0.1, "late_duplicate_s": 1, "restart_p": 0.05},
              {"engine": "ml", "count": 3, "client": "native", "tables": ["few"], "zipf": 0, "shift_s": 2,
               "rate": [[0, 15]],
               "mix": {"append": 6, "overwrite": 1, "delete": 1, "compaction": 1, "schema_change": 1, "expire": 1,
                       "multi_table": 1, "load": 3, "old_retry": 2},
               "retry": "fixed", "timeout_ms": 20000, "drop_p": 0.1, "late_duplicate_s": 1, "restart_p": 0.05}],
             "faults": []}
            """;

    private Workloads() {}

    /** Writes it with some values replaced: a JSON pointer, its new JSON, and so on. */
    public static Path with(Path folder, String... edits) throws IOException {
        ObjectMapper json = new ObjectMapper();
        ObjectNode workload = (ObjectNode) json.readTree(SMALL);
        for (int i = 0; i < edits.length; i += 2) {
            int last = edits[i].lastIndexOf('/');
            ((ObjectNode) workload.at(edits[i].substring(0, last)))
                    .set(edits[i].substring(last + 1), json.readTree(edits[i + 1]));
        }
        return Files.writeString(folder.resolve("workload.json"), workload.toString());
    }
}
