package io.waybill.tables.commit.runs;

import static java.util.stream.Collectors.joining;

import io.waybill.tables.commit.Addition;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;

/**
 * Hashes of the files that a run's snapshot added and removed, among its origin's extras. Anyone can write a summary, so
 * these confirm that a later snapshot is the cherry-pick or the rerun that it claims to be.
 */
record RunFiles(List<Long> extras) {
    private static final long RECORDED = hash("files", List.of());

    /** One of these two comes first. Between it and {@link #RECORDED} is the {@link #sum} of what each step added. */
    private static final long APPENDS = hash("appends", List.of());

    private static final long APPENDS_NOTHING = hash("appends nothing", List.of());
    /** Stands before {@link #APPENDS} if the run has other steps too, as an overwrite by PyIceberg does. */
    private static final long MIXED = hash("appends and more", List.of());

    private static final int MAX_STEPS = 32;

    /** @param request all its request's snapshots, since PyIceberg's overwrite removes files in one and adds in the next */
    static List<Long> addedTo(List<Long> extras, Addition last, List<Addition> request) {
        List<Long> all = new ArrayList<>(extras);
        List<Addition> steps = stepsOf(last, request);
        if (areMixed(steps)) {
            all.add(MIXED);
        }
        all.add(appends(steps) ? APPENDS : APPENDS_NOTHING);
        if (steps.size() > 1) {
            steps.forEach(step -> all.add(sum(step.files().get().added())));
        }
        all.add(RECORDED);
        all.add(hash("added", last.files().get().added()));
        steps.stream()
                .map(step -> step.files().get().removed())
                .filter(removed -> !removed.isEmpty())
                .forEach(removed -> all.add(hash("removed", removed)));
        return all;
    }

    /** A snapshot, and those of the same writer's run among its request's first. */
    private static List<Addition> stepsOf(Addition one, List<Addition> request) {
        Run run = WriterSequence.runIn(one.summary(), "");
        Stream<Addition> others = request.stream()
                .limit(MAX_STEPS)
                .filter(step -> step.snapshotId() != one.snapshotId())
                .filter(step -> run != null && run.equals(WriterSequence.runIn(step.summary(), "")));
        return Stream.concat(others, Stream.of(one)).toList();
    }

    private static boolean appends(List<Addition> steps) {
        return steps.stream().anyMatch(RunFiles::isAppend);
    }

    private static boolean areMixed(List<Addition> steps) {
        return appends(steps) && !steps.stream().allMatch(RunFiles::isAppend);
    }

    /** A request to the append endpoint names no operation. */
    private static boolean isAppend(Addition step) {
        return DataOperations.APPEND.equals(step.summary().getOrDefault(SnapshotInfo.OPERATION, DataOperations.APPEND));
    }

    /**
     * Whether only one of this run and a repeat appends, or only one does nothing else. Stock clients send an overwrite
     * that matches no rows as an append, so such a repeat may be a rerun, and may as well be another change. One that
     * changes no file loses nothing by being dropped, such as a client's question, whose one entry has no path.
     */
    boolean isOfAnotherKindThan(Addition repeat, List<Addition> request) {
        List<Addition> steps = stepsOf(repeat, request);
        boolean differs = extras.contains(appends(steps) ? APPENDS_NOTHING : APPENDS)
                || (extras.contains(APPENDS) && extras.contains(MIXED) != areMixed(steps));
        return differs
                && steps.stream()
                        .map(step -> step.files().get())
                        .anyMatch(files -> !files.added().stream().allMatch(String::isEmpty)
                                || !files.removed().isEmpty());
    }

    /** Whether the files are just those that some of the run's snapshots added, each in full. */
    boolean addedInSteps(Collection<String> files) {
        int kind = Math.max(extras.indexOf(APPENDS), extras.indexOf(APPENDS_NOTHING));
        return added(files)
                || (kind >= 0 && isSumOfSome(sum(files), extras.subList(kind + 1, extras.indexOf(RECORDED))));
    }

    /** Gaussian elimination over bits, which spares trying every subset. */
    private static boolean isSumOfSome(long sum, List<Long> terms) {
        List<Long> basis = new ArrayList<>();
        terms.forEach(term -> basis.add(reduce(term, basis)));
        return reduce(sum, basis) == 0;
    }

    private static long reduce(long value, List<Long> basis) {
        long rest = value;
        for (long vector : basis) {
            if ((rest & Long.highestOneBit(vector)) != 0) {
                rest ^= vector;
            }
        }
        return rest;
    }

    /** A hash by which a union of disjoint sets is the XOR of its parts. */
    private static long sum(Collection<String> files) {
        return files.stream().distinct().mapToLong(Snapshots::sourceOf).reduce(0, (a, b) -> a ^ b);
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
