package io.waybill.ledger.raft.archive;

import static com.google.common.base.Preconditions.checkState;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * One line of a checkpoint's manifest. The file is stored in chunks, so that neither side holds much of it in memory.
 *
 * @param identity is equal for files of equal content, which lets the next checkpoint leave them out
 * @param folder is that of the checkpoint which uploaded the file, so no name is written again after it was pruned
 */
record StoredFile(String name, long bytes, String identity, String folder) {

    static final String FOLDER = "files/";
    static final int CHUNK_BYTES = 4 << 20;

    private static final Pattern CHUNK = Pattern.compile("files/(\\d{1,18})-\\d+/.+");

    static String folderOf(Piece.Checkpoint uploader) {
        return FOLDER + uploader.timeMillis() + "-" + uploader.nonce() + "/";
    }

    /** Whether a name is that of a chunk whose checkpoint was taken before a time. */
    static boolean isChunkFromBefore(String name, long millis) {
        Matcher chunk = CHUNK.matcher(name);
        return chunk.matches() && Long.parseLong(chunk.group(1)) < millis;
    }

    static StoredFile unpack(Unpacker in) {
        StoredFile file = new StoredFile(in.text(), in.number(), in.text(), in.text());
        checkState(file.name.matches("\\w[\\w.-]*"), "A checkpoint lists '%s', which is no file of a store", file.name);
        return file;
    }

    /** The line with which another cluster names this file of a lender's. */
    StoredFile borrowedFrom(Archive lender) {
        return new StoredFile(name, bytes, identity, lender.nameFromElsewhere(folder));
    }

    boolean isBorrowed() {
        return Archive.isElsewhere(folder);
    }

    void pack(Packer out) {
        out.text(name).number(bytes).text(identity).text(folder);
    }

    List<String> chunks() {
        return LongStream.range(0, Math.max(1, Math.ceilDiv(bytes, CHUNK_BYTES)))
                .mapToObj(number -> folder + name + "." + number)
                .toList();
    }
}
