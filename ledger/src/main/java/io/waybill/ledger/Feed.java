package io.waybill.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What applied commands have {@linkplain Edit.Append appended}, in the log's order. Every replica gathers the values of
 * one log entry into a block, stores it as a note, and keeps the newest block's number in a row.
 *
 * <p>Blocks are numbered from 1 without gaps, and lapse oldest first. So a block that is missing up to the head has
 * lapsed, and a reader cannot pass over one unawares.
 */
public final class Feed {
    private static final byte[] HEAD = KeyTag.FEED.key().pack();

    private Feed() {}

    /** The number and time of the newest block, which outlast it. Both are 0 before the first. */
    public record Head(long number, long timeMillis) {}

    public record Block(long number, long timeMillis, List<byte[]> values) {
        /** What makes this the newest block. */
        public List<Edit> edits() {
            Packer note = new Packer().number(timeMillis);
            values.forEach(note::bytes);
            byte[] head = new Packer().number(number).number(timeMillis).pack();
            return List.of(new Edit.Note(key(number), note.pack()), new Edit.Put(HEAD, head));
        }
    }

    public static Head head(Rows rows) {
        byte[] row = rows.get(HEAD);
        if (row == null) {
            return new Head(0, 0);
        }
        Unpacker in = new Unpacker(row);
        return new Head(in.number(), in.number());
    }

    /** Null if it has lapsed or is yet to come. */
    public static @Nullable Block block(Rows rows, long number) {
        byte[] note = rows.note(key(number));
        if (note == null) {
            return null;
        }
        Unpacker in = new Unpacker(note);
        return new Block(number, in.number(), in.untilEnd(Unpacker::bytes));
    }

    /** The number of the first block that is kept and is no older than a time, or the one after the head's. */
    public static long firstSince(Rows rows, long timeMillis) {
        long low = 1;
        long high = head(rows).number + 1;
        while (low < high) {
            long middle = (low + high) >>> 1;
            Block block = block(rows, middle);
            if (block == null || block.timeMillis < timeMillis) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static byte[] key(long number) {
        return new Packer().raw(HEAD).fixed(number).pack();
    }
}
