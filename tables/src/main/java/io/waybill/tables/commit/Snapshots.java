package io.waybill.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.Expiry;
import io.waybill.tables.commit.definition.DefinitionsInUse;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.fileguard.FileGuard;
import io.waybill.tables.commit.fileguard.RewrittenPartitions;
import io.waybill.tables.commit.rebase.ManifestRebaser;
import io.waybill.tables.commit.rebase.Summaries;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.manifest.ManifestMerger;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts snapshots into drafts: as their writers built them, or built here on the newest parent. */
public final class Snapshots {
    private static final long MAX_LEAD_MILLIS = 2_000;

    /** A parent that is dated further ahead is not followed, or one wrong clock would date all its descendants. */
    private static final long MAX_WRITERS_LEAD_MILLIS = 300_000;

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

    public Manifests manifests() {
        return manifests;
    }

    /** Adds a snapshot unchanged. */
    public void admit(Draft draft, SnapshotInfo snapshot, List<Manifest> list, Files files) {
        draft.addSnapshot(snapshot, files.source);
        Stream.concat(files.added.stream(), files.manifests.keySet().stream())
                .forEach(file -> Footprint.addFile(draft, file));
        Footprint.addFile(draft, snapshot.manifestList());
        DefinitionsInUse.note(draft, snapshot, list);
        FileGuard.admit(draft, snapshot, files.added, files.removed, files.partitions);
        manifests.parents().advance(draft.lineage(), new Listed(draft.receipt(), snapshot, list));
        for (Manifest manifest : list) {
            AvroFile file = files.manifests.get(manifest.path());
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
        List<Manifest> kept =
                content.kept().stream().filter(Manifest::hasLiveFiles).toList();

        List<Manifest> list = new ArrayList<>();
        content.created().forEach(manifest -> list.add(manifest.addedBy(sent.id(), sequenceNumber)));
        for (Manifest manifest : content.mayMerge() ? merger.shorten(draft, sent.id(), kept, uploads) : kept) {
            boolean merged = manifest.sequenceNumber() == Manifest.UNASSIGNED;
            list.add(merged ? manifest.addedBy(sent.id(), sequenceNumber) : manifest);
        }
        if (formatVersion >= 2 && !list.stream().allMatch(Manifest::hasCounts)) {
            throw Refusal.badRequest("The table has manifests without file counts; rewrite its manifests first");
        }
        Long addedRows = formatVersion >= 3 ? assignRowIds(list, draft.nextRowId()) : null;
        int created = (int) list.stream()
                .filter(manifest -> manifest.snapshotId() == sent.id())
                .count();
        List<Manifest> parentList = Listed.manifestsOf(parent);
        int replaced = parentList.size() - (list.size() - created);

        SnapshotInfo snapshot = new SnapshotInfo(
                sent.id(),
                parent == null ? null : parent.snapshot().id(),
                sequenceNumber,
                after(parent, timeOf(draft)),
                Summaries.under(
                        parent == null ? null : parent.snapshot(), sent, created, list.size() - created, replaced),
                manifests.newLocation(table, "snap"),
                schemaOf(draft, sent),
                formatVersion >= 3 ? draft.nextRowId() : null,
                addedRows,
                null);
        admit(draft, snapshot, list, files);
        draft.logAt(snapshot.id(), timeOf(draft));
        if (replaced > 0) {
            retire(draft, snapshot, Delta.without(parentList, list));
        }
        uploads.put(snapshot.manifestList(), () -> ManifestListWriter.write(formatVersion, snapshot, list));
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
                manifests.newLocation(draft.definition(), "snap"),
                sent.schemaId(),
                sent.firstRowId(),
                sent.addedRows(),
                null);
        uploads.put(snapshot.manifestList(), () -> ManifestListWriter.write(formatVersion, snapshot, list));
        return snapshot;
    }

    /** Notes the manifests of its parent that a snapshot does without. */
    public void retire(Draft draft, SnapshotInfo snapshot, List<Manifest> dropped) {
        dropped.forEach(manifests::forget);
        Expiry.retire(draft, snapshot, dropped);
    }

    public static long sourceOf(String sent) {
        return Hashing.murmur3_128().hashString(sent, UTF_8).asLong();
    }

    /**
     * Later than the snapshot before, since time travel and expiry tell snapshots apart by time, and clocks differ. Past
     * 1,000 commits a second they share a millisecond, so as not to run into the future.
     */
    private static long timeOf(Draft draft) {
        long last = draft.base().loggedAtMillis();
        return Math.max(draft.timeMillis(), last < draft.timeMillis() + MAX_LEAD_MILLIS ? last + 1 : last);
    }

    /** The draft has the whole request's definition, and a later step of it may have changed the schema. */
    private static int schemaOf(Draft draft, SnapshotInfo sent) {
        Integer id = sent.schemaId();
        return id != null && !draft.isRebased() && draft.definition().schema(id) != null
                ? id
                : draft.definition().metadata().currentSchemaId();
    }

    private static long after(@Nullable Listed parent, long ownMillis) {
        long parents = parent == null ? 0 : parent.snapshot().timestampMillis();
        return parents > ownMillis && parents < ownMillis + MAX_WRITERS_LEAD_MILLIS ? parents + 1 : ownMillis;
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
