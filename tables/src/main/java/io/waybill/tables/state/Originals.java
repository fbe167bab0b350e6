package io.waybill.tables.state;

import com.google.common.collect.Lists;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose history a registered one continues. Their notes of expired snapshots and removed files cannot be listed,
 * and so cannot be copied. A note of their ids, which outlasts those, lets the guards look there.
 */
public final class Originals {
    /** Each costs a commit a read for its snapshot. */
    private static final int MAX_TABLES = 64;

    private final Lineage copy;
    private final List<Original> all;

    /** @param lastSequenceNumber that of the registered file. What the original took later is its own affair */
    private record Original(Lineage table, long lastSequenceNumber) {}

    /** A stretch of a branch's history that only an original knows, by its newest snapshot. */
    public record Past(Lineage table, long headId) {}

    public Originals(Lineage copy) {
        byte[] note = copy.rows().note(key(copy));
        this.copy = copy;
        this.all = note == null
                ? List.of()
                : new Unpacker(note).untilEnd(in -> new Original(new Lineage(in.number(), copy.rows()), in.fixed()));
    }

    /** Notes a new table's originals, and theirs, which may have been erased. */
    public static void note(Lineage copy, List<Lineage> originals, long lastSequenceNumber) {
        Map<Long, Long> ends = new LinkedHashMap<>();
        originals.reversed().forEach(original -> ends.put(original.tableId(), lastSequenceNumber));
        originals.stream()
                .flatMap(original -> new Originals(original).all.stream())
                .forEach(it -> ends.putIfAbsent(it.table.tableId(), it.lastSequenceNumber));
        if (!ends.isEmpty()) {
            Packer out = new Packer();
            ends.entrySet().stream()
                    .limit(MAX_TABLES)
                    .forEach(end -> out.number(end.getKey()).fixed(end.getValue()));
            copy.rows().putNote(key(copy), out.pack());
        }
    }

    public List<Lineage> tables() {
        return all.isEmpty() ? List.of() : Lists.transform(all, Original::table);
    }

    /** Whether a snapshot may have landed in one of them before the registered file was written. */
    public boolean had(long snapshotId) {
        return !all.isEmpty()
                && all.stream().anyMatch(original -> {
                    Lineage.Landed landed = original.table.landed(snapshotId);
                    if (landed == null) {
                        return false;
                    }
                    long number = landed.receipt().sequenceNumber();
                    // Format version 1 has no numbers to go by.
                    return number == 0
                            ? !landed.retained() || copy.landed(snapshotId) != null
                            : number <= original.lastSequenceNumber;
                });
    }

    /** The history behind the hole with which a snapshot's own was registered, newest first. */
    public List<Past> behind(@Nullable Long headId) {
        List<Past> pasts = new ArrayList<>();
        List<Lineage> unused = new ArrayList<>(tables());
        Long missing = unused.isEmpty() ? null : copy.ancestry().missingAncestorOf(headId);
        while (missing != null) {
            long id = missing;
            Lineage next = unused.stream()
                    .filter(it -> it.landed(id) != null)
                    .findFirst()
                    .orElse(null);
            if (next == null) {
                break;
            }
            unused.remove(next);
            pasts.add(new Past(next, id));
            missing = next.ancestry().missingAncestorOf(id);
        }
        return pasts;
    }

    private static byte[] key(Lineage table) {
        return RowKind.ADOPTED.of(table.tableId()).pack();
    }
}
