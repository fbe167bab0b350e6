package io.waybill.client;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.client.transport.Call;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** A writer's name and rising number, as a snapshot's summary carries them. */
final class WriterRun {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String NAME = "waybill.writer";
    private static final String SEQUENCE = "waybill.writer-sequence";
    static final String STEPS = "waybill.writer-steps";

    private WriterRun() {}

    static Map<String, String> summary(String name, long sequence) {
        return Map.of(NAME, name, SEQUENCE, Long.toString(sequence));
    }

    /** @param steps by which the catalog tells a rerun from another change under the same number */
    static Map<String, String> withSteps(Map<String, String> summary, String steps) {
        Map<String, String> all = new HashMap<>(summary);
        if (isNamed(summary) && !steps.isEmpty()) {
            all.put(STEPS, steps);
        }
        return all;
    }

    static boolean areSame(Map<String, String> one, Map<String, String> other) {
        return Stream.of(NAME, SEQUENCE).allMatch(key -> Objects.equals(one.get(key), other.get(key)));
    }

    static boolean isNamed(Map<String, String> summary) {
        return summary.containsKey(NAME);
    }

    /** The change, with the commit's writer in each snapshot, and its steps in each that names a writer. */
    static UpdateTableRequest named(UpdateTableRequest change, Commit commit) {
        Supplier<String> steps = new Lazy<>(() -> commit.digests().writesTo(Operations.uuidOf(change)));
        List<MetadataUpdate> updates = change.updates().stream()
                .map(update -> update instanceof MetadataUpdate.AddSnapshot add
                        ? new MetadataUpdate.AddSnapshot(named(add.snapshot(), commit.summary(), steps))
                        : update)
                .toList();
        return UpdateTableRequest.create(change.identifier(), change.requirements(), updates);
    }

    private static Snapshot named(Snapshot snapshot, Map<String, String> writer, Supplier<String> steps) {
        Map<String, String> summary = new HashMap<>(requireNonNullElse(snapshot.summary(), Map.of()));
        summary.putAll(writer);
        if (!isNamed(summary)) {
            return snapshot;
        }
        try {
            JsonNode json = JSON.readTree(SnapshotParser.toJson(snapshot));
            withSteps(summary, steps.get()).forEach(json.withObjectProperty("summary")::put);
            return SnapshotParser.fromJson(json.toString());
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Asks whether a branch has the caller's run, which only the catalog knows: a snapshot's summary names no principal,
     * and expires. It is an append with an empty entry, so it never applies. The catalog answers it as a repeat if the
     * run is there, with "already committed" if one of the files is in the table, with "cannot tell" if the run may be
     * there, and otherwise with a plain refusal.
     */
    static Call question(
            RemoteTable table, String branch, Map<String, String> summary, List<String> files, String holder) {
        ObjectNode append = AppendRequest.to(branch, table.uuid());
        append.putObject("summary")
                .put(NAME, summary.get(NAME))
                .put(SEQUENCE, summary.getOrDefault(SEQUENCE, ""))
                .put(STEPS, summary.getOrDefault(STEPS, ""))
                .put("holder", holder);
        ArrayNode entries = append.putArray("data-files");
        entries.addObject();
        files.forEach(file -> entries.addObject().put("file-path", file));
        return Call.post(table.path("append"), append.toString(), table.name);
    }
}
