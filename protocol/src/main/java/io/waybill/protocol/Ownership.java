package io.waybill.protocol;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import org.apache.iceberg.catalog.TableIdentifier;

/** Assigns tables to nodes by rendezvous hashing, so that a node that comes or goes moves only its own share. */
public final class Ownership {
    private Ownership() {}

    /** The node that should prepare a table's commits. Any other node gives the same answers, more slowly. */
    public static String ownerOf(TableIdentifier table, Collection<String> nodeIds) {
        long name = (long) Arrays.hashCode(table.namespace().levels()) << 32
                ^ table.name().hashCode();
        return Collections.max(nodeIds, Comparator.comparingLong(node -> mix(name + mix(node.hashCode()))));
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
