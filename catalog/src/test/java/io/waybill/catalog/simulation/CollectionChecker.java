package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Promise.EXACT_COLLECTION;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.waybill.catalog.Catalog;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.simulation.Truth.Made;
import io.waybill.catalog.upkeep.Collector.DryRun;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.manifest.Manifests;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.TableIdentifier;

/** Holds the collector against {@link Reachability}, over the versions that the log made. It reads none of the collector's rows. */
final class CollectionChecker {
    static final Duration GRACE = Duration.ofHours(1).minusMillis(SimulatedLog.TICK_MILLIS);

    private final World world;
    private final Truth truth;

    CollectionChecker(World world, Truth truth) {
        this.world = world;
        this.truth = truth;
    }

    /** Runs on a node, beside its other work and under its faults. */
    void checkDryRuns(Catalog catalog) {
        for (String name : World.NAMES) {
            try {
                DryRun run = catalog.dryRunOfCollector(TableIdentifier.of(World.NAMESPACE, name));
                if (run != null) {
                    check(name, run);
                }
            } catch (UnavailableException | StorageException _) {
                world.coverage.add("dry run failed");
            } catch (Refusal _) {
                world.coverage.add("dry run met a lost file");
            }
        }
    }

    /** Called once every expired snapshot is long due, and the collector has run without faults. */
    void checkNothingIsLeft() {
        for (Version table : truth.now().tables().values()) {
            List<Made> versions = truth.versionsOf(table.id());
            Set<String> unreached =
                    Sets.difference(reachedBy(versions, 0, Long.MAX_VALUE), world.lake.reachedBy(table));
            if (!unreached.isEmpty() && !mayKeepFiles(versions)) {
                List<String> left =
                        unreached.stream().filter(file -> isLeftIn(table, file)).toList();
                EXACT_COLLECTION.check(left.isEmpty(), "%s has stranded %s", table.name(), left);
                world.coverage.add("collected to the last file");
            }
        }
    }

    private void check(String name, DryRun run) {
        List<Made> versions = truth.versionsOf(run.tableId());
        Made firstKept = versions.stream()
                .filter(it -> it.head().version() == run.dueThrough())
                .findFirst()
                .orElseThrow();
        EXACT_COLLECTION.check(
                firstKept.atMillis() + GRACE.toMillis() <= world.scheduler.millis(),
                "snapshots of %s are due within their hour",
                name);
        Set<String> kept = reachedBy(versions, run.dueThrough(), run.version());
        Set<String> unreached = Sets.difference(reachedBy(versions, 0, run.dueThrough()), kept);
        Set<String> mayGo = Sets.union(unreached, Sets.difference(replacedBy(versions, run.dueThrough()), kept));
        Set<String> listed = new TreeSet<>(run.files());
        EXACT_COLLECTION.check(mayGo.containsAll(listed), "%s would lose %s", name, Sets.difference(listed, mayGo));
        if (mayKeepFiles(versions)) {
            world.coverage.add("dry run may keep files");
            return;
        }
        // A file that a later version has taken in again may have been passed over by a look that ran beside this one.
        Set<String> takenIn = reachedBy(versions, run.version(), Long.MAX_VALUE);
        List<String> missed = unreached.stream()
                .filter(file -> !listed.contains(file) && !takenIn.contains(file) && isLeftIn(firstKept.table(), file))
                .toList();
        EXACT_COLLECTION.check(missed.isEmpty(), "the dry run of %s misses %s", name, missed);
        world.coverage.add("dry run exact");
        world.coverage.add("dry run's files", listed.size());
        if (world.log.start() > 0) {
            world.coverage.add("dry run exact after a restore");
        }
    }

    private boolean isLeftIn(Version table, String file) {
        return isIn(table, file) && world.lake.exists(file);
    }

    private static boolean isIn(Version table, String file) {
        return file.startsWith(table.metadata().location() + "/");
    }

    /** Whether a table was not always managed, has lost a file to an engine, or has had to do with another table. */
    private boolean mayKeepFiles(List<Made> versions) {
        Version table = versions.getLast().table();
        Set<Version> seen = Sets.newIdentityHashSet();
        return !table.metadata().propertyAsBoolean(Managed.PROPERTY, false)
                || reachedBy(versions, 0, Long.MAX_VALUE).stream().anyMatch(world.lake::wasEverLost)
                || (world.log.start() > 0
                        && (world.attempts.stream().anyMatch(it -> it.intents.getFirst() instanceof Intent.Unregister)
                                || wasNotedByADrop(table)))
                || truth.since(0).stream()
                        .flatMap(Truth.State::all)
                        .filter(other -> other.id() != table.id() && seen.add(other))
                        .anyMatch(other -> isIn(table, other.metadata().location() + "/")
                                || world.lake.reachedBy(other).stream().anyMatch(file -> isIn(table, file)));
    }

    /** Only the notice shows which table a drop met, if that failed or a restore has undone it. */
    private boolean wasNotedByADrop(Version table) {
        return world.attempts.stream().anyMatch(CollectionChecker::dropsWithoutPurge)
                && (hasNotice(table.metadata().uuid(), "uuid")
                        || hasNotice(table.metadata().location(), "within"));
    }

    private boolean hasNotice(String subject, String kind) {
        return world.lake.exists("%s/_waybill/departures/%s-%s"
                .formatted(World.WAREHOUSE, Hashing.murmur3_128().hashString(subject, UTF_8), kind));
    }

    private static boolean dropsWithoutPurge(Attempt attempt) {
        return attempt.intents.getFirst() instanceof Intent.Drop && !attempt.request.flag("purgeRequested");
    }

    /** What clients wrote for the snapshots that had landed by a version with a list of the catalog's. */
    private Set<String> replacedBy(List<Made> versions, long through) {
        Set<Long> rebuilt = versions.stream()
                .filter(made -> made.head().version() <= through)
                .flatMap(made -> made.table().metadata().snapshots().stream())
                .filter(snapshot -> Manifests.isCatalogs(snapshot.manifestListLocation()))
                .map(Snapshot::snapshotId)
                .collect(Collectors.toSet());
        return Maps.filterValues(world.writtenFor, rebuilt::contains).keySet();
    }

    /** What the snapshots reach that any version in a range had. */
    private Set<String> reachedBy(List<Made> versions, long from, long through) {
        Set<String> files = new TreeSet<>();
        Set<String> lists = new HashSet<>();
        for (Made made : versions) {
            if (made.head().version() >= from && made.head().version() <= through) {
                made.table().metadata().snapshots().stream()
                        .filter(snapshot -> lists.add(snapshot.manifestListLocation()))
                        .forEach(snapshot -> files.addAll(world.lake.reachedBy(made.table(), snapshot)));
            }
        }
        return files;
    }
}
