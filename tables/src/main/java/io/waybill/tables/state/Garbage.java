package io.waybill.tables.state;

import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.files.Locations;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A file that the catalog wrote and that no version names any more. It waits, since a reader may still hold an older one.
 *
 * @param tableId null if the first release listed the file
 */
public record Garbage(
        long dueMillis, String tableUuid, @Nullable Long tableId, String location) {
    /** A writer can make its own list name another table's manifest, so a file outside the table's directories is left. */
    public static void add(Draft draft, String location, long graceMillis) {
        if (MetadataFiles.directories(draft.lineage().rows()::get, draft.tableId(), draft.definition())
                .noneMatch(directory -> Locations.isUnder(directory, location))) {
            return;
        }
        String uuid = draft.definition().metadata().uuid();
        Edit.Put row = new Garbage(0, uuid, draft.tableId(), location).dueAt(draft.nowMillis() + graceMillis);
        draft.lineage().rows().put(row.key(), row.value());
    }

    /** The row that lists the file for a time. */
    public Edit.Put dueAt(long millis) {
        Packer table = new Packer().text(tableUuid);
        return new Edit.Put(
                due(millis).text(location).pack(), (tableId == null ? table : table.number(tableId)).pack());
    }

    /** Visits the files whose time has come, for as long as the visitor returns true. */
    public static void scanDue(Rows rows, long nowMillis, Predicate<Garbage> visitor) {
        rows.scan(due(0).pack(), due(nowMillis).pack(), (key, row) -> {
            Unpacker in = new Unpacker(key);
            var _ = in.tag();
            Unpacker table = new Unpacker(row);
            return visitor.test(
                    new Garbage(in.fixed(), table.text(), table.hasMore() ? table.number() : null, in.text()));
        });
    }

    public byte[] key() {
        return due(dueMillis).text(location).pack();
    }

    private static Packer due(long atMillis) {
        return KeyTag.GARBAGE.key().fixed(atMillis);
    }
}
