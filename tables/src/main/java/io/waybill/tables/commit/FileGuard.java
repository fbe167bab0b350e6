package io.waybill.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Locations;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;

/**
 * Stops a restarted engine, which has lost its key, from adding the same files again. Each new file gets a day-long note
 * of the snapshots that added and removed it; the newest of them on the branch says whether its rows are still there.
 */
final class FileGuard {
    private static final int MAX_EVENTS = 16;
    private static final int MAX_FILES_NAMED = 3;

    private enum Fate {
        ADDED,
        REWRITTEN,
        DELETED
    }

    private record Event(long serial, long snapshotId, Fate fate) {}

    private FileGuard() {}

    /** Checks and notes the files of the snapshot that the draft has just added. */
    static void admit(Draft draft, SnapshotInfo snapshot, List<String> added, Set<String> removed) {
        Lineage table = draft.lineage();
        Set<String> seen = new HashSet<>();
        Map<String, Event> repeated = new LinkedHashMap<>();
        for (String file : added) {
            if (!seen.add(file)) {
                throw Refusal.alreadyCommitted("The commit adds " + file + " twice", null);
            }
            List<Event> events = read(table, file);
            events.stream()
                    .filter(event -> table.isAncestor(event.serial, snapshot.parentId()))
                    .findFirst()
                    .filter(event -> event.fate != Fate.DELETED && !removed.contains(file))
                    .ifPresent(event -> repeated.put(file, event));
            write(table, file, new Event(draft.lastSerial(), snapshot.id(), Fate.ADDED), events);
        }
        if (!repeated.isEmpty()) {
            throw refusal(draft, repeated, added.size());
        }
        Fate fate = carriesRowsOver(snapshot, added) ? Fate.REWRITTEN : Fate.DELETED;
        for (String file : Sets.difference(removed, seen)) {
            List<Event> events = read(table, file);
            if (!events.isEmpty()) {
                write(table, file, new Event(draft.lastSerial(), snapshot.id(), fate), events);
            }
        }
    }

    /** A compaction does. An overwrite that adds files may be a copy-on-write update, so it counts too. */
    private static boolean carriesRowsOver(SnapshotInfo snapshot, List<String> added) {
        return !added.isEmpty()
                && !snapshot.is(DataOperations.DELETE)
                && !Boolean.parseBoolean(snapshot.summary().get(SnapshotSummary.REPLACE_PARTITIONS_PROP));
    }

    private static Refusal refusal(Draft draft, Map<String, Event> repeated, int files) {
        String names = repeated.keySet().stream().limit(MAX_FILES_NAMED).collect(Collectors.joining(", "));
        Event first = repeated.values().iterator().next();
        Lineage.Landed landed = draft.lineage().landed(first.snapshotId);
        // A receipt is offered only for a whole repeat: after a partial one, some of the files have not landed.
        boolean whole = landed != null
                && landed.receipt().version() <= draft.base().version()
                && repeated.size() == files
                && first.fate == Fate.ADDED
                && repeated.values().stream().allMatch(first::equals);
        return Refusal.alreadyCommitted(
                "The table already has the rows of %d of these %d files, so none was added: %s%s"
                        .formatted(repeated.size(), files, names, repeated.size() > MAX_FILES_NAMED ? ", ..." : ""),
                whole ? requireNonNull(landed).receipt() : null);
    }

    /** Newest first. */
    private static List<Event> read(Lineage table, String file) {
        byte[] note = table.rows().note(key(table, file));
        return note == null
                ? List.of()
                : new Unpacker(note).untilEnd(in -> new Event(in.number(), in.fixed(), Fate.values()[in.tag()]));
    }

    private static void write(Lineage table, String file, Event newest, List<Event> earlier) {
        Packer out = new Packer();
        Stream.concat(Stream.of(newest), earlier.stream())
                .limit(MAX_EVENTS)
                .forEach(event ->
                        out.number(event.serial).fixed(event.snapshotId).tag(event.fate.ordinal()));
        table.rows().putNote(key(table, file), out.pack());
    }

    private static byte[] key(Lineage table, String file) {
        byte[] hash = Hashing.murmur3_128()
                .hashString(Locations.canonical(file), UTF_8)
                .asBytes();
        return RowKind.FILE.of(table.tableId()).raw(Arrays.copyOf(hash, 12)).pack();
    }
}
