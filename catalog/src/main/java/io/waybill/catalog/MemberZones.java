package io.waybill.catalog;

import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Topology;
import io.waybill.tables.files.Parallel;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Each member's zone, in a row that the member itself keeps equal to its setting. The ledger holds them so that all nodes
 * choose the same owners, including one that started after a member died and so has never heard from it.
 */
public final class MemberZones {
    private MemberZones() {}

    public static Topology read(Rows rows, Set<String> members) {
        Map<String, String> zones = new HashMap<>();
        members.forEach(member -> zones.put(member, zoneOf(rows, member)));
        zones.values().removeIf(String::isEmpty);
        return new Topology(members, zones);
    }

    /** Records a member's zone, or with an empty one that it has none. */
    public static void declare(Ledger ledger, String member, String zone) {
        Rows rows = ledger.rows();
        if (zone.equals(zoneOf(rows, member))) {
            return;
        }
        Transaction transaction = new Transaction(rows);
        transaction.put(key(member), new Packer().text(zone).pack());
        Parallel.await(ledger.propose(transaction.command(null)));
    }

    private static String zoneOf(Rows rows, String member) {
        byte[] row = rows.get(key(member));
        return row == null ? "" : new Unpacker(row).text();
    }

    private static byte[] key(String member) {
        return KeyTag.FORMAT.key().text(member).tag('z').pack();
    }
}
