package io.waybill.tables.commit;

import io.waybill.tables.Refusal;
import io.waybill.tables.files.Territory;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.jspecify.annotations.Nullable;

/** What one request does to one table. It may be tried on several versions, and lands on at most one. */
public interface Change {
    /**
     * Does the slow work that does not depend on the exact version, before the table is locked. A refusal here is only a forecast, because only {@link #applyTo} sees the version that counts.
     */
    default void prepare(Draft likelyBase) {}

    /** Whether it may be rebased past any kind of commit. One that passes only appends still has use for a turn. */
    default boolean isMovable(Draft likelyBase) {
        return false;
    }

    /** The snapshot that it adds, or the first of them. */
    default @Nullable Long snapshotId() {
        return null;
    }

    /** Whether it may be rebased past any append. */
    default boolean passesAppends(Draft likelyBase) {
        return isMovable(likelyBase);
    }

    /** Whether it only adds appends to branches, so that a commit which passes appends passes it. */
    default boolean onlyAppends() {
        return false;
    }

    /**
     * That snapshot's list, if a retry keeps its id and may read storage for each snapshot that has landed since its start.
     * Otherwise null.
     */
    default @Nullable String revalidatedList() {
        return null;
    }

    /** The snapshots that it adds, in order. */
    default List<Addition> additions() {
        return List.of();
    }

    /** All that a standard commit asks for. */
    default List<MetadataUpdate> updates() {
        return List.of();
    }

    /** The statistics files that it sets. */
    default List<String> statisticsFiles() {
        return Updates.statisticsFiles(updates());
    }

    /** The files that it adds, as far as they are known without reading storage. Any thread may ask. */
    default Stream<String> knownFiles() {
        return Stream.empty();
    }

    /**
     * Whether it must land though it is a rerun, because its sender has deleted files that the branch needs. Applied to the
     * same version, it then changes no rows.
     */
    default boolean supersedes(Lineage table) {
        return false;
    }

    /** Makes the change, or throws a {@link Refusal}. */
    void applyTo(Draft draft, Uploads uploads);

    /** As {@link #prepare}, but copies nothing from outside the table's territory. */
    default void prepareWithin(Draft likelyBase) {
        prepare(likelyBase);
    }

    /**
     * As {@link #applyTo}, but refuses a file from outside the table's territory, and neither copies nor quotes its content.
     *
     * @param own checks the draft's definition and gives the territory; to be asked as soon as that definition is made
     */
    default void applyWithin(Draft draft, Uploads uploads, Supplier<Territory> own) {
        applyTo(draft, uploads);
        var _ = own.get();
    }

    /** Refuses it unless each of its snapshots adds data files and does nothing else. Call it once it is prepared or applied. */
    default void requireOnlyNewData(Draft draft) {
        throw AppendOnly.refusal("is not an append");
    }

    /** Whether the reply names the new version's metadata file, so that it must have one. */
    default boolean needsFile() {
        return true;
    }

    /** The UUID that the writer expects the table to have. */
    default @Nullable String tableUuid() {
        return null;
    }
}
