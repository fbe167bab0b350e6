package io.waybill.catalog;

import io.waybill.ledger.Rows;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Counts the rows that scans visit. */
record CountedRows(Rows rows, AtomicInteger scanned) implements Rows {
    @Override
    public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        rows.scan(from, to, (key, value) -> {
            scanned.incrementAndGet();
            return visitor.test(key, value);
        });
    }

    @Override
    public byte @Nullable [] note(byte[] key) {
        return rows.note(key);
    }
}
