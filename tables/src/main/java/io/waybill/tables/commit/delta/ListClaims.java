package io.waybill.tables.commit.delta;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares what a writer's list says of each manifest with the parent's list, or with the manifest itself. */
public final class ListClaims {
    private final SnapshotInfo snapshot;
    private final List<Manifest> list = new ArrayList<>();
    private final RangeSet<Long> rowIds = TreeRangeSet.create();
    private boolean hold = true;

    public ListClaims(SnapshotInfo snapshot, List<Manifest> sent, List<Manifest> parentList, List<Contents> created) {
        this.snapshot = snapshot;
        Map<String, Manifest> parents = HashMap.newHashMap(parentList.size());
        parentList.forEach(manifest -> parents.put(manifest.path(), manifest));
        Map<String, Contents> own = HashMap.newHashMap(created.size());
        created.forEach(it -> own.put(it.manifest().path(), it));
        for (Manifest claimed : sent) {
            Manifest carried = parents.get(claimed.path());
            list.add(
                    carried != null
                            ? compare(claimed, carried)
                            : compare(claimed, Objects.requireNonNull(own.get(claimed.path()))));
        }
    }

    /** If not, the snapshot lands with a list that the catalog makes. */
    public boolean hold() {
        return hold;
    }

    /** The writer's manifests, with the counts and ranges that they do have. */
    public List<Manifest> list() {
        return list;
    }

    /** A client that caches list entries by path may write back one that it saw before the manifest landed. */
    private Manifest compare(Manifest claimed, Manifest parents) {
        if (!claimed.agreesWith(parents)) {
            hold = false;
            return parents;
        }
        if (parents.firstRowId() == null && claimed.firstRowId() != null) {
            claimRowIds(claimed, claimed.liveRows());
            return claimed;
        }
        // The parent's own object, by which the manifest's records are cached.
        return parents.hasCounts() || !claimed.hasCounts() ? parents : claimed;
    }

    private Manifest compare(Manifest claimed, Contents own) {
        hold &= claimed.agreesWith(own.manifest());
        if (claimed.snapshotId() == snapshot.id()) {
            hold &= claimed.sequenceNumber() == snapshot.sequenceNumber();
            claimRowIds(
                    claimed,
                    own.entries().stream()
                            .filter(file -> file.isLive() && !file.hasRowId())
                            .mapToLong(FileEntry::recordCount)
                            .reduce(0, LongMath::saturatedAdd));
        }
        return own.manifest();
    }

    /** Ids that a list hands out must lie among its snapshot's, where no other commit's do, and be handed out once. */
    private void claimRowIds(Manifest manifest, long rows) {
        Long first = manifest.firstRowId();
        Long start = snapshot.firstRowId();
        if (first == null || start == null || rows <= 0 || !manifest.isData()) {
            return;
        }
        long end = LongMath.saturatedAdd(start, requireNonNullElse(snapshot.addedRows(), 0L));
        Range<Long> ids = Range.closedOpen(first, LongMath.saturatedAdd(first, rows));
        hold &= first >= start && ids.upperEndpoint() <= end && !rowIds.intersects(ids);
        rowIds.add(ids);
    }
}
