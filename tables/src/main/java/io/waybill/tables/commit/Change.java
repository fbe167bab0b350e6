package io.waybill.tables.commit;

import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Territory;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one request does to one table. It may be tried on several versions, and lands on at most one. */
public interface Change {
    /**
     * Does the slow work that does not depend on the exact version, before the table is locked. A refusal here is only a forecast, because only {@link #applyTo} sees the version that counts.
     */
    default void prepare(Draft likelyBase) {}

    /** Whether it would be rebased if another commit got there first. */
    default boolean isMovable(Draft likelyBase) {
        return false;
    }

    /** The snapshot that it adds, or the first of them. */
    default @Nullable Long snapshotId() {
        return null;
    }

    /** The receipt of an earlier request that made this same change, under whatever key. */
    default @Nullable Receipt landedBefore(Lineage table) {
        return null;
    }

    /** The same, for the table that the writer meant, which no longer has the name in the request. */
    default @Nullable Receipt landedElsewhere(Lineage table) {
        return landedBefore(table);
    }

    /** As far as its files can be read. Only a refusal needs this. */
    default List<Addition> additions() {
        return List.of();
    }

    /** Makes the change, or throws a {@link Refusal}. */
    void applyTo(Draft draft, Uploads uploads);

    /** After {@link #applyTo}, refuses the change if it brought in a file from outside a territory. */
    default void requireFilesIn(Territory territory) {}

    /** Whether the reply names the new version's metadata file, so that it must have one. */
    default boolean needsFile() {
        return true;
    }

    /** The UUID that the writer expects the table to have. */
    default @Nullable String tableUuid() {
        return null;
    }

    /** The receipt of a commit whose parts have all landed before, or null if none has. */
    static <T> @Nullable Receipt allOrNone(List<T> parts, Function<T, @Nullable Receipt> landedBefore) {
        List<Receipt> receipts =
                parts.stream().map(landedBefore).filter(Objects::nonNull).toList();
        if (!receipts.isEmpty() && receipts.size() < parts.size()) {
            throw Refusal.alreadyCommitted("Some of the commit's snapshots have already landed", null);
        }
        return receipts.isEmpty() ? null : receipts.getFirst();
    }
}
