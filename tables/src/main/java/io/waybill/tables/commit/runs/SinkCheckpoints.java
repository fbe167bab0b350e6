package io.waybill.tables.commit.runs;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.state.Ancestry;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.SinkCheckpoint;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that streaming sinks leave in their snapshots' summaries. A sink looks for its own last checkpoint before
 * it commits, and relies on a conflict to make it look again, so a commit is never moved past a newer one of its stream.
 */
public final class SinkCheckpoints {
    private static final String FLINK_JOB = "flink.job-id";
    private static final String FLINK_SINK = "flink.sink-id";
    private static final String FLINK_OPERATOR = "flink.operator-id";
    private static final String FLINK_CHECKPOINT = "flink.max-committed-checkpoint-id";
    private static final String SPARK_QUERY = "spark.sql.streaming.queryId";
    private static final String SPARK_EPOCH = "spark.sql.streaming.epochId";
    private static final String KAFKA_OFFSETS = SinkCheckpoint.KAFKA_OFFSETS;
    private static final int MAX_SNAPSHOTS_SEARCHED = 20_000;

    private SinkCheckpoints() {}

    public static boolean areIn(Map<String, String> summary) {
        for (String key : summary.keySet()) {
            if (key.equals(FLINK_JOB)
                    || key.equals(FLINK_SINK)
                    || key.equals(SPARK_QUERY)
                    || key.startsWith(KAFKA_OFFSETS)) {
                return true;
            }
        }
        return false;
    }

    /** A Flink sink's job and operator, or null. */
    public static @Nullable String flinkSink(Map<String, String> summary) {
        String job = summary.get(FLINK_JOB);
        return job == null ? null : job + "/" + summary.getOrDefault(FLINK_OPERATOR, "");
    }

    static @Nullable Run sparkRun(Map<String, String> summary) {
        String query = summary.get(SPARK_QUERY);
        Long epoch = Longs.tryParse(summary.getOrDefault(SPARK_EPOCH, ""));
        return query == null || epoch == null || epoch < 0 ? null : new Run(Run.Kind.SPARK, "", query, epoch);
    }

    /**
     * One checkpoint can make several commits, and a job can count from 1 again, so the files are part of the run. A
     * commit that shows none is no run: it is either empty, and harmless to repeat, or encrypted, and like any other.
     */
    static @Nullable Run flinkRun(Map<String, String> summary, Supplier<List<String>> files) {
        String sink = flinkSink(summary);
        if (sink == null || files.get().isEmpty()) {
            return null;
        }
        String content = files.get().stream()
                .sorted()
                .collect(Collectors.joining("\n", summary.getOrDefault(FLINK_CHECKPOINT, "0") + "\n", ""));
        return new Run(Run.Kind.FLINK, "", sink, Snapshots.sourceOf(content) >>> 1);
    }

    /** The retained snapshots that a sink may walk back to: its last, and after a rollback the last that its branch has. */
    public static List<Lineage.Landed> soughtBy(SinkCheckpoint checkpoint, Lineage table, long sinceMillis) {
        Lineage.Landed last = table.landed(checkpoint.snapshotId());
        boolean discarded = last == null || !table.isAncestor(last, table.headOf(checkpoint.branch()));
        return Stream.of(last, discarded ? beforeRollback(table, checkpoint, sinceMillis) : null)
                .filter(sought -> sought != null && sought.retained())
                .toList();
    }

    /**
     * The commit that a sink will find on its branch if a rollback has discarded its last, or null if there is none
     * since a time.
     */
    private static Lineage.@Nullable Landed beforeRollback(Lineage table, SinkCheckpoint discarded, long sinceMillis) {
        Long headId = table.headOf(discarded.branch());
        Lineage.Landed from = headId == null ? null : table.landed(headId);
        while (from != null && from.runStart() > discarded.serial()) {
            Lineage.Landed parent = table.landed(from.runParentId());
            from = parent != null && parent.serial() < from.runStart() ? parent : null;
        }
        SnapshotInfo first = from == null ? null : table.snapshot(from.receipt().snapshotId());
        return Stream.iterate(
                        first,
                        at -> at != null && at.timestampMillis() > sinceMillis,
                        at -> table.snapshot(at.parentId()))
                .limit(MAX_SNAPSHOTS_SEARCHED)
                .filter(at -> positions(at.summary()).containsKey(discarded.stream()))
                .findFirst()
                .map(at -> table.landed(at.id()))
                .orElse(null);
    }

    /** Whether a branch may have a sink's commit, though a walk from its head ends before that. */
    static boolean isOutOfSight(SinkCheckpoint commit, Lineage table, @Nullable Long headId) {
        return table.ancestry().contains(headId, commit.place(table)) != Ancestry.Answer.NO
                && (!table.retains(commit.snapshotId())
                        || table.ancestors(headId)
                                .limit(MAX_SNAPSHOTS_SEARCHED)
                                .noneMatch(at -> at.id() == commit.snapshotId()));
    }

