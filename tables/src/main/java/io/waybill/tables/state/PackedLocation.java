package io.waybill.tables.state;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import org.jspecify.annotations.Nullable;

/** Stores a metadata file's location. One that the catalog named in a known directory takes about ten bytes. */
final class PackedLocation {
    private static final int NONE = 0;
    private static final int WHOLE = 1;
    private static final int IN_DIRECTORY = 2;
    private static final int NUMBERED = 3;
    private static final int NUMBERED_GZIP = 4;

    private static final int UUID_LENGTH = 36;

    /** The stamp is the UUID's second half, with a dash in it. */
    private static final int STAMP_LENGTH = 17;

    private PackedLocation() {}

    /** @param directory empty if none is known */
    static void write(@Nullable String file, String directory, long tableId, Packer out) {
        if (file == null) {
            out.tag(NONE);
        } else if (directory.isEmpty() || !file.startsWith(directory) || !file.startsWith("/", directory.length())) {
            out.tag(WHOLE).text(file);
        } else if (!writeNumbered(file, directory, tableId, out)) {
            out.tag(IN_DIRECTORY).text(file.substring(directory.length()));
        }
    }

    static @Nullable String read(Unpacker in, String directory, long tableId) {
        int form = in.tag();
        return switch (form) {
            case NONE -> null;
            case WHOLE -> in.text();
            case IN_DIRECTORY -> directory + in.text();
            case NUMBERED, NUMBERED_GZIP ->
                MetadataFiles.location(directory, form == NUMBERED_GZIP, tableId, in.number(), in.number());
            default -> throw new IllegalStateException("Table " + tableId + " has a file's name of unknown form");
        };
    }

    static String readPresent(Unpacker in, String directory, long tableId) {
        return requireNonNull(read(in, directory, tableId));
    }

    /** Writes nothing unless reading would give exactly this name. */
    private static boolean writeNumbered(String file, String directory, long tableId, Packer out) {
        int dash = file.indexOf('-', directory.length());
        int end = dash + 1 + UUID_LENGTH;
        if (dash < 0 || end > file.length()) {
            return false;
        }
        Long number = Longs.tryParse(file.substring(directory.length() + 1, dash));
        long stamp = 0;
        for (int at = end - STAMP_LENGTH; at < end; at++) {
            int digit = Character.digit(file.charAt(at), 16);
            stamp = digit < 0 ? stamp : stamp << 4 | digit;
        }
        boolean gzip = file.startsWith(".gz", end);
        if (number == null || !file.equals(MetadataFiles.location(directory, gzip, tableId, number, stamp))) {
            return false;
        }
        out.tag(gzip ? NUMBERED_GZIP : NUMBERED).number(number).number(stamp);
        return true;
    }
}
