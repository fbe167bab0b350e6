package io.waybill.tables.state;

import com.google.common.primitives.Longs;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;

/** A ref as Iceberg writes it. Setting Jackson up takes longer than the rest of a warm reply, so the usual ref does without. */
final class RefJson {
    private static final String START = "{\"snapshot-id\":";

    private RefJson() {}

    static String of(SnapshotRef ref) {
        return keepsDefaults(ref)
                ? START + ref.snapshotId() + ",\"type\":\"" + (ref.isBranch() ? "branch" : "tag") + "\"}"
                : SnapshotRefParser.toJson(ref);
    }

    static boolean keepsDefaults(SnapshotRef ref) {
        return ref.minSnapshotsToKeep() == null && ref.maxSnapshotAgeMs() == null && ref.maxRefAgeMs() == null;
    }

    static long snapshotIdIn(String json) {
        int end = json.indexOf(',');
        Long id = json.startsWith(START) && end > 0 ? Longs.tryParse(json.substring(START.length(), end)) : null;
        return id != null ? id : SnapshotRefParser.fromJson(json).snapshotId();
    }
}
