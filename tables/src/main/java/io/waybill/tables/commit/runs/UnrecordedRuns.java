package io.waybill.tables.commit.runs;

import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.Runs;
import io.waybill.tables.state.SnapshotInfo;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/** The first storage format kept only a writer's or query's last run, but its snapshots' summaries show the others. */
final class UnrecordedRuns {
    private static final int MAX_SNAPSHOTS = 2_000;

    private UnrecordedRuns() {}

    /** Whether they show that the branch stopped short of a run, as after a rollback. */
    static boolean endBefore(Lineage table, @Nullable Long headId, Run run) {
        boolean sawAny = false;
        Run child = null;
        long landedAt = new Runs(table).oldSerialOf(run.of(""));
        SnapshotInfo at = table.snapshot(headId);
        for (int seen = 0; at != null && seen < MAX_SNAPSHOTS; seen++) {
            if (table.ancestry().placeOf(at.id()).serial() < landedAt) {
                return true;
            }
            if (mayBePickOf(run, at, table)) {
                return false;
            }
            Run named = seriesIn(at, run);
            if (named != null) {
                // Of a run's several snapshots only the last has a record, and a rollback may have taken that.
                if (!named.equals(child)
                        && table.ancestry().predatesLines(at.id())
                        && Origin.of(table, at.id()).runs().isEmpty()) {
                    return named.number() < run.number();
                }
                child = named;
                sawAny = true;
            }
            // A cherry-pick has its source's runs without naming them.
            sawAny |= at.summary().containsKey(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);
            if (at.parentId() == null) {
                return !sawAny;
            }
            at = table.snapshot(at.parentId());
        }
        return false;
    }

    /** That format kept no runs for a cherry-pick, and a cherry-pick does not copy its source's summary. */
    private static boolean mayBePickOf(Run run, SnapshotInfo snapshot, Lineage table) {
        Long sourceId = Repeats.sourceIdIn(snapshot.summary());
        if (sourceId == null || !Origin.of(table, snapshot.id()).runs().isEmpty()) {
            return false;
        }
        SnapshotInfo source = table.snapshot(sourceId);
        return source == null || run.equals(seriesIn(source, run));
    }

    /** The run that a snapshot names, if it is of the same writer or query as another. */
    private static @Nullable Run seriesIn(SnapshotInfo snapshot, Run other) {
        Run named = other.kind() == Run.Kind.SPARK
                ? SinkCheckpoints.sparkRun(snapshot.summary())
                : WriterSequence.runIn(snapshot.summary(), other.principal());
        return named != null && named.name().equals(other.name()) ? named : null;
    }
}
