package io.waybill.tables.state;

import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;

/** Finds the metadata files that were written as a snapshot became visible. They date that by storage's own clock. */
public final class Arrivals {
    private Arrivals() {}

    /** Of the version that added it, which may have no such file, and of a later one that brought it to main. */
    public static Stream<String> filesOf(long snapshotId, Draft draft) {
        Lineage.Landed landed = draft.lineage().landed(snapshotId);
        if (landed == null) {
            return Stream.empty();
        }
        var added = landed.receipt();
        return Stream.concat(
                Stream.of(MetadataFiles.location(draft.definition(), added.tableId(), added.version(), added.stamp())),
                publication(landed, draft).flatMap(version -> fileOf(version, draft)).stream());
    }

    private static Optional<Long> publication(Lineage.Landed landed, Draft draft) {
        Lineage table = draft.lineage();
        if (!table.isAncestor(landed, draft.headOf(SnapshotRef.MAIN_BRANCH))) {
            return Optional.empty();
        }
        long added = landed.receipt().version();
        return draft.list(ListKind.SNAPSHOT_LOG)
                .streamFrom(Entry.firstOrdinalOf(added))
                .filter(entry -> table.isAncestor(landed, entry.snapshotId()))
                .findFirst()
                .map(entry -> Entry.versionOf(entry.ordinal()))
                .filter(version -> version > added);
    }

    /** The version after it logs its file. */
    private static Optional<String> fileOf(long version, Draft draft) {
        return draft.base().version() == version
                ? Optional.ofNullable(draft.base().file())
                : draft.list(ListKind.METADATA_LOG)
                        .streamFrom(Entry.firstOrdinalOf(version + 1))
                        .findFirst()
                        .filter(entry -> Entry.versionOf(entry.ordinal()) == version + 1)
                        .map(entry -> entry.field("metadata-file"));
    }
}
