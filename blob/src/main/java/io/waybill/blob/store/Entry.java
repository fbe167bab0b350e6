package io.waybill.blob.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of a segment: an object, or the deletion of one. On disk it is a header (its own checksum, then kind,
 * name length, body length, body checksum and time), the name, and the body.
 */
record Entry(String name, boolean deleted, List<ByteBuffer> body, int length, int checksum, long modifiedMs) {
    private static final int HEADER_BYTES = 23;
    private static final byte OBJECT = 1;
    private static final byte DELETION = 2;

    static Entry object(String name, List<ByteBuffer> body) {
        int length = body.stream().mapToInt(ByteBuffer::remaining).sum();
        return new Entry(name, false, body, length, checksumOf(body), System.currentTimeMillis());
    }

    static Entry deletion(String name) {
        return new Entry(name, true, List.of(), 0, 0, 0);
    }

    /** The room that an object takes in a segment. */
    static int footprint(String name, int length) {
        return HEADER_BYTES + name.getBytes(UTF_8).length + length;
    }

    /** The entry as a blob, given the offset at which it ends. */
    Blob endingAt(int segment, int end) {
        return new Blob(segment, end - length, length, checksum, modifiedMs);
    }

    ByteBuffer headerAndName() {
        byte[] nameBytes = name.getBytes(UTF_8);
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + nameBytes.length)
                .putInt(0)
                .put(deleted ? DELETION : OBJECT)
                .putShort((short) nameBytes.length)
                .putInt(length)
                .putInt(checksum)
                .putLong(modifiedMs)
                .put(nameBytes);
        return out.putInt(0, checksumOf(List.of(out.position(Integer.BYTES)))).rewind();
    }

    /** Reads the next entry. At the end, or at a torn write, returns null and leaves the position alone. */
    static @Nullable Entry read(ByteBuffer segment) {
        if (segment.remaining() < HEADER_BYTES) {
            return null;
        }
        ByteBuffer in = segment.slice();
        int headerChecksum = in.getInt();
        boolean deleted = in.get() == DELETION;
        byte[] name = new byte[Short.toUnsignedInt(in.getShort())];
        int length = in.getInt();
        int checksum = in.getInt();
        long modifiedMs = in.getLong();
        if (length < 0 || in.remaining() - name.length < length) {
            return null;
        }
        int bodyAt = in.get(name).position();
        List<ByteBuffer> header = List.of(in.slice(Integer.BYTES, bodyAt - Integer.BYTES));
        List<ByteBuffer> body = List.of(in.slice(bodyAt, length));
        if (checksumOf(header) != headerChecksum || checksumOf(body) != checksum) {
            return null;
        }
        segment.position(segment.position() + bodyAt + length);
        return new Entry(new String(name, UTF_8), deleted, body, length, checksum, modifiedMs);
    }

    static int checksumOf(List<ByteBuffer> pieces) {
        CRC32C crc = new CRC32C();
        pieces.forEach(piece -> crc.update(piece.duplicate()));
        return (int) crc.getValue();
    }
}
