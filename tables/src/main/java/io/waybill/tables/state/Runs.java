package io.waybill.tables.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import io.waybill.tables.state.Ancestry.Answer;
import io.waybill.tables.state.Ancestry.Place;
import io.waybill.tables.state.ForgottenRuns.Unplaced;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which {@linkplain Run runs} a branch has. Nothing here changes at a rollback: the records say where each run landed,
 * and {@link Ancestry} says whether the branch still descends from there.
 *
 * <p>A run's record lasts a day longer than its snapshot. A Flink commit's stays, since a job may count from 1 again, so
 * no number stands for it. A writer or stream also keeps a few <em>latest</em> landings
 * for good: the highest on each of its last lines of history, or for Flink the newest. The rest is left to
 * {@link ForgottenRuns}.
 */
public final class Runs {
    private static final int MAX_LANDINGS = 256;
    private static final int MAX_LINES = 16;
    private static final int MAX_FLINK_COMMITS = 8;
    private static final int MAX_STEPS_BACK = 10_000;
    static final long NONE = -1;

    private final Lineage table;
    private final Overlay rows;

    /**
     * @param previous the highest number that had landed on the same line, or {@link #NONE}
     * @param lapsed in a latest landing, the numbers on its line whose records have lapsed
     * @param since the serial before which a latest landing knows nothing of its line, or a record's first landing
     *     nothing of its run
     */
    private record Landing(long number, long previous, Place place, Receipt receipt, NumberSpans lapsed, long since) {
        Landing(long number, long previous, Place place, Receipt receipt) {
            this(number, previous, place, receipt, NumberSpans.EMPTY, 0);
        }

        static Landing read(Unpacker in) {
            Landing landing =
                    new Landing(in.number(), in.flag() ? in.number() : NONE, Place.read(in), Receipt.read(in));
            return landing.with(NumberSpans.read(in), in.number());
        }

        void write(Packer out) {
            out.number(number).flag(previous != NONE);
            lapsed.write(receipt.write(place.write(previous != NONE ? out.number(previous) : out)))
                    .number(since);
        }

        Landing with(NumberSpans numbers, long serial) {
            return new Landing(number, previous, place, receipt, numbers, serial);
        }

        boolean isOnLineOfAny(List<Landing> others) {
            return others.stream().anyMatch(other -> other.place.line() == place.line());
        }
    }

    public Runs(Lineage table) {
        this.table = table;
        this.rows = table.rows();
    }

    /** The receipt of a run that is the head or among its ancestors, or null. */
    public @Nullable Receipt receiptOf(Run run, @Nullable Long headId) {
        return landingsOf(run, latest(run)).stream()
                .filter(landing -> has(headId, landing) == Answer.YES)
                .map(Landing::receipt)
                .findFirst()
                .orElse(null);
    }

    /**
     * Whether the branch surely lacks a run that has no {@linkplain #receiptOf receipt}, and may take it.
     *
     * @param sender the principal who sends it, whose records also count when it is asked for under anyone's name
     */
    public boolean isDue(Run run, String sender, @Nullable Long headId) {
        List<Landing> latest = latest(run);
        if (run.rises() && isAbove(run, latest) && !mayBeUnplaced(run, headId)) {
            return true;
        }
        List<Landing> own = landingsOf(run, latest);
        if (own.stream().anyMatch(landing -> has(headId, landing) != Answer.NO)) {
            return false;
        }
        // The spans of lapsed numbers may hold some that never landed, so only ask them what the record cannot tell.
        if (!run.rises() || hasWholeRecord(run)) {
            return true;
        }
        if (mayBeUnplaced(run, headId)) {
            return false;
        }
        // A discarded run may land again below later ones, unless it has done so already and that is forgotten. One of
        // which there is no trace was skipped, and may not.
        List<Landing> forgot = latest.stream()
                .filter(last -> last.lapsed.contains(run.number()) && !last.isOnLineOfAny(own))
                .toList();
        // A register leaves its trace under anyone's name, and none of a landing behind a hole.
        boolean traceless = own.isEmpty() && !hasWholeRecord(run.of(sender));
        boolean skipped = forgot.isEmpty() && !hasWholeRecord(run.of("")) && (traceless || hasHoleBehind(headId));
        return (skipped ? latest : forgot).stream().noneMatch(last -> mayHavePassed(headId, last, run));
    }

