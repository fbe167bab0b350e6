package io.waybill.tables.state;

import io.waybill.tables.Refusal;
import io.waybill.tables.files.Locations;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where a table's commits have put its files. Whoever wrote a list or a manifest can overwrite it after its commit, so
 * what the catalog reads again from storage may name nothing else.
 */
public final class KnownDirectories {
    private final Overlay rows;
    private final long tableId;
    private final boolean anywhere;
    private final Map<String, Boolean> known = new ConcurrentHashMap<>();

    private KnownDirectories(Overlay rows, long tableId) {
        this.rows = rows;
        this.tableId = tableId;
        // This is read first, because a scan enters the directories before it clears the row that says they are
        // unknown.
        this.anywhere = Footprint.mayBeAnywhere(rows, tableId);
    }

    public static KnownDirectories of(Lineage table) {
        return new KnownDirectories(table.rows(), table.tableId());
    }

    /** Without those that the draft itself brings in. It may outlast the draft, and any thread may ask it. */
    public static KnownDirectories before(Draft draft) {
        return new KnownDirectories(draft.lineage().rows().before(), draft.tableId());
    }

    public boolean contain(String file) {
        return anywhere
                || (Locations.hasDotSegment(file)
                        ? Footprint.covers(rows, tableId, file)
                        : known.computeIfAbsent(
                                Locations.directoryOf(file), _ -> Footprint.covers(rows, tableId, file)));
    }

    /** @param source the list or manifest that names the file */
    public void require(String file, String source) {
        if (!contain(file)) {
            throw Refusal.conflict(
                    "%s has been overwritten: it names %s, which no commit gave this table".formatted(source, file));
        }
    }
}
