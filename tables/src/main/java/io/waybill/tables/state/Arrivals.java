package io.waybill.tables.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/** Finds the metadata files that were written as a snapshot became visible. They date that by storage's own clock. */
public final class Arrivals {
    private static final int MAX_MOVES = 32;

    /** A branch's move to snapshots that had landed before, as by a fast-forward. */
    private record Move(long fromId, long toId, long version, long stamp) {}

    private Arrivals() {}

    /** Notes for a day how a version has set a ref, if that may bring it older snapshots. Main has the snapshot log. */
    static void note(Draft draft, String name, @Nullable SnapshotRef before) {
        SnapshotRef ref = draft.refs().get(name);
        if (name.equals(SnapshotRef.MAIN_BRANCH) || ref == null || ref.isTag() || draft.isNew()) {
            return;
        }
        Receipt version = draft.receipt();
        Lineage.Landed head = draft.lineage().landed(ref.snapshotId());
        Long reached = head != null && head.receipt().version() == version.version()
                ? draft.baseOf(requireNonNull(draft.lineage().snapshot(ref.snapshotId())))
                : Long.valueOf(ref.snapshotId());
        // A writer reads main in place of a branch that does not exist yet.
        SnapshotRef from = before != null ? before : draft.baseRefs().get(SnapshotRef.MAIN_BRANCH);
        long fromId = from == null ? Receipt.NO_SNAPSHOT : from.snapshotId();
        if (reached == null || reached == fromId) {
            return;
        }
        List<Move> moves = new ArrayList<>(movesOf(name, draft));
        moves.add(new Move(fromId, reached, version.version(), version.stamp()));
        if (moves.size() > MAX_MOVES) {
            // Two moves become one at the later time, which can only refuse more.
            Move first = moves.removeFirst();
            Move second = moves.removeFirst();
            moves.addFirst(new Move(first.fromId, second.toId, second.version, second.stamp));
        }
        Packer out = new Packer();
        moves.forEach(
                it -> out.fixed(it.fromId).fixed(it.toId).number(it.version).number(it.stamp));
        draft.lineage().rows().putNote(key(name, draft), out.pack());
    }

    /** Of the version that added it, which may have no such file, and of later ones that brought it to main or to a branch. */
    public static Stream<String> filesOf(long snapshotId, String branch, Draft draft) {
        Lineage.Landed landed = draft.lineage().landed(snapshotId);
        if (landed == null) {
            return Stream.empty();
        }
        var added = landed.receipt();
        Stream<String> moved = movesOf(branch, draft).stream()
                .filter(move -> draft.lineage().isAncestor(landed, move.toId)
                        && !draft.lineage().isAncestor(landed, move.fromId))
                .map(move -> location(move.version, move.stamp, draft));
        return Streams.concat(
                Stream.of(location(added.version(), added.stamp(), draft)),
                publication(landed, draft).flatMap(version -> fileOf(version, draft)).stream(),
                moved);
    }

    private static String location(long version, long stamp, Draft draft) {
        return MetadataFiles.location(draft.definition(), draft.tableId(), version, stamp);
    }

    /** Oldest first. */
    private static List<Move> movesOf(String branch, Draft draft) {
        byte[] note = draft.lineage().rows().note(key(branch, draft));
        return note == null
                ? List.of()
                : new Unpacker(note).untilEnd(in -> new Move(in.fixed(), in.fixed(), in.number(), in.number()));
    }

    private static byte[] key(String branch, Draft draft) {
        return RowKind.FORMER_HEAD.of(draft.tableId()).text(branch).tag('m').pack();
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
