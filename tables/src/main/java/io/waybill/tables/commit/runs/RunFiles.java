package io.waybill.tables.commit.runs;

import static java.util.stream.Collectors.joining;

import io.waybill.tables.commit.Addition;
import io.waybill.tables.commit.Snapshots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Hashes of the files that a run's snapshot added and removed, among its origin's extras. Anyone can write a summary, so
 * these confirm that a later snapshot is the cherry-pick or the rerun that it claims to be.
 */
record RunFiles(List<Long> extras) {
    private static final long RECORDED = hash("files", List.of());

    static List<Long> addedTo(List<Long> extras, Addition.Files files) {
        List<Long> all = new ArrayList<>(extras);
        all.add(RECORDED);
        all.add(hash("added", files.added()));
        if (!files.removed().isEmpty()) {
            all.add(hash("removed", files.removed()));
        }
        return all;
    }

    /** They are not for a snapshot from an earlier release, or from a metadata file alone. */
    boolean areRecorded() {
        return extras.contains(RECORDED);
    }

    boolean added(Collection<String> files) {
        return extras.contains(hash("added", files));
    }

    boolean removed(Collection<String> files) {
        return extras.contains(hash("removed", files));
    }

    private static long hash(String fate, Collection<String> files) {
        return Snapshots.sourceOf(files.stream().sorted().collect(joining("\n", fate + "\n", "")));
    }
}