    /** As {@link #isDue}, but also true of a number that was skipped and cannot have been forgotten. */
    public boolean surelyLacks(Run run, String sender, @Nullable Long headId) {
        return isDue(run, sender, headId) || neverLanded(run);
    }

    /** The serial of a run that the first storage format kept as its writer's or query's last, or 0. */
    public long oldSerialOf(Run run) {
        Landing old = oldLatest(run);
        return old != null && old.number == run.number() ? old.place.serial() : 0;
    }

    /** Notes that a snapshot, which the table has, completes a run. */
    public void record(Run run, long snapshotId) {
        Lineage.Landed landed = requireNonNull(table.landed(snapshotId));
        List<Landing> latest = new ArrayList<>(latest(run));
        Landing old = oldLatest(run);
        if (old != null) {
            new ForgottenRuns(table, run).addUnplaced(allUpTo(old));
            write(key(run.numbered(old.number)), Stream.of(old));
        }
        Landing onLine = latest.stream()
                .filter(last ->
                        run.rises() && last.place.line() == landed.place().line())
                .findFirst()
                .orElse(null);
        Landing landing =
                new Landing(run.number(), onLine == null ? NONE : onLine.number, landed.place(), landed.receipt());
        boolean knowsAll = !run.rises() || !mayBeForgotten(run, latest) || hasWholeRecord(run);
        write(
                key(run),
                Stream.concat(
                        Stream.of(landing.with(NumberSpans.EMPTY, knowsAll ? 0 : landed.serial())),
                        landingsOf(run, latest).stream().limit(MAX_LANDINGS - 1)));

        if (onLine == null || onLine.number < run.number()) {
            latest.remove(onLine);
            if (latest.size() >= (run.rises() ? MAX_LINES : MAX_FLINK_COMMITS)) {
                Landing dropped = run.rises() ? leastNeeded(latest, snapshotId) : latest.getLast();
                latest.remove(dropped);
                if (!dropped.lapsed.equals(NumberSpans.EMPTY)) {
                    new ForgottenRuns(table, run).addUnplaced(new Unplaced(dropped.lapsed, dropped.place.line()));
                }
            }
            latest.addFirst(
                    onLine == null
                            ? landing.with(NumberSpans.EMPTY, landed.serial())
                            : landing.with(onLine.lapsed, onLine.since));
        }
        write(latestKey(run), latest.stream());
    }

    /** Whether any run of the same writer or stream has a record. */
    public boolean knowsSeriesOf(Run run) {
        return !latest(run).isEmpty();
    }

    /** The highest number that a snapshot may have from the lines that are known, or {@link #NONE}. */
    long highestReached(long snapshotId, Run series) {
        return latest(series).stream()
                .mapToLong(last -> highestReached(snapshotId, last, series))
                .reduce(NONE, Math::max);
    }

    /** The same from those that are not. */
    long highestUnplaced(long snapshotId, Run series) {
        long highest = unplaced(series).numbers().highest().orElse(NONE);
        return mayBeUnplaced(series.numbered(highest), snapshotId) ? highest : NONE;
    }

    /** The highest number that may have landed anywhere, or {@link #NONE}. */
    long highestEver(Run series) {
        return latest(series).stream()
                .mapToLong(Landing::number)
                .reduce(unplaced(series).numbers().highest().orElse(NONE), Math::max);
    }

    /** Whether a run has surely landed only in snapshots that another table has too. */
    boolean landedOnlyIn(Lineage other, Run run) {
        return (hasWholeRecord(run) || neverLanded(run))
                && recorded(run).stream().allMatch(landing -> other.retains(landing.receipt.snapshotId()));
    }

    private boolean neverLanded(Run run) {
        List<Landing> latest = latest(run);
        return landingsOf(run, latest).isEmpty() && !mayBeForgotten(run, latest);
    }

    /** Notes that a run's record may lack some of its landings. */
    void distrust(Run run) {
        if (hasWholeRecord(run)) {
            write(key(run), recorded(run).stream().map(landing -> landing.with(NumberSpans.EMPTY, 1)));
        }
    }

