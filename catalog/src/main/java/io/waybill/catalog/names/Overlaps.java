package io.waybill.catalog.names;

import static java.util.Comparator.comparingInt;

import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.ForeignDirectories;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Definition.Placement;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.RowKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one transaction from putting a table's directory or a view's file inside another live table's location, where an engine's orphan-file
 * clean-up of that table would delete its files. Tables may share a write path, which no such clean-up lists by default.
 */
public final class Overlaps {
    /**
     * Lets a table overlap others, as a layout from another catalog may need. It is off by default, for the reason above. Turn it
     * on where nobody runs such a clean-up. See journal/overlapping-locations.md.
     */
    public static final String ALLOWED = "waybill.shared-location.enabled";

    /** Thousands may share a write path. A table with its location there would overlap all of them, so a few will show it. */
    private static final int ENOUGH_NEIGHBOURS = 8;

    /** Each costs a search and its conditions. The shortest count, since a former location is among those. */
    private static final int MAX_FORMER_DIRECTORIES = 100;

    private static final int MAX_NOTED = 1000;

    /** @param former further directories in which it has files */
    private record Extent(long tableId, Placement placement, List<String> former) {
        static Extent of(long tableId, Placement placement, Stream<String> former) {
            return new Extent(
                    tableId,
                    placement,
                    former.distinct()
                            .sorted(comparingInt(String::length))
                            .limit(MAX_FORMER_DIRECTORIES)
                            .toList());
        }

        List<String> directories() {
            return Stream.concat(placement.territory().directories().stream(), former.stream())
                    .map(Homes::canonical)
                    .distinct()
                    .toList();
        }
    }

    private final Transaction transaction;
    private final boolean byAdmin;
    private final Map<Long, Placement> placed = new HashMap<>();
    private final Set<Long> replaced = new HashSet<>();

    public Overlaps(Transaction transaction, boolean byAdmin) {
        this.transaction = transaction;
        this.byAdmin = byAdmin;
    }

    /** Disregards a table or mirror that the transaction drops. */
    public void vacate(long tableId) {
        replaced.add(tableId);
    }

    /**
     * Refuses an overlap that the table did not have before.
     *
     * @param before null for a table that was not live
     */
    public void place(Namespace namespace, long tableId, @Nullable Placement before, Placement after) {
        if (before != null
                && before.territory().directories().equals(after.territory().directories())) {
            return;
        }
        place(
                namespace,
                new Extent(tableId, after, List.of()),
                before,
                other -> before != null && overlaps(new Extent(tableId, before, List.of()), other));
    }

    private void place(Namespace namespace, Extent table, @Nullable Placement before, LongPredicate overlappedBefore) {
        if (!overlapping(table, overlappedBefore, 1).isEmpty() && !isAllowed(namespace, table.placement.properties())) {
            throw Refusal.badRequest(
                    ("%s would overlap another table's directories, so an orphan-file clean-up of one table would delete the other's files."
                                    + " Give each table a directory of its own, or have an admin of the catalog set %s=true")
                            .formatted(String.join(" or ", table.directories()), ALLOWED));
        }
        requireApartFromMirrors(namespace, table);
        String location = Homes.canonical(table.placement.location());
        if (ViewDirectory.anyInside(transaction, location, view -> before == null || !holds(before, view))) {
            requireViewAllowed(namespace, table.placement.properties(), location);
        }
        placed.put(table.tableId, table.placement);
    }

    /** The same rule, with no exception for a copy, which would be a fork. */
    private void requireApartFromMirrors(Namespace namespace, Extent table) {
        List<ForeignDirectories.Entry> met =
                new ArrayList<>(mirrorsAround(table.placement.territory().directories()));
        met.addAll(ForeignDirectories.inside(
                transaction.uncheckedRows(), table.placement.location(), transaction::require));
        for (ForeignDirectories.Entry other : met) {
            if (other.use() != ForeignDirectories.Use.FORK
                    && other.id() != table.tableId
                    && !replaced.contains(other.id())
                    && (other.uuid().equalsIgnoreCase(table.placement.uuid())
                            || !isAllowed(namespace, table.placement.properties()))) {
                throw inSource(other);
            }
        }
    }

    private List<ForeignDirectories.Entry> mirrorsAround(List<String> directories) {
        return directories.stream()
                .flatMap(
                        it -> ForeignDirectories.around(transaction.uncheckedRows(), it, transaction::require).stream())
                .filter(it -> it.use() == ForeignDirectories.Use.LOCATION)
                .toList();
    }

    private static Refusal inSource(ForeignDirectories.Entry mirror) {
        return Refusal.badRequest(
                "%s belongs to a table of another catalog, which is mirrored here. Cut that over, or choose a directory apart from it"
                        .formatted(mirror.directory()));
    }

    /**
     * Enters where a view has its file, or refuses that if it is in the location of a table which did not hold the view before.
     *
     * @param before null for a new view
     */
    public void placeView(@Nullable ViewDirectory before, ViewDirectory after, Map<String, String> properties) {
        for (ForeignDirectories.Entry mirror : mirrorsAround(List.of(after.directory()))) {
            if (!isAllowed(after.view().namespace(), properties)) {
                throw inSource(mirror);
            }
        }
        for (long tableId : around(after.directory())) {
            Placement table = Definition.placement(transaction.uncheckedRows(), tableId);
            if (table != null && holds(table, after) && (before == null || !holds(table, before)) && isLive(tableId)) {
                requireViewAllowed(after.view().namespace(), properties, after.directory());
            }
        }
        if (before != null) {
            transaction.delete(before.key());
        }
        transaction.edit(List.of(after.entry()));
    }

