package io.waybill.client;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what a transaction's updates were made under. An application may take them out to commit several tables
 * together, and Iceberg's {@code TableCommit} keeps neither their {@link Commit} nor their base.
 */
final class StagedUpdates {
    private record Origin(Commit commit, Map<String, SnapshotRef> refs) {}

    /** By identity, for as long as the update is held. It may be sent through another catalog object than its own. */
    private static final Cache<MetadataUpdate, Origin> ORIGINS =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    private StagedUpdates() {}

    static void note(List<MetadataUpdate> updates, Commit commit, TableMetadata base) {
        updates.forEach(update -> ORIGINS.put(update, new Origin(commit, base.refs())));
    }

    static UpdateTableRequest assertingRemovals(UpdateTableRequest change) {
        return originsOf(change)
                .findFirst()
                .map(origin -> RemovedRefs.asserted(change, origin.refs))
                .orElse(change);
    }

    /** What the changes must be sent under, so that they lose no guard against a rerun. Null if they have none. */
    static @Nullable Commit commitOf(@Nullable Commit given, List<UpdateTableRequest> changes) {
        Stream<Commit> ofSteps = changes.stream()
                .flatMap(StagedUpdates::originsOf)
                .map(Origin::commit)
                .filter(Commit::guardsReruns);
        List<Commit> all =
                Stream.concat(Stream.ofNullable(given), ofSteps).distinct().toList();
        if (all.isEmpty()) {
            return null;
        }
        if (!all.stream().allMatch(all.get(0)::standsFor)) {
            throw new IllegalArgumentException("A transaction has one key and one writer's number, but its changes were"
                    + " made under others. Make all of them under the same Commit");
        }
        return all.get(0);
    }

    private static Stream<Origin> originsOf(UpdateTableRequest change) {
        return change.updates().stream().map(ORIGINS::getIfPresent).filter(Objects::nonNull);
    }
}
