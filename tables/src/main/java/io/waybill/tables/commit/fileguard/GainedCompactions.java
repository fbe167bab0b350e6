package io.waybill.tables.commit.fileguard;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Updates;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * The compactions that branches gain when a commit puts existing snapshots on them, as a fast-forward or a rollback
 * does. Their notes may have lapsed, and no {@link Census} shows which files' rows went into the live ones.
 */
public final class GainedCompactions {
    /** Their notes are written while the table is locked. */
    private static final int MAX_FILES = 20_000;

    private static final int MAX_COMPACTIONS = 100;
    private static final int BYTES_PER_ENTRY = 400;
    private static final int MAX_SNAPSHOTS_WALKED = 10_000;

    private final List<MetadataUpdate> updates;
    private final Map<Long, String> branches;
    private final Manifests manifests;
    private @Nullable Map<Long, FileGuard.Rewrite> compactions;
    private long filesLeft;

    /** @param branches by the id of each of the request's snapshots, the branch that it is written to */
    public GainedCompactions(List<MetadataUpdate> updates, Map<Long, String> branches, Manifests manifests) {
        this.updates = updates;
        this.branches = branches;
        this.manifests = manifests;
    }

    /** Once, before the table is locked. */
    public void read(Draft base) {
        if (compactions == null) {
            Map<Long, FileGuard.Rewrite> found = new LinkedHashMap<>();
            filesLeft = MAX_FILES;
            moves(base).forEach(move -> readCompactions(base.lineage(), move, found));
            compactions = found;
        }
    }

    public void note(Draft draft) {
        read(draft);
        Objects.requireNonNull(compactions).forEach((id, rewrite) -> FileGuard.noteRewritten(draft, id, rewrite));
    }

    private record Move(@Nullable Long from, long to) {}

    /** A new branch is compared with main. A snapshot of the request stands for its nearest ancestor in the table. */
    private Set<Move> moves(Draft base) {
        Map<Long, @Nullable Long> bases = new HashMap<>();
        Set<String> removed = new HashSet<>();
        Set<Move> moves = new LinkedHashSet<>();
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.AddSnapshot add) {
                Long parentId = add.snapshot().parentId();
                bases.put(add.snapshot().snapshotId(), bases.getOrDefault(parentId, parentId));
            } else if (update instanceof MetadataUpdate.RemoveSnapshotRef ref) {
                removed.add(ref.name());
            } else if (update instanceof MetadataUpdate.SetSnapshotRef ref
                    && Updates.refOf(ref).isBranch()) {
                boolean exists = base.refs().containsKey(ref.name());
                // A snapshot that is written to a branch must go on its head.
                boolean advances =
                        exists && !removed.contains(ref.name()) && ref.name().equals(branches.get(ref.snapshotId()));
                Long from = base.headOf(exists ? ref.name() : SnapshotRef.MAIN_BRANCH);
                Long to = bases.getOrDefault(ref.snapshotId(), ref.snapshotId());
                if (!advances
                        && to != null
                        && !to.equals(from)
                        && base.lineage().retains(to)) {
                    moves.add(new Move(from, to));
                }
            }
        }
        return moves;
    }

    /** Newest first, since a compaction counts only if what it made is live, or went into what is. */
    private void readCompactions(Lineage table, Move move, Map<Long, FileGuard.Rewrite> found) {
        SnapshotInfo at = table.snapshot(move.to);
        for (int walked = 0; at != null && walked < MAX_SNAPSHOTS_WALKED; walked++) {
            long id = at.id();
            Lineage.Landed landed = table.landed(id);
            if (landed == null || found.size() == MAX_COMPACTIONS || table.isAncestor(landed, move.from)) {
                return;
            }
            if (at.is(DataOperations.REPLACE) && !found.containsKey(id)) {
                List<Manifest> own = changedBy(table, id);
                filesLeft -= own.stream()
                        .mapToLong(it -> (long) Objects.requireNonNullElse(it.addedFilesCount(), 0)
                                + Objects.requireNonNullElse(it.deletedFilesCount(), 0))
                        .sum();
                if (filesLeft < 0) {
                    return;
                }
                found.put(id, rewriteIn(own, id));
            }
            at = table.snapshot(at.parentId());
        }
    }

    private List<Manifest> changedBy(Lineage table, long snapshotId) {
        return Refusal.orNone(() -> Listed.manifestsOf(manifests.parents().get(table, snapshotId))).stream()
                .filter(it -> it.snapshotId() == snapshotId && (it.hasAddedFiles() || it.hasDeletedFiles()))
                .toList();
    }

    private FileGuard.Rewrite rewriteIn(List<Manifest> own, long snapshotId) {
        List<FileEntry> changes = manifests.warehouse().parallel().map(own, it -> changesIn(it, snapshotId)).stream()
                .flatMap(List::stream)
                .toList();
        Reservation.take((long) BYTES_PER_ENTRY * changes.size());
        List<FileEntry> added = changes.stream().filter(FileEntry::isLive).toList();
        List<FileEntry> removed = changes.stream().filter(it -> !it.isLive()).toList();
        return new FileGuard.Rewrite(
                Delta.identities(added),
                Delta.identities(removed.stream().filter(FileEntry::isData).toList()),
                RewrittenPartitions.of(added, removed));
    }

    private List<FileEntry> changesIn(Manifest manifest, long snapshotId) {
        return Refusal.orNone(() -> Reservation.apart(() ->
                manifests.select(manifest, entry -> entry.wasAddedBy(snapshotId) || !entry.isLive() ? entry : null)));
    }
}