    private void requireViewAllowed(Namespace namespace, Map<String, String> properties, String directory) {
        if (!isAllowed(namespace, properties)) {
            throw Refusal.badRequest(
                    ("%s would put a view inside a table's location, so an orphan-file clean-up of the table would delete the view's file."
                                    + " Give each a directory of its own, or have an admin of the catalog allow the overlap with %s=true")
                            .formatted(directory, ALLOWED));
        }
    }

    /**
     * Places a table that is undropped or registered. Its files count wherever they are, since it may have been moved. An overlap that it had
     * when it was dropped, or that a live copy has, is not a new one.
     *
     * @param adopted the directories of the lists that it is registered with
     */
    public void bringBack(Namespace namespace, long tableId, Placement table, List<String> adopted) {
        Rows rows = transaction.uncheckedRows();
        List<String> former = new ArrayList<>(adopted);
        Set<Long> known = new HashSet<>();
        for (long copy : Uuids.tables(rows, table.uuid())) {
            Placement earlier = Definition.placement(rows, copy);
            byte[] noted = Dropped.isDropped(rows, copy) ? rows.get(key(copy)) : neighbours(rows, copy);
            // Earlier releases noted nothing at a drop.
            if (noted != null
                    && earlier != null
                    && earlier.territory()
                            .directories()
                            .equals(table.territory().directories())) {
                former.addAll(Footprint.directories(rows, copy));
                known.addAll(new Unpacker(noted).untilEnd(Unpacker::number));
            }
        }
        place(namespace, Extent.of(tableId, table, former.stream()), null, known::contains);
    }

    static void noteAtDrop(Transaction transaction, long tableId) {
        transaction.put(key(tableId), neighbours(transaction.uncheckedRows(), tableId));
    }

    /** The row with the ids of the live tables that a table overlapped when it was dropped. */
    static byte[] key(long tableId) {
        return RowKind.DROPPED_AT.of(tableId).tag('o').pack();
    }

    /** It sets no conditions, since a neighbour that it misses costs only a refusal. */
    private static byte[] neighbours(Rows rows, long tableId) {
        Packer ids = new Packer();
        Placement table = Definition.placement(rows, tableId);
        if (table != null) {
            Extent extent = Extent.of(tableId, table, Footprint.directories(rows, tableId).stream());
            new Overlaps(new Transaction(rows), false)
                    .overlapping(extent, _ -> false, MAX_NOTED)
                    .forEach(ids::number);
        }
        return ids.pack();
    }

    /** The live tables that one overlaps, up to a limit. */
    private List<Long> overlapping(Extent table, LongPredicate ignored, int limit) {
        Set<Long> found = new TreeSet<>();
        LongConsumer meet = other -> {
            if (other != table.tableId && found.size() < limit && overlaps(table, other) && !ignored.test(other)) {
                found.add(other);
            }
        };
        Footprint.searchInside(
                transaction.uncheckedRows(),
                Homes.canonical(table.placement.location()),
                transaction::require,
                other -> {
                    meet.accept(other);
                    return found.size() < limit;
                });
        Set<Long> around = new HashSet<>(placed.keySet());
        table.directories().forEach(directory -> around.addAll(around(directory)));
        around.forEach(meet::accept);
        return List.copyOf(found);
    }

    /** The nearest tables that are entered under a directory or one around it. */
    private Set<Long> around(String directory) {
        Set<Long> tables = new HashSet<>();
        Set<Long> live = new HashSet<>();
        Footprint.searchAround(transaction.uncheckedRows(), directory, transaction::require, other -> {
            tables.add(other);
            return !isLive(other) || !live.add(other) || live.size() < ENOUGH_NEIGHBOURS;
        });
        return tables;
    }

    /** A registered copy is the same table. */
    private boolean overlaps(Extent table, long otherId) {
        Placement other = placed.containsKey(otherId)
                ? placed.get(otherId)
                : Definition.placement(transaction.uncheckedRows(), otherId);
        return other != null
                && !other.uuid().equalsIgnoreCase(table.placement.uuid())
                && isLive(otherId)
                && (holdsAny(other, table.directories())
                        || holdsAny(table.placement, other.territory().directories())
                        || holdsAny(table.placement, Footprint.directories(transaction.uncheckedRows(), otherId)));
    }

    private static boolean holds(Placement table, ViewDirectory view) {
        return holdsAny(table, List.of(view.directory()));
    }

    private static boolean holdsAny(Placement table, List<String> directories) {
        String location = Homes.canonical(table.location());
        return directories.stream().anyMatch(it -> TableDirectories.covers(location, Homes.canonical(it)));
    }

    private boolean isLive(long tableId) {
        return !replaced.contains(tableId) && !Dropped.isDropped(transaction, tableId);
    }

    private boolean isAllowed(Namespace namespace, Map<String, String> properties) {
        String own = properties.get(ALLOWED);
        return byAdmin
                && Boolean.parseBoolean(
                        own != null
                                ? own
                                : Inherited.fixed(transaction, namespace).get(ALLOWED));
    }
}
