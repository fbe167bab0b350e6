package io.waybill.tables.commit.compat;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.SnapshotInfo;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * One cherry-pick to main. Iceberg refuses it if an ancestor has the same write-audit-publish id or source, and Spark if
 * several snapshots were staged under that id. Under a window they do not see them all. So the catalog reads the hidden
 * snapshots' rows, each once however often the commit is tried.
 */
final class Publication {
    private final String wapId;
    private final @Nullable Long sourceId;
    private final Sender sender;
    private long searchedTo;

    Publication(@Nullable String wapId, @Nullable String source, Sender sender) {
        this.sender = sender;
        this.wapId = Strings.nullToEmpty(wapId);
        this.sourceId = Longs.tryParse(Strings.nullToEmpty(source));
    }

    /** Refuses with a 422, since the staged snapshot still needs the files. */
    void requireFirst(Draft draft) {
        Lineage table = draft.lineage();
        // A source that the table lacks is some application's own use of that property.
        Lineage.Landed source = sourceId == null ? null : table.landed(sourceId);
        long end = Objects.requireNonNull(draft.base().window()).first();
        long start = !wapId.isEmpty() ? 0 : source == null ? end : source.ordinal();
        Long head = draft.headOf(SnapshotRef.MAIN_BRANCH);
        List<Entry> same = draft.list(ListKind.SNAPSHOTS)
                .streamFrom(Math.max(start, searchedTo))
                .takeWhile(entry -> entry.ordinal() < end)
                .filter(entry -> isSame(entry, source != null))
                .toList();
        for (Entry entry : same) {
            Lineage.Landed landed = table.landed(entry.snapshotId());
            if (landed != null && table.isAncestor(landed, head)) {
                throw Refusal.cannotTell("The cherry-pick was published already, by snapshot %d, which the window hides"
                        .formatted(entry.snapshotId()));
            }
        }
        if (sender.publishesByWindow()) {
            same.forEach(entry -> requireShownIfStaged(SnapshotInfo.of(entry), draft));
        }
        searchedTo = end;
    }

    private void requireShownIfStaged(SnapshotInfo snapshot, Draft draft) {
        if (wapId.equals(snapshot.summary().get(SnapshotSummary.STAGED_WAP_ID_PROP))
                && !Objects.equals(sourceId, snapshot.id())
                && !HiddenHistory.isNamed(draft, snapshot.id())) {
            throw Refusal.cannotTell(
                    ("Snapshot %d has the same wap.id, but the window hides it, so this may publish only"
                                    + " part of a job. Widen the window, or use Waybill's Java client")
                            .formatted(snapshot.id()));
        }
    }

    private boolean isSame(Entry entry, boolean bySource) {
        String source = String.valueOf(sourceId);
        if (bySource && Objects.equals(sourceId, entry.snapshotId())) {
            return true;
        }
        // Most snapshots have none of these properties, and parsing them would take ten times as long.
        String json = new String(entry.json(), StandardCharsets.ISO_8859_1);
        if (!json.contains("wap") && !json.contains(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP)) {
            return false;
        }
        Map<String, String> summary = SnapshotInfo.of(entry).summary();
        return (bySource && source.equals(summary.get(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP)))
                || (!wapId.isEmpty()
                        && (wapId.equals(summary.get(SnapshotSummary.STAGED_WAP_ID_PROP))
                                || wapId.equals(summary.get(SnapshotSummary.PUBLISHED_WAP_ID_PROP))));
    }
}
