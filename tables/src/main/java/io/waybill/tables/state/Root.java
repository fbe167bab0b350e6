package io.waybill.tables.state;

import org.jspecify.annotations.Nullable;

/**
 * As much of a snapshot as the collector needs to find its files, whether or not the table still has it.
 *
 * @param serial its {@linkplain Lineage.Landed#serial place in the order of landing}, which is never used again
 * @param liveFiles those that its list counted when it landed, or 0 if that is not known
 */
public record Root(long serial, long id, @Nullable Long parentId, String list, long liveFiles) {
    static Root of(SnapshotInfo snapshot, Lineage.Landed landed) {
        return new Root(
                landed.serial(), snapshot.id(), snapshot.parentId(), snapshot.manifestList(), landed.liveFiles());
    }
}
