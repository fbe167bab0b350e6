package io.waybill.tables.commit.rebase;

import com.google.common.primitives.Ints;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.EnvironmentContext;
import org.jspecify.annotations.Nullable;

/**
 * Whether a standard commit's writer, or else the table's owner, allows a rebase.
 *
 * @param header the writer's own word, if it gave one
 * @param enabled whether a table, or a namespace above it, sets {@link #ENABLED}
 * @param noMerges the same for {@link #NO_MERGES}
 */
public record RebaseConsent(@Nullable Boolean header, Predicate<Definition> enabled, Predicate<Definition> noMerges) {
    public static final String ENABLED = "waybill.rebase.enabled";
    public static final String NO_MERGES = "waybill.rebase.no-merges";
    public static final RebaseConsent WITHHELD = new RebaseConsent(false, _ -> false, _ -> false);

    /** @param mayBeMerge whether the commit {@linkplain #mayBeMerge may be a MERGE} */
    public boolean covers(Definition table, boolean mayBeMerge) {
        return header != null ? header : enabled.test(table) && (!mayBeMerge || noMerges.test(table));
    }

    /** What to tell the writer of an append that lost a race for want of consent. */
    public String advice(boolean mayBeMerge) {
        return header != null
                ? ""
                : ". If this table's appends never depend on what it holds, as those of a MERGE or an upsert do, "
                        + (mayBeMerge ? ENABLED + "=true with " + NO_MERGES : ENABLED)
                        + "=true lets them land together";
    }

    /**
     * A MERGE or an upsert that matched no row is labelled an append, so only what shows itself to be blind is not one.
     *
     * @param withStatistics whether the request sets the snapshot's statistics, which Trino does for no MERGE
     */
    public static boolean mayBeMerge(SnapshotInfo snapshot, boolean withStatistics) {
        Map<String, String> summary = snapshot.summary();
        String engine = summary.get(EnvironmentContext.ENGINE_NAME);
        if (!snapshot.is(DataOperations.APPEND)
                || SinkCheckpoints.areIn(summary)
                || summary.containsKey("spark.sql.streaming.epochId")) {
            return false;
        }
        if ("trino".equalsIgnoreCase(engine) || summary.containsKey("trino_query_id")) {
            return !withStatistics;
        }
        return !"spark".equalsIgnoreCase(engine)
                || !marksMerges(summary.getOrDefault(EnvironmentContext.ENGINE_VERSION, ""));
    }

    private static boolean marksMerges(String sparkVersion) {
        String[] parts = sparkVersion.split("\\D", 3);
        Integer major = Ints.tryParse(parts[0]);
        Integer minor = parts.length > 1 ? Ints.tryParse(parts[1]) : null;
        return major != null && minor != null && (major > 4 || (major == 4 && minor >= 1));
    }
}