    /**
     * Notes that a run counts as landed in a snapshot, whose expired history has it.
     *
     * @param theirs null if its record has lapsed
     */
    void inherit(Run run, @Nullable Receipt theirs, long start) {
        if (receiptOf(run, start) != null || receiptOf(run.of(""), start) != null) {
            return;
        }
        Place place = table.ancestry().placeOf(start);
        if (theirs != null) {
            // No version of this table shows it.
            Receipt receipt = new Receipt(table.tableId(), 0, 0, theirs.snapshotId(), theirs.sequenceNumber());
            Landing landing = oldLanding(run.number(), place, receipt);
            List<Landing> latest = latest(run);
            write(key(run), Stream.concat(Stream.of(landing), recorded(run).stream()));
            if (latest.size() < MAX_LINES && !landing.isOnLineOfAny(latest)) {
                write(latestKey(run), Stream.concat(latest.stream(), Stream.of(landing)));
                return;
            }
        }
        // No latest landing leads back to it.
        new ForgottenRuns(table, run).addUnplaced(new Unplaced(NumberSpans.of(0, run.number()), place.line()));
    }

    /** Lets a run's record lapse with its last snapshot. A discarded run's stays, so that its rerun can always land. */
    void expire(Run run, RefHeads refs) {
        if (!run.rises()) {
            return;
        }
        List<Landing> landings = read(rows.get(key(run)));
        if (landings.stream().anyMatch(landing -> table.retains(landing.receipt.snapshotId()))
                || landings.stream().noneMatch(landing -> refs.anyBranchHas(landing.place))) {
            return;
        }
        var _ = rows.turnIntoNote(key(run));
        List<Landing> latest = new ArrayList<>(latest(run));
        NumberSpans number = NumberSpans.of(run.number(), run.number());
        ForgottenRuns forgotten = new ForgottenRuns(table, run);
        for (Landing landing : landings) {
            int index = Iterables.indexOf(
                    latest, last -> last.place.line() == landing.place.line() && last.since <= landing.place.serial());
            if (index < 0) {
                forgotten.addUnplaced(new Unplaced(number, landing.place.line()));
            } else {
                Landing last = latest.get(index);
                latest.set(index, last.with(last.lapsed.plus(number), last.since));
                forgotten.addMilestone(landing.place, landing.previous, refs);
            }
        }
        write(latestKey(run), latest.stream());
    }

    /** Whether the run may have landed on a line that is no longer known, and that the branch may have. */
    private boolean mayBeUnplaced(Run run, @Nullable Long headId) {
        Unplaced unplaced = unplaced(run);
        return unplaced.numbers().contains(run.number()) && table.ancestry().backTo(headId, unplaced.line()) != null;
    }

    /** Whether it may have landed before, though it has no record: that has lapsed, or a register did not see it. */
    private boolean mayBeForgotten(Run run, List<Landing> latest) {
        return unplaced(run).numbers().contains(run.number())
                || latest.stream()
                        .anyMatch(last -> last.lapsed.contains(run.number())
                                || (last.number > run.number()
                                        && table.ancestry().hasHoleBehind(last.place)));
    }

    private boolean hasHoleBehind(@Nullable Long headId) {
        return headId != null && table.ancestry().hasHoleBehind(table.ancestry().placeOf(headId));
    }

    /** A run that lands again after its record has lapsed gets a new one, without its earlier landings. */
    private boolean hasWholeRecord(Run run) {
        return recorded(run).stream().limit(1).anyMatch(newest -> newest.since == 0);
    }

    private Unplaced unplaced(Run run) {
        Landing old = oldLatest(run);
        return old != null ? allUpTo(old) : new ForgottenRuns(table, run).unplaced();
    }

    private static boolean isAbove(Run run, List<Landing> latest) {
        return latest.stream().allMatch(last -> last.number < run.number());
    }

    /** Whether the branch may have this run or a higher one from the line of {@code last}. */
    private boolean mayHavePassed(@Nullable Long headId, Landing last, Run run) {
        return last.number >= run.number() && highestReached(headId, last, run) >= run.number();
    }

    /** The highest number that the branch may have from the line of {@code last}, or {@link #NONE} if that is below the run's. */
    private long highestReached(@Nullable Long headId, Landing last, Run run) {
        long line = last.place.line();
        if (table.ancestry().contains(headId, new Place(line, line)) == Answer.NO) {
            return NONE;
        }
        long highest = requireNonNullElse(new ForgottenRuns(table, run).ceiling(headId, line), last.number);
        for (int steps = 0; highest >= run.number(); steps++) {
            Landing at = highest == last.number
                    ? last
                    : recorded(run.numbered(highest)).stream()
                            .filter(landing -> landing.place.line() == line)
                            .findFirst()
                            .orElse(null);
            if (at == null || steps == MAX_STEPS_BACK || has(headId, at) != Answer.NO) {
                return highest;
            }
            highest = at.previous;
        }
        return NONE;
    }

