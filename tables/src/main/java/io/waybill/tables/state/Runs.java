package io.waybill.tables.state;

import static java.util.Objects.requireNonNull;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import io.waybill.tables.legacy.FirstFormatRuns;
import io.waybill.tables.state.Ancestry.Answer;
import io.waybill.tables.state.Ancestry.Place;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a branch has a {@link Run}: yes, no, or cannot tell. A table's owner asks before each commit that names
 * one. A rollback changes nothing here, since the records say where each run landed, and {@link Ancestry} says whether
 * the branch still descends from there.
 *
 * <p>Three things are stored:
 *
 * <ul>
 *   <li>Each run's <em>record</em>, which lists its landings. It lapses a day after their snapshots have expired, unless
 *       no branch had the run by then, or it is a Flink commit.
 *   <li>The landing of each series' <em>highest</em> number, for good. A series is a writer or a Spark query.
 *   <li>Each series' <em>horizon</em>, for good: the highest number of which a landing may be missing from the records.
 * </ul>
 *
 * <p>The invariant is that every landing above the horizon is in its run's record. So the horizon rises before anything
 * is forgotten, and never falls. At or below it, only a record that is known to list all landings can show that a branch
 * lacks a run.
 */
public final class Runs {
    static final long NONE = -1;

    private static final int MAX_LANDINGS = 256;

    private final Lineage table;
    private final Overlay rows;

    public Runs(Lineage table) {
        this.table = table;
        this.rows = table.rows();
    }

    /** The receipt of a run that is known to be the head or among its ancestors, or null. */
    public @Nullable Receipt receiptOf(Run run, @Nullable Long headId) {
        return landingsOf(run).stream()
                .filter(landing -> has(headId, landing) == Answer.YES)
                .map(Landing::receipt)
                .findFirst()
                .orElse(null);
    }

    /** Whether the run is known to be neither the head nor among its ancestors. */
    public boolean surelyLacks(Run run, @Nullable Long headId) {
        return landingsOf(run).stream().allMatch(landing -> has(headId, landing) == Answer.NO)
                && (!mayBeForgotten(run, headId) || listsAll(run));
    }

    /**
     * Whether a run that the first storage format staged may be cherry-picked to the branch. That format landed each
     * number once, and every later landing is in the record for as long as the staged snapshot is kept.
     */
    public boolean awaitsPublication(Run run, @Nullable Long headId) {
        List<Landing> landings = landingsOf(run);
        if (landings.isEmpty() || !landings.stream().allMatch(landing -> has(headId, landing) == Answer.NO)) {
            return false;
        }
        long first = landings.getLast().receipt().snapshotId();
        return table.retains(first) && Origin.of(table, first).runs().isEmpty();
    }

    /** Whether any landing of the run is known, on any branch or none. */
    public boolean hasRecordOf(Run run) {
        return !landingsOf(run).isEmpty();
    }

    /** Whether a writer's run is known never to have had a {@linkplain Run#part part}. Earlier releases did not say. */
    public boolean hasNoParts(Run run) {
        return recorded(run).stream().limit(1).anyMatch(Landing::hasNoParts);
    }

    /** Whether any run of the same writer or query is known. */
    public boolean knowsSeriesOf(Run run) {
        return !highest(run).isEmpty();
    }

    /** The same run under each principal that has a series of its name. It reads the names of all the table's series. */
    public List<Run> namesakesOf(Run run) {
        Set<Run> namesakes = new LinkedHashSet<>();
        int start = RowKind.HIGHEST_RUN.of(table.tableId()).pack().length;
        rows.forEachKeyEverPut(
                RowKind.HIGHEST_RUN.of(table.tableId()).tag(run.kind().ordinal()), key -> {
                    Run series = Run.readSeries(new Unpacker(ByteBuffer.wrap(key, start, key.length - start)));
                    if (series.name().equals(run.name()) && !series.principal().isEmpty()) {
                        namesakes.add(run.of(series.principal()));
                    }
                });
        return List.copyOf(namesakes);
    }

    /** Whether a later run of the same writer or query may have landed, on any branch or none. */
    public boolean hasSuccessor(Run run) {
        return run.rises() && highestNumber(run) > run.number();
    }

    /**
     * Whether the branch's history began anew after all of a run's landings, as by a replace, and a later run of the same
     * writer or query has landed since.
     */
    public boolean isReplaced(Run run, @Nullable Long headId) {
        Predicate<Landing> predatesBranch =
                it -> table.ancestry().backTo(headId, it.place().serial()) == null;
        return run.rises()
                && highest(run).stream().anyMatch(last -> last.number() > run.number() && !predatesBranch.test(last))
                && hasRecordOf(run)
                && landingsOf(run).stream().allMatch(predatesBranch);
    }

    /** Whether the branch has the highest run of the same writer or query, and that is a later one. */
    public boolean isOvertaken(Run run, @Nullable Long headId) {
        return run.rises()
                && highest(run).stream()
                        .anyMatch(last ->
                                last.number() > run.number() && receiptOf(run.numbered(last.number()), headId) != null);
    }

    /**
     * The horizon of a run's series, or {@link #NONE}. A Flink sink has one only from a register, and it counts
     * checkpoints.
     */
    public long horizonOf(Run series) {
        Landing old = firstFormatsLast(series);
        return highest(series).stream()
                .mapToLong(Landing::lapsed)
                .reduce(Math.max(storedHorizon(series), old == null ? NONE : old.number()), Math::max);
    }

    /** Notes that a snapshot, which the table has, completes a run. */
    public void record(Run run, long snapshotId) {
        Lineage.Landed landed = requireNonNull(table.landed(snapshotId));
        record(run, landed.place(), landed.receipt());
    }

