package io.waybill.tables.commit.delta;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.files.Prefetch;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;

/**
 * Reads the manifests that one sent snapshot's list will probably name, beside the list, which saves a wait for storage.
 * A guess changes no answer: its bytes are used only where the same file would have been read, and nobody waits for a
 * wrong one. See journal/guessed-manifests.md.
 */
final class GuessedManifests {
    private static final int MAX_GUESSES = 4;

    private final Manifests manifests;
    private final Map<String, Prefetch> guesses = new ConcurrentHashMap<>();
    private boolean hasGuessed;

    GuessedManifests(Manifests manifests) {
        this.manifests = manifests;
    }

    /** Whether its list's name shows that its writer has tried before. Java counts attempts from 1, and PyIceberg from 0. */
    static boolean isRetry(SnapshotInfo snapshot) {
        ListName name = ListName.of(snapshot);
        return name != null && !List.of("0", "1").contains(name.attempt());
    }

    /** Does work that reads the snapshot's files. Only the first such work has guesses, and they end with it. */
    void during(SnapshotInfo snapshot, Draft table, Runnable work) {
        try {
            if (!hasGuessed && !table.isNew()) {
                hasGuessed = true;
                for (String name : likelyNames(snapshot, table.definition().metadataDirectory() + "/")) {
                    guesses.computeIfAbsent(name, _ -> manifests.warehouse().prefetch(name, AvroFile.FETCHED_BYTES));
                }
            }
            work.run();
        } finally {
            guesses.values().forEach(Prefetch::close);
            guesses.clear();
        }
    }

    /** As {@link Manifests#fetch}. */
    AvroFile fetch(String location) {
        Prefetch guess = guesses.get(location);
        byte[] start = guess == null ? null : guess.await();
        return start == null
                ? manifests.fetch(location)
                : AvroFile.startingWith(start, location, manifests.warehouse());
    }

    /** They are all in the table's own directory for metadata, where whoever may commit to it may name any file. */
    private static List<String> likelyNames(SnapshotInfo snapshot, String directory) {
        ListName name = ListName.of(snapshot);
        if (name == null || !name.directory().equals(directory)) {
            return List.of();
        }
        // Not every writer counts its manifests.
        long created = requireNonNullElse(snapshot.count(SnapshotSummary.CREATED_MANIFESTS_COUNT), 1L);
        long replaced = requireNonNullElse(snapshot.count(SnapshotSummary.REPLACED_MANIFESTS_COUNT), 0L);
        // An append that merges manifests lists the result, and not the one that it wrote first.
        int first = replaced > 0 && snapshot.is(DataOperations.APPEND) ? 1 : 0;
        List<String> names = new ArrayList<>();
        for (int i = 0; i < Math.min(created, MAX_GUESSES); i++) {
            names.add(name.manifestPrefix() + (first + i) + ".avro");
        }
        return names;
    }
}
