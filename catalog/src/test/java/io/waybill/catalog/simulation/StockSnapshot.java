package io.waybill.catalog.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;

/** A snapshot as Iceberg's Java client writes it, and that client's habits of deleting files afterwards. */
final class StockSnapshot {
    private final World world;
    private final Lake lake;
    private final Version base;
    private final Plan plan;
    private final Long parentId;
    private final long sequence;
    private final UUID commit;
    private final String list;
    private final List<String> written = new ArrayList<>();

    /** @param previous the snapshot before it in the same request, or null */
    StockSnapshot(World world, Version base, Plan plan, StockSnapshot previous) {
        this.world = world;
        this.lake = world.lake;
        this.base = base;
        this.plan = plan;
        this.commit = lake.newUuid();
        Snapshot head = plan.parentOn(base);
        List<ManifestFile> manifests = new ArrayList<>();
        if (previous != null) {
            manifests.addAll(lake.readList(previous.list));
        } else if (head != null) {
            manifests.addAll(lake.readList(head.manifestListLocation()));
        }
        parentId = previous != null ? Long.valueOf(previous.plan.snapshotId) : Version.idOf(head);
        sequence = previous != null ? previous.sequence + 1 : base.metadata().nextSequenceNumber();
        Set<String> obsolete = plan.isAppend() ? Set.of() : obsoleteDeletes(manifests);
        rewrite(manifests, ManifestContent.DATA, Set.copyOf(plan.removed));
        rewrite(manifests, ManifestContent.DELETES, obsolete);
        list = newFile("snap-%d-1-%s.avro".formatted(plan.snapshotId, commit));
        lake.files.writeList(list, plan.snapshotId, parentId, sequence, manifests);
        lake.readList(list); // A client may remember the entries of a list that never lands.
    }

    /** Adds itself to its table's part of a commit or transaction. */
    void addTo(ObjectNode commit, int attempt) {
        if (plan.restarts) {
            Commits.setRef(
                    commit,
                    plan.branch,
                    parentId == null
                            ? null
                            : SnapshotRef.branchBuilder(parentId).build());
        }
        ObjectNode snapshot = Commits.update(commit, "add-snapshot")
                .putObject("snapshot")
                .put("snapshot-id", plan.snapshotId)
                .put("sequence-number", sequence)
                .put("timestamp-ms", world.scheduler.millis())
                .put("manifest-list", list)
                .put("schema-id", base.metadata().currentSchemaId());
        if (parentId != null) {
            snapshot.put("parent-snapshot-id", parentId);
        }
        ObjectNode summary = snapshot.putObject("summary").put("operation", plan.operation);
        plan.summary.forEach(summary.put(Attempt.NUMBER, "" + attempt)::put);
        if (plan.branch != null) {
            // Like PyIceberg, it leaves out the branch's retention.
            Commits.setRef(
                    commit,
                    plan.branch,
                    SnapshotRef.branchBuilder(plan.snapshotId).build());
        }
    }

    void cleanUpAfterRefusal() {
        written.forEach(lake::delete);
    }

    /** Deletes whichever of its files the committed snapshot does not name, as happens after a rebase. */
    void cleanUpAfter(Version committed) {
        Snapshot snapshot = committed.metadata().snapshot(plan.snapshotId);
        if (snapshot != null) {
            Set<String> used = lake.reachedBy(committed, snapshot);
            written.stream().filter(file -> !used.contains(file)).forEach(lake::delete);
        }
    }

    /**
     * The delete files that are older than all the data that stays from the parent. Like the library, it overlooks a
     * compaction's own output, to which they may still apply.
     */
    private Set<String> obsoleteDeletes(List<ManifestFile> manifests) {
        List<ContentFile<?>> files = manifests.stream()
                .flatMap(manifest -> lake.liveFiles(manifest).stream())
                .toList();
        long oldest = files.stream()
                .filter(file -> file instanceof DataFile && !plan.removed.contains(file.location()))
                .mapToLong(ContentFile::dataSequenceNumber)
                .reduce(sequence - 1, Math::min);
        Set<String> obsolete = new HashSet<>();
        files.stream()
                .filter(file -> file instanceof DeleteFile && file.dataSequenceNumber() < oldest)
                .forEach(file -> obsolete.add(file.location()));
        return obsolete;
    }

    /** Puts one new manifest in place of those that lose a file, and now and then in place of all of its kind. */
    private void rewrite(List<ManifestFile> manifests, ManifestContent content, Set<String> removed) {
        boolean merges = world.scheduler.chance(0.1);
        List<ManifestFile> sources = manifests.stream()
                .filter(manifest -> manifest.content() == content)
                .filter(manifest ->
                        merges || lake.liveFiles(manifest).stream().anyMatch(it -> removed.contains(it.location())))
                .toList();
        boolean isData = content == ManifestContent.DATA;
        List<DataFile> data = added(DataFile.class);
        List<DeleteFile> deletes = added(DeleteFile.class);
        if (sources.isEmpty() && (isData ? data : deletes).isEmpty()) {
            return;
        }
        String location = newFile("%s-m%d.avro".formatted(commit, written.size()));
        manifests.removeAll(sources);
        manifests.addFirst(
                isData
                        ? lake.files.writeManifest(location, plan.snapshotId, data, plan.dataSequence, sources, removed)
                        : lake.files.writeDeleteManifest(location, plan.snapshotId, deletes, sources, removed));
    }

    private <F> List<F> added(Class<F> kind) {
        return plan.added.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** The names are the library's, so that the catalog guesses at the manifests. */
    private String newFile(String name) {
        written.add(base.metadata().location() + "/metadata/" + name);
        world.writtenFor.put(written.getLast(), plan.snapshotId);
        return written.getLast();
    }
}
