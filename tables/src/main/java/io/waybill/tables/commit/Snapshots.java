package io.waybill.tables.commit;

import io.waybill.tables.Hash;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.Expiry;
import io.waybill.tables.commit.definition.DefinitionsInUse;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.fileguard.FileGuard;
import io.waybill.tables.commit.fileguard.RewrittenPartitions;
import io.waybill.tables.commit.rebase.ManifestRebaser;
import io.waybill.tables.commit.rebase.Summaries;
import io.waybill.tables.commit.schema.SnapshotSchema;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.manifest.ManifestMerger;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.manifest.WrittenSchema;
import io.waybill.tables.state.CherryPicks;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.validity.SnapshotRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Puts snapshots into drafts: as their writers built them, or built here on the newest parent. */
public final class Snapshots {
    /** A list of so many manifests is encoded under the lock, in about the time that it takes to start a thread. */
    private static final int SHORT_LIST = 64;

    private final Manifests manifests;
    private final ManifestMerger merger;

    /**
     * A snapshot's files, for the guards and the caches.
     *
     * @param source a hash of what the writer sent
     * @param manifests by path, those of its new manifests that are at hand
     * @param partitions see {@link RewrittenPartitions}
     */
    public record Files(
            List<String> added,
            Set<String> removed,
            long source,
            Map<String, AvroFile> manifests,
            Map<String, Integer> partitions) {
        public Files(List<String> added, Set<String> removed, long source, Map<String, AvroFile> manifests) {
            this(added, removed, source, manifests, Map.of());
        }
    }

    public Snapshots(Manifests manifests) {
        this.manifests = manifests;
        this.merger = new ManifestMerger(manifests);
    }

    public ManifestMerger merger() {
        return merger;
    }

    public Manifests manifests() {
        return manifests;
    }

    /**
     * Adds a snapshot as its writer built it, unless it is dated in the future. Readers who go by time would miss it and
     * all its descendants until then, so it gets the time of its commit. So does an appender's that is dated before its
     * parent, since an expiry takes all the ancestors of a snapshot that is too old. Its {@linkplain SnapshotSchema
     * schema} may be put right too.
     */
    public void admit(Draft draft, SnapshotInfo sent, List<Manifest> list, Files files) {
        files.manifests.values().forEach(WrittenSchema::requireIds);
        SnapshotInfo parent = draft.lineage().snapshot(sent.parentId());
        int schemaId = SnapshotSchema.choose(draft.definition(), sent, parent, list, false);
        boolean isTooEarly =
                !draft.mayBackdate() && parent != null && sent.timestampMillis() < parent.timestampMillis();
        long latest = timeOf(draft, parent);
        SnapshotInfo dated = isTooEarly || sent.timestampMillis() > latest ? sent.datedAt(latest) : sent;
        add(draft, sent.schemaId() == null ? dated : dated.withSchema(schemaId), list, files);
    }

    private void add(Draft draft, SnapshotInfo snapshot, List<Manifest> list, Files files) {
        SnapshotRules.requireShortSummary(snapshot);
        draft.addSnapshot(snapshot, files.source, Delta.liveFiles(list));
        CherryPicks.note(draft, snapshot);
        for (String file : files.added) {
            Footprint.addFile(draft, file);
        }
        for (String manifest : files.manifests.keySet()) {
            Footprint.addFile(draft, manifest);
        }
        Footprint.addFile(draft, snapshot.manifestList());
        DefinitionsInUse.note(draft, snapshot, list);
        FileGuard.admit(draft, snapshot, files.added, files.removed, files.partitions);
        manifests.parents().advance(draft.lineage(), new Listed(draft.receipt(), snapshot, list));
        for (Manifest manifest : list) {
            AvroFile file = manifest.snapshotId() == snapshot.id() ? files.manifests.get(manifest.path()) : null;
            if (file != null) {
                manifests.remember(manifest, file);
            }
        }
    }

