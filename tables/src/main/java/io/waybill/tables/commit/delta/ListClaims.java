package io.waybill.tables.commit.delta;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Compares what a writer's list says of each manifest with the parent's list, or with the manifest itself. */
public final class ListClaims {
    private final SnapshotInfo snapshot;
    private final List<Manifest> list;
    private final Set<String> paths;
    private final List<Contents> created;
    private final List<Manifest> dropped = new ArrayList<>();
    private final RangeSet<Long> rowIds = TreeRangeSet.create();
    private boolean hold = true;

    /** @param reader reads the manifests that the parent lacks */
    public ListClaims(
            SnapshotInfo snapshot,
            List<Manifest> sent,
            List<Manifest> parentList,
            Function<List<Manifest>, List<Contents>> reader) {
        this.snapshot = snapshot;
        this.list = new ArrayList<>(sent.size());
        Map<String, Manifest> parents = HashMap.newHashMap(parentList.size());
        for (Manifest manifest : parentList) {
            parents.put(manifest.path(), manifest);
        }
        this.paths = Delta.paths(sent);
        for (Manifest manifest : parentList) {
            if (!paths.contains(manifest.path())) {
                dropped.add(manifest);
            }
        }
        List<Manifest> unknown = new ArrayList<>();
        for (Manifest claimed : sent) {
            if (!parents.containsKey(claimed.path())) {
                unknown.add(claimed);
            }
        }
        this.created = reader.apply(unknown);
        Iterator<Contents> own = created.iterator();
        for (Manifest claimed : sent) {
            Manifest carried = parents.get(claimed.path());
            list.add(carried != null ? compare(claimed, carried) : compare(claimed, own.next()));
        }
    }

    /** The manifests that the parent lacks, with their entries. */
    public List<Contents> created() {
        return created;
    }

    /** The parent's manifests that the writer's list lacks. */
    public List<Manifest> dropped() {
        return dropped;
    }

    public void requireEachListedOnce() {
        if (paths.size() < list.size()) {
            throw Refusal.cannotTell("Snapshot " + snapshot.id() + " lists a manifest twice");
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
            long rows = 0;
            for (FileEntry file : own.entries()) {
                rows = LongMath.saturatedAdd(rows, file.isLive() && !file.hasRowId() ? file.recordCount() : 0);
            }
            claimRowIds(claimed, rows);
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
