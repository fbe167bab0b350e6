package io.waybill.tables.commit.rebase;

import static java.util.Objects.requireNonNullElse;
import static org.apache.iceberg.SnapshotSummary.ADDED_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_DVS_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_EQ_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_FILE_SIZE_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_POS_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_RECORDS_PROP;
import static org.apache.iceberg.SnapshotSummary.ADD_EQ_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADD_POS_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.CREATED_MANIFESTS_COUNT;
import static org.apache.iceberg.SnapshotSummary.DELETED_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.DELETED_RECORDS_PROP;
import static org.apache.iceberg.SnapshotSummary.KEPT_MANIFESTS_COUNT;
import static org.apache.iceberg.SnapshotSummary.REMOVED_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.REMOVED_DVS_PROP;
import static org.apache.iceberg.SnapshotSummary.REMOVED_EQ_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.REMOVED_EQ_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.REMOVED_FILE_SIZE_PROP;
import static org.apache.iceberg.SnapshotSummary.REMOVED_POS_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.REMOVED_POS_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.REPLACED_MANIFESTS_COUNT;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_EQ_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_FILE_SIZE_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_POS_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_RECORDS_PROP;

import com.google.common.collect.Iterables;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.state.SnapshotInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The counts and totals in the summary of a snapshot that the catalog builds. */
public final class Summaries {
    /** @param total null if summaries keep none */
    private record Count(@Nullable String total, String added, String removed, ToLongFunction<FileEntry> of) {}

    private static final List<Count> COUNTS = List.of(
            new Count(TOTAL_RECORDS_PROP, ADDED_RECORDS_PROP, DELETED_RECORDS_PROP, rows(FileEntry::isData)),
            new Count(
                    TOTAL_FILE_SIZE_PROP, ADDED_FILE_SIZE_PROP, REMOVED_FILE_SIZE_PROP, FileEntry::contentSizeInBytes),
            new Count(TOTAL_DATA_FILES_PROP, ADDED_FILES_PROP, DELETED_FILES_PROP, files(FileEntry::isData)),
            new Count(
                    TOTAL_DELETE_FILES_PROP,
                    ADDED_DELETE_FILES_PROP,
                    REMOVED_DELETE_FILES_PROP,
                    files(file -> !file.isData())),
            new Count(
                    TOTAL_POS_DELETES_PROP,
                    ADDED_POS_DELETES_PROP,
                    REMOVED_POS_DELETES_PROP,
                    rows(Summaries::deletesByPosition)),
            new Count(
                    TOTAL_EQ_DELETES_PROP,
                    ADDED_EQ_DELETES_PROP,
                    REMOVED_EQ_DELETES_PROP,
                    rows(FileEntry::deletesByEquality)),
            new Count(
                    null,
                    ADD_POS_DELETE_FILES_PROP,
                    REMOVED_POS_DELETE_FILES_PROP,
                    files(file -> deletesByPosition(file) && !file.isVector())),
            new Count(
                    null, ADD_EQ_DELETE_FILES_PROP, REMOVED_EQ_DELETE_FILES_PROP, files(FileEntry::deletesByEquality)),
            new Count(null, ADDED_DVS_PROP, REMOVED_DVS_PROP, files(FileEntry::isVector)));

    private Summaries() {}

    /**
     * A writer's snapshot, whose summary counts what its manifests do change. A writer may leave any count out, and readers
     * answer queries from the totals that are made of them.
     */
    public static SnapshotInfo corrected(Delta delta, Map<String, Long> sizes) {
        SnapshotInfo snapshot = delta.snapshot();
        if (Iterables.any(delta.added(), FileEntry::isAmbiguous)) {
            return snapshot;
        }
        ToLongFunction<FileEntry> size = file -> file.isVector()
                ? file.contentSizeInBytes()
                : sizes.getOrDefault(file.path(), file.contentSizeInBytes());
        Map<String, String> summary = new LinkedHashMap<>(snapshot.summary());
        for (Count count : COUNTS) {
            put(summary, count.added, delta.added(), count.of);
            put(summary, count.removed, delta.removed(), count.of);
        }
        put(summary, ADDED_FILE_SIZE_PROP, delta.added(), size);
        return snapshot.withSummary(summary);
    }

    /** As in Iceberg, a count of zero is left out. */
    private static void put(
            Map<String, String> summary, String name, List<FileEntry> files, ToLongFunction<FileEntry> counter) {
        long count = 0;
        for (FileEntry file : files) {
            count += counter.applyAsLong(file);
        }
        if (count > 0) {
            summary.put(name, Long.toString(count));
        } else {
            summary.remove(name);
        }
    }

    private static ToLongFunction<FileEntry> files(Predicate<FileEntry> kind) {
        return file -> kind.test(file) ? 1 : 0;
    }

    private static ToLongFunction<FileEntry> rows(Predicate<FileEntry> kind) {
        return file -> kind.test(file) ? file.recordCount() : 0;
    }

    private static boolean deletesByPosition(FileEntry file) {
        return !file.isData() && !file.deletesByEquality();
    }

    public static Map<String, String> under(
            @Nullable SnapshotInfo parent, SnapshotInfo snapshot, int created, int kept, int replaced) {
        Map<String, String> summary =
                LinkedHashMap.newLinkedHashMap(snapshot.summary().size() + COUNTS.size());
        summary.putAll(snapshot.summary());
        for (Count field : COUNTS) {
            if (field.total == null) {
                continue;
            }
            Long before = parent == null ? Long.valueOf(0) : parent.count(field.total);
            long change = requireNonNullElse(snapshot.count(field.added), 0L)
                    - requireNonNullElse(snapshot.count(field.removed), 0L);
            if (before == null || before + change < 0) {
                summary.remove(field.total);
            } else {
                summary.put(field.total, Long.toString(before + change));
            }
        }
        summary.put(CREATED_MANIFESTS_COUNT, Integer.toString(created));
        summary.put(KEPT_MANIFESTS_COUNT, Integer.toString(kept));
        summary.put(REPLACED_MANIFESTS_COUNT, Integer.toString(replaced));
        return summary;
    }
}
