package io.waybill.upkeep;

import static java.util.Objects.requireNonNull;

import io.waybill.client.WaybillTable;
import io.waybill.client.compaction.ManifestEntries;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.RewriteManifests;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;

/**
 * The entries by which manifests mark files as deleted. Each keeps its file's partition and bounds, and so values of erased
 * rows, until its manifest is rewritten. On an idle table that is never.
 */
final class Tombstones {
    private Tombstones() {}

    static List<ManifestFile> manifestsWith(Table table, Snapshot snapshot) {
        return snapshot.allManifests(table.io()).stream()
                .filter(ManifestFile::hasDeletedFiles)
                .toList();
    }

    /** Commits the same files without them. Iceberg copies data manifests itself. */
    static void drop(WaybillTable table, List<ManifestFile> manifests) throws IOException {
        RewriteManifests update = table.rewriteManifests().clusterBy(_ -> 0).rewriteIf(ManifestFile::hasDeletedFiles);
        for (ManifestFile manifest : manifests) {
            if (manifest.content() == ManifestContent.DELETES) {
                update.deleteManifest(manifest);
                if (manifest.hasAddedFiles() || manifest.hasExistingFiles()) {
                    update.addManifest(copyOfLive(table, manifest));
                }
            }
        }
        update.commit();
    }

    private static ManifestFile copyOfLive(WaybillTable table, ManifestFile manifest) throws IOException {
        String beside = manifest.path().substring(0, manifest.path().lastIndexOf('/') + 1);
        Iterator<Long> snapshotIds =
                ManifestEntries.snapshotIdsIn(manifest, table.io()).iterator();
        ManifestWriter<DeleteFile> copy = ManifestFiles.writeDeleteManifest(
                table.formatVersion(),
                table.specs().get(manifest.partitionSpecId()),
                table.io().newOutputFile(beside + UUID.randomUUID() + "-m0.avro"),
                null);
        try (copy;
                var live = ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs())) {
            for (DeleteFile file : live) {
                copy.existing(
                        file, snapshotIds.next(), requireNonNull(file.dataSequenceNumber()), file.fileSequenceNumber());
            }
        }
        return copy.toManifestFile();
    }
}
