package io.waybill.tables.state;

import static io.waybill.tables.state.Runs.NONE;

import io.waybill.ledger.Rows;
import io.waybill.tables.state.ForgottenRuns.Unplaced;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Takes over, from a table of which another is a copy, how far each writer and query had come in the history that has expired. */
public final class InheritedRuns {
    /** Each is looked at for every writer and query. */
    private static final int MAX_STARTS = 16;

    private final Lineage table;
    private final Lineage original;
    private final Runs ours;
    private final Runs theirs;

    public InheritedRuns(Lineage table, Lineage original) {
        this.table = table;
        this.original = original;
        this.ours = new Runs(table);
        this.theirs = new Runs(original);
    }

    /**
     * @param starts the snapshots whose parents the copy lacks. The first few get receipts for the last runs that they
     *     descend from, and the runs of the others are refused
     */
    public void take(List<Long> starts, Rows stored) {
        List<Long> first = starts.stream().limit(MAX_STARTS).toList();
        List<Long> rest = starts.subList(first.size(), starts.size());
        Collection<Long> tips = newestOnEachLine(rest);
        long newestLine = rest.stream()
                .mapToLong(start -> table.ancestry().placeOf(start).line())
                .reduce(0, Math::max);
        for (Run series : series(stored)) {
            first.forEach(start -> takeAt(start, series));
            long highest = highestIn(tips, series);
            if (highest != NONE) {
                new ForgottenRuns(table, series).addUnplaced(new Unplaced(NumberSpans.of(0, highest), newestLine));
            }
        }
    }

    /** A run that one of the copy's snapshots shows may also have landed in another branch's expired history. */
    public void heedOtherLandings(long snapshotId) {
        Origin.of(original, snapshotId).runs().stream()
                .filter(run -> run.rises() && !theirs.landedOnlyIn(table, run))
                .forEach(run -> List.of(run, run.of("")).forEach(ours::distrust));
    }

    private void takeAt(long start, Run series) {
        long reached = theirs.highestReached(start, series);
        long unplaced = theirs.highestUnplaced(start, series);
        for (long number : unplaced > reached ? List.of(reached, unplaced) : List.of(reached)) {
            if (number != NONE) {
                Run run = series.numbered(number);
                ours.inherit(run, theirs.receiptOf(run, start), start);
            }
        }
    }

    private long highestIn(Collection<Long> snapshots, Run series) {
        return snapshots.size() > MAX_STARTS
                ? theirs.highestEver(series)
                : snapshots.stream()
                        .mapToLong(
                                id -> Math.max(theirs.highestReached(id, series), theirs.highestUnplaced(id, series)))
                        .reduce(NONE, Math::max);
    }

    /** In the original, each descends from the others on its line, and so has all their runs. */
    private Collection<Long> newestOnEachLine(List<Long> snapshots) {
        Ancestry ancestry = original.ancestry();
        return snapshots.stream()
                .collect(Collectors.toMap(
                        id -> ancestry.placeOf(id).line(),
                        id -> id,
                        BinaryOperator.maxBy(Comparator.comparingLong(
                                id -> ancestry.placeOf(id).serial()))))
                .values();
    }

    /** One that the original has itself inherited may have no latest landing. */
    private Set<Run> series(Rows stored) {
        Set<Run> series = new LinkedHashSet<>();
        for (RowKind kind : List.of(RowKind.LATEST_RUNS, RowKind.FORGOTTEN_RUNS)) {
            kind.forEach(stored, original.tableId(), (name, _) -> series.add(Run.readSeries(name)));
        }
        // The first storage format's rows stand for those that have not landed since.
        RowKind.WRITER.forEach(
                stored, original.tableId(), (name, _) -> series.add(new Run(Run.Kind.WRITER, "", name.text(), 0)));
        SinkCheckpoint.all(stored, original.tableId()).stream()
                .filter(SinkCheckpoint::isSparks)
                .forEach(mark ->
                        series.add(new Run(Run.Kind.SPARK, "", mark.stream().replaceFirst("^spark ", ""), 0)));
        series.removeIf(run -> !run.rises());
        return series;
    }
}
