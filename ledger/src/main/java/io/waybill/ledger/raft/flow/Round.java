package io.waybill.ledger.raft.flow;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One log entry: the parcels that the leader had gathered, and its time. A round with no parcels is a tick. The leader
 * sends it to every node, so it is compressed: commits are much alike, and a full round shrinks to a third.
 */
record Round(long timeMillis, List<Parcel> parcels) {
    private static final byte FORMAT = 3;
    static final int TIME_OFFSET = 1;
    static final int LENGTH_OFFSET = TIME_OFFSET + Long.BYTES;
    private static final int HEAD_BYTES = LENGTH_OFFSET + Integer.BYTES;

    ByteBuffer pack() {
        byte[] plain = Bytes.concat(
                parcels.stream().map(parcel -> parcel.packAfter(new byte[0])).toArray(byte[][]::new));
        Lz4Compressor lz4 = new Lz4Compressor();
        ByteBuffer entry = ByteBuffer.allocate(HEAD_BYTES + lz4.maxCompressedLength(plain.length));
        lz4.compress(
                ByteBuffer.wrap(plain), entry.put(FORMAT).putLong(timeMillis).putInt(plain.length));
        // JRaft keeps the entry in memory, and counts only its length.
        return ByteBuffer.wrap(Arrays.copyOf(entry.array(), entry.position()));
    }

    static Round unpack(ByteBuffer entry) {
        ByteBuffer bytes = entry.duplicate();
        int format = bytes.get();
        checkState(format == FORMAT, "The log has format %s, but this version reads only %s", format, FORMAT);
        long timeMillis = bytes.getLong();
        ByteBuffer plain = ByteBuffer.allocate(bytes.getInt());
        byte[] compressed = new byte[bytes.remaining()];
        bytes.get(compressed);
        new Lz4Decompressor().decompress(compressed, 0, compressed.length, plain.array(), 0, plain.capacity());
        List<Parcel> parcels = new ArrayList<>();
        while (plain.hasRemaining()) {
            parcels.add(Parcel.unpack(plain));
        }
        return new Round(timeMillis, parcels);
    }
}
