package io.waybill.tables.commit.compat;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.waybill.tables.commit.append.WritersTypes;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.LiveFile;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestBuilder;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.KnownDirectories;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * Puts right the ways in which an {@link OrphanedSnapshot} would show wrong rows: Iceberg's library has dropped a delete file
 * that still applies, or has retried with a manifest that spells out a lost attempt's numbers, or the request is a rerun. Other
 * snapshots are built again on their parent, or refused. An orphan's own manifests are copied instead, as it is added to a draft.
 */
final class ManifestRepairs {
    private final Delta delta;
    private final SnapshotInfo snapshot;
    private final EagerExpiry expiry;
    private final Manifests manifests;
    private final boolean inheritsDeletes;
    private final List<FileEntry> keptDeletes = new ArrayList<>();
    private final Set<String> keptIdentities;

    /** By path, the new manifests of this snapshot and of its ancestors in the request. */
    private final Map<String, Contents> written = new HashMap<>();

    /** What becomes of an entry in a manifest that the request wrote. */
    private enum Repair {
        NONE,
        LEAVE_OUT,
        RESTORE,
        RENUMBER
    }

    /** @param parents those of its nearest ancestor in the request that stays */
    ManifestRepairs(Delta delta, @Nullable ManifestRepairs parents, EagerExpiry expiry, Manifests manifests) {
        this.delta = delta;
        this.snapshot = delta.snapshot();
        this.expiry = expiry;
        this.manifests = manifests;
        if (parents != null) {
            keptDeletes.addAll(parents.keptDeletes);
            written.putAll(parents.written);
        }
        this.inheritsDeletes = !keptDeletes.isEmpty();
        keptDeletes.addAll(delta.needed().files());
        this.keptIdentities = Delta.identities(keptDeletes);
        delta.created().forEach(own -> written.put(own.manifest().path(), own));
    }

    List<FileEntry> keptDeletes() {
        return keptDeletes;
    }

    /** Rows that the writer read without a delete file may be in its new files, where that file does not reach them. */
    void requireNoDeleteHidden() {
        if (inheritsDeletes && delta.rewritesRows()) {
            throw Delta.rewritesHiddenDeletes(snapshot);
        }
    }

    /** The snapshot's list with the repairs, whose manifests it starts writing. */
    List<Manifest> apply(Draft draft, Uploads uploads) {
        Definition table = draft.definition();
        List<Manifest> list = new ArrayList<>();
        boolean isRepeat = expiry.isRepeatIn(draft);
        for (Manifest manifest : delta.list()) {
            Contents own = written.get(manifest.path());
            Set<Repair> repairs = own == null
                    ? Set.of()
                    : own.entries().stream()
                            .map(file -> repairOf(file, isRepeat))
                            .collect(Collectors.toSet());
            if (repairs.stream().allMatch(Repair.NONE::equals)) {
                list.add(manifest);
            } else if (!repairs.equals(Set.of(Repair.LEAVE_OUT))) {
                list.add(write(table, manifest, uploads, copy -> copy(table, requireNonNull(own), isRepeat, copy)));
            }
        }
        keptDeletes.stream()
                .collect(groupingBy(file -> file.manifest().path(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(files -> list.add(
                        write(table, files.getFirst().manifest(), uploads, copy -> restore(draft, files, copy))));
        return list;
    }

    private void copy(Definition table, Contents own, boolean isRepeat, ManifestBuilder copy) {
        // Row ids that entries inherit stay inherited, since the copy takes the same first row id.
        open(table, own, live -> {
            FileEntry file = live.entry();
            switch (repairOf(file, isRepeat)) {
                case LEAVE_OUT -> {}
                case RESTORE -> copy.keep(live.numberedAs(file));
                case RENUMBER -> copy.keep(live.renumbered(authorOf(file).sequenceNumber()));
                case NONE -> {
                    if (file.wasAddedBy(snapshot.id())) {
                        copy.add(live.numberedAs(file), file.dataSequenceNumber());
                    } else if (file.isLive()) {
                        copy.keep(live.numberedAs(file));
                    } else if (file.wasDeletedBy(snapshot.id())) {
                        copy.delete(live.numberedAs(file));
                    }
                }
            }
        });
    }

    /** Copies delete files from the manifest that marks them as deleted, or else from the base's. */
    private void restore(Draft draft, List<FileEntry> files, ManifestBuilder copy) {
        Definition table = draft.definition();
        Manifest source = files.getFirst().manifest();
        Set<String> wanted = Delta.identities(files);
        Consumer<LiveFile> keep = live -> {
            if (wanted.contains(live.entry().identity())) {
                copy.keep(live);
            }
        };
        Contents own = written.get(source.path());
        if (own != null) {
            open(table, own, keep);
        } else {
            manifests
                    .liveFiles(table, specOf(table, source), source, KnownDirectories.of(draft.lineage()))
                    .forEach(keep);
        }
    }

    private void open(Definition table, Contents own, Consumer<LiveFile> visitor) {
        Manifest source = own.manifest();
        LiveFile.openWithDeleted(source, own.file(), table.formatVersion(), specOf(table, source))
                .forEach(visitor);
    }

    private Manifest write(Definition table, Manifest source, Uploads uploads, Consumer<ManifestBuilder> fill) {
        ManifestBuilder builder = manifests.builder(table, specOf(table, source), source.content(), snapshot.id());
        fill.accept(builder);
        return builder.build()
                .upload(uploads)
                .addedBy(snapshot.id(), snapshot.sequenceNumber())
                .withFirstRowId(source.firstRowId());
    }

    private PartitionSpec specOf(Definition table, Manifest manifest) {
        return new WritersTypes(table, snapshot.schemaId()).spec(manifest.partitionSpecId());
    }

    private Repair repairOf(FileEntry file, boolean isRepeat) {
        if (!file.isLive() && keptIdentities.contains(file.identity())) {
            // A later expiry would delete the file for this entry, whatever other entries say.
            return Repair.LEAVE_OUT;
        }
        if (isRepeat && expiry.sent(file.snapshotId()) != null) {
            return file.isLive() ? Repair.LEAVE_OUT : Repair.RESTORE;
        }
        return isStale(file) ? Repair.RENUMBER : Repair.NONE;
    }

    /** Whether the request adds the file, and it has another sequence number than the snapshot that does so. */
    private boolean isStale(FileEntry file) {
        SnapshotInfo author = expiry.sent(file.snapshotId());
        return author != null
                && file.isLive()
                && !file.wasAddedBy(snapshot.id())
                && !Objects.equals(file.fileSequenceNumber(), author.sequenceNumber());
    }

    private SnapshotInfo authorOf(FileEntry file) {
        return requireNonNull(expiry.sent(file.snapshotId()));
    }
}
