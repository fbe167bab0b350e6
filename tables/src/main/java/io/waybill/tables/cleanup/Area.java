package io.waybill.tables.cleanup;

import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.files.Locations;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The row that lists the recent {@link LockedBatch}es of an area, and on which every change rests that brings in a path there.
 * A path's area is its directory, less the partitions and hashed prefixes of Iceberg's layouts, so most tables have two.
 * Safety needs only that it follows from the path alone.
 *
 * @param changedMillis rises with each batch, and is 0 if there is no row
 */
record Area(long hash, long changedMillis, List<Long> batchIds) {

    private static final Pattern HASHED_PREFIX = Pattern.compile("/[01]{4}/[01]{4}/[01]{4}/");

    static long hashOf(String path) {
        String directory = Locations.canonical(Locations.directoryOf(path));
        int end = endBeforeHashedPrefix(directory);
        while (directory.lastIndexOf('=', end) > directory.lastIndexOf('/', end - 1)) {
            end = directory.lastIndexOf('/', end - 1);
        }
        return DeletionLocks.hash(directory.substring(0, end + 1));
    }

    private static int endBeforeHashedPrefix(String directory) {
        if (directory.contains("/0") || directory.contains("/1")) {
            Matcher hashed = HASHED_PREFIX.matcher(directory);
            if (hashed.find()) {
                return hashed.start();
            }
        }
        return directory.length() - 1;
    }

    static Area read(Rows rows, long hash) {
        byte[] row = rows.get(key(hash));
        if (row == null) {
            return new Area(hash, 0, List.of());
        }
        Unpacker in = new Unpacker(row);
        return new Area(hash, in.fixed(), in.untilEnd(Unpacker::fixed));
    }

    /** Those that have not been forgotten. */
    List<LockedBatch> batches(Rows rows) {
        return batchIds.stream()
                .map(id -> LockedBatch.read(rows, id))
                .filter(Objects::nonNull)
                .toList();
    }

    Edit adding(LockedBatch batch, long nowMillis, Rows rows) {
        Packer out = new Packer().fixed(Math.max(nowMillis, changedMillis + 1)).fixed(batch.id());
        batches(rows).forEach(earlier -> out.fixed(earlier.id()));
        return new Edit.Put(key(hash), out.pack());
    }

    Condition isUnchanged() {
        return PathLock.hasTime(key(hash), changedMillis);
    }

    private static byte[] key(long hash) {
        return PathLock.prefix().fixed(hash).tag('a').pack();
    }
}
