package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.ReplyChecker.DAY_MILLIS;

import io.waybill.catalog.names.Managed;
import io.waybill.tables.files.Uploads;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Checks every deletion, the catalog's and the clients', before it happens. No file may go that is {@linkplain
 * Reachability reached} by a table that has a name, can be undropped, is in a held backup, or has left the catalog.
 */
final class DeletionChecker {
    private record Departure(Version table, int logStart) {}

    private final World world;
    private final Truth truth;
    private final Supplier<List<Version>> backedUp;
    private final List<Departure> departed = new ArrayList<>();
    private final IdentityHashMap<Version, Set<String>> reached = new IdentityHashMap<>();

    DeletionChecker(World world, Truth truth, Supplier<List<Version>> backedUp) {
        this.world = world;
        this.truth = truth;
        this.backedUp = backedUp;
        world.lake.beforeDelete(this::check);
    }

    /** An unregistered table lives on elsewhere, even if a restore makes the catalog forget that. */
    void left(Version table) {
        departed.add(new Departure(table, world.log.start()));
    }

    /** A restored cluster cannot know all that left with a table, so only the cluster that it left can take it back. */
    void cameBack(Version table) {
        departed.removeIf(it -> it.table.uuid().equals(table.uuid()) && it.logStart == world.log.start());
    }

    private void check(String location) {
        if (!world.lake.exists(location)) {
            return;
        }
        world.scheduler.trace("delete " + location);
        world.coverage.add(Uploads.isWrittenOnce(location) ? "catalog's file deleted" : "client's file deleted");
        List<Version> undroppable = truth.now().drops().stream()
                .filter(drop -> world.scheduler.millis() - drop.atMillis() < DAY_MILLIS)
                .map(Truth.Drop::table)
                .toList();
        requireUnreached(location, truth.now().tables().values(), "has a name");
        requireUnreached(location, undroppable, "can be undropped");
        requireUnreached(location, backedUp.get(), "is in a held backup");
        requireUnreached(location, departed.stream().map(Departure::table).toList(), "was unregistered");
        if (!location.endsWith(".metadata.json")) {
            truth.now().tables().values().stream()
                    .filter(table -> table.metadata().propertyAsBoolean(Managed.PROPERTY, false))
                    .forEach(table -> requireItsHour(location, truth.versionsOf(table.id())));
        }
    }

    /** A reader of a managed table has an hour in which to finish with a version. */
    private void requireItsHour(String location, List<Truth.Made> versions) {
        long hourAgo = world.scheduler.millis() - CollectionChecker.GRACE.toMillis();
        List<Version> recent = versions.stream()
                .filter(it -> it.atMillis() > hourAgo && it.previous() != null)
                .map(it -> it.previous().table())
                .toList();
        requireUnreached(location, recent, "was current within the hour");
        if (versions.stream()
                .anyMatch(it -> reached.computeIfAbsent(it.table(), world.lake::reachedBy)
                        .contains(location))) {
            world.coverage.add(world.weather.isFaulty() ? "file collected under faults" : "file collected");
        }
    }

    private void requireUnreached(String location, Collection<Version> tables, String why) {
        for (Version table : tables) {
            Promise.NO_MISSING_FILE.check(
                    !reached.computeIfAbsent(table, world.lake::reachedBy).contains(location),
                    "%s was deleted, and %s needs it, which %s",
                    location,
                    table.name(),
                    why);
        }
    }
}
