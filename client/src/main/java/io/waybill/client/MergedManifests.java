package io.waybill.client;

import static java.util.Objects.requireNonNull;

import io.waybill.client.compaction.ManifestEntries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.RewriteManifests;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.Tasks;
import org.jspecify.annotations.Nullable;

/** The manifests that now hold the files of those that a rewrite planned to replace, and what else they hold. */
final class MergedManifests {
    /** A file that was removed and added again has other numbers, and is another. */
    private record Listed(
            String location,
            @Nullable Long dataSequence,
            @Nullable Long fileSequence) {
        static Listed of(DataFile file) {
            return new Listed(file.location(), file.dataSequenceNumber(), file.fileSequenceNumber());
        }
    }

    private final TableMetadata table;
    private final FileIO io;
    private final List<ManifestFile> replaced = new ArrayList<>();
    private final List<ManifestFile> remainders = new ArrayList<>();

    private MergedManifests(TableMetadata table, FileIO io) {
        this.table = table;
        this.io = io;
    }

    /**
     * Null unless some of the planned manifests are gone, and main still has each of their files once.
     *
     * @param failure of the rewrite as it was planned, which stands if a manifest cannot be read or written
     */
    static @Nullable MergedManifests find(RemoteTable remote, List<ManifestFile> planned, RuntimeException failure) {
        MergedManifests merged = null;
        try {
            merged = new MergedManifests(remote.load(Detail.HEAD).recentMetadata(), remote.io);
            if (merged.take(planned)) {
                return merged;
            }
        } catch (IOException | RuntimeException e) {
            failure.addSuppressed(e);
        }
        if (merged != null) {
            merged.discard();
        }
        return null;
    }

    /** Leaves to the update only to add the planned files. */
    void replaceIn(RewriteManifests update) {
        replaced.forEach(update::deleteManifest);
        remainders.forEach(update::addManifest);
    }

    void discard() {
        Tasks.foreach(remainders).suppressFailureWhenFinished().run(each -> io.deleteFile(each.path()));
    }

    private boolean take(List<ManifestFile> planned) throws IOException {
        // Format 1 has no numbers by which to know a file again.
        if (table.formatVersion() == 1 || table.currentSnapshot() == null) {
            return false;
        }
        Set<ManifestFile> others = new HashSet<>(table.currentSnapshot().allManifests(io));
        List<ManifestFile> gone = new ArrayList<>();
        planned.stream().distinct().forEach(each -> (others.remove(each) ? replaced : gone).add(each));
        if (gone.isEmpty() || !gone.stream().allMatch(MergedManifests::isPlainData)) {
            return false;
        }
        Set<Listed> sought = new HashSet<>();
        for (ManifestFile each : gone) {
            if (!filesOf(each).stream().allMatch(sought::add)) {
                return false;
            }
        }
        long newest =
                gone.stream().mapToLong(ManifestFile::sequenceNumber).max().orElseThrow();
        long oldest =
                gone.stream().mapToLong(ManifestFile::sequenceNumber).min().orElseThrow();
        Set<Listed> found = new HashSet<>();
        for (ManifestFile other : others) {
            if (isPlainData(other) && other.minSequenceNumber() <= newest && other.sequenceNumber() > oldest) {
                List<Listed> files = filesOf(other);
                List<Listed> taken = files.stream().filter(sought::contains).toList();
                if (!taken.stream().allMatch(found::add)) {
                    return false;
                }
                if (!taken.isEmpty()) {
                    replaced.add(other);
                    if (taken.size() < files.size()) {
                        remainders.add(copyWithout(sought, other));
                    }
                }
            }
        }
        return found.equals(sought);
    }

    private static boolean isPlainData(ManifestFile manifest) {
        return manifest.content() == ManifestContent.DATA && manifest.keyMetadata() == null;
    }

    private List<Listed> filesOf(ManifestFile manifest) throws IOException {
        List<Listed> files = new ArrayList<>();
        try (var live = ManifestFiles.read(manifest, io, table.specsById())) {
            live.forEach(file -> files.add(Listed.of(file)));
        }
        return files;
    }

    private ManifestFile copyWithout(Set<Listed> left, ManifestFile manifest) throws IOException {
        Iterator<Long> snapshotIds = ManifestEntries.snapshotIdsIn(manifest, io).iterator();
        ManifestWriter<DataFile> copy = ManifestFiles.write(
                table.formatVersion(),
                table.spec(manifest.partitionSpecId()),
                io.newOutputFile(MetadataFiles.pathIn(table, UUID.randomUUID() + "-m0.avro")),
                null);
        try (copy;
                var live = ManifestFiles.read(manifest, io, table.specsById())) {
            for (DataFile file : live) {
                long snapshotId = snapshotIds.next();
                if (!left.contains(Listed.of(file))) {
                    copy.existing(
                            file, snapshotId, requireNonNull(file.dataSequenceNumber()), file.fileSequenceNumber());
                }
            }
        }
        return copy.toManifestFile();
    }
}
