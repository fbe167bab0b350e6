package io.waybill.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.catalog.names.Homes;
import io.waybill.catalog.warehouses.FirstLocations;
import io.waybill.catalog.warehouses.FirstLocations.Home;
import io.waybill.catalog.warehouses.FirstLocations.Location;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.Beginning;
import io.waybill.ledger.raft.Epoch;
import io.waybill.ledger.raft.Forebears;
import io.waybill.ledger.raft.HomeNote;
import io.waybill.ledger.raft.HomeNotes;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.RaftLedger;
import io.waybill.ledger.raft.guard.DataDirectory;
import io.waybill.server.http.Threads;
import io.waybill.storage.s3.LeanS3FileIO;
import io.waybill.tables.state.Footprint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node's settings really put the first warehouse. Its names do not tell, since a copy may have the same by a mapping or on another endpoint. */
final class OwnStorage {
    private static final Logger LOG = LoggerFactory.getLogger(OwnStorage.class);
    private static final String ADVICE =
            "so it can neither be seen nor halted for certain. Once you know that it is stopped, and will"
                    + " stay so, pass --old-cluster-stopped. For a copy beside it, copy every location";

    private final List<Location> locations;
    private final List<Long> addresses;
    private final NodeConfig node;
    private final RateLimiter retries = RateLimiter.create(0.2);
    private CompletableFuture<Void> noting = completedFuture(null);
    private long notedMove = -1;

    OwnStorage(NodeConfig node) {
        this.node = node;
        String endpoint = CharMatcher.is('/')
                .trimTrailingFrom(node.storage()
                        .getOrDefault("s3.endpoint", node.storage().getOrDefault("s3.shards", "")));
        this.locations = node.catalog().warehouses().stream().map(this::locate).toList();
        this.addresses = locations.stream()
                .map(location -> (LeanS3FileIO.handles(location.place()) ? endpoint : "") + " " + location.place())
                .map(address -> Hashing.sha256().hashString(address, UTF_8).asLong())
                .toList();
    }

    /** A number for each location, which differs if its endpoint, bucket or path does. */
    List<Long> addresses() {
        return addresses;
    }

    /** A drill leaves the rows as they are, since its takeover must know where the old cluster was. It does not block. */
    CompletableFuture<?> declare(RaftLedger ledger, Set<String> members, FileIO storage) {
        Epoch epoch = ledger.epoch();
        return epoch.isDrill()
                ? completedFuture(null)
                : FirstLocations.declare(
                                ledger,
                                new FirstLocations.Settings(node.id(), locations, addresses),
                                members,
                                Beginning.of(epoch.cluster(), ledger.rows()) != Beginning.RESTORED)
                        .thenRun(() -> noteSoon(DataDirectory.name(epoch.cluster()), ledger.rows(), storage));
    }

    /** Nothing waits for the notes, so that a further location which is down stops only its own tables. */
    private synchronized void noteSoon(String cluster, Rows rows, FileIO storage) {
        Home home = Home.in(rows);
        boolean isPlain = locations.size() == 1 && home.move() == 0;
        if (isPlain || (home.move() == notedMove && !(noting.isCompletedExceptionally() && retries.tryAcquire()))) {
            return;
        }
        Function<Location, HomeNote> noteFor =
                where -> new HomeNote(cluster, home.move(), where.place(), home.places());
        if (home.move() > 0 && home.move() != notedMove) {
            // A location that has left the settings may be gone, and so is tried only once.
            for (Location former : FirstLocations.everUsed(rows)) {
                if (!locations.contains(former) && locate(former.name()).equals(former)) {
                    var _ = inBackground(() -> noteFor.apply(former).leaveBesideOwnMarks(marksIn(former, storage)));
                }
            }
        }
        notedMove = home.move();
        noting = CompletableFuture.allOf(locations.stream()
                .map(location -> inBackground(() -> noteFor.apply(location).leaveIn(marksIn(location, storage))))
                .toArray(CompletableFuture[]::new));
    }

    private static CompletableFuture<Void> inBackground(Runnable noting) {
        return CompletableFuture.runAsync(noting, Threads.VIRTUAL).whenComplete((_, failure) -> {
            if (failure != null) {
                LOG.debug("Cannot leave a note of the cluster's first location", failure);
            }
        });
    }

    private Location locate(String name) {
        return new Location(
                Homes.canonical(name), Homes.canonical(node.buckets().locate(name)));
    }

    /**
     * Refuses the claim of a location that is shared with another cluster, unless its home is too. Only there does that one show whether it
     * runs, and only there does a claim stop it for certain. A copy of its home shows and stops nothing, and nor does a home that it has left.
     *
     * @param epoch that of the cluster that would claim, or null if it is being restored
     */
    void requireOldHome(Rows rows, FileIO storage, @Nullable Epoch epoch) {
        long self = epoch == null ? DataDirectory.NONE : epoch.cluster();
        HomeNotes notes = notesIn(storage);
        // One that is gone back to has its own home, where its successor has left its notice.
        if (epoch == null || epoch.isOfRestoredDrill()) {
            requireForebearsMarks(rows, storage, self);
        }
        List<String> homes = Forebears.homesBeyond(
                new BlobMarks(storage, Lists.transform(locations, Location::name)), notes, rows, self);
        checkArgument(
                homes.isEmpty(),
                "These settings share a location with a cluster whose first location is now %s, but not that one, %s",
                String.join(" and ", homes),
                ADVICE);
    }

    HomeNotes notesIn(FileIO storage) {
        Map<String, MarkStore> byPlace = new LinkedHashMap<>();
        locations.forEach(location -> byPlace.put(location.place(), marksIn(location, storage)));
        return HomeNotes.leftIn(byPlace);
    }

    /** This needs no notes, which a cluster of 0.6.0 does not leave. */
    private void requireForebearsMarks(Rows rows, FileIO storage, long self) {
        List<Location> known = FirstLocations.everUsed(rows);
        List<String> shared = locations.stream()
                .filter(own -> known.isEmpty()
                        ? own.name().equals(own.place())
                        : known.stream().anyMatch(old -> old.place().equals(own.place())))
                .map(Location::name)
                .toList();
        boolean isInUse = shared.stream()
                .anyMatch(name -> !known.isEmpty() || !Footprint.isUnused(name).holds(rows));
        checkArgument(
                !isInUse || Forebears.haveRunIn(new BlobMarks(storage, shared), rows, self),
                "These settings share %s with the old cluster, but not its first location, %s",
                String.join(" and ", shared),
                ADVICE);
    }

    private static BlobMarks marksIn(Location location, FileIO storage) {
        return new BlobMarks(storage, List.of(location.name()));
    }
}
