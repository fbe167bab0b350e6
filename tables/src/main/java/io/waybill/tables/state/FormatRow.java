package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import org.jspecify.annotations.Nullable;

/** The row that holds the cluster's format, and so tells which releases may still be members. */
public final class FormatRow {
    public static final long FIRST = 1;

    private FormatRow() {}

    public static byte[] key() {
        return new Packer().tag('V').pack();
    }

    public static long read(byte @Nullable [] row) {
        return row == null ? FIRST : new Unpacker(row).number();
    }
}
