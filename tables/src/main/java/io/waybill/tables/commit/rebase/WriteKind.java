package io.waybill.tables.commit.rebase;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;

/**
 * What a snapshot's summary shows of how its engine would retry it after a conflict. A snapshot is given a kind that
 * passes more only on evidence that the engine's own writer leaves. journal/rebase-by-default.md has the source for each.
 */
public enum WriteKind {
    /** An append whose retry validates nothing. */
    BLIND_APPEND,
    /** Spark's or Trino's INSERT, or their MERGE that matched no row. Their overwrites never have the label of an append. */
    INSERT_OR_MERGE,
    /** Any other writer's append, or its MERGE, upsert or overwrite that matched no row. */
    UNPROVEN_APPEND,
    /** A Flink sink's row delta, whose retry validates nothing. */
    STREAMED_UPSERT,
    /** Rewrites data files, manifests or equality deletes, and changes no row. */
    COMPACTION,
    /** Rewrites position deletes, and changes no row. */
    COMPACTION_OF_DELETES,
    /** A statement that names the rows it changes, and whose retry minds new rows only if the table is serializable. */
    ROW_LEVEL,
    /** Any other change. Its retry may validate anything, or evaluate a filter again. */
    OPAQUE,
    /** One whose effect depends on its place in history, so that it lands only on its own parent. */
    PINNED;

    private static final List<String> SPARK_MERGE = List.of("spark.merge-into.");
    private static final List<String> SPARK_STATEMENTS = List.of("spark.merge-into.", "spark.update.", "spark.delete.");

    /** These writers search the table's history for an earlier copy of their work. */
    private static final List<String> SEARCHED_HISTORY = List.of(
            "dependsOnTables",
            "equality-convert-staging-snapshot",
            SnapshotSummary.STAGED_WAP_ID_PROP,
            SnapshotSummary.PUBLISHED_WAP_ID_PROP,
            SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);

    /** @param withStatistics whether the request sets the snapshot's statistics, which Trino does for no MERGE */
    public static WriteKind of(SnapshotInfo snapshot, boolean withStatistics) {
        Map<String, String> summary = snapshot.summary();
        boolean addsDeletes = counts(snapshot, SnapshotSummary.ADDED_DELETE_FILES_PROP);
        if (snapshot.keyId() != null || hasAny(summary, SEARCHED_HISTORY)) {
            return PINNED;
        }
        if (addsDeletes && SinkCheckpoints.flinkSink(summary) != null) {
            return STREAMED_UPSERT;
        }
        Long byEquality = snapshot.count(SnapshotSummary.ADD_EQ_DELETE_FILES_PROP);
        if (snapshot.is(DataOperations.REPLACE)) {
            boolean addsPositions =
                    addsDeletes && !Objects.equals(byEquality, snapshot.count(SnapshotSummary.ADDED_DELETE_FILES_PROP));
            return addsPositions ? COMPACTION_OF_DELETES : COMPACTION;
        }
        if (counts(snapshot, SnapshotSummary.ADD_EQ_DELETE_FILES_PROP)) {
            return PINNED;
        }
        if (hasAny(summary, SPARK_STATEMENTS) || (addsDeletes && (isSparks(summary) || isTrinos(summary)))) {
            return ROW_LEVEL;
        }
        if (!snapshot.is(DataOperations.APPEND)) {
            return OPAQUE;
        }
        boolean isBlind = SinkCheckpoints.areIn(summary)
                || summary.containsKey("spark.sql.streaming.epochId")
                || (isSparks(summary) && summary.containsKey("spark.insert.num-inserted-rows"))
                || (isTrinos(summary) && withStatistics);
        if (isBlind) {
            return BLIND_APPEND;
        }
        // The lack of a MERGE's label proves nothing, since a plug-in that replaces Spark's operator may lose it.
        return isSparks(summary) || isTrinos(summary) ? INSERT_OR_MERGE : UNPROVEN_APPEND;
    }

    /** Whether a summary shows that its write read the table or its history. */
    public static boolean readTheTable(Map<String, String> summary) {
        return hasAny(summary, SPARK_STATEMENTS) || hasAny(summary, SEARCHED_HISTORY);
    }

    /** Whether a retry may look into every append since its start, as the validation of Iceberg's Java library does. */
    public static boolean mayReadEachSnapshot(SnapshotInfo snapshot) {
        WriteKind kind = of(snapshot, false);
        return (kind == ROW_LEVEL || kind == OPAQUE) && snapshot.summary().containsKey("iceberg-version");
    }

    /** Only Spark from 4.1 on labels a MERGE. Any other shows by leaving more rows than it found, as no UPDATE or DELETE does. */
    static boolean isMerge(SnapshotInfo snapshot) {
        if (hasAny(snapshot.summary(), SPARK_MERGE)) {
            return true;
        }
        if (snapshot.is(DataOperations.APPEND) || of(snapshot, false) != ROW_LEVEL) {
            return false;
        }
        ToLongFunction<String> rows = name -> requireNonNullElse(snapshot.count(name), 0L);
        return rows.applyAsLong(SnapshotSummary.ADDED_RECORDS_PROP)
                        + rows.applyAsLong(SnapshotSummary.REMOVED_POS_DELETES_PROP)
                > rows.applyAsLong(SnapshotSummary.DELETED_RECORDS_PROP)
                        + rows.applyAsLong(SnapshotSummary.ADDED_POS_DELETES_PROP);
    }

    public boolean isAppend() {
        return this == BLIND_APPEND || this == INSERT_OR_MERGE || this == UNPROVEN_APPEND;
    }

    /** The engine's name proves nothing, since Iceberg gives it to every commit of any program in the same JVM. */
    private static boolean isSparks(Map<String, String> summary) {
        return summary.containsKey("spark.app.id");
    }

    public static boolean isTrinos(Map<String, String> summary) {
        return summary.containsKey("trino_query_id");
    }

    private static boolean counts(SnapshotInfo snapshot, String name) {
        return requireNonNullElse(snapshot.count(name), 0L) > 0;
    }

    private static boolean hasAny(Map<String, String> summary, List<String> prefixes) {
        for (String key : summary.keySet()) {
            for (String prefix : prefixes) {
                if (key.startsWith(prefix)) {
                    return true;
                }
            }
        }
        return false;
    }
}
