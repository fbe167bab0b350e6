package io.waybill.catalog.owner;

import io.waybill.ledger.Ledger;
import io.waybill.tables.files.Locations;
import io.waybill.tables.state.Superseded;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * The commits that this node is working on, whose files may be about to become live. {@link Pipeline} enters each
 * commit for as long as it lasts, and an {@link Attempt} asks here before it refuses one.
 *
 * <p>A client deletes its files at most refusals. So of two requests on this node that add one file to a table, one
 * must not get such a refusal while the other lands. If the other's files are known, the refusal becomes "cannot tell".
 * If they have yet to be read, the refusal stands, and the other request gets "cannot tell" should it have that file.
 */
final class InFlightCommits {
    private final Ledger ledger;

    /** Each list is read and changed only under its table's lock in the map. */
    private final ConcurrentMap<TableIdentifier, List<Flight>> byTable = new ConcurrentHashMap<>();

    InFlightCommits(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Counts a commit as in flight while the work lasts. The files of one that is sure to be refused do not count. */
    <T> T during(Commit commit, Function<Flight, T> work) {
        List<TableChange> changes = commit.refusal() == null ? commit.changes() : List.of();
        Flight flight = new Flight(commit);
        for (TableChange change : changes) {
            byTable.compute(change.name(), (_, known) -> {
                List<Flight> flights = known != null ? known : new ArrayList<>(2);
                flights.add(flight);
                return flights;
            });
        }
        try {
            return work.apply(flight);
        } finally {
            for (TableChange change : changes) {
                byTable.computeIfPresent(change.name(), (_, flights) -> {
                    flights.remove(flight);
                    return flights.isEmpty() ? null : flights;
                });
            }
        }
    }

    /** One commit, through all its attempts. */
    final class Flight {
        private final Commit commit;

        /** The files that other requests were told they may delete while its own had yet to be read. */
        private final List<Set<String>> forfeited = new CopyOnWriteArrayList<>();

        private volatile boolean isRead;

        /** Whether an attempt has refused it because another commit adds the same files. */
        private volatile boolean hasYielded;

        private Flight(Commit commit) {
            this.commit = commit;
        }

        /** Notes that the commit's files have been read, so that others can be compared with them. */
        void noteRead() {
            isRead = true;
        }

        /** Whether another request was told that it may delete one of this commit's files, before those were known. */
        boolean isForfeited() {
            return !forfeited.isEmpty()
                    && knownFiles(_ -> true)
                            .anyMatch(file -> forfeited.stream().anyMatch(files -> files.contains(file)));
        }

        /**
         * Whether another undecided commit is known to add one of these files to the table. One whose files are not
         * known yet {@linkplain #isForfeited forfeits} them, since waiting for it would hold up every conflict.
         *
         * @throws Superseded if each such commit has already been refused for the sake of another. They will soon be
         *     decided, so this one tries again, where refusing it too would let none of them land
         */
        boolean anotherAdds(TableIdentifier table, Set<String> canonicalFiles) {
            List<Flight> all = new ArrayList<>();
            List<Flight> unread = new ArrayList<>();
            byTable.computeIfPresent(table, (_, flights) -> {
                all.addAll(flights);
                flights.stream().filter(it -> !it.isRead).forEach(unread::add);
                return flights;
            });
            List<Flight> undecided = all.stream()
                    .filter(other -> !other.equals(this))
                    .filter(other -> other.knownFiles(table::equals).anyMatch(canonicalFiles::contains))
                    .filter(other -> ledger.record(other.commit.ticket().key()) == null)
                    .toList();
            if (undecided.isEmpty()) {
                if (!canonicalFiles.isEmpty()) {
                    unread.forEach(it -> it.forfeited.add(canonicalFiles));
                }
                return false;
            }
            if (undecided.stream().allMatch(it -> it.hasYielded) && !hasYielded) {
                throw new Superseded();
            }
            hasYielded = true;
            return true;
        }

        private Stream<String> knownFiles(Predicate<TableIdentifier> tables) {
            return commit.changes().stream()
                    .filter(change -> tables.test(change.name()))
                    .flatMap(change -> change.change().knownFiles())
                    .map(Locations::canonical);
        }
    }
}