    /** The oldest, other than the highest and the newest that the new snapshot descends from. */
    private Landing leastNeeded(List<Landing> latest, long snapshotId) {
        List<Landing> spare = new ArrayList<>(latest);
        spare.remove(Collections.max(latest, Comparator.comparingLong(Landing::number)));
        latest.stream()
                .filter(landing -> has(snapshotId, landing) == Answer.YES)
                .findFirst()
                .ifPresent(spare::remove);
        return spare.getLast();
    }

    private Answer has(@Nullable Long headId, Landing landing) {
        Answer answer = table.ancestry().contains(headId, landing.place);
        // A writer's record from before lines were kept may have no place. History that never forked has it all the
        // same.
        Lineage.Landed head = headId == null || !landing.place.equals(Place.UNKNOWN) ? null : table.landed(headId);
        long version = landing.receipt.version();
        return head != null
                        && head.runStart() == 1
                        && version > 0
                        && head.receipt().version() >= version
                ? Answer.YES
                : answer;
    }

    /** Newest first. */
    private List<Landing> landingsOf(Run run, List<Landing> latest) {
        if (run.rises() && isAbove(run, latest)) {
            return List.of();
        }
        return Stream.concat(recorded(run).stream(), latest.stream().filter(last -> last.number == run.number()))
                .map(landing -> landing.with(NumberSpans.EMPTY, 0))
                .distinct()
                .toList();
    }

    private List<Landing> recorded(Run run) {
        byte[] row = rows.rowOrNote(key(run));
        byte[] old = row == null && isOldWriter(run)
                ? rows.note(oldKey(run).number(run.number()).pack())
                : null;
        return old == null ? read(row) : List.of(oldLanding(run.number(), Receipt.read(new Unpacker(old))));
    }

    /** Newest first. */
    private List<Landing> latest(Run run) {
        byte[] row = rows.get(latestKey(run));
        return row != null ? read(row) : Stream.ofNullable(oldLatest(run)).toList();
    }

    /** Until a writer or query lands again, the last run that the first storage format kept of it. */
    private @Nullable Landing oldLatest(Run run) {
        if (!run.rises() || rows.get(latestKey(run)) != null) {
            return null;
        }
        byte[] old = isOldWriter(run) ? rows.get(oldKey(run).pack()) : null;
        if (old != null) {
            Unpacker in = new Unpacker(old);
            return oldLanding(in.number(), Receipt.read(in));
        }
        SinkCheckpoint mark = run.kind() == Run.Kind.SPARK ? SinkCheckpoint.last(table, "spark " + run.name()) : null;
        Long epoch = mark == null ? null : Longs.tryParse(mark.position().replace("epoch ", ""));
        if (mark == null || mark.line() != 0 || epoch == null || epoch < 0) {
            return null;
        }
        Lineage.Landed landed = table.landed(mark.snapshotId());
        return landed != null
                ? oldLanding(epoch, landed.receipt())
                : oldLanding(
                        epoch, new Place(0, mark.serial()), new Receipt(table.tableId(), 0, 0, mark.snapshotId(), 0));
    }

    private static Unplaced allUpTo(Landing old) {
        return new Unplaced(NumberSpans.of(0, old.number), old.place.line());
    }

    private Landing oldLanding(long number, Receipt receipt) {
        return oldLanding(number, table.ancestry().placeOf(receipt.snapshotId()), receipt);
    }

    /** Never a run's whole record, since that format kept nothing of cherry-picks. */
    private static Landing oldLanding(long number, Place place, Receipt receipt) {
        return new Landing(number, number - 1, place, receipt).with(NumberSpans.EMPTY, 1);
    }

    private static boolean isOldWriter(Run run) {
        return run.kind() == Run.Kind.WRITER && run.principal().isEmpty();
    }

    private static List<Landing> read(byte @Nullable [] row) {
        return row == null ? List.of() : new Unpacker(row).untilEnd(Landing::read);
    }

    private void write(byte[] key, Stream<Landing> landings) {
        Packer out = new Packer();
        landings.forEach(landing -> landing.write(out));
        rows.put(key, out.pack());
    }

    private byte[] key(Run run) {
        return run.write(RowKind.RUN.of(table.tableId())).pack();
    }

    private byte[] latestKey(Run run) {
        return run.writeSeries(RowKind.LATEST_RUNS.of(table.tableId())).pack();
    }

    private Packer oldKey(Run run) {
        return RowKind.WRITER.of(table.tableId()).text(run.name());
    }
}
