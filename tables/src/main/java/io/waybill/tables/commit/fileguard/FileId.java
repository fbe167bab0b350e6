package io.waybill.tables.commit.fileguard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.files.Locations;
import java.nio.ByteBuffer;

/** A hash of a file's path. */
record FileId(long high, int low) {
    private static final int BYTES = Long.BYTES + Integer.BYTES;

    static FileId of(String file) {
        return of(Hashing.murmur3_128()
                .hashString(Locations.canonical(file), UTF_8)
                .asBytes());
    }

    static FileId read(Unpacker in) {
        return of(in.raw(BYTES));
    }

    private static FileId of(byte[] hash) {
        ByteBuffer bytes = ByteBuffer.wrap(hash);
        return new FileId(bytes.getLong(), bytes.getInt());
    }

    Packer write(Packer out) {
        return out.raw(ByteBuffer.allocate(BYTES).putLong(high).putInt(low).array());
    }
}
