package io.waybill.protocol;

import java.util.Arrays;
import java.util.Collection;
import java.util.NoSuchElementException;
import java.util.function.ToIntFunction;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Assigns tables to nodes by weighted rendezvous hashing. A node's share is in proportion to its weight, and a node that
 * comes, goes or changes its weight moves no table between two others.
 */
public final class Ownership {
    /** The weight of a node that serves as well as the others. */
    public static final int FULL_WEIGHT = 100;

    /** The owner of this name, which is no table's, prepares every transaction on several tables. */
    public static final TableIdentifier TRANSACTIONS = TableIdentifier.of("transactions");

    /** What a weight of 0 counts as, so that nodes which all have none still share the tables. */
    private static final double NO_WEIGHT = 0x1p-100;

    private Ownership() {}

    /** The name by which a warehouse's table is assigned, so that tables of one name in many warehouses are spread too. */
    public static TableIdentifier routeOf(WarehouseId warehouse, TableIdentifier table) {
        return warehouse.isFirst()
                ? table
                : TableIdentifier.of(table.namespace(), warehouse.prefix() + "/" + table.name());
    }

    /** The owner among nodes of equal weight. */
    public static String ownerOf(TableIdentifier table, Collection<String> nodeIds) {
        return ownerOf(table, nodeIds, node -> FULL_WEIGHT);
    }

    /** The node that should prepare a table's commits. Any other node gives the same answers, more slowly. */
    public static String ownerOf(TableIdentifier table, Collection<String> nodeIds, ToIntFunction<String> weights) {
        long name = (long) Arrays.hashCode(table.namespace().levels()) << 32
                ^ table.name().hashCode();
        String owner = null;
        double best = 0;
        for (String node : nodeIds) {
            double score = Math.log(draw(name, node)) / Math.max(weights.applyAsInt(node), NO_WEIGHT);
            if (owner == null || score > best) {
                owner = node;
                best = score;
            }
        }
        if (owner == null) {
            throw new NoSuchElementException("There is no node");
        }
        return owner;
    }

    /** Uniform between 0 and 1. */
    private static double draw(long name, String node) {
        return 0.5 + mix(name + mix(node.hashCode())) * 0x1p-64;
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