    /** The last commits of the streams that would take a snapshot with this summary for their own. */
    static Stream<SinkCheckpoint> claimedBy(Map<String, String> summary, Lineage table) {
        return positions(summary).keySet().stream()
                .flatMap(stream -> alike(stream, table))
                .flatMap(stream -> Stream.ofNullable(SinkCheckpoint.last(table, stream)));
    }

    /** To Flink, a job without an operator matches each of that job's operators. */
    private static Stream<String> alike(String stream, Lineage table) {
        String job = stream.substring(0, stream.indexOf('/') + 1);
        if (!job.startsWith("flink")) {
            return Stream.of(stream);
        }
        return stream.equals(job)
                ? SinkCheckpoint.all(table).stream().map(SinkCheckpoint::stream).filter(it -> it.startsWith(job))
                : Stream.of(stream, job);
    }

    /** Whether one of the summary's streams has committed since the snapshot with this serial. */
    public static boolean movedSince(Lineage table, Map<String, String> summary, long serial) {
        return areIn(summary)
                && positions(summary).keySet().stream()
                        .map(stream -> last(table, stream, summary))
                        .anyMatch(last -> last != null && last.serial() > serial);
    }

    /**
     * Refuses the position of a last commit that has expired, which the sink cannot find and would make again. Only
     * streams that have no {@link Run} to go by need this: Kafka Connect's, and Flink's from the first storage format.
     */
    static void requireNew(Lineage table, @Nullable Long headId, Map<String, String> summary) {
        positions(summary).forEach((stream, position) -> {
            SinkCheckpoint last = last(table, stream, summary);
            if (last != null
                    && (last.line() == 0 || stream.startsWith(KAFKA_OFFSETS))
                    && last.position().equals(position)
                    && !table.retains(last.snapshotId())
                    && table.ancestry().contains(headId, last.place(table)) != Ancestry.Answer.NO) {
                String message =
                        "Stream %s already committed %s, in snapshot %d".formatted(stream, position, last.snapshotId());
                if (table.ancestry().contains(headId, last.place(table)) == Ancestry.Answer.UNKNOWN) {
                    throw Refusal.cannotTell(message + ", which the branch may or may not have");
                }
                Lineage.Landed landed = table.landed(last.snapshotId());
                throw Refusal.alreadyCommitted(message, landed == null ? null : landed.receipt());
            }
        });
    }

    /** Notes the checkpoints of a snapshot that the table has. */
    static void record(
            Lineage table,
            long snapshotId,
            Map<String, String> summary,
            String branch,
            long atMillis,
            String principalId) {
        positions(summary).forEach((stream, position) -> {
            Lineage.Landed landed = requireNonNull(table.landed(snapshotId));
            Ancestry.Place place = landed.place();
            SinkCheckpoint last = SinkCheckpoint.last(table, stream);
            boolean hasUpserted = summary.containsKey(SnapshotSummary.ADDED_DELETE_FILES_PROP)
                    || (last != null && last.hasUpserted());
            new SinkCheckpoint(
                            stream,
                            place.serial(),
                            snapshotId,
                            atMillis,
                            position,
                            branch,
                            place.line(),
                            hasUpserted,
                            landed.principal(),
                            principalId)
                    .record(table);
        });
    }

    /** The first storage format knew a Flink sink by its operator alone. */
    private static @Nullable SinkCheckpoint last(Lineage table, String stream, Map<String, String> summary) {
        SinkCheckpoint last = SinkCheckpoint.last(table, stream);
        return last == null && stream.startsWith("flink ")
                ? SinkCheckpoint.last(table, "flink " + summary.getOrDefault(FLINK_OPERATOR, summary.get(FLINK_JOB)))
                : last;
    }

    /** Each stream that a summary names, with how far it has come. */
    private static Map<String, String> positions(Map<String, String> summary) {
        if (!areIn(summary)) {
            return Map.of();
        }
        Map<String, String> positions = new TreeMap<>();
        summary.forEach((key, value) -> {
            if (key.equals(FLINK_JOB)) {
                positions.put("flink " + flinkSink(summary), value + " checkpoint " + summary.get(FLINK_CHECKPOINT));
            } else if (key.equals(FLINK_SINK)) {
                // A sink that writes this id looks for its last commit by it, and one job id can have had several.
                positions.put(
                        "flink-sink " + value + "/" + summary.getOrDefault(FLINK_OPERATOR, ""),
                        "checkpoint " + summary.get(FLINK_CHECKPOINT));
            } else if (key.equals(SPARK_QUERY)) {
                positions.put("spark " + value, "epoch " + summary.get(SPARK_EPOCH));
            } else if (key.startsWith(KAFKA_OFFSETS)) {
                positions.put(key, value);
            }
        });
        return positions;
    }
}
