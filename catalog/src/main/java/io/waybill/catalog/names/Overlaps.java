package io.waybill.catalog.names;

import io.waybill.catalog.keys.Transaction;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Definition.Placement;
import io.waybill.tables.state.Footprint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one transaction from putting a table's directory inside another live table's location, where an engine's orphan-file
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

    private final Transaction transaction;
    private final boolean byAdmin;
    private final Map<Long, Placement> placed = new HashMap<>();
    private final Set<Long> replaced = new HashSet<>();

    public Overlaps(Transaction transaction, boolean byAdmin) {
        this.transaction = transaction;
        this.byAdmin = byAdmin;
    }

    /** Disregards a table that the transaction drops. */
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
        Set<Long> near = new HashSet<>(placed.keySet());
        Footprint.searchInside(
                transaction.uncheckedRows(), Homes.canonical(after.location()), transaction::require, other -> {
                    near.add(other);
                    return other == tableId || !newlyOverlaps(before, after, other);
                });
        for (String directory : after.territory().directories()) {
            Set<Long> live = new HashSet<>();
            Footprint.searchAround(
                    transaction.uncheckedRows(), Homes.canonical(directory), transaction::require, other -> {
                        near.add(other);
                        return !isLive(other) || !live.add(other) || live.size() < ENOUGH_NEIGHBOURS;
                    });
        }
        near.remove(tableId);
        if (near.stream().anyMatch(other -> newlyOverlaps(before, after, other)) && !isAllowed(namespace, after)) {
            throw Refusal.badRequest(
                    ("%s would overlap another table's directories, so an orphan-file clean-up of one table would delete the other's files."
                                    + " Give the table a directory of its own, or have an admin of the catalog set %s=true")
                            .formatted(String.join(" or ", after.territory().directories()), ALLOWED));
        }
        placed.put(tableId, after);
    }

    /** A registered copy is the same table. */
    private boolean newlyOverlaps(@Nullable Placement before, Placement after, long otherId) {
        Placement other = placed.containsKey(otherId)
                ? placed.get(otherId)
                : Definition.placement(transaction.uncheckedRows(), otherId);
        return other != null
                && !other.uuid().equalsIgnoreCase(after.uuid())
                && isLive(otherId)
                && overlap(after, otherId, other)
                && (before == null || !overlap(before, otherId, other));
    }

    private boolean overlap(Placement table, long otherId, Placement other) {
        return holdsAny(other, table.territory().directories())
                || holdsAny(table, other.territory().directories())
                || holdsAny(table, Footprint.directories(transaction.uncheckedRows(), otherId));
    }

    private static boolean holdsAny(Placement table, List<String> directories) {
        String location = Homes.canonical(table.location());
        return directories.stream().anyMatch(it -> TableDirectories.covers(location, Homes.canonical(it)));
    }

    private boolean isLive(long tableId) {
        return !replaced.contains(tableId) && !Dropped.isDropped(transaction, tableId);
    }

    private boolean isAllowed(Namespace namespace, Placement table) {
        String own = table.properties().get(ALLOWED);
        return byAdmin
                && Boolean.parseBoolean(
                        own != null
                                ? own
                                : Inherited.fixed(transaction, namespace).get(ALLOWED));
    }
}