    /**
     * Adds a snapshot with the sent one's id and summary. Its numbers, time and manifest list are made here.
     *
     * @param formatVersion the table's at this step of the request, which a later step may upgrade
     */
    public SnapshotInfo build(
            Draft draft,
            int formatVersion,
            @Nullable Listed parent,
            SnapshotInfo sent,
            ManifestRebaser.Result content,
            Files files,
            Uploads uploads) {
        Definition table = draft.definition();
        long sequenceNumber = formatVersion == 1 ? 0 : draft.lastSequenceNumber() + 1;
        List<Manifest> kept = new ArrayList<>(content.kept().size());
        for (Manifest manifest : content.kept()) {
            if (manifest.hasLiveFiles()) {
                kept.add(manifest);
            }
        }
        List<Manifest> list = new ArrayList<>(content.created().size() + kept.size());
        for (Manifest manifest : content.created()) {
            list.add(manifest.addedBy(sent.id(), sequenceNumber));
        }
        for (Manifest manifest : content.isOnHead() ? merger.shorten(draft, sent.id(), kept, uploads) : kept) {
            boolean merged = manifest.sequenceNumber() == Manifest.UNASSIGNED;
            list.add(merged ? manifest.addedBy(sent.id(), sequenceNumber) : manifest);
        }
        int created = 0;
        for (Manifest manifest : list) {
            if (formatVersion >= 2 && !manifest.hasCounts()) {
                throw Refusal.badRequest("The table has manifests without file counts; rewrite its manifests first");
            }
            created += manifest.snapshotId() == sent.id() ? 1 : 0;
        }
        Long addedRows = formatVersion >= 3 ? assignRowIds(list, draft.nextRowId()) : null;
        List<Manifest> parentList = Listed.manifestsOf(parent);
        int replaced = parentList.size() - (list.size() - created);

        SnapshotInfo snapshot = new SnapshotInfo(
                sent.id(),
                parent == null ? null : parent.snapshot().id(),
                sequenceNumber,
                timeOf(draft, parent == null ? null : parent.snapshot()),
                Summaries.under(
                        parent == null ? null : parent.snapshot(), sent, created, list.size() - created, replaced),
                manifests.newListLocation(table, sent.id()),
                SnapshotSchema.choose(table, sent, parent == null ? null : parent.snapshot(), list, content.isOnHead()),
                formatVersion >= 3 ? draft.nextRowId() : null,
                addedRows,
                null);
        add(draft, snapshot, list, files);
        if (replaced > 0) {
            retire(draft, snapshot, Delta.without(parentList, list));
        }
        writeList(formatVersion, snapshot, list, uploads);
        return snapshot;
    }

    /** The sent snapshot with a list that is written here, and otherwise unchanged. */
    public SnapshotInfo relist(
            Draft draft, int formatVersion, SnapshotInfo sent, List<Manifest> list, Uploads uploads) {
        SnapshotInfo snapshot = new SnapshotInfo(
                sent.id(),
                sent.parentId(),
                sent.sequenceNumber(),
                sent.timestampMillis(),
                sent.summary(),
                manifests.newListLocation(draft.definition(), sent.id()),
                sent.schemaId(),
                sent.firstRowId(),
                sent.addedRows(),
                null);
        writeList(formatVersion, snapshot, list, uploads);
        return snapshot;
    }

    private static void writeList(int formatVersion, SnapshotInfo snapshot, List<Manifest> list, Uploads uploads) {
        if (list.size() <= SHORT_LIST) {
            uploads.put(snapshot.manifestList(), ManifestListWriter.inPieces(formatVersion, snapshot, list));
        } else {
            uploads.putShared(
                    snapshot.manifestList(), () -> ManifestListWriter.inPieces(formatVersion, snapshot, list));
        }
    }

    /** Notes the manifests of its parent that a snapshot does without. */
    public void retire(Draft draft, SnapshotInfo snapshot, List<Manifest> dropped) {
        if (!dropped.isEmpty()) {
            dropped.forEach(manifests::forget);
            Expiry.retire(draft, snapshot, dropped);
        }
    }

    public static long sourceOf(String sent) {
        return Hash.of(sent).first();
    }

    /**
     * The catalog's time, but later than the parent and than main's last move, since time travel and expiry tell snapshots
     * apart by time. A parent that is dated further ahead than a burst may go, as a registered one may be, is not followed.
     */
    private static long timeOf(Draft draft, @Nullable SnapshotInfo parent) {
        long limit = draft.timeMillis() + Draft.MAX_BURST_LEAD_MILLIS;
        long last = Math.max(
                draft.base().loggedAtMillis(),
                parent != null && parent.timestampMillis() <= limit ? parent.timestampMillis() : 0);
        return Math.max(draft.timeMillis(), last + 1);
    }

    /** Gives a range of row ids to each data manifest that has none, and returns how many that took. */
    private static long assignRowIds(List<Manifest> list, long firstRowId) {
        long next = firstRowId;
        for (int i = 0; i < list.size(); i++) {
            Manifest manifest = list.get(i);
            if (manifest.isData() && manifest.firstRowId() == null) {
                list.set(i, manifest.withFirstRowId(next));
                next += manifest.liveRows();
            }
        }
        return next - firstRowId;
    }
}
