package io.waybill.ledger.store;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How far a replica has got. It is written with every batch.
 *
 * @param restoredAtMillis when this ledger was restored from a backup, or 0. Keys minted earlier may have been decided
 *     in the part that was lost.
 * @param lostKeysUntilMillis the same bound for keys that were dated ahead, or 0
 */
record Position(long index, long timeMillis, long restoredAtMillis, long lostKeysUntilMillis) {
    static final byte[] KEY = {0};
    static final int FIRST_FORMAT = 2;
    static final int FORMAT = 5;

    /** The time of a restore until the new log's first entry gives it, which a majority of the clocks has set. */
    private static final long UNDATED = 1;

    /** The same for a backup in the first format, whose release listed no early keys. */
    private static final long UNDATED_AND_UNLISTED = 2;

    /** How far ahead a key could be dated for that release to apply it. */
    private static final long UNLISTED_LEAD_MILLIS = Duration.ofMinutes(5).toMillis();

    static Position of(View view) {
        return unpack(view.get(Space.POSITION, KEY));
    }

    static Position unpack(byte @Nullable [] bytes) {
        if (bytes == null) {
            return new Position(0, 0, 0, 0);
        }
        Unpacker in = new Unpacker(bytes);
        int format = in.tag();
        if (format < FIRST_FORMAT || format > FORMAT) {
            throw new IllegalStateException(
                    "The ledger's data has format %d, but this version of Waybill reads only formats %d to %d"
                            .formatted(format, FIRST_FORMAT, FORMAT));
        }
        return new Position(in.number(), in.number(), in.number(), format == FIRST_FORMAT ? 0 : in.number());
    }

    Position after(Entry entry) {
        long time = Math.max(timeMillis, entry.timeMillis());
        if (restoredAtMillis == UNDATED_AND_UNLISTED) {
            return new Position(entry.index(), time, time, lostKeysUntilMillis)
                    .losingKeysUntil(time + UNLISTED_LEAD_MILLIS);
        }
        return new Position(
                entry.index(), time, restoredAtMillis == UNDATED ? time : restoredAtMillis, lostKeysUntilMillis);
    }

    static Position restoredFrom(View backup) {
        byte[] bytes = backup.get(Space.POSITION, KEY);
        Position saved = unpack(bytes);
        boolean unlisted = bytes != null && new Unpacker(bytes).tag() == FIRST_FORMAT;
        return new Position(0, saved.timeMillis, unlisted ? UNDATED_AND_UNLISTED : UNDATED, saved.lostKeysUntilMillis);
    }

    Position losingKeysUntil(long millis) {
        return new Position(index, timeMillis, restoredAtMillis, Math.max(lostKeysUntilMillis, millis));
    }

    /** Whether a key of this time may have been decided in a part of the log that a restore lost. */
    boolean mayHaveLost(long mintedAtMillis) {
        return mintedAtMillis < Math.max(restoredAtMillis, lostKeysUntilMillis);
    }

    /** Puts the position on disk in this release's format. */
    static void raiseFormat(Database database) {
        Batch batch = new Batch();
        of(database).writeTo(batch);
        database.write(batch);
        database.flush();
    }

    void writeTo(Batch batch) {
        Packer out = new Packer().tag(FORMAT).number(index).number(timeMillis);
        batch.put(
                Space.POSITION,
                KEY,
                out.number(restoredAtMillis).number(lostKeysUntilMillis).pack());
    }
}
