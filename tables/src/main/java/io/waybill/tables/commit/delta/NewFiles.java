package io.waybill.tables.commit.delta;

import io.waybill.tables.commit.AppendOnly;
import io.waybill.tables.commit.FileRole;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.state.Definition;

/**
 * Checks that the files which an appender's snapshot brings in are its own, because an engine deletes them when it expires
 * that snapshot. {@link KeptFiles} checks those that it takes over from its parent.
 */
final class NewFiles {
    private NewFiles() {}

    static void require(Delta delta, AvroFile list, Definition table) {
        long snapshotId = delta.snapshot().id();
        // The spec does not require this header. Without it, only a manifest of the snapshot's own shows whose the list
        // is.
        String listedFor = list.metadata().get("snapshot-id");
        if ((listedFor == null ? delta.created().isEmpty() : !listedFor.equals(Long.toString(snapshotId)))
                || delta.created().stream().anyMatch(it -> it.manifest().snapshotId() != snapshotId)) {
            throw AppendOnly.refusal("brings in the list or a manifest of another snapshot");
        }
        FileRole.METADATA.require(delta.snapshot().manifestList(), table);
        delta.created().forEach(it -> FileRole.METADATA.require(it.manifest().path(), table));
        for (FileEntry file : delta.added()) {
            FileRole.DATA.require(file.path(), table);
            // Engines answer count(*) with the sum of these.
            if (file.recordCount() < 0) {
                throw AppendOnly.refusal("gives a negative record count for " + file.path());
            }
        }
    }
}
