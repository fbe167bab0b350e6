package io.waybill.tables.state;

import static java.util.Objects.requireNonNullElse;

import io.waybill.ledger.Packer;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The ids that a table's snapshots may name as their parents, after {@link Lineage} has forgotten them. A new snapshot
 * with such an id would become its own ancestor.
 *
 * <p>Every commit asks about a new id, and an absent row is the dearest kind to read. So the head has a filter of these ids, one
 * bit for each, and an expiry makes it anew.
 */
final class MissingParents {
    /** The row goes when the one child expires. */
    private static final byte[] ONE_CHILD = {1};

    private static final byte[] FOR_GOOD = {0};

    private static final long ANY = -1;

    private final Lineage table;

    /** Null if only the rows can tell. */
    private @Nullable Long filter;

    /** @param base what the head holds of the version that a draft builds on */
    MissingParents(Lineage table, @Nullable Inline base) {
        this.table = table;
        this.filter = base == null ? null : base.barred();
    }

    /** For the draft's head. It may have bits to spare. */
    long filter() {
        if (filter != null) {
            return filter;
        }
        long[] bits = {0};
        table.rows().scanKeysEverPut(prefix(), key -> {
            bits[0] |= bitOf(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES));
            return bits[0] != ANY;
        });
        return bits[0];
    }

    void requireNone(long snapshotId) {
        boolean mayBeBarred = filter == null || (filter & bitOf(snapshotId)) != 0;
        if (mayBeBarred && table.rows().get(key(snapshotId)) != null) {
            throw Refusal.cannotTell(
                    "The table has had a snapshot " + snapshotId + ", which others may still name as their parent");
        }
    }

    /** Bars a parent's id for good, since it may have several children and one child's expiry cannot free it. */
    void keep(long parentId) {
        if (filter != null) {
            filter |= bitOf(parentId);
        }
        table.rows().put(key(parentId), FOR_GOOD);
    }

    /** @param gone oldest first, while the list of snapshots still has them */
    void expire(List<Lineage.Landed> gone) {
        filter = null;
        Set<Long> parents = new HashSet<>();
        for (int i = 0; i < gone.size(); i++) {
            Lineage.Landed at = gone.get(i);
            if (at.serial() == at.runStart()) {
                parents.add(at.runParentId());
            } else if (i > 0 && gone.get(i - 1).serial() == at.serial() - 1) {
                parents.add(gone.get(i - 1).receipt().snapshotId());
            } else {
                SnapshotInfo snapshot = table.snapshot(at.receipt().snapshotId());
                if (snapshot == null) {
                    throw new Superseded(); // Another node has expired it since this commit found it.
                }
                parents.add(requireNonNullElse(snapshot.parentId(), Receipt.NO_SNAPSHOT));
            }
        }
        for (Lineage.Landed at : gone) {
            long id = at.receipt().snapshotId();
            if (!parents.remove(id) && table.rows().get(key(id)) == null) {
                table.rows().put(key(id), ONE_CHILD);
            }
        }
        parents.stream()
                .map(this::key)
                .filter(key -> Arrays.equals(table.rows().get(key), ONE_CHILD))
                .forEach(table.rows()::delete);
    }

    /** Part of the format. Writers' ids are mostly random, and otherwise count up. */
    private static long bitOf(long snapshotId) {
        return 1L << (snapshotId & (Long.SIZE - 1));
    }

    private byte[] key(long snapshotId) {
        return prefix().fixed(snapshotId).pack();
    }

    private Packer prefix() {
        return RowKind.MISSING_PARENT.of(table.tableId());
    }
}
