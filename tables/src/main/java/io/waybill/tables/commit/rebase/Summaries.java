package io.waybill.tables.commit.rebase;

import static java.util.Objects.requireNonNullElse;
import static org.apache.iceberg.SnapshotSummary.ADDED_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_EQ_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_FILE_SIZE_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_POS_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_RECORDS_PROP;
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

import com.google.common.primitives.Longs;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.state.SnapshotInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields of a snapshot's summary that depend on its parent. */
public final class Summaries {
    private record Total(String total, String added, String removed) {}

    private static final List<Total> TOTALS = List.of(
            new Total(TOTAL_RECORDS_PROP, ADDED_RECORDS_PROP, DELETED_RECORDS_PROP),
            new Total(TOTAL_FILE_SIZE_PROP, ADDED_FILE_SIZE_PROP, REMOVED_FILE_SIZE_PROP),
            new Total(TOTAL_DATA_FILES_PROP, ADDED_FILES_PROP, DELETED_FILES_PROP),
            new Total(TOTAL_DELETE_FILES_PROP, ADDED_DELETE_FILES_PROP, REMOVED_DELETE_FILES_PROP),
            new Total(TOTAL_POS_DELETES_PROP, ADDED_POS_DELETES_PROP, REMOVED_POS_DELETES_PROP),
            new Total(TOTAL_EQ_DELETES_PROP, ADDED_EQ_DELETES_PROP, REMOVED_EQ_DELETES_PROP));

    private Summaries() {}

    /** A writer's snapshot, whose summary counts the true sizes of its files, and no delete file that stays as removed. */
    public static SnapshotInfo corrected(Delta delta, Map<String, Long> sizes) {
        SnapshotInfo snapshot = delta.snapshot();
        Map<String, String> summary = new LinkedHashMap<>(snapshot.summary());
        for (FileEntry file : delta.added()) {
            Long size = sizes.get(file.path());
            if (size != null && !file.isVector()) {
                lower(summary, ADDED_FILE_SIZE_PROP, file.contentSizeInBytes() - size);
            }
        }
        for (FileEntry file : delta.needed().files()) {
            boolean equality = file.deletesByEquality();
            lower(summary, REMOVED_DELETE_FILES_PROP, 1);
            lower(
                    summary,
                    equality
                            ? REMOVED_EQ_DELETE_FILES_PROP
                            : file.isVector() ? REMOVED_DVS_PROP : REMOVED_POS_DELETE_FILES_PROP,
                    1);
            lower(summary, equality ? REMOVED_EQ_DELETES_PROP : REMOVED_POS_DELETES_PROP, file.recordCount());
            lower(summary, REMOVED_FILE_SIZE_PROP, file.contentSizeInBytes());
        }
        return new SnapshotInfo(
                snapshot.id(),
                snapshot.parentId(),
                snapshot.sequenceNumber(),
                snapshot.timestampMillis(),
                summary,
                snapshot.manifestList(),
                snapshot.schemaId(),
                snapshot.firstRowId(),
                snapshot.addedRows(),
                snapshot.keyId());
    }

    private static void lower(Map<String, String> summary, String name, long by) {
        summary.computeIfPresent(name, (_, value) -> {
            long left = requireNonNullElse(Longs.tryParse(value), 0L) - by;
            return left > 0 ? Long.toString(left) : null;
        });
    }

    public static Map<String, String> under(
            @Nullable SnapshotInfo parent, SnapshotInfo snapshot, int created, int kept, int replaced) {
        Map<String, String> summary = new LinkedHashMap<>(snapshot.summary());
        for (Total field : TOTALS) {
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
