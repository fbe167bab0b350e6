package io.waybill.tables.commit.fileguard;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Hash;
import io.waybill.tables.files.Locations;
import java.nio.ByteBuffer;

/** A hash of a file's path. */
record FileId(long high, int low) {
    private static final int BYTES = Long.BYTES + Integer.BYTES;

    static FileId of(String file) {
        Hash hash = Hash.of(Locations.canonical(file));
        return new FileId(hash.high(), (int) (hash.low() >>> Integer.SIZE));
    }

    static FileId read(Unpacker in) {
        ByteBuffer bytes = ByteBuffer.wrap(in.raw(BYTES));
        return new FileId(bytes.getLong(), bytes.getInt());
    }

    Packer write(Packer out) {
        return out.fixed(high).tag(low >>> 24).tag(low >>> 16).tag(low >>> 8).tag(low);
    }
}
