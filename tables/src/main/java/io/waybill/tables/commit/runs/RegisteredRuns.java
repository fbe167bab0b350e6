package io.waybill.tables.commit.runs;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.ledger.Rows;
import io.waybill.tables.commit.register.Import;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.InheritedRuns;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.Runs;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;

/** The runs of a registered table that {@link Import} has not recorded. */
public final class RegisteredRuns {
    private static final int MAX_RUNS_PER_SERIES = 1000;

    private RegisteredRuns() {}

    /** A metadata file has no trace of expired runs, but the table that wrote it has, until it is erased. */
    public static void inherit(Draft registered, Lineage original, Rows rows) {
        Lineage table = registered.lineage();
        List<Long> snapshots = new ArrayList<>();
        List<Long> starts = new ArrayList<>();
        registered.list(ListKind.SNAPSHOTS).stream().map(SnapshotInfo::of).forEach(snapshot -> {
            snapshots.add(snapshot.id());
            if (snapshot.parentId() != null && !table.retains(snapshot.parentId())) {
                starts.add(snapshot.id());
            }
            if (Repeats.sourceIdIn(snapshot.summary()) != null || passedForAHalf(table, snapshot)) {
                inheritOrigin(table, original, snapshot.id());
            }
            inheritOwners(table, original, snapshot.id());
        });
        if (!starts.isEmpty()) {
            InheritedRuns runs = new InheritedRuns(table, original);
            runs.take(branchesFirst(starts.reversed(), table), rows);
            snapshots.forEach(runs::heedOtherLandings);
        }
    }

    /** Reruns go to main and the other branches, and seldom to what only a tag has. */
    private static List<Long> branchesFirst(List<Long> snapshots, Lineage table) {
        return snapshots.stream()
                .sorted(Comparator.comparing(
                        id -> Origin.of(table, id).branch(),
                        Comparator.nullsLast(Comparator.comparing(branch -> !SnapshotRef.MAIN_BRANCH.equals(branch)))))
                .toList();
    }

    /** A metadata file does not show that a snapshot's run went on in a child that has expired, but its table does. */
    public static boolean isAHalfIn(Lineage original, long snapshotId, Run run) {
        if (run.kind() != Run.Kind.WRITER
                || Origin.of(original, snapshotId).runs().stream()
                        .anyMatch(it -> it.of("").equals(run.of("")))) {
            return false;
        }
        SnapshotInfo theirs = original.snapshot(snapshotId);
        return theirs != null
                && run.equals(WriterSequence.runIn(theirs.summary(), ""))
                && !original.ancestry().predatesLines(snapshotId);
    }

    private static boolean passedForAHalf(Lineage table, SnapshotInfo snapshot) {
        Run named = WriterSequence.runIn(snapshot.summary(), "");
        return named != null && !Origin.of(table, snapshot.id()).runs().contains(named);
    }

    /**
     * A cherry-pick names only its source, which may have expired. And a run that a child names too may have been whole,
     * if the child was another branch's or another principal's.
     */
    private static void inheritOrigin(Lineage table, Lineage original, long id) {
        Origin ours = Origin.of(table, id);
        Origin theirs = Origin.of(original, id);
        List<Run> missing = theirs.runs().stream()
                .filter(run -> !ours.runs().contains(run) && !ours.runs().contains(run.of("")))
                .toList();
        if (!missing.isEmpty()) {
            List<Long> extras = Stream.concat(ours.extras().stream(), theirs.extras().stream())
                    .distinct()
                    .toList();
            List<Run> all =
                    Stream.concat(ours.runs().stream(), missing.stream()).toList();
            new Origin(ours.branch(), extras, all).record(table, id);
            missing.forEach(run -> new Runs(table).record(run, id));
        }
    }

    /** A registered run is recorded as anyone's. Its cherry-pick must also be judged by its own principal's later runs. */
    private static void inheritOwners(Lineage table, Lineage original, long id) {
        Origin ours = Origin.of(table, id);
        if (ours.runs().isEmpty()) {
            return;
        }
        Stream<Run> owned = Origin.of(original, id).runs().stream()
                .filter(run -> ours.runs().contains(run.of("")));
        List<Run> all = Stream.concat(ours.runs().stream(), owned).distinct().toList();
        if (!all.equals(ours.runs())) {
            new Origin(ours.branch(), ours.extras(), all).record(table, id);
        }
    }

    /** The first storage format recorded none. Its registered snapshots are the table's oldest, and share a version. */
    public static void recover(Draft draft) {
        Lineage table = draft.lineage();
        byte[] done = RowKind.RUNS_RECOVERED.of(table.tableId()).pack();
        if (draft.lastSerial() == 0
                || !table.ancestry().beganWithoutLines()
                || table.rows().get(done) != null) {
            return;
        }
        table.rows().put(done, new byte[0]);
        Runs runs = new Runs(table);
        Multiset<Run> series = HashMultiset.create();
        List<Map.Entry<Long, List<Run>>> unrecorded = new ArrayList<>();
        List<Entry> oldest = oldest(draft);
        HalfRuns halves = new HalfRuns(oldest.stream().map(SnapshotInfo::of));
        for (Entry entry : oldest.reversed()) {
            if (!Origin.of(table, entry.snapshotId()).runs().isEmpty()) {
                return; // A later format has added these.
            }
            List<Run> named = Repeats.runsOf(table, SnapshotInfo.of(entry).summary(), List::of, "");
            List<Run> own = halves.completedBy(entry.snapshotId(), named).stream()
                    .filter(run -> !runs.knowsSeriesOf(run) && series.count(run.numbered(0)) < MAX_RUNS_PER_SERIES)
                    .toList();
            own.forEach(run -> series.add(run.numbered(0)));
            if (!own.isEmpty()) {
                unrecorded.add(Map.entry(entry.snapshotId(), own));
            }
        }
        for (var snapshot : unrecorded.reversed()) {
            new Origin(SnapshotRef.MAIN_BRANCH, List.of(), snapshot.getValue()).record(table, snapshot.getKey());
            snapshot.getValue().forEach(run -> runs.record(run, snapshot.getKey()));
        }
    }

    private static List<Entry> oldest(Draft draft) {
        return draft.list(ListKind.SNAPSHOTS).stream()
                .findFirst()
                .map(first -> draft.list(ListKind.SNAPSHOTS).stream()
                        .takeWhile(first::isOfSameVersion)
                        .toList())
                .orElse(List.of());
    }
}
