package io.waybill.catalog.warehouses;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Command;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where the nodes' settings have put the first warehouse. A restore brings other settings, and these rows tell it which storage it has
 * lost, which it shares with the old cluster, and whether it is only a copy of that.
 */
public final class FirstLocations {
    private static final byte[] HOME = kind('h').pack();

    /** @param place where its files really are, which differs if its bucket is mapped */
    public record Location(String name, String place) {}

    /**
     * One node's first location.
     *
     * @param address stands for the place together with its endpoint
     */
    public record Seat(String place, long address) {}

    /**
     * The first locations that the last cluster's members have now.
     *
     * @param copy the id of the last cluster that had these rows without replacing the one before it, or empty
     * @param move how often the set of the seats has changed
     * @param seats by member
     */
    public record Home(String cluster, String copy, long move, SortedMap<String, Seat> seats) {
        public static Home in(Rows rows) {
            return of(rows.get(HOME));
        }

        /** There are several while the nodes are restarted into a new one. */
        public List<String> places() {
            return seats.values().stream().map(Seat::place).distinct().sorted().toList();
        }

        /** Each at which a claim stops all of the nodes. */
        public List<Long> addresses() {
            return places().size() > 1
                    ? List.of()
                    : seats.values().stream()
                            .map(Seat::address)
                            .distinct()
                            .sorted()
                            .toList();
        }

        private static Home of(byte @Nullable [] row) {
            if (row == null) {
                return new Home("", "", 0, new TreeMap<>());
            }
            Unpacker in = new Unpacker(row);
            Home home = new Home(in.text(), in.text(), in.number(), new TreeMap<>());
            while (in.hasMore()) {
                home.seats.put(in.text(), new Seat(in.text(), in.fixed()));
            }
            return home;
        }

        private byte[] pack() {
            Packer out = new Packer().text(cluster).text(copy).number(move);
            seats.forEach((member, seat) -> out.text(member).text(seat.place).fixed(seat.address));
            return out.pack();
        }

        private Home seating(String member, Seat seat, Set<String> members) {
            SortedMap<String, Seat> next = new TreeMap<>(seats);
            next.keySet().retainAll(members);
            next.put(member, seat);
            boolean hasMoved = !Set.copyOf(next.values()).equals(Set.copyOf(seats.values()));
            return new Home(cluster, copy, hasMoved ? move + 1 : move, next);
        }
    }

    /**
     * One node's settings.
     *
     * @param addresses one for each location
     */
    public record Settings(String member, List<Location> locations, List<Long> addresses) {
        private Seat seat() {
            return new Seat(locations.getFirst().place, addresses.getFirst());
        }
    }

    private FirstLocations() {}

    /**
     * Records one node's settings, unless the rows have them, and forgets those of former members. It does not block.
     *
     * @param isSuccessor whether the cluster has replaced the one that wrote its rows, wherever that was
     */
    public static CompletableFuture<Void> declare(
            Ledger ledger, Settings own, Set<String> members, boolean isSuccessor) {
        Transaction transaction = new Transaction(ledger.rows());
        for (Location location : own.locations) {
            byte[] key = kind('l').text(location.name).text(location.place).pack();
            if (ledger.rows().get(key) == null) {
                transaction.put(
                        key,
                        new Packer().text(location.name).text(location.place).pack());
            }
        }
        Home last = Home.of(transaction.get(HOME));
        Home next;
        if (last.cluster.equals(ledger.cluster())) {
            next = last.seating(own.member, own.seat(), members);
        } else {
            boolean isCopy = !isSuccessor && Collections.disjoint(last.addresses(), own.addresses);
            next = new Home(
                    ledger.cluster(),
                    isCopy ? ledger.cluster() : last.copy,
                    0,
                    new TreeMap<>(Map.of(own.member, own.seat())));
        }
        if (!next.equals(last)) {
            transaction.put(HOME, next.pack());
        }
        Command command = transaction.command(null);
        return command.edits().isEmpty()
                ? completedFuture(null)
                : ledger.propose(command)
                        .thenCompose(verdict -> verdict instanceof Verdict.Applied
                                ? completedFuture(null)
                                : ledger.sync().thenCompose(_ -> declare(ledger, own, members, isSuccessor)));
    }

    /** None in the rows of a release before 0.7.0. */
    public static List<Location> everUsed(Rows rows) {
        List<Location> all = new ArrayList<>();
        rows.scan(kind('l').pack(), kind('l').packEnd(), (_, row) -> {
            Unpacker in = new Unpacker(row);
            return all.add(new Location(in.text(), in.text()));
        });
        return all;
    }

    /**
     * Names the line of clusters that have replaced each other, from the last copy on. What was entrusted to another line is not this
     * cluster's to use. It is empty for the first line.
     */
    public static String lineOf(Ledger ledger) {
        Home home = Home.in(ledger.rows());
        boolean isUndeclared = ledger.restoredAtMillis() != 0 && !home.cluster.equals(ledger.cluster());
        return isUndeclared ? ledger.cluster() : home.copy;
    }

    /** The same for a cluster that is known to have replaced the one before it, though it may not have declared so yet. */
    public static String lastCopy(Rows rows) {
        return Home.in(rows).copy;
    }

    private static Packer kind(char kind) {
        return KeyTag.WAREHOUSE.key().tag(kind);
    }
}