    void record(Run run, Place place, Receipt receipt) {
        Landing old = firstFormatsLast(run);
        if (old != null) {
            // It is about to lose its place as the highest, and has had no record so far.
            rows.put(key(run.numbered(old.number())), Landing.pack(Stream.of(old)));
        }
        List<Landing> before = landingsOf(run);
        boolean fits = before.size() < MAX_LANDINGS;
        Landing landing =
                new Landing(run.number(), place, receipt, fits && (run.number() > highestNumber(run) || listsAll(run)));
        boolean partless = run.kind() == Run.Kind.WRITER
                && (before.isEmpty() ? run.number() > horizonOf(run.part()) : hasNoParts(run))
                && !hasRecordOf(run.part());
        rows.put(
                key(run),
                Landing.pack(Stream.concat(
                        Stream.of(partless ? landing.withoutParts() : landing),
                        before.stream().limit(MAX_LANDINGS - 1))));
        if (!run.rises()) {
            return;
        }
        // The row of the highest is about to be replaced, and earlier releases kept a part of the horizon in it.
        raiseHorizon(run, Math.max(horizonOf(run), fits ? NONE : run.number()));
        Landing highest = Stream.concat(Stream.of(landing), highest(run).stream())
                .max(Comparator.comparingLong(Landing::number))
                .orElseThrow();
        rows.put(highestKey(run), Landing.pack(Stream.of(highest.alone())));
    }

    /** Lets a run's record lapse with its last snapshot. A discarded run's stays, so that its rerun can always land. */
    void expire(Run run, RefHeads refs) {
        List<Landing> landings = run.rises() ? Landing.readAll(rows.get(key(run))) : List.of();
        if (landings.stream()
                        .noneMatch(landing -> table.retains(landing.receipt().snapshotId()))
                && landings.stream().anyMatch(landing -> refs.anyBranchHas(landing.place()))) {
            raiseHorizon(run, run.number());
            var _ = rows.turnIntoNote(key(run));
            if (run.kind() == Run.Kind.WRITER) {
                var _ = rows.turnIntoNote(key(run.whole()));
            }
        }
    }

    /** The highest number of a series that has landed or may have, or {@link #NONE}. */
    long highestNumber(Run series) {
        return highest(series).stream().mapToLong(Landing::number).reduce(horizonOf(series), Math::max);
    }

    /** The snapshots in which a run is known to have landed. */
    public Stream<Long> snapshotsOf(Run run) {
        return landingsOf(run).stream().map(landing -> landing.receipt().snapshotId());
    }

    void raiseHorizon(Run series, long number) {
        if (number > storedHorizon(series)) {
            // Earlier releases read this as one span of numbers that may have landed on any line of history.
            Packer span = new Packer().number(1).number(0).number(number);
            rows.put(horizonKey(series), span.number(Long.MAX_VALUE).pack());
        }
    }

    /** History with a hole, which another catalog or the first storage format left, may hold any lower number. */
    private boolean mayBeForgotten(Run run, @Nullable Long headId) {
        return run.rises()
                && (run.number() <= horizonOf(run)
                        || (run.number() < highestNumber(run)
                                && table.ancestry().hasHoleBehind(headId)));
    }

    private boolean listsAll(Run run) {
        return recorded(run).stream().limit(1).anyMatch(Landing::listsAll);
    }

    private Answer has(@Nullable Long headId, Landing landing) {
        // A writer's landing from before lines were kept may have no place. History that never forked has it all the
        // same.
        Lineage.Landed head = headId == null || !landing.place().equals(Place.UNKNOWN) ? null : table.landed(headId);
        long version = landing.receipt().version();
        return head != null
                        && head.runStart() == 1
                        && version > 0
                        && head.receipt().version() >= version
                ? Answer.YES
                : table.ancestry().contains(headId, landing.place());
    }

    /** Newest first. */
    private List<Landing> landingsOf(Run run) {
        List<Landing> highest = highest(run);
        if (run.rises() && highest.stream().allMatch(last -> last.number() < run.number())) {
            return List.of();
        }
        return Stream.concat(recorded(run).stream(), highest.stream().filter(last -> last.number() == run.number()))
                .map(Landing::alone)
                .distinct()
                .toList();
    }

    private List<Landing> recorded(Run run) {
        return Landing.readAll(rows.rowOrNote(key(run)));
    }

    /** One landing, or none. Earlier releases kept one for each line of history, and a Flink sink's last few. */
    private List<Landing> highest(Run series) {
        byte[] row = rows.get(highestKey(series));
        return row != null
                ? Landing.readAll(row)
                : Stream.ofNullable(FirstFormatRuns.lastOf(table, series)).toList();
    }

    /** Null once the series has landed in a later format. */
    private @Nullable Landing firstFormatsLast(Run series) {
        return rows.get(highestKey(series)) == null ? FirstFormatRuns.lastOf(table, series) : null;
    }

    private long storedHorizon(Run series) {
        byte[] row = rows.get(horizonKey(series));
        return row == null ? NONE : Landing.endOfSpans(new Unpacker(row));
    }

    private byte[] key(Run run) {
        return run.write(RowKind.RUN.of(table.tableId())).pack();
    }

    private byte[] highestKey(Run series) {
        return series.writeSeries(RowKind.HIGHEST_RUN.of(table.tableId())).pack();
    }

    private byte[] horizonKey(Run series) {
        return series.writeSeries(RowKind.RUN_HORIZON.of(table.tableId()))
                .tag('u')
                .pack();
    }
}
