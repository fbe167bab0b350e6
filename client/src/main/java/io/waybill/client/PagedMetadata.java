package io.waybill.client;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotIdGeneratorUtil;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What one change is shown of a table whose history is {@linkplain Version#isPaged paged}: the snapshots that refs name, and
 * any other that it asks for by its id. So its validations reach as far back as they need to, and fetch no more.
 *
 * <p>Its list of snapshots and its logs are short, so an expiry must never be given it.
 */
final class PagedMetadata {
    private final Function<Version, TableMetadata> parser;
    private final BooleanSupplier hasLanded;
    private final Set<Long> ownIds = new HashSet<>();
    private final Set<Long> mentioned = new HashSet<>();
    private @Nullable Snapshot lastFound;
    private @Nullable Version shown;
    private @Nullable Version lastPaged;
    private @Nullable TableMetadata metadata;

    /** @param parser makes a new object with as much of a version as the change needs besides snapshots */
    PagedMetadata(Function<Version, TableMetadata> parser, BooleanSupplier hasLanded) {
        this.parser = parser;
        this.hasLanded = hasLanded;
    }

    /** The same object for the same version, by which Iceberg tells that nothing has changed. */
    synchronized TableMetadata of(Version version) {
        if (metadata == null || !version.equals(shown)) {
            lastPaged = version.isPaged() ? version : lastPaged;
            metadata = version.isPaged() ? extend(parser.apply(version)) : version.metadata();
            shown = version;
        }
        return metadata;
    }

    /** Whether any metadata that it has shown was. A transaction may stay on an earlier one than the last. */
    synchronized boolean isPartial() {
        return lastPaged != null;
    }

    /** Gives the same reach to metadata that was built on the last that was shown. */
    synchronized TableMetadata extend(TableMetadata built) {
        Version version = lastPaged;
        return version == null ? built : LongMetadata.forChange(built, id -> find(version, id), () -> inUse(version));
    }

    /** Notes a call that may name a snapshot for a ref, which Iceberg does not always look up first. */
    synchronized void mention(Object[] arguments) {
        Stream.of(arguments).filter(Long.class::isInstance).forEach(id -> mentioned.add((Long) id));
    }

    /** Iceberg checks twice that a random id is free, which is not worth two requests. The catalog checks it too. */
    synchronized long newSnapshotId() {
        long id = SnapshotIdGeneratorUtil.generateSnapshotID();
        ownIds.add(id);
        return id;
    }

    private synchronized @Nullable Snapshot find(Version version, long id) {
        Snapshot found = ownIds.contains(id) && !hasLanded.getAsBoolean() ? null : version.snapshot(id);
        lastFound = found != null ? found : lastFound;
        return found;
    }

    private synchronized Stream<Snapshot> inUse(Version version) {
        return Stream.concat(
                        Stream.ofNullable(lastFound),
                        List.copyOf(mentioned).stream().map(version::snapshot))
                .filter(Objects::nonNull);
    }
}
