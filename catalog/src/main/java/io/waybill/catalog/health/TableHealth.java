package io.waybill.catalog.health;

import static io.waybill.protocol.Finding.DELETE_FILES_LEFT;
import static io.waybill.protocol.Finding.FILES_THRESHOLD;
import static io.waybill.protocol.Finding.MANIFESTS_THRESHOLD;
import static io.waybill.protocol.Finding.SMALL_FILES_LEFT;
import static io.waybill.protocol.Finding.number;
import static java.util.Objects.requireNonNullElse;
import static org.apache.iceberg.TableProperties.WRITE_TARGET_FILE_SIZE_BYTES;
import static org.apache.iceberg.TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT;

import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.upkeep.UpkeepRow;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Finding;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.TableCounts;
import io.waybill.tables.state.WindowRule;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The judgement of one table. It is healthy only if its counts show that, so a missing count is a finding too.
 *
 * @param findings each with its score, which is how many times its threshold the table has reached
 * @param score the highest of those, or 0
 */
public record TableHealth(
        TableIdentifier name,
        TableCounts counts,
        boolean isManaged,
        Upkeep upkeep,
        Map<Finding, Double> findings,
        double score) {
    /** Whether a table asks for upkeep, and whether that has anything to do. */
    public enum Upkeep {
        OFF,
        IDLE,
        DUE
    }

    /** A table that is about to be closed to stock clients comes before any that is only slow. */
    static final Comparator<TableHealth> WORST_FIRST = Comparator.comparing(
                    (TableHealth table) -> table.findings.containsKey(Finding.METADATA_LIMIT))
            .thenComparingDouble(TableHealth::score)
            .reversed();

    /** All that a judgement rests on. */
    private static final List<String> PROPERTIES = List.of(
            Profile.PROPERTY,
            Profile.UPKEEP,
            Retention.ENABLED,
            Managed.PROPERTY,
            WindowRule.SIZE,
            WindowRule.AGE,
            WRITE_TARGET_FILE_SIZE_BYTES,
            SMALL_FILES_LEFT,
            DELETE_FILES_LEFT);

    /** Each load and commit of a stock client then carries about a megabyte. */
    private static final double SNAPSHOTS_THRESHOLD = 10_000;

    /** A table that grows steadily then has three times as long left as it has taken. */
    private static final double LIMIT_THRESHOLD = 0.25;

    /** The counts that a judgement needs, from rows at one log position. */
    public static TableCounts count(Rows rows, long tableId, Head head, List<String> warehouses) {
        return TableCounts.read(rows, tableId, head, PROPERTIES, warehouses);
    }

    /** @param rows are read only if the table has upkeep */
    public static TableHealth of(TableIdentifier name, TableCounts counts, Inherited inherited, Rows rows) {
        Function<String, @Nullable String> properties = it -> inherited.get(counts.properties(), it);
        long shown = counts.shownUnder(WindowRule.of(properties));
        boolean isManaged = Boolean.parseBoolean(properties.apply(Managed.PROPERTY));
        Map<Finding, Double> scores = scoresOfFiles(counts);
        scores.put(
                Finding.METADATA_LIMIT,
                counts.limitShare() * shown / Math.max(1, counts.snapshots()) / LIMIT_THRESHOLD);
        scores.put(Finding.HISTORY, shown / SNAPSHOTS_THRESHOLD);
        if (!counts.onlyAppends() && Boolean.parseBoolean(properties.apply(Retention.ENABLED)) && !isManaged) {
            scores.put(Finding.STRANDED_FILES, 1.0);
        }
        if (counts.hasSeenMerge()) {
            scores.put(Finding.MERGE_SEEN, 1.0);
        }
        if (counts.isOutside()) {
            scores.put(Finding.OUTSIDE_WAREHOUSE, 1.0);
        }
        scores.values().removeIf(score -> score < 1);
        Upkeep upkeep = !Boolean.parseBoolean(properties.apply(Profile.UPKEEP))
                ? Upkeep.OFF
                : !Collections.disjoint(scores.keySet(), Finding.CURED_BY_COMPACTION)
                                || UpkeepRow.read(rows, counts.tableId()).isErasing()
                        ? Upkeep.DUE
                        : Upkeep.IDLE;
        return new TableHealth(
                name, counts, isManaged, upkeep, scores, scores.isEmpty() ? 0 : Collections.max(scores.values()));
    }

    /** The facts behind one of its findings, in words. */
    public String describe(Finding finding) {
        double score = findings.getOrDefault(finding, 0.0);
        return switch (finding) {
            case METADATA_LIMIT ->
                "Its metadata file is at about %.0f%% of the limit, past which stock clients get a 413"
                        .formatted(100 * score * LIMIT_THRESHOLD);
            case SMALL_FILES -> "%,d data files hold %,d bytes".formatted(counts.dataFiles(), counts.bytes());
            case DELETE_FILES ->
                "%,d delete files lie over %,d data files".formatted(counts.deleteFiles(), counts.dataFiles());
            case MANIFESTS -> "A scan plans from %,d manifests".formatted(counts.manifests());
            case HISTORY -> "A stock client loads about %,.0f snapshots".formatted(score * SNAPSHOTS_THRESHOLD);
            case STRANDED_FILES ->
                "Expiry alone deletes no data file that a commit has removed. %,d snapshots have expired"
                        .formatted(counts.expiredSnapshots());
            case MERGE_SEEN -> "A MERGE landed though none was to run here, so appends that may be MERGEs are strict";
            case OUTSIDE_WAREHOUSE ->
                "Its location is outside the warehouse, where the catalog neither reads nor writes";
            case UNKNOWN -> "The summary of its current snapshot lacks a count of files, bytes or manifests";
        };
    }

    private static Map<Finding, Double> scoresOfFiles(TableCounts counts) {
        Map<Finding, Double> scores = new EnumMap<>(Finding.class);
        Long data = counts.dataFiles();
        Long deletes = counts.deleteFiles();
        Long bytes = counts.bytes();
        Long manifests = counts.manifests();
        long files = requireNonNullElse(data, 0L) + requireNonNullElse(deletes, 0L);
        if (data != null && bytes != null) {
            long target =
                    number(counts.properties(), WRITE_TARGET_FILE_SIZE_BYTES, WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT);
            double surplus = (double) Finding.surplusFiles(data, bytes, target);
            scores.put(
                    Finding.SMALL_FILES,
                    (surplus - number(counts.properties(), SMALL_FILES_LEFT, 0)) / FILES_THRESHOLD);
        }
        if (deletes != null) {
            scores.put(
                    Finding.DELETE_FILES,
                    (deletes.doubleValue() - number(counts.properties(), DELETE_FILES_LEFT, 0)) / FILES_THRESHOLD);
        }
        if (manifests != null) {
            scores.put(Finding.MANIFESTS, (double) Finding.surplusManifests(manifests, files) / MANIFESTS_THRESHOLD);
        }
        // Many writers count no manifests, but a few files cannot fill too many of them.
        if (data == null || deletes == null || bytes == null || (manifests == null && files >= MANIFESTS_THRESHOLD)) {
            scores.put(Finding.UNKNOWN, 1.0);
        }
        return scores;
    }
}
