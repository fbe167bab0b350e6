package io.waybill.tables.commit.fileguard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;

/** A request that can never land must not have its sender delete an old file of a tag or of another branch. */
public final class OtherBranches {
    private static final int MAX_REFS = 1000;
    private static final int MAX_CENSUSES_TAKEN = 16;
    private static final int MAX_TAGS = 16;

    private OtherBranches() {}

    /** @param files those that have no note, so that no snapshot since a census has added them */
    public static void requireNone(Lineage table, Rows rows, List<String> files, Refusal otherwise, long nowMillis) {
        if (files.isEmpty()) {
            return;
        }
        Packer prefix = RowKind.REF.of(table.tableId());
        List<SnapshotRef> refs = new ArrayList<>();
        rows.scan(
                prefix.pack(),
                prefix.packEnd(),
                (_, json) -> refs.add(SnapshotRefParser.fromJson(new String(json, UTF_8))) && refs.size() <= MAX_REFS);
        List<Long> branches = snapshotsOf(refs, SnapshotRef::isBranch).toList();
        long room = Census.room(table, nowMillis);
        if (refs.size() > MAX_REFS || uncounted(table, branches, nowMillis) > Math.min(MAX_CENSUSES_TAKEN, room)) {
            throw new Refusal(
                    Problem.UNPROCESSABLE,
                    otherwise.reason() + ". The table has too many refs to show that none has these files");
        }
        // Many tags are common, and are no ground for a 422: Waybill's clients would take their run for landed.
        List<Long> withTags = Stream.concat(
                        branches.stream(), snapshotsOf(refs, SnapshotRef::isTag).limit(MAX_TAGS))
                .distinct()
                .toList();
        List<Long> heads = uncounted(table, withTags, nowMillis) <= room ? withTags : branches;
        for (Census census : heads.stream()
                .map(id -> Census.of(table, id, nowMillis))
                .distinct()
                .toList()) {
            for (String file : files) {
                if (census.has(table, FileId.of(file))) {
                    throw Refusal.alreadyCommitted(
                            "The commit cannot land, and a branch or tag of the table has " + file, null);
                }
            }
        }
    }

    private static Stream<Long> snapshotsOf(List<SnapshotRef> refs, Predicate<SnapshotRef> kind) {
        return refs.stream().filter(kind).map(SnapshotRef::snapshotId).distinct();
    }

    private static long uncounted(Lineage table, List<Long> heads, long nowMillis) {
        return heads.stream()
                .filter(id -> Census.find(table, id, nowMillis) == null)
                .count();
    }
}
