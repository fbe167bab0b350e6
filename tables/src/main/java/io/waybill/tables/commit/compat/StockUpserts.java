package io.waybill.tables.commit.compat;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.rebase.WriteKind;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.iceberg.MetadataUpdate;

/**
 * Keeps an engine's expiry from stopping a Flink sink for good. On format 3, Iceberg's Java library
 * validates an upsert back to the table's first snapshot, and throws before any request if one is missing. Each such
 * upsert leaves a note, so the protection ends a day after the sink has stopped or changed its client.
 */
public final class StockUpserts {
    /** Iceberg's source has since dropped that search for a commit's own files. */
    private static final Pattern UP_TO_1_12 = Pattern.compile("Apache Iceberg 1\\.(\\d|1[012])\\..*");

    private StockUpserts() {}

    public static void note(Draft draft, Sender sender, SnapshotInfo snapshot) {
        if (draft.definition().formatVersion() >= 3
                && WriteKind.of(snapshot, false) == WriteKind.STREAMED_UPSERT
                && UP_TO_1_12.matcher(sender.library()).matches()) {
            draft.lineage()
                    .rows()
                    .putNote(key(draft), new Packer().fixed(snapshot.id()).pack());
        }
    }

    /** @param draft before any update is applied */
    public static void requireHistoryKept(Draft draft, List<MetadataUpdate> updates, EagerExpiry eager) {
        List<Long> expiring = updates.stream()
                .filter(MetadataUpdate.RemoveSnapshots.class::isInstance)
                .flatMap(update -> ((MetadataUpdate.RemoveSnapshots) update).snapshotIds().stream())
                .toList();
        Lineage table = draft.lineage();
        byte[] note = expiring.isEmpty() ? null : table.rows().note(key(draft));
        if (note == null) {
            return;
        }
        long upsertId = new Unpacker(note).fixed();
        boolean cutsItOff = expiring.stream()
                        .map(table::landed)
                        .filter(Objects::nonNull)
                        .anyMatch(it -> table.isAncestor(it, upsertId))
                && hasAllAncestors(table, upsertId);
        // A transaction has deleted its files already, and a refusal would only keep their snapshots.
        if (cutsItOff
                && !eager.hasDeletedLists(table)
                && expiring.stream()
                        .map(table::snapshot)
                        .filter(Objects::nonNull)
                        .limit(1)
                        .noneMatch(eager::hasTaken)) {
            throw Refusal.badRequest("""
                    This expiry would stop a stock Flink sink's upserts for good, since on format 3 they need all of \
                    history. Give the job Waybill's client, or stop it. Then wait a day, or have the catalog make the \
                    first expiry with waybill.expire.enabled=true""");
        }
    }

    private static boolean hasAllAncestors(Lineage table, long snapshotId) {
        return table.ancestors(snapshotId).anyMatch(it -> it.parentId() == null);
    }

    private static byte[] key(Draft draft) {
        return RowKind.STREAM.of(draft.tableId()).pack();
    }
}
