package io.waybill.tables.commit.runs;

import static java.util.stream.Collectors.joining;

import io.waybill.tables.commit.Addition;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.state.Run;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Hashes of the files that a run's snapshot added and removed, among its origin's extras. Anyone can write a summary, so
 * these confirm that a later snapshot is the cherry-pick or the rerun that it claims to be.
 */
record RunFiles(List<Long> extras) {
    private static final long RECORDED = hash("files", List.of());
    private static final int MAX_STEPS = 32;

    /** @param request all its request's snapshots, since PyIceberg's overwrite removes files in one and adds in the next */
    static List<Long> addedTo(List<Long> extras, Addition last, List<Addition> request) {
        List<Long> all = new ArrayList<>(extras);
        all.add(RECORDED);
        all.add(hash("added", last.files().get().added()));
        Run run = WriterSequence.runIn(last.summary(), "");
        request.stream()
                .limit(MAX_STEPS)
                .filter(step -> run != null && run.equals(WriterSequence.runIn(step.summary(), "")))
                .map(step -> step.files().get().removed())
                .filter(removed -> !removed.isEmpty())
                .forEach(removed -> all.add(hash("removed", removed)));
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
