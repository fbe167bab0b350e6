package io.waybill.harness.demo;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.util.JsonUtil;

/**
 * A writer's record of one commit.
 *
 * @param id also in the summary of each snapshot that it adds
 * @param seen whether a load right after the acknowledgment showed it
 */
record Commit(String id, List<Batch> added, List<Batch> removed, Outcome outcome, boolean seen, long endedAtMillis) {
    static final String SUMMARY_KEY = "demo.commit";

    enum Outcome {
        ACKNOWLEDGED,
        /** It lost every race that its retries allowed. */
        REFUSED,
        UNKNOWN
    }

    List<String> tables() {
        return added.stream().map(Batch::table).distinct().toList();
    }

    void appendTo(Path journal) throws IOException {
        Files.writeString(journal, JsonUtil.mapper().writeValueAsString(this) + "\n", CREATE, APPEND);
    }

    /** Reads the whole lines of a journal that may still be growing. */
    static List<Commit> readAll(Path journal) throws IOException {
        String text = Files.exists(journal) ? Files.readString(journal) : "";
        List<Commit> commits = new ArrayList<>();
        for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
            commits.add(JsonUtil.mapper().readValue(line, Commit.class));
        }
        return commits;
    }
}
