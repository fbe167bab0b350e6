package io.waybill.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryFileIO;

/** Makes what another library would send out of a commit that Iceberg's Java library has prepared. */
final class ForeignWriter {
    private static final int DELETED = 2;

    /** Each is what a real writer does, and what a plain catalog takes. */
    enum Habit {
        /** ClickHouse's manifests and lists have no Avro field ids. */
        NO_IDS,
        /** Paimon 1.3 names no parent. */
        NO_PARENT,
        /** Paimon 1.3's summary has only the operation. */
        NO_COUNTS,
        /** In Paimon, the entry that deletes a file names the snapshot that added it. */
        DELETES_AS_THE_ADDER,
        /** Icebird leaves out a manifest whose files all go, and counts only the data files among them. */
        DROPS_MANIFESTS,
        FAST_CLOCK
    }

    private final InMemoryFileIO io;
    private final Set<Habit> habits;
    private final Map<String, Object> adders = new HashMap<>();

    ForeignWriter(InMemoryFileIO io, Set<Habit> habits) {
        this.io = io;
        this.habits = habits;
    }

    /** Edits the commit's files in storage, and returns its request. */
    ObjectNode request(Prepared commit) {
        long id = commit.snapshot().snapshotId();
        UnaryOperator<String> schema =
                json -> habits.contains(Habit.NO_IDS) ? json.replaceAll(",\"(field|element)-id\":\\d+", "") : json;
        AvroEdits.edit(io, commit.snapshot().manifestListLocation(), schema, list -> {
            list.removeIf(manifest -> habits.contains(Habit.DROPS_MANIFESTS)
                    && manifest.get("added_files_count").equals(0)
                    && manifest.get("existing_files_count").equals(0));
            for (GenericRecord manifest : list) {
                String path = manifest.get("manifest_path").toString();
                if (manifest.get("added_snapshot_id").equals(id)) {
                    AvroEdits.edit(io, path, schema, entries -> editEntries(entries, id));
                    manifest.put("manifest_length", io.newInputFile(path).getLength());
                }
            }
        });

        ObjectNode request = commit.request();
        ObjectNode snapshot = OnOneTable.snapshotIn(request);
        ObjectNode summary = snapshot.withObject("summary");
        if (habits.contains(Habit.NO_PARENT)) {
            snapshot.remove("parent-snapshot-id");
        }
        if (habits.contains(Habit.NO_COUNTS)) {
            summary.retain("operation");
        }
        if (habits.contains(Habit.DROPS_MANIFESTS)) {
            summary.remove("removed-delete-files");
        }
        if (habits.contains(Habit.FAST_CLOCK)) {
            snapshot.put("timestamp-ms", commit.snapshot().timestampMillis() + 30_000);
        }
        return request;
    }

    private void editEntries(List<GenericRecord> entries, long snapshotId) {
        for (GenericRecord entry : entries) {
            String file =
                    ((GenericRecord) entry.get("data_file")).get("file_path").toString();
            Object adder = adders.computeIfAbsent(file, _ -> snapshotId);
            if (habits.contains(Habit.DELETES_AS_THE_ADDER)
                    && entry.get("status").equals(DELETED)) {
                entry.put("snapshot_id", adder);
            }
        }
    }
}
