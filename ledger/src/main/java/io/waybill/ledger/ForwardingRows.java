package io.waybill.ledger;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Passes everything on, so that a subclass overrides only what it changes. */
public class ForwardingRows implements Rows {
    protected final Rows real;

    protected ForwardingRows(Rows real) {
        this.real = real;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return real.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        real.scan(from, to, visitor);
    }

    @Override
    public byte @Nullable [] note(byte[] key) {
        return real.note(key);
    }

    @Override
    public byte @Nullable [] recentNote(byte[] key, long maxAgeMillis) {
        return real.recentNote(key, maxAgeMillis);
    }

    @Override
    public long stamp(int family) {
        return real.stamp(family);
    }

    @Override
    public <K, V> V derive(Derivation<K, V> derivation, K key) {
        return real.derive(derivation, key);
    }
}
