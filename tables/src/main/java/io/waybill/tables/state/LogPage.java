package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import java.util.function.Predicate;

/**
 * What {@value #VERSIONS} versions in a row have added to the snapshot log or to the metadata log. A page fills in the {@link Head},
 * and then becomes a row. A log loses only its oldest entries, so a page is never rewritten: the head says where the log starts,
 * and a page is deleted once that is past it.
 *
 * @param directory spares the names of metadata files their common start
 */
record LogPage(String directory, byte[] entries) {
    /** Part of the format. Longer pages would save few more rows, and each commit rewrites half a page. */
    static final int VERSIONS = 16;

    static final LogPage EMPTY = new LogPage("", new byte[0]);

    /** The place of the page that has a version's entries. It comes after them, so a scan from any of them finds it. */
    static long ordinalFor(long version) {
        return Entry.firstOrdinalOf((version / VERSIONS + 1) * VERSIONS) - 1;
    }

    /** No version has so many entries that one of them could be taken for a page. */
    static boolean isAt(long ordinal) {
        return ordinal == ordinalFor(Entry.versionOf(ordinal));
    }

    static Entry snapshotEntry(long ordinal, long atMillis, long snapshotId) {
        String json = "{\"timestamp-ms\":" + atMillis + ",\"snapshot-id\":" + snapshotId + "}";
        return new Entry(ordinal, snapshotId, json.getBytes(UTF_8));
    }

    static Entry fileEntry(long ordinal, long atMillis, String file) {
        String json = "{\"timestamp-ms\":" + atMillis + ",\"metadata-file\":" + MetadataJson.quote(file) + "}";
        return new Entry(ordinal, Receipt.NO_SNAPSHOT, json.getBytes(UTF_8));
    }

    static LogPage read(Unpacker in) {
        return new LogPage(in.text(), in.bytes());
    }

    Packer write(Packer out) {
        return out.text(directory).bytes(entries);
    }

    boolean isEmpty() {
        return entries.length == 0;
    }

    LogPage plusSnapshot(long ordinal, long atMillis, long snapshotId) {
        return new LogPage(directory, begin(ordinal, atMillis).fixed(snapshotId).pack());
    }

    LogPage plusFile(long ordinal, long atMillis, String file, long tableId) {
        Packer out = begin(ordinal, atMillis);
        PackedLocation.write(file, directory, tableId, out);
        return new LogPage(directory, out.pack());
    }

    /**
     * Visits the entries with ordinals in {@code [from, to)}, and returns whether the visitor wants more.
     *
     * @param place the page's own ordinal
     */
    boolean visit(ListKind kind, long tableId, long place, long from, long to, Predicate<Entry> visitor) {
        long firstVersion = Entry.versionOf(place) + 1 - VERSIONS;
        for (Unpacker in = new Unpacker(entries); in.hasMore(); ) {
            long ordinal = Entry.firstOrdinalOf(firstVersion + in.number()) + in.number();
            Entry entry = kind == ListKind.SNAPSHOT_LOG
                    ? snapshotEntry(ordinal, in.number(), in.fixed())
                    : fileEntry(ordinal, in.number(), PackedLocation.readPresent(in, directory, tableId));
            if (ordinal >= to || (ordinal >= from && !visitor.test(entry))) {
                return false;
            }
        }
        return true;
    }

    private Packer begin(long ordinal, long atMillis) {
        long version = Entry.versionOf(ordinal);
        return new Packer(entries.length + 32)
                .raw(entries)
                .number(version % VERSIONS)
                .number(ordinal - Entry.firstOrdinalOf(version))
                .number(atMillis);
    }
}
