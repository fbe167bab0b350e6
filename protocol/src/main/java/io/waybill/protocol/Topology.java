package io.waybill.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A cluster's members and their zones, from which nodes and clients choose a table's owner alike. A table's <em>home</em>
 * is its owner by {@link Ownership} while all members serve equally. Zones never move a table from there. They only decide
 * where it goes when it has to leave: to another zone, so that it has the same next owner whether a node or a zone is lost.
 *
 * @param members every member, whether it is live or not
 * @param zones the zone of each member that has one
 */
public record Topology(Set<String> members, Map<String, String> zones) {
    public static final Topology UNKNOWN = new Topology(Set.of(), Map.of());

    /** A node with less is slow or cold, which costs more than being in the wrong zone. */
    private static final int FIT_WEIGHT = Ownership.FULL_WEIGHT / 2;

    public Topology {
        members = Set.copyOf(members);
        zones = Map.copyOf(zones);
    }

    /** The owner if these candidates have equal weights. */
    public String ownerOf(TableIdentifier table, Collection<String> candidates) {
        return ownerOf(table, candidates, node -> Ownership.FULL_WEIGHT);
    }

    /** The candidate that should prepare a table's commits. */
    public String ownerOf(TableIdentifier table, Collection<String> candidates, ToIntFunction<String> weights) {
        if (zones.isEmpty()) {
            return Ownership.ownerOf(table, candidates, weights);
        }
        String home = Ownership.ownerOf(table, members);
        String zone = zones.get(home);
        Predicate<String> homeOrElsewhere = node -> zone == null || node.equals(home) || !isIn(zone, node);
        return Ownership.ownerOf(table, preferring(homeOrElsewhere, candidates, weights), weights);
    }

    /** The candidates that a caller in this zone should choose from, if any node will do. */
    public Collection<String> nearest(String zone, Collection<String> candidates, ToIntFunction<String> weights) {
        return preferring(node -> isIn(zone, node), candidates, weights);
    }

    private boolean isIn(String zone, String node) {
        return zone.equals(zones.get(node));
    }

    /** The preferred candidates if one of them is fit, and otherwise all. */
    private static Collection<String> preferring(
            Predicate<String> preference, Collection<String> candidates, ToIntFunction<String> weights) {
        List<String> preferred = candidates.stream().filter(preference).toList();
        return preferred.stream().anyMatch(node -> weights.applyAsInt(node) >= FIT_WEIGHT) ? preferred : candidates;
    }
}
