package io.waybill.tables.state;

import static com.google.common.base.Strings.emptyToNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.memory.Reservation;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Who changed a table, for longer than events last. A snapshot's principal is in its {@link Lineage} row. The versions
 * that {@linkplain Alteration altered} the table are kept in two rings of rows: one for those that changed columns, and
 * one for the rest, so that a job which sets a property with each commit cannot push a dropped column out.
 */
public final class Authorship {
    static final int RING_SIZE = 100;

    private Authorship() {}

    /** Adds a finished draft's alterations to its rows. */
    public static void record(Draft draft, List<Alteration> alterations, String principal) {
        if (alterations.isEmpty()) {
            return;
        }
        Overlay rows = draft.lineage().rows();
        Packer ring = ring(draft.tableId(), alterations.stream().anyMatch(Alteration::isOfColumn));
        long count = countIn(rows.get(ring.pack()));
        rows.put(ring.pack(), new Packer().number(count + 1).pack());
        Packer row = new Packer()
                .number(draft.receipt().version())
                .number(draft.timeMillis())
                .text(principal);
        rows.put(
                ring.number(count % RING_SIZE).pack(),
                Alteration.write(alterations, row).pack());
    }

    /** The same as {@link #fields(Rows, TableState, Stream, int)}, for as many of the newest snapshots. */
    public static String fields(Rows rows, TableState table, int count) {
        return fields(
                rows,
                table,
                table.list(ListKind.SNAPSHOTS).newest(count, table.head().version()).stream()
                        .map(Entry::snapshotId),
                count);
    }

    /**
     * Two JSON fields, each with a comma after it: the {@code principals} of some snapshots, and a number of each ring's
     * newest {@code alterations}, oldest first.
     */
    public static String fields(Rows rows, TableState table, Stream<Long> snapshotIds, int count) {
        return principalsField(rows, table.id(), snapshotIds) + "\"alterations\":" + alterations(rows, table, count)
                + ",";
    }

    /** The first of those fields. */
    public static String principalsField(Rows rows, long tableId, Stream<Long> snapshotIds) {
        ObjectNode principals = JsonUtil.mapper().createObjectNode();
        Lineage lineage = new Lineage(tableId, new Overlay(rows, List.of()));
        snapshotIds.forEach(id -> {
            Lineage.Landed landed = lineage.landed(id);
            if (landed != null && !landed.principal().isEmpty()) {
                Reservation.take(256 + 4L * landed.principal().length());
                principals.put(id.toString(), landed.principal());
            }
        });
        return "\"principals\":" + principals + ",";
    }

    private static ArrayNode alterations(Rows rows, TableState table, int count) {
        NavigableMap<Long, Unpacker> byVersion = new TreeMap<>();
        for (boolean ofColumns : List.of(true, false)) {
            long end = countIn(rows.get(ring(table.id(), ofColumns).pack()));
            for (long i = Math.max(0, end - Math.min(count, RING_SIZE)); i < end; i++) {
                byte[] row = rows.get(
                        ring(table.id(), ofColumns).number(i % RING_SIZE).pack());
                if (row != null) {
                    Reservation.take(8L * row.length);
                    Unpacker in = new Unpacker(row);
                    byVersion.put(in.number(), in);
                }
            }
        }
        ArrayNode list = JsonUtil.mapper().createArrayNode();
        for (Unpacker in : byVersion.headMap(table.head().version(), true).values()) {
            ObjectNode json = list.addObject().put("time-ms", in.number()).put("principal", emptyToNull(in.text()));
            Alteration.describe(Alteration.read(in), json);
        }
        return list;
    }

    /** The key of a ring's counter, with which those of its slots begin. */
    private static Packer ring(long tableId, boolean ofColumns) {
        return RowKind.ALTERED.of(tableId).flag(ofColumns);
    }

    private static long countIn(byte @Nullable [] counter) {
        return counter == null ? 0 : new Unpacker(counter).number();
    }
}
