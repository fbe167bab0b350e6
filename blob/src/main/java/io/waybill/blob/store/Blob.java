package io.waybill.blob.store;

import java.nio.ByteBuffer;

/** Where an object's bytes are, and what is known about them. */
public record Blob(int segment, int offset, int length, int checksum, long modifiedMs) {
    private static final int BYTES = 4 * Integer.BYTES + Long.BYTES;

    byte[] encode() {
        return ByteBuffer.allocate(BYTES)
                .putInt(segment)
                .putInt(offset)
                .putInt(length)
                .putInt(checksum)
                .putLong(modifiedMs)
                .array();
    }

    static Blob decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new Blob(in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getLong());
    }
}
